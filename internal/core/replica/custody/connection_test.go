package custody

import (
	"fmt"
	"testing"
	"time"

	"example.com/cairn/internal/core/replica/holding"
	"example.com/cairn/internal/core/write/writing"
	"example.com/cairn/internal/testing/knownbug"
)

func TestEditsThatWaitedOutAPauseOnOneConnectionKeepTheirOrder(t *testing.T) {
	c := newCrew(t, 1, 2)
	owner := c.devices[0]
	c.run(20 * time.Second)
	arrived := owner.clock()
	for n, edit := range []writing.Request{firstTry("gate is safe", "a"), firstTry("gas leak", "b")} {
		edit.Arrived, edit.Unseen, edit.Connection = arrived+time.Duration(n), 10*time.Second, 7
		edit.Keyless = true
		owner.expect(writing.Saved, edit)
	}
	c.run(time.Minute)
	c.expectOnTop("gas leak")
	c.expectAnyRole("gate is safe")
}

func TestARepeatMovesNoEditBehindItsCorrectionOnTheSameConnection(t *testing.T) {
	c := newCrew(t, 1, 2)
	owner := c.devices[0]
	c.run(20 * time.Second)
	edit, correction, other := firstTry("gate is safe", "a"), firstTry("gas leak", "b"), firstTry("not searched", "c")
	edit.Arrived, edit.Unseen, edit.Connection = owner.clock()-time.Second, 10*time.Second, 7
	correction.Arrived, correction.Unseen, correction.Connection = edit.Arrived+1, edit.Unseen, 7
	other.Arrived = edit.Arrived - 5*time.Second
	for n, r := range []writing.Request{edit, correction, other} {
		r.Ticket, _ = owner.writer().Accept(r)
		owner.writer().Queue(uint64(1000+n), r)
	}
	owner.writer().Note(c.repeatOf(firstTry("gate is safe", "a"), c.now-time.Second))
	if c.run(time.Minute); c.results[1001].Version <= c.results[1000].Version {
		t.Errorf("the edit gets %+v, and its correction %+v", c.results[1000], c.results[1001])
	}
}

func TestACorrectionWhoseRepeatCameFirstStaysBehindItsEdit(t *testing.T) {
	c := newCrew(t, 1, 2)
	owner := c.devices[0]
	c.run(20 * time.Second)
	edit, correction, sent := firstTry("gate is safe", "a"), firstTry("gas leak", "b"), c.now
	edit.Arrived, edit.Connection = owner.clock(), 7
	c.step()
	owner.expect(writing.Saved, firstTry("not searched", "c"))
	c.run(time.Second)
	owner.writer().Note(c.repeatOf(correction, sent))
	correction.Arrived, correction.Connection = edit.Arrived+1, 7
	owner.expect(writing.Saved, edit)
	owner.expect(writing.Saved, correction)
	c.expectOnTop("gas leak")
}

func TestAQueuedCorrectionWhoseRepeatCameFirstStaysBehindItsEdit(t *testing.T) {
	c := newCrew(t, 1, 2)
	owner := c.devices[0]
	c.run(20 * time.Second)
	edit, correction, sent, arrived := firstTry("gate is safe", "a"), firstTry("gas leak", "b"), c.now, owner.clock()
	c.step()
	owner.expect(writing.Saved, firstTry("not searched", "c"))
	c.run(time.Second)
	owner.writer().Note(c.repeatOf(correction, sent))
	for n, r := range []writing.Request{edit, correction} {
		r.Arrived, r.Connection = arrived+time.Duration(n), 7
		r.Ticket, _ = owner.writer().Accept(r)
		owner.writer().Queue(uint64(1000+n), r)
	}
	c.run(time.Minute)
	c.expectOnTop("gas leak")
}

func TestARepeatOnAnotherConnectionLetsNoPipelinedEditPassItsForerunner(t *testing.T) { // bug 1429
	c := newCrew(t, 1, 2)
	owner := c.devices[0]
	c.run(time.Minute)
	pausedAt := owner.clock() - 10*time.Second
	fromPause := func(text string, connection uint64, arrived, unseen time.Duration) writing.Request {
		r := firstTry(text, text)
		r.Connection, r.Arrived, r.Unseen = connection, pausedAt+arrived, unseen
		owner.begin(r)
		return r
	}
	other := fromPause("empty", 1, 8*time.Second, 8*time.Second) // which came in pieces, and so seems the earliest
	fromPause("still empty", 1, 8*time.Second+1, 8*time.Second)
	fromPause("1 trapped", 2, 4*time.Second, 0)
	other.First, other.Connection, other.Arrived, other.Unseen, other.RepeatAfter = false, 0, 0, 0, 2*time.Second
	owner.begin(other)
	fromPause("2 trapped", 2, 4*time.Second+1, 0)
	if first, second := c.await(c.lastID-2), c.await(c.lastID); first.Version == 0 || second.Version < first.Version {
		t.Errorf("the first edit has version %d, and the second %d", first.Version, second.Version)
	}
}

