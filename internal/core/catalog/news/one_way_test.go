package news

import (
	"testing"
	"time"

	"example.com/cairn/internal/model/wire"
)

const van = 3

// hearByTurns has two of a crew of three hear a van, one at a time and for a while in all. The van hears only its mate.
func hearByTurns(t *testing.T, turn, span time.Duration) *air {
	a := settled(t, 5, catalogOf(10), func(from, to int, _ wire.Kind) bool { return from < van != (to < van) })
	a.announce(van, listing(3, 600))
	a.runFor(time.Minute)
	met := a.now
	a.blocked = func(from, to int, _ wire.Kind) bool {
		heard := from == van && to == int((a.now-met)/turn)%2 && a.now < met+span
		return from < van != (to < van) && !heard
	}
	return a
}

func TestARadioThatIsHeardByTurnsInAJamCastsDoubt(t *testing.T) { // bug 1322
	a := hearByTurns(t, 25*time.Second, time.Hour)
	a.jam = 1
	for a.runFor(55 * time.Second); a.now < 5*time.Minute; a.runFor(time.Second) {
		if !a.devices[0].Doubts(owner.DeviceID) || !a.devices[2].Doubts(owner.DeviceID) {
			t.Fatalf("at %v an old copy would be served", a.now)
		}
	}
}

func TestARadioThatOnlyPassesByCastsNoDoubt(t *testing.T) {
	a := hearByTurns(t, time.Hour, 20*time.Second)
	for range 120 {
		if a.runFor(time.Second); a.devices[0].InDoubt() {
			t.Fatalf("at %v its hearer is in doubt", a.now)
		}
	}
}
