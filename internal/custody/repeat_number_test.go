package custody

import (
	"testing"
	"time"

	"example.com/cairn/internal/item"
	"example.com/cairn/internal/knownbug"
	"example.com/cairn/internal/store"
)

// repeatBesideAStranger has an owner lose its disk and repeat a write. It returns the devices that hold the repeat
// as the highest version, once the stranger who took it has met the owner's earlier backup.
func repeatBesideAStranger(c *crew, r Request, sent, ownSkew, strangersSkew time.Duration) []int {
	owner, mate, stranger := c.devices[0], c.devices[1], c.devices[2]
	owner.island, owner.skew, stranger.skew = 1, ownSkew, strangersSkew
	owner.wipe()
	c.run(10 * time.Second)
	owner.expect(Saved, c.repeatOf(r, sent))
	stranger.island = 0
	c.run(time.Minute)
	key := item.KeyOf(owner.id.Device, r.Name)
	return c.find(string(r.Body), func(_ *member, b store.Body) bool { return b.Version == mate.highest(key) })
}

func crewWithAStranger(t *testing.T, seed uint64) *crew {
	c := newCrew(t, seed, 3)
	c.devices[2].island = 1
	c.run(time.Second + time.Duration(seed)*130*time.Millisecond)
	return c
}

func repeatUnderAnEdit(t *testing.T, seed uint64, editAfter, ownSkew, strangersSkew time.Duration) (onTop []int) {
	c := crewWithAStranger(t, seed)
	old, sent := firstTry("empty", "old"), c.now
	c.devices[0].expect(Saved, old) // the client misses the answer
	c.run(editAfter)
	c.devices[0].expect(Saved, firstTry("2 trapped", "new"))
	return repeatBesideAStranger(c, old, sent, ownSkew, strangersSkew)
}

func TestADatedRepeatStaysBelowANewerEditAfterALostDiskWithAFastClock(t *testing.T) {
	if top := repeatUnderAnEdit(t, 1, 3*time.Second, 30*time.Second, 0); len(top) > 0 {
		t.Errorf("the repeat is on top of the newer edit, on devices %v", top)
	}
}

func TestADatedRepeatStaysBelowAnEditThatFollowedAtOnce(t *testing.T) {
	for seed := range uint64(8) {
		if top := repeatUnderAnEdit(t, seed, 0, 0, 0); len(top) > 0 {
			t.Errorf("with seed %d the repeat is on top of the newer edit, on devices %v", seed, top)
		}
	}
}

func TestADatedRepeatStaysBelowANewerEditThoughEveryClockInReachIsFast(t *testing.T) {
	if top := repeatUnderAnEdit(t, 1, 3*time.Second, 30*time.Second, 30*time.Second); len(top) > 0 {
		knownbug.Expect(t, 302, "the repeat is on top").Errorf("the repeat is on top of the newer edit, on devices %v", top)
	}
}

func TestADatedRepeatGoesAboveWhatItWasSentOverWhateverTheClocksSay(t *testing.T) {
	for _, skew := range []time.Duration{0, -time.Hour} {
		c := crewWithAStranger(t, 1)
		edit := firstTry("2 trapped", "new") // whose first try never arrives
		edit.SentOver = c.devices[0].save("note", "empty")
		if top := repeatBesideAStranger(c, edit, c.now, skew, skew); len(top) == 0 {
			t.Errorf("with the clocks %v out, the older version is on top", skew)
		}
	}
}

func TestABackupsSlowClockBuriesNoNewWriteThatWaitedOutARestart(t *testing.T) {
	c := crewWithAStranger(t, 1)
	owner, mate, stranger := c.devices[0], c.devices[1], c.devices[2]
	old := owner.save("note", "gate is safe")
	owner.island, stranger.skew = 2, -10*time.Minute
	owner.wipe()
	c.run(20 * time.Second)
	try := owner.queue(firstTry("gas leak", "queued"))
	c.must(owner.store.Sync())
	owner.restart()
	owner.island = 1
	c.run(10 * time.Second)
	owner.expect(Saved, try())
	stranger.island = 0
	c.run(time.Minute)
	if mate.highest(item.KeyOf(owner.id.Device, "note")) == old {
		t.Error("the older version is on top")
	}
}
