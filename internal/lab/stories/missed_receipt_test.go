package stories

import (
	"slices"
	"testing"
	"time"

	"example.com/cairn/internal/lab/medium"
	"example.com/cairn/internal/lab/mobility"
	"example.com/cairn/internal/lab/record"
	"example.com/cairn/internal/lab/scenario"
	"example.com/cairn/internal/testing/knownbug"
	"example.com/cairn/internal/testing/noise"
)

// Bug 3279. The one device between them has no room for the version.
func TestAnOwnerGetsItsReceiptFromAKeeperThatHasMovedOn(t *testing.T) {
	t.Parallel()
	for name, faults := range map[string][]scenario.FaultKind{"at once": nil, "after a restart": {scenario.Kill, scenario.Start}} {
		t.Run(name, func(t *testing.T) {
			sc := unwritten(crew(3, 1000))
			sc.Specials = []scenario.Special{{Device: colleague, CopyBudgetBytes: 150_000}}
			s := beginUnder(t, "lru", sc)
			s.Place(colleague, mobility.Point{X: 90})
			s.RunFor(20 * time.Second)
			s.Drop = func(frame medium.Delivery, to int) bool {
				return to == owner && frame.From == backup && s.backupsOn(backup) > 0
			}
			write, body := s.Write(owner, owner, note, 0), noise.Bytes(200_000)
			write.WriteRequest.Body, write.Digest = body, record.DigestOf(body)
			s.RunUntil(5*time.Second, func() bool { return s.backupsOn(backup) > 0 })
			s.Place(backup, mobility.Point{X: 180})
			s.Play(owner, faults...)
			s.Within(time.Minute, "the owner has pinned it", func() bool { return len(s.pinnedOn(note)) == 2 })
			s.expectToRead(write, owner)
			s.Expect(s.put(note, []byte("all clear")), record.Saved)
			s.End()
		})
	}
}

// strandedWrite has a note stored by a keeper that leaves before its receipt has crossed. The one neighbour has no room for it.
func strandedWrite(t *testing.T, queued bool) story {
	t.Parallel()
	sc := unwritten(crew(3, 1000))
	sc.Specials = []scenario.Special{{Device: colleague, CopyBudgetBytes: 150_000}}
	s := beginUnder(t, "lru", sc)
	first := s.Expect(s.put(note, []byte("not searched")), record.Saved)
	s.RunFor(20 * time.Second)
	write, body := s.Write(owner, owner, note, 0), noise.Bytes(200_000)
	write.WriteRequest.Body, write.Digest, write.Queue = body, record.DigestOf(body), queued
	isStored := func() bool {
		return slices.ContainsFunc(s.Holds(backup, note), func(v uint64) bool { return v > first.Version })
	}
	s.Drop = func(_ medium.Delivery, to int) bool { return to == owner && isStored() }
	s.Within(10*time.Second, "the keeper has it", isStored)
	s.RunFor(4 * time.Second) // in which the neighbour gets the news
	s.Place(backup, hill)
	s.Drop = nil
	s.Expect(write, record.Unconfirmed)
	if s.RunFor(15 * time.Second); s.Await(s.Read(owner, owner, note)).Outcome == record.OK {
		t.Fatal("the story needs the news of the write to have spread")
	}
	return s
}

func TestAnOwnerWhoseKeeperHasGoneBeforeItsReceiptCanGoOn(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct{ queued, restarts, deletes bool }{
		"an edit": {}, "a deletion": {deletes: true}, "after a restart": {restarts: true}, "after a queued write": {queued: true},
	} {
		t.Run(name, func(t *testing.T) {
			s := strandedWrite(t, c.queued)
			if c.restarts {
				s.Play(owner, scenario.Kill, scenario.Start)
				s.RunFor(20 * time.Second)
			}
			if c.deletes {
				s.Expect(s.Delete(owner, owner, note), record.Saved)
			} else {
				edit, body := s.Write(owner, owner, note, 0), []byte("all clear")
				edit.WriteRequest.Body, edit.Digest, edit.Queue = body, record.DigestOf(body), c.queued
				if s.Await(edit); !c.queued {
					s.Expect(edit, record.Saved)
				}
				s.RunFor(10 * time.Second)
				s.expectToRead(edit, owner, colleague)
			}
			s.walk(camp, backup)
			s.Within(time.Minute, "the keeper has let go", func() bool { return s.Status(backup).UsedBytes < 200_000 })
			s.expectNothingDisplaced()
			s.End()
		})
	}
}

// For all that the owner knows, the news is false and the version is on one disk.
func TestAnOwnerWhoseKeeperHasGoneBeforeItsReceiptCanRead(t *testing.T) {
	s := strandedWrite(t, false)
	if read := s.Await(s.Read(owner, owner, note)); read.Outcome != record.OK {
		knownbug.Always(t, 3279, "^the read ends only-older$").Errorf("the read ends %v", read.Outcome)
	}
	s.walk(camp, backup)
	s.Within(time.Minute, "the owner has it pinned", func() bool { return s.Await(s.Read(owner, owner, note)).Outcome == record.OK })
	s.End()
}
