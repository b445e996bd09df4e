package check

import (
	"testing"

	"example.com/cairn/internal/lab/record"
)

func TestAnEarlierWriteOnTopMustBeAConflict(t *testing.T) {
	// A wiped owner saves version 5 on the spare, whose clock then changes, and is wiped again. Version 10 stays on top.
	ends := func(told record.Told, more ...func(*script)) func(*script) {
		return func(s *script) {
			s.run.Calm = true
			s.wipe(1000, owner)
			s.pin(5060, spare, 5)
			s.pin(5100, owner, 5)
			s.write(5000, 5, record.Saved)
			s.bent(6000, spare, 3600, 5)
			s.wipe(7000, owner)
			for _, play := range more {
				play(s)
			}
			s.pin(12_000, owner, 10)
			s.pin(12_000, spare, 10)
			s.onDisks(10, 10, owner, backup, spare)
			final := s.read(299_000, backup, 10, 0)
			final.Kind, final.Told = record.Audit, told
		}
	}
	wrong, untold := breaks(latestNotOnTop), breaks(conflictUntold)
	tell(t, []story{
		{name: "flagged", excused: wrong, play: ends(record.OfConflict)},
		{name: "only called displaced", excused: wrong, broken: untold, play: ends(record.OfDisplaced)},
		{name: "not told at all", excused: wrong, broken: untold, play: ends(0)},
		{name: "lost with both disks", excused: wrong, play: ends(0, func(s *script) { s.wipe(9000, spare) })},
	})
}

func TestOnlyALostDiskMakesAConflict(t *testing.T) {
	reads := func(told record.Told, wiped int32) func(*script) {
		return func(s *script) {
			s.wipe(1000, wiped)
			s.pin(4000, wiped, 10)
			s.read(9000, backup, 10, 0).Told = told
		}
	}
	tell(t, []story{
		{name: "the owner's", play: reads(record.OfConflict, owner)},
		{name: "not the backup's", broken: breaks(needlessConflict), play: reads(record.OfConflict, backup)},
		{name: "which displaces nothing either", broken: breaks(needlessConflict), play: reads(record.OfDisplaced, backup)},
	})
}

func TestAWriteKeepsTheVersionThatItsBaseLacks(t *testing.T) {
	writes := func(base uint64, kept bool) func(*script) {
		return func(s *script) {
			s.save(1000, 20)
			s.save(5000, 30).Min = base
			if s.onDisks(30, 30, owner, backup); kept {
				s.onDisks(20, 20, owner, backup)
				s.read(9000, backup, 30, 5000).Told = record.OfConflict
			}
		}
	}
	tell(t, []story{
		{name: "kept and told of", play: writes(10, true)},
		{name: "erased", broken: breaks(erasedUnnamed), play: writes(10, false)},
		{name: "erased by a creation", broken: breaks(erasedUnnamed), play: writes(record.OverNothing, false)},
		{name: "named", play: writes(20, false)},
		{name: "named, and yet kept", broken: breaks(needlessConflict), play: writes(20, true)},
		{name: "overwritten", play: writes(0, false)},
		{name: "overwritten, and yet kept", broken: breaks(needlessConflict), play: writes(0, true)},
	})
}

// The write of version 20 is refused, and repeated at 6 s. That of 30 is made over another waiting write, and repeated at 7 s.
func TestABaseDoesNotStandForAWriteThatStoodRefused(t *testing.T) {
	writes := func(refusedAt record.Ms, kept bool) func(*script) {
		return func(s *script) {
			s.write(refusedAt-100, 20, record.NotSaved)
			s.write(2950, 25, record.NotSaved)
			s.write(3000, 30, record.NotSaved).Min = 25
			s.save(6000, 20)
			s.save(7000, 30).Min = 25
			if s.onDisks(30, 30, owner, backup); kept {
				s.onDisks(20, 20, owner, backup)
				s.read(9000, backup, 30, 3000).Told = record.OfConflict
			}
		}
	}
	tell(t, []story{
		{name: "kept and told of", play: writes(2000, true)},
		{name: "erased", broken: breaks(erasedUnnamed), play: writes(2000, false)},
		{name: "erased, since it was still waiting", play: writes(3020, false)},
		{name: "kept, though it was still waiting", broken: breaks(needlessConflict), play: writes(3020, true)},
	})
}

