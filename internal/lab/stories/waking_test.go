package stories

import (
	"testing"
	"time"

	"example.com/cairn/internal/lab/mobility"
	"example.com/cairn/internal/lab/record"
	"example.com/cairn/internal/lab/scenario"
	"example.com/cairn/internal/lab/sim"
	"example.com/cairn/internal/lab/simtest"
	"example.com/cairn/internal/testing/longtest"
)

// Its two neighbours cannot hear each other, and the one that has missed the edits too takes itself for level.
func TestAWakingDeviceBetweenTwoNeighboursServesNothingOlderThanEitherHas(t *testing.T) {
	t.Parallel()
	const waking, stale = colleague, newcomer
	for name, faults := range map[string][2]scenario.FaultKind{"start": {scenario.Kill, scenario.Start}, "pause": {scenario.Pause, scenario.Resume}} {
		t.Run(name, func(t *testing.T) {
			sc := crew(4)
			sc.Radio.BitsPerS = 250_000
			notes := addItems(sc, owner, "notes/", 60, 200)
			s := begin(t, sc)
			s.Within(2*time.Minute, "both hold the notes", func() bool { return s.lacking([]int{waking, stale}, notes) == 0 })
			s.Flush(waking)
			s.Play(waking, faults[0])
			s.walk(hill, stale)
			var edits, reads []*sim.Call
			for _, n := range notes {
				edits = append(edits, s.Save(owner, n))
			}
			s.Place(waking, mobility.Point{X: simtest.Hop + 10})
			s.Place(stale, mobility.Point{X: 2 * simtest.Hop})
			s.RunFor(15 * time.Second)
			s.Play(waking, faults[1])
			for _, n := range notes {
				read := s.ReadPatiently(waking, n)
				read.ReadRequest.HasFloor, read.Unrecorded = false, true
				reads = append(reads, read)
			}
			for n, read := range reads {
				if s.Expect(read, record.OK).Version != edits[n].Version {
					t.Fatalf("after %v it served note %d as it was before the edit", took(read), n)
				}
			}
			s.End()
		})
	}
}

func TestAJoiningDeviceTellsOfDisplacedVersionsAndRevocations(t *testing.T) {
	t.Parallel()
	longtest.Slow(t)
	readAtFiveStarts(t, 10_000) // which come in about the time of a read, so either may be first
	// The first read has no floor, and so waits for drowned neighbours until the catalog has long come.
	if early := readAtFiveStarts(t, 50_000); early < 4 {
		t.Errorf("only %d reads were answered before the catalog had come", early)
	}
}

// readAtFiveStarts checks what a wiped device's first read tells, and returns how often it was answered before the catalog had come.
func readAtFiveStarts(t *testing.T, farItems int) (early int) {
	s, _ := beginJoining(t, farItems, 400_000)
	b := s.withBase()
	b.Within(2*time.Minute, "the newcomer is level", func() bool { return b.Status(newcomer).Level })
	b.walk(harbour, newcomer)
	forgotten := b.Save(owner, note)
	b.Play(owner, scenario.Kill, scenario.Wipe)
	b.walk(harbour, owner)
	b.Play(owner, scenario.Start)
	b.Within(2*time.Minute, "the owner is level", func() bool { return b.Status(owner).Level })
	b.RunFor(30 * time.Second)
	b.Save(owner, note)
	b.walk(camp, owner, newcomer)
	b.RunFor(time.Minute)
	b.revoke(owner, backup)
	b.Play(owner, scenario.Kill)
	b.awaitRevocation(time.Minute, backup, colleague, newcomer)
	b.expectReadersToBeTold(forgotten.Version, backup, colleague)

	for range 5 {
		b.Play(newcomer, scenario.Kill, scenario.Wipe, scenario.Start)
		read := b.Expect(b.ReadPatiently(newcomer, note), record.OK).ReadResult
		if uint64(read.Displaced) != forgotten.Version || !read.Revoked {
			t.Errorf("among %d items at %v, the first read tells of version %d, want %d; revoked: %v", farItems, b.Now(), read.Displaced, forgotten.Version, read.Revoked)
		}
		if read.Joining {
			early++
		}
		b.RunFor(time.Minute)
	}
	return early
}
