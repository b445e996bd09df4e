package stories

import (
	"math/rand/v2"
	"testing"
	"time"

	"example.com/cairn/internal/lab/medium"
	"example.com/cairn/internal/lab/record"
	"example.com/cairn/internal/lab/scenario"
)

// Bug 41's `repeat-forgotten`. Each round draws the size, the loss, the air and the moments.
func TestARepeatBesideItsBackupIsNeverANewWriteAfterALostDisk(t *testing.T) {
	t.Parallel()
	for round := range uint64(8) {
		r := rand.New(rand.NewPCG(seed, round))
		upTo := func(d time.Duration) time.Duration { return time.Duration(r.Int64N(int64(d))) }
		size, loss := []int{600, 9000, 139_000}[r.IntN(3)], []scenario.FaultKind{scenario.Wipe, scenario.Rollback}[r.IntN(2)]
		sc := crew(3+r.IntN(6), size)
		sc.Seed = r.Uint64()
		s := begin(t, sc)
		s.Play(owner, scenario.Kill, scenario.Snapshot, scenario.Start)
		s.RunFor(5 * time.Second)
		saved := s.Expect(s.Write(owner, owner, note, size), record.Saved)
		s.RunFor(upTo(30 * time.Second))
		lost := r.IntN(30)
		s.Drop = func(medium.Delivery, int) bool { return r.IntN(100) < lost }
		s.Play(owner, scenario.Kill, loss)
		s.RunFor(upTo(20 * time.Second))
		s.Play(owner, scenario.Start)
		s.RunFor(upTo(time.Second << r.IntN(6)))
		repeat := s.Await(s.Repeat(saved))
		for end := s.Now() + 2*time.Minute; repeat.Outcome == record.Unconfirmed && s.Now() < end; s.RunFor(time.Second) {
			repeat = s.Await(s.Repeat(saved))
		}
		if repeat.Outcome != record.Saved || repeat.Version != saved.Version {
			t.Errorf("round %d: version %d's repeat ended %v (%s) with version %d", round, saved.Version, repeat.Outcome, repeat.WriteResult.Reason, repeat.Version)
		}
		s.Drop = nil
		s.End()
	}
}
