package exchange

import (
	"testing"
	"time"

	"example.com/cairn/internal/model/wire"
)

// Bug 1475. Helpers pass on twenty pleas a second, of reads that wait the usual 5 s.
func TestAnEndlessRushHoldsCopiesBackForOnlyPartOfEachMinute(t *testing.T) {
	const step = 50 * time.Millisecond
	x := New(Config{})
	x.crowd.rushUntil = wire.Never
	var heldBack [5]time.Duration
	for now := time.Duration(0); int(now/time.Minute) < len(heldBack); now += step {
		x.hearPlea(now, &entry{plea: &plea{}}, &want{flags: sourced | passed, inRush: true, deadline: now + 5*time.Second})
		if now < max(x.crowd.firstUntil, x.patientUntil) {
			heldBack[now/time.Minute] += step
		}
	}
	for minute, held := range heldBack {
		if held < 20*time.Second || held > 25*time.Second {
			t.Errorf("in minute %d, copies were held back for %v", minute, held)
		}
	}
}
