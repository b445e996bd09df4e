package check

import (
	"testing"

	"example.com/cairn/internal/lab/record"
)

func TestADeletionLeavesNothingThatItsOwnerHadSeen(t *testing.T) {
	// Version 11 is an edit, and version 12 the deletion. One older version is still on a disk.
	leaves := func(version uint64, device int32, setAside bool) func(*script) {
		return func(s *script) {
			s.save(3000, 11)
			s.delete(5000, 12)
			s.hold(3500, reader, 11)
			s.hold(6000, reader, 12)
			s.onDisks(12, emptyBody, owner, backup)
			s.run.Bodies.Add(record.Body{Device: device, Version: version, Digest: record.Digest(version), SetAside: setAside})
		}
	}
	stays := breaks(notErased)
	tell(t, []story{
		{name: "what it deletes, on the owner", broken: stays, play: leaves(11, owner, true)},
		{name: "or on the backup", broken: stays, play: leaves(11, backup, true)},
		{name: "what the edit replaced", broken: stays, play: leaves(10, backup, true)},
		{name: "a reader's copy", broken: stays, play: leaves(11, reader, false)},
		{name: "a list without its chunks", broken: stays, play: func(s *script) {
			s.delete(5000, 12)
			s.onDisks(12, emptyBody, owner, backup)
			s.run.Bodies.Add(record.Body{Device: backup, Version: 10, Digest: 10, Bare: true})
		}},
	})
}

// Version 30 is made over an outdated base, and so leaves what came after that base. The deletion names 30.
func TestAnOutdatedBaseLeavesNothingThatItHasNamed(t *testing.T) {
	leaves := func(version, base uint64) func(*script) {
		return func(s *script) {
			s.save(3000, 20).Min = 10
			s.save(4000, 30).Min = base
			s.delete(5000, 99)
			s.onDisks(99, emptyBody, owner, backup)
			s.onDisks(20, 20, owner, backup)
			s.run.Bodies.Add(record.Body{Device: backup, Version: version, Digest: record.Digest(version), SetAside: true})
		}
	}
	tell(t, []story{
		{name: "the version after its base", play: leaves(20, 10)},
		{name: "its base", broken: breaks(notErased), play: leaves(10, 10)},
	})
}

// The owner is wiped, and gets version 10 back at 13 s. A write has a number for its base that stands for a waiting one.
func TestABaseThatStandsForAnUnsavedWriteNamesNoMoreThanThat(t *testing.T) {
	leaves := func(waitsFrom record.Ms, itsBase uint64, outcome record.Outcome) func(*script) {
		return func(s *script) {
			s.wipe(10_000, owner)
			s.write(waitsFrom, 15, outcome).Min = itsBase
			s.pin(13_000, owner, 10)
			s.save(14_000, 30).Min = 20
			s.delete(15_000, 99)
			s.onDisks(99, emptyBody, owner, backup)
			s.run.Bodies.Add(record.Body{Device: backup, Version: 10, Digest: 10, SetAside: true})
		}
	}
	stays := breaks(notErased)
	tell(t, []story{
		{name: "that lacks the version", play: leaves(12_000, record.OverNothing, record.Unconfirmed)},
		{name: "that names it", broken: stays, play: leaves(12_000, 10, record.Unconfirmed)},
		{name: "that overwrites", broken: stays, play: leaves(12_000, 0, record.Unconfirmed)},
		{name: "that came after the version", broken: stays, play: leaves(13_500, record.OverNothing, record.Unconfirmed)},
		{name: "that did not wait", broken: stays, play: leaves(12_000, record.OverNothing, record.NotSaved)},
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

func TestADeletionThatMayHaveBeenResentMustEraseToo(t *testing.T) {
	// After so many edits a device is wiped. It gets the last one back, which is then deleted and stays on the backup's disk.
	leaves := func(edits uint64, wiped int32, base uint64, told record.Told) func(*script) {
		return func(s *script) {
			for n := range edits {
				s.save(record.Ms(1000+200*n), 11+n)
			}
			last := 10 + edits
			s.wipe(10_000, wiped)
			s.pin(13_000, wiped, last)
			s.delete(15_000, 99).Min = base
			s.onDisks(99, emptyBody, owner, backup)
			s.run.Bodies.Add(record.Body{Device: backup, Version: last, Digest: record.Digest(last), SetAside: true})
			final := s.read(299_000, backup, 99, 15_000)
			final.Kind, final.Outcome, final.Digest, final.Told = record.Audit, record.Deleted, 0, told
		}
	}
	stays := breaks(notErased)
	tell(t, []story{
		{name: "though readers are told", broken: stays, play: leaves(15, owner, 0, record.OfConflict)},
		{name: "in silence", broken: stays, play: leaves(15, owner, 0, 0)},
		{name: "if it has a base", broken: stays, play: leaves(15, owner, 25, record.OfConflict)},
		{name: "if every write is named", broken: stays, play: leaves(14, owner, 0, record.OfConflict)},
		{name: "on a whole disk", broken: breaks(notErased, needlessConflict), play: leaves(15, backup, 0, record.OfConflict)},
	})
}
