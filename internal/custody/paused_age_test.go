package custody

import (
	"testing"
	"time"

	"example.com/cairn/internal/knownbug"
	"example.com/cairn/internal/writing"
)

// The key that the device has made is dated by the connection's last bytes, which came long after the write.
func TestTheRepeatOfAWriteThatWasLostInAPauseIsNotTooYoung(t *testing.T) {
	c := newCrew(t, 1, 2)
	owner, lost, repeat := c.devices[0], firstTry("empty", "a"), keyed("empty", "a")
	c.run(20 * time.Second)
	lost.Arrived, lost.Paused, lost.Abandoned, lost.Multiplexed = owner.clock(), 10*time.Second, true, true
	owner.Writer.Meet(owner.clock(), lost)
	c.run(3 * time.Second)
	repeat.RepeatAfter = 3 * time.Second
	owner.expect(writing.Saved, repeat)
	if late := owner.Store.Entry(0).SavedAt - (lost.Arrived - lost.Paused); late > writing.AtOnce && !owner.Store.Guess(0).AtLeast() {
		knownbug.Expect(t, 274, "too young").Errorf("its age is %v too young", late)
	}
}

func TestADateNarrowsThePlaceOfAWriteThatWasLostInAPause(t *testing.T) {
	for sentAgo, want := range map[time.Duration]writing.Outcome{4 * time.Second: writing.Saved, 9 * time.Second: writing.Unconfirmed} {
		c := newCrew(t, 1, 2)
		owner, other, lost := c.devices[0], firstTry("gate is safe", "a"), firstTry("gas leak", "b")
		c.run(20 * time.Second)
		sent := c.now - sentAgo
		other.Arrived = owner.clock() - 7*time.Second
		lost.Arrived, lost.Paused, lost.Abandoned, lost.Multiplexed = owner.clock(), 10*time.Second, true, true
		owner.Writer.Meet(owner.clock(), lost)
		owner.expect(writing.Saved, other)
		c.run(2 * time.Second)
		owner.expect(want, c.repeatOf(keyed("gas leak", "b"), sent))
	}
}

// Both came in several segments on idle connections, so either may have begun at any time in the pause.
func TestTheLaterOfTwoUndatedEditsThatWereLostInAPauseIsSaved(t *testing.T) {
	c := newCrew(t, 1, 2)
	owner, edits := c.devices[0], []writing.Request{keyed("gate is safe", "a"), keyed("gas leak", "b")}
	c.run(20 * time.Second)
	for n, lost := range edits {
		lost.Paused = time.Duration(3+4*n) * time.Second
		lost.Arrived, lost.Abandoned, lost.Multiplexed = owner.clock()-10*time.Second+lost.Paused, true, true
		owner.Writer.Meet(owner.clock(), lost)
	}
	c.run(2 * time.Second)
	owner.expect(writing.Saved, edits[0])
	if got := c.await(owner.begin(edits[1])); got.Outcome != writing.Saved {
		knownbug.Expect(t, 405, writing.OrderUnknown).Errorf("it gets %s", got.Reason)
	}
}
