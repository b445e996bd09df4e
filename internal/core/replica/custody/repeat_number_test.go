package custody

import (
	"testing"
	"time"

	"example.com/cairn/internal/core/write/writing"
	"example.com/cairn/internal/model/history"
	"example.com/cairn/internal/model/item"
	"example.com/cairn/internal/storage/disk"
	"example.com/cairn/internal/storage/store"
)

// repeatBesideAStranger has an owner lose its disk and repeat a write. It returns the devices that hold the repeat
// as the highest version, once the stranger who took it has met the owner's earlier backup.
func repeatBesideAStranger(c *crew, r writing.Request, sent, ownSkew, strangersSkew time.Duration) []int {
	owner, mate, stranger := c.devices[0], c.devices[1], c.devices[2]
	owner.island, owner.skew, stranger.skew = 1, ownSkew, strangersSkew
	owner.wipe()
	c.run(10 * time.Second)
	owner.expect(writing.Saved, c.repeatOf(r, sent))
	stranger.island = 0
	c.run(time.Minute)
	key := item.KeyOf(owner.id.Device, r.Name)
	return c.find(string(r.Body), func(_ *member, b store.Body) bool { return b.Version == mate.Highest(key) })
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
	c.devices[0].expect(writing.Saved, old) // the client misses the answer
	c.run(editAfter)
	c.devices[0].expect(writing.Saved, firstTry("2 trapped", "new"))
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
		t.Errorf("the repeat is on top of the newer edit, on devices %v", top)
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
	c.must(owner.Store.Sync())
	owner.restart()
	owner.island = 1
	c.run(10 * time.Second)
	owner.expect(writing.Saved, try())
	stranger.island = 0
	c.run(time.Minute)
	if mate.Highest(item.KeyOf(owner.id.Device, "note")) == old {
		t.Error("the older version is on top")
	}
}

// saveAndCorrect has a write saved and corrected, and its owner then leave for the stranger.
func saveAndCorrect(c *crew, old writing.Request) {
	owner := c.devices[0]
	owner.expect(writing.Saved, old)
	c.run(5 * time.Second)
	owner.expect(writing.Saved, firstTry("gas leak", "new"))
	c.run(30 * time.Second)
	owner.island = 1
}

func expectCorrectionOnTop(c *crew) {
	c.t.Helper()
	key := item.KeyOf(c.devices[0].id.Device, "note")
	if repeat, correction := c.devices[2].Highest(key), c.devices[1].Highest(key); repeat == 0 || repeat >= correction {
		c.t.Errorf("the repeat is version %d, and the correction %d", repeat, correction)
	}
}

// putBackOutbox leaves the owner stopped, with a write back in its outbox that has since been saved and corrected.
func putBackOutbox(c *crew) (try func() writing.Request) {
	owner, old := c.devices[0], firstTry("gate is safe", "old")
	old.SentWall = owner.wall()
	try = owner.queue(old)
	owner.kill()
	owner.disk.Snapshot()
	owner.start()
	c.run(5 * time.Second)
	saveAndCorrect(c, try())
	owner.kill()
	owner.disk.Rollback()
	return try
}

const unsetClock = -1_799_999_000 * time.Second

func TestAnOutboxThatWasPutBackStaysBelowACorrection(t *testing.T) {
	for name, s := range map[string]struct {
		before, after time.Duration
		foundCopied   bool
	}{
		"an image, and a clock set ahead": {0, 10 * time.Minute, false},
		"a copy, and a start in 1970":     {0, unsetClock, true},
		"a copy, and never a clock":       {unsetClock, unsetClock, true},
	} {
		t.Run(name, func(t *testing.T) {
			c := crewWithAStranger(t, 1)
			owner := c.devices[0]
			owner.skew = s.before
			try := putBackOutbox(c)
			if s.foundCopied {
				owner.skew = s.after
				owner.start()
				for changed := range int64(2) { // as files that have been written anew
					owner.Store.NoteOrigin(store.OriginOf(func(string) disk.Stamp { return disk.Stamp{Changed: 1 + changed} }))
				}
			} else {
				owner.start()
				owner.skew = s.after
			}
			c.run(10 * time.Second)
			replay := try()
			if s.foundCopied {
				replay.Waited, replay.Trust = 10*time.Second, history.SetBack
			}
			owner.expect(writing.Saved, replay)
			expectCorrectionOnTop(c)
		})
	}
}

func TestAKeysTimeKeepsItsRepeatBelowACorrectionAfterAStartIn1970(t *testing.T) {
	c := crewWithAStranger(t, 1)
	owner, repeat := c.devices[0], keyed("gate is safe", "old")
	repeat.SentWall, repeat.RepeatAfter, repeat.Guessed = owner.wall(), time.Millisecond, true
	saveAndCorrect(c, firstTry("gate is safe", "old"))
	owner.skew = unsetClock
	owner.wipe()
	c.run(10 * time.Second)
	owner.expect(writing.Saved, repeat)
	if expectCorrectionOnTop(c); !owner.Store.Guess(0).AtLeast() {
		t.Error("its age is not marked as a lower bound")
	}
}

func TestAClockThatHasBeenPutRightBuriesNoNewQueuedWrite(t *testing.T) {
	c := crewWithAStranger(t, 1)
	owner, stranger, write := c.devices[0], c.devices[2], firstTry("gas leak", "queued")
	old := owner.save("note", "gate is safe")
	owner.island, owner.skew = 2, -10*time.Minute
	owner.wipe()
	c.run(20 * time.Second)
	write.SentWall = owner.wall()
	try := owner.queue(write)
	owner.restart()
	owner.island, owner.skew = 1, 0
	c.run(10 * time.Second)
	if owner.expect(writing.Saved, try()); stranger.Highest(item.KeyOf(owner.id.Device, "note")) < old {
		t.Error("the older version is on top")
	}
}

func TestAnImageThatIsPutBackWithNoClockStaysBelowACorrection(t *testing.T) {
	c := crewWithAStranger(t, 1)
	owner := c.devices[0]
	owner.skew = unsetClock
	try := putBackOutbox(c)
	owner.skew = unsetClock - c.now // it starts at the same time as before
	owner.start()
	c.run(10 * time.Second)
	replay := try()
	replay.Waited, replay.Trust = 10*time.Second, history.SetBack
	if saved := owner.expect(writing.Saved, replay); saved.Version > c.devices[1].Highest(item.KeyOf(owner.id.Device, "note")) {
		t.Error("the replay is on top of the correction")
	}
}