// Version 30 does not name 20, whose number is gone. The owner has signed one of the two again as 40, and then the other as 50.
func TestAVersionThatWasNotNamedMayBeKeptUnderANewNumber(t *testing.T) {
	keeps := func(body record.Digest) func(*script) {
		return func(s *script) {
			s.save(1000, 20)
			s.save(1010, 30).Min = 10
			for n, version := range []uint64{40, 50} {
				s.pin(record.Ms(5000+1000*n), backup, version)
				s.pin(record.Ms(5040+1000*n), owner, version)
			}
			s.onDisks(40, body, owner, backup)
			s.onDisks(50, 30, owner, backup)
		}
	}
	tell(t, []story{
		{name: "its own bytes", play: keeps(20)},
		{name: "those of the other", broken: breaks(erasedUnnamed), play: keeps(30)},
	})
}

// Version 30 is gone, and 40 did not name it. Version 50 repeats the write of 20, and nobody has seen the body of 60.
func TestAVersionThatIsSignedAgainMustStillBeNamed(t *testing.T) {
	writes := func(base uint64, unanswered bool) func(*script) {
		return func(s *script) {
			s.save(1000, 20)
			s.save(1010, 30) // the three overlap, so the repeat goes over no later write
			s.save(1020, 40).Min = 20
			s.save(4000, 50).Digest = 20
			if unanswered {
				s.write(4500, 60, record.Unconfirmed)
			}
			s.pin(5000, backup, 60)
			s.pin(5040, owner, 60)
			s.save(6000, 70).Min = base
			s.onDisks(70, 70, owner, backup)
		}
	}
	tell(t, []story{
		{name: "named by its new number", play: writes(60, false)},
		{name: "named by neither", broken: breaks(erasedUnnamed), play: writes(50, false)},
		{name: "another write has that number", broken: breaks(erasedUnnamed), play: writes(60, true)},
	})
}

// A wiped owner signs version 40, whose body nobody sees. It may be one side of a conflict, and need not be the refused write.
func TestAWipedOwnerMaySignAgainWhatABaseLacked(t *testing.T) {
	signs := func(base uint64, wiped int32) func(*script) {
		return func(s *script) {
			s.save(1000, 20)
			s.save(1010, 30).Min = base
			s.write(7000, 35, record.NotSaved)
			s.wipe(10_000, wiped)
			s.pin(13_000, wiped, 30)
			s.pin(15_000, backup, 40)
			s.pin(15_040, owner, 40)
		}
	}
	tell(t, []story{
		{name: "in a conflict", play: signs(10, owner)},
		{name: "with none", broken: breaks(notSavedAppeared), play: signs(20, owner)},
		{name: "on a whole disk", broken: breaks(notSavedAppeared), play: signs(10, backup)},
	})
}

// A write of 25 waits, and is never saved. The deletion names it.
func TestADeletionKeepsOnlyWhatAWriteThatItPassesHadMissed(t *testing.T) {
	passes := func(base uint64, outcome record.Outcome) func(*script) {
		return func(s *script) {
			s.save(1000, 20)
			waiting := s.write(3000, 25, outcome)
			waiting.Min, waiting.Queued = base, true
			s.delete(5000, 30).Min = 27
			s.onDisks(30, 0, owner, backup)
			read := s.read(9000, backup, 30, 5000)
			read.Outcome, read.Digest, read.Told = record.Deleted, 0, record.OfConflict
		}
	}
	tell(t, []story{
		{name: "missed", play: passes(10, record.Unconfirmed)},
		{name: "named", broken: breaks(needlessConflict), play: passes(20, record.Unconfirmed)},
		{name: "overwritten", broken: breaks(needlessConflict), play: passes(0, record.Unconfirmed)},
		{name: "refused", broken: breaks(needlessConflict), play: passes(10, record.NotSaved)},
	})
}
