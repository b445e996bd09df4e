package check

import (
	"testing"

	"example.com/cairn/internal/lab/record"
)

func TestWhatADeletionMayLeave(t *testing.T) {
	const undated, dated = 0, 1
	// Version 11 is an edit, and version 12 the deletion. One older version is still on both holders' disks.
	leaves := func(version uint64, edit, deletion record.Ms, more ...func(*script)) func(*script) {
		return func(s *script) {
			s.save(3000, 11).Age = edit
			s.delete(5000, 12).Age = deletion
			s.onDisks(12, emptyBody, owner, backup)
			for _, device := range []int32{owner, backup} {
				s.run.Bodies.Add(record.Body{Device: device, Version: version, Digest: record.Digest(version), SetAside: true})
			}
			for _, play := range more {
				play(s)
			}
		}
	}
	undatedTry := func(outcome record.Outcome) func(*script) {
		return func(s *script) { s.op(record.Op{Kind: record.Delete, Sent: 4000, End: 4500, Outcome: outcome}) }
	}
	lasting := func(end record.Ms) func(*script) { return func(s *script) { s.run.End = end } }
	copied := func(s *script) {
		s.hold(3500, reader, 11)
		s.hold(6000, reader, 12)
		s.onDisks(11, 11, reader)
	}
	triedBeforeAStart := func(queued bool) func(*script) {
		return func(s *script) {
			try := s.write(200, 11, record.Unconfirmed)
			try.Age, try.Queued = dated, queued
			s.fault(500, owner, record.Kill, record.Start)
			s.pin(520, owner, 10)
			leaves(10, dated, undated)(s)
		}
	}
	stays := breaks(notErased)
	tell(t, []story{
		{name: "an undated one keeps what it deletes", play: leaves(11, dated, undated)},
		{name: "a dated one erases it", broken: stays, play: leaves(11, undated, dated)},
		{name: "and what an undated edit replaced", broken: stays, play: leaves(10, undated, dated)},
		{name: "undated writes in a row keep all", play: leaves(10, undated, undated)},
		{name: "a dated edit ends the row", broken: stays, play: leaves(10, dated, undated)},
		{name: "so does a dated repeat", broken: stays, play: leaves(10, 900, undated)},
		{name: "unless it is as old as the run", play: leaves(10, 2500, undated)},
		{name: "unless it is older than its owner's start", play: func(s *script) {
			s.fault(500, owner, record.Kill, record.Start)
			s.pin(520, owner, 10)
			leaves(10, 900, undated)(s)
		}},
		{name: "or has waited in the outbox since before that", play: triedBeforeAStart(true)},
		{name: "but not if it was only unconfirmed", broken: stays, play: triedBeforeAStart(false)},
		{name: "an undated try may have been signed", play: leaves(11, dated, dated, undatedTry(record.Unconfirmed))},
		{name: "an undated try was refused", broken: stays, play: leaves(11, dated, dated, undatedTry(record.NotSaved))},
		{name: "for a day", play: leaves(11, dated, undated, lasting(keptMs))},
		{name: "and no longer", broken: stays, play: leaves(11, dated, undated, lasting(keptMs+70_000))},
		{name: "a reader's copy goes", broken: stays, play: leaves(11, dated, undated, copied)},
		{name: "but not a backup whose pin was never reported", play: leaves(11, dated, undated, func(s *script) {
			s.hold(3500, reader, 11)
			s.hold(6000, reader, 12)
			s.run.Bodies.Add(record.Body{Device: reader, Version: 11, Digest: 11, SetAside: true})
		})},
	})
}

func TestAVersionThatWasLostComesBackDuringTheFinalReads(t *testing.T) {
	// Both holders lose version 10. The reader puts it together from overheard pieces, too late for a new backup.
	returns := func(secondLoss record.Ms) func(*script) {
		return func(s *script) {
			s.run.Calm = true
			s.wipe(40_000, backup)
			s.wipe(secondLoss, owner)
			final := s.read(299_000, reader, 10, 0)
			final.Kind, final.End = record.Audit, 299_500
			s.hold(299_400, reader, 10).Fetched = true
			s.onDisks(10, 10, reader)
		}
	}
	lost := breaks(versionLost)
	tell(t, []story{
		{name: "after two quick losses", excused: lost, play: returns(43_000)},
		{name: "after time for a new backup", broken: breaks(aloneAtEnd), play: returns(150_000)},
	})
}

func TestADeletionIsDamagedWhileItIsPinned(t *testing.T) {
	unpinned := func(damagedAt record.Ms) func(*script) {
		return func(s *script) {
			s.faultWith(damagedAt, owner, record.Damage, 0)
			s.pin(5060, backup, 11)
			s.hold(5070, owner, 11)
			op := s.write(5000, 11, record.Saved)
			op.Kind, op.Digest = record.Delete, 0
		}
	}
	tell(t, []story{
		{name: "just before the answer", play: unpinned(5090)},
		{name: "before it was written", broken: breaks(ackedEarly), play: unpinned(4000)},
		{name: "after the answer", broken: breaks(ackedEarly), play: unpinned(5200)},
	})
}
