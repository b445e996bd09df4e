package stories

import (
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

func TestAnOwnerWhoseKeeperHasGoneBeforeItsReceiptCanEdit(t *testing.T) {
	t.Parallel()
	sc := unwritten(crew(3, 1000))
	sc.Specials = []scenario.Special{{Device: colleague, CopyBudgetBytes: 150_000}}
	s := beginUnder(t, "lru", sc)
	s.Drop = func(frame medium.Delivery, to int) bool {
		return to == owner && frame.From == backup && s.backupsOn(backup) > 0
	}
	if s.put(note, noise.Bytes(200_000)).Outcome == record.Saved {
		t.Fatal("the story needs the receipt to be lost")
	}
	s.walk(hill, backup)
	if s.put(note, []byte("all clear")).Outcome != record.Saved {
		knownbug.Expect(t, 3279, "^the edit is refused$").Error("the edit is refused")
	}
	s.End()
}
