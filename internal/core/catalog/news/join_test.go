package news

import (
	"testing"
	"time"

	"example.com/cairn/internal/testing/longtest"
)

func TestADeviceThatHasCopiedACatalogIsSoonNoLongerBehind(t *testing.T) {
	longtest.Slow(t)
	catalog := catalogOf(60_000)
	a := newAir(t, 1, catalog)
	a.runFor(time.Minute)
	d := a.start(nil)
	// Given every turn, the stream would end before anybody counts as behind.
	onBusyAir := func(happened func() bool) func() bool {
		return func() bool {
			if a.frames = 0; a.now%(10*tick) == 0 {
				a.frames = 1
			}
			return happened()
		}
	}
	a.within(time.Minute, "it is behind", onBusyAir(d.Behind))
	a.within(time.Minute, "it is level", onBusyAir(d.Level))
	if notes := len(d.lateness.arrivals); notes > len(catalog)/10 {
		t.Errorf("it has noted when %d versions came", notes)
	}
	a.within(5*time.Second, "it is no longer behind", onBusyAir(func() bool { return !d.Behind() }))
	a.converge(0, catalog)
}
