package custody

import (
	"testing"
	"time"

	"example.com/cairn/internal/knownbug"
)

// The key that the device has made is dated by the connection's last bytes, which came long after the write.
func TestTheRepeatOfAWriteThatWasLostInAPauseIsNotTooYoung(t *testing.T) {
	c := newCrew(t, 1, 2)
	owner, lost, repeat := c.devices[0], firstTry("empty", "a"), keyed("empty", "a")
	c.run(20 * time.Second)
	lost.Arrived, lost.Paused, lost.Abandoned, lost.Multiplexed = owner.clock(), 10*time.Second, true, true
	owner.Meet(owner.clock(), lost)
	c.run(3 * time.Second)
	repeat.RepeatAfter = 3 * time.Second
	owner.expect(Saved, repeat)
	if late := owner.store.Entry(0).SavedAt - (lost.Arrived - lost.Paused); late > atOnce && !owner.store.Guess(0).AtLeast() {
		knownbug.Expect(t, 274, "too young").Errorf("its age is %v too young", late)
	}
}