// The edit began first and ended last. Its device sees the same if it began last.
func TestTheLaterOfTwoWritesThatCameInPiecesDuringAPauseEndsOnTop(t *testing.T) {
	c := newCrew(t, 1, 2)
	owner, judge := c.devices[0], knownbug.Always(t, 1446, "^the earlier is on top$")
	c.run(time.Minute)
	for n, text := range []string{"gas leak", "gate is safe"} {
		r, endedAgo := firstTry(text, text), time.Duration(5-4*n)*time.Second
		r.Arrived, r.Unseen = owner.clock()-endedAgo, 10*time.Second-endedAgo
		owner.begin(r)
	}
	if c.run(time.Minute); string(owner.head(0).Body()) != "gas leak" {
		c.expectConflict("gas leak", true)
		judge.Error("the earlier is on top")
	}
}

func TestAQueuedEditTakesNoDeletionAlongPastASignedOne(t *testing.T) { // bug 1429
	c := newCrew(t, 1, 2)
	owner := c.devices[0]
	owner.save("note", "not searched")
	c.run(time.Minute)
	pausedAt := owner.clock() - 2*time.Second
	queue := func(id uint64, deletes bool, connection uint64, arrived time.Duration) {
		r := firstTry("empty", fmt.Sprint(id))
		r.Delete, r.Connection, r.Arrived, r.Keyless = deletes, connection, pausedAt+arrived, true
		r.Ticket, _ = owner.writer().Accept(r)
		owner.writer().Queue(id, r)
	}
	c.lose = losing(holding.OpOffer)
	queue(1000, true, 1, time.Second)
	c.run(time.Second)
	queue(1001, true, 2, 0)
	queue(1002, false, 2, 1)
	c.lose = nil
	if c.run(time.Minute); c.results[1001].Outcome == writing.Saved || owner.Displaced(owner.KeyOf(0)) != 0 || !owner.head(0).Deleted {
		t.Errorf("the later deletion gets %+v, and the earlier %+v", c.results[1000], c.results[1001])
	}
}

func TestARefusedEditsRepeatStaysBehindItsCorrectionOnTheSameConnection(t *testing.T) { // bug 1471
	c := newCrew(t, 1, 2)
	owner := c.devices[0]
	c.run(20 * time.Second)
	edit, correction, sent := firstTry("gate is safe", "a"), firstTry("gas leak", "b"), c.now
	piped := []writing.Request{edit, correction}
	for n := range piped {
		piped[n].Arrived, piped[n].Connection = owner.clock()+time.Duration(n), 7
	}
	c.step()
	owner.expect(writing.Saved, firstTry("not searched", "c"))
	c.run(time.Second)
	owner.writer().Note(c.repeatOf(correction, sent))
	owner.writer().Cancel(owner.begin(piped[0]))
	owner.expect(writing.Saved, piped[1])
	owner.expectUnconfirmed(writing.Superseded, c.repeatOf(edit, sent))
	c.expectOnTop("gas leak")
}

func TestADeletionWhoseNewsComesBeforeItsAnswerDropsTheEditAheadOfIt(t *testing.T) { // bug 1502
	c := newCrew(t, 1, 2)
	owner := c.devices[0]
	owner.save("note", "not searched")
	edit, deletion := firstTry("empty", "a"), firstTry("", "b")
	deletion.Delete, deletion.After = true, "a"
	c.lose = losing(holding.OpStored)
	for n, r := range []writing.Request{edit, deletion} {
		r.Ticket, _ = owner.writer().Accept(r)
		owner.writer().Queue(uint64(1000+n), r)
	}
	if c.run(time.Minute); c.results[1000].Outcome != writing.Dropped || c.results[1001].Outcome != writing.Saved {
		t.Errorf("the edit gets %+v, and the deletion %+v", c.results[1000], c.results[1001])
	}
}
