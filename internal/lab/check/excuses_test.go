package check

import (
	"testing"

	"example.com/cairn/internal/lab/record"
)

// bent restarts a device with its wall clock so many seconds from true. It reports the versions that it still has pinned.
func (s *script) bent(at record.Ms, device int32, seconds float64, pinned ...uint64) {
	s.fault(at, device, record.Kill)
	s.faultWith(at+500, device, record.Skew, seconds)
	s.fault(at+1000, device, record.Start)
	for _, version := range pinned {
		s.pin(at+1020, device, version)
	}
}

func TestARepeatMayNotPassALaterWrite(t *testing.T) {
	const undated, dated = 0, 1
	// A first try fails at 3 s, and an edit is saved. The repeat goes above it, and a new write hides that.
	passes := func(outcome record.Outcome, age record.Ms, between ...func(*script)) func(*script) {
		return func(s *script) {
			s.write(3000, 12, outcome).Age = age
			for _, play := range between {
				play(s)
			}
			s.save(8000, 11)
			s.save(9000, 12).Age = age * 6000
			s.save(20_000, 13)
		}
	}
	restart := func(s *script) {
		s.restart(4000, owner)
		s.pin(5020, owner, 10)
	}
	badDisk := func(s *script) {
		s.fault(2000, owner, record.DiskBad)
		s.fault(4500, owner, record.DiskOK)
	}
	wipe := func(s *script) {
		s.wipe(4000, owner)
		s.pin(6000, owner, 10)
	}
	deletion := func(first record.Ms) func(*script) {
		return func(s *script) {
			try := s.op(record.Op{Kind: record.Delete, Sent: 3000, End: 3100, Outcome: record.NotSaved})
			client := try.Client
			s.save(8000, 11)
			repeat := s.delete(9000, 12)
			repeat.Start, repeat.Client = first, client
		}
	}
	over := breaks(savedOverLater)
	tell(t, []story{
		{name: "a refused one", broken: over, play: passes(record.NotSaved, undated)},
		{name: "an unconfirmed one", broken: over, play: passes(record.Unconfirmed, undated)},
		{name: "an abandoned one", broken: over, play: passes(record.Down, undated)},
		{name: "a refused one after a restart", broken: over, play: passes(record.NotSaved, undated, restart)},
		{name: "one that a stopped device may never have read", broken: over, play: passes(record.Down, undated, restart)},
		{name: "the same, dated", broken: over, play: passes(record.Down, dated, restart)},
		{name: "one that the disk could not note", broken: over, play: passes(record.NotSaved, undated, badDisk, restart)},
		{name: "the same, and the device ran on", broken: over, play: passes(record.NotSaved, undated, badDisk)},
		{name: "one that only a lost disk had met", play: passes(record.NotSaved, undated, wipe)},
		{name: "a refused deletion", broken: over, play: deletion(3000)},
		{name: "another deletion", play: deletion(9000)},
	})
}

func TestOnlyTheLossOfEveryWitnessExcusesAWrongOrder(t *testing.T) {
	// Two backups have version 12. The wiped owner saves its forgotten version 11 again, which stays on top.
	repeated := func(faults func(*script)) func(*script) {
		return func(s *script) {
			s.run.Calm = true
			s.save(1000, 11)
			s.save(2000, 12)
			s.pin(2500, spare, 12)
			s.wipe(3000, owner)
			faults(s)
			s.save(9000, 13).Digest = 11
			s.hold(9500, spare, 13)
			s.onDisks(13, 11, owner, backup, spare)
		}
	}
	wrong := breaks(latestNotOnTop)
	tell(t, []story{
		{name: "a bystander's clock", broken: wrong, play: repeated(func(s *script) { s.bent(4000, reader, 3600) })},
		{name: "one backup's disk of two", broken: wrong, play: repeated(func(s *script) { s.wipe(4000, spare) })},
		{name: "one backup's clock of two", broken: wrong, play: repeated(func(s *script) { s.bent(4000, spare, 3600, 12) })},
		{name: "one's disk and the other's clock", excused: wrong, play: repeated(func(s *script) {
			s.wipe(4000, spare)
			s.bent(4000, backup, 3600, 12)
		})},
	})
}

func TestAWriteWaitsAcrossAChangedClock(t *testing.T) {
	// A wiped owner queues a write at 4 s, which is saved as version 5 after a restart. The forgotten version 10 stays on top.
	queued := func(skew float64) func(*script) {
		return func(s *script) {
			s.run.Calm = true
			s.wipe(1000, owner)
			s.write(4000, 5, record.Unconfirmed)
			s.bent(5000, owner, skew)
			s.pin(7060, spare, 5)
			s.pin(7100, owner, 5)
			s.write(7000, 5, record.Saved)
			s.pin(9000, owner, 10)
			s.pin(9000, spare, 10)
			s.onDisks(10, 10, owner, backup, spare)
		}
	}
	tell(t, []story{
		{name: "that is true", broken: breaks(latestNotOnTop), play: queued(0)},
		{name: "that is a day ahead", excused: breaks(latestNotOnTop), play: queued(86_400)},
	})
	// The owner has version 10 back when the write comes, and yet signs it again above that write.
	tell(t, []story{{name: "after the disk had met the other", broken: breaks(latestNotOnTop), play: func(s *script) {
		s.run.Calm = true
		s.wipe(1000, owner)
		s.pin(3000, owner, 10)
		s.write(4000, 11, record.Unconfirmed)
		s.bent(5000, owner, -1, 10)
		s.save(7000, 11)
		s.pin(9000, owner, 12)
		s.pin(9000, backup, 12)
		s.onDisks(12, 10, owner, backup)
	}}})
}

func TestRepairsAreTimed(t *testing.T) {
	// The backup is wiped at 10 s, and the spare has a new one at a time.
	repaired := func(at record.Ms, more ...func(*script)) func(*script) {
		return func(s *script) {
			s.run.BudgetBytes = 1_000_000
			s.wipe(10_000, backup)
			s.pin(at, spare, 10)
			for _, play := range more {
				play(s)
			}
		}
	}
	pausedEvery := func(period record.Ms) func(*script) {
		return func(s *script) {
			for at := record.Ms(12_000); at < 200_000; at += period {
				s.fault(at, owner, record.Pause)
				s.fault(at+500, owner, record.Resume)
			}
		}
	}
	late := breaks(lateRepair)
	tell(t, []story{
		{name: "in time", play: repaired(70_000)},
		{name: "late, with no second loss", broken: late, play: repaired(75_000)},
		{name: "late, and the survivor doubts for a while", broken: late, play: repaired(75_000, func(s *script) {
			s.report(40_000, owner, 10, record.Withheld).Pinned = true
			s.pin(41_000, owner, 10)
		})},
		{name: "late, but a new version came first", play: repaired(75_000, func(s *script) {
			s.pin(30_060, reader, 11)
			s.pin(30_100, owner, 11)
			s.write(30_000, 11, record.Saved)
			s.hold(76_000, spare, 11)
		})},
		{name: "nobody is sure to have had room", play: repaired(200_000, func(s *script) { s.run.BudgetBytes = 1500 })},
		{name: "the minute comes in parts", broken: late, play: repaired(100_000, pausedEvery(30_000))},
		{name: "which are too short to meet in", play: repaired(200_000, pausedEvery(8000))},
		{name: "more than the air carries", excused: late, play: repaired(75_000, func(s *script) {
			s.run.BudgetBytes, s.run.Items[0].Bytes = 50_000_000, repairBytes
		})},
		{name: "a second loss after a minute in parts", broken: breaks(versionLost), play: func(s *script) {
			pausedEvery(30_000)(s)
			s.wipe(10_000, backup)
			s.wipe(100_000, owner)
		}},
	})
}

func TestAnOwnerIsJudgedAgainOnceItHasItsItemBack(t *testing.T) {
	// The owner is wiped at 1 s. It may get version 10 back before it does more.
	wiped := func(back bool, more func(*script)) func(*script) {
		return func(s *script) {
			if s.wipe(1000, owner); back {
				s.pin(4000, owner, 10)
			}
			more(s)
		}
	}
	deletes := func(s *script) {
		s.delete(5000, 11).Age = 1
		s.onDisks(11, emptyBody, owner, backup)
		s.onDisks(10, 10, backup)
	}
	refusedWriteIsHeld := func(s *script) {
		s.save(5000, 11)
		s.write(7000, 12, record.NotSaved)
		s.pin(9000, backup, 12)
		s.pin(9040, owner, 12)
	}
	tell(t, []story{
		{name: "its deletion erases what it has seen", broken: breaks(notErased), play: wiped(true, deletes)},
		{name: "and displaces what it has not", play: wiped(false, deletes)},
		{name: "it has no cause to sign anything again", broken: breaks(notSavedAppeared), play: wiped(true, refusedWriteIsHeld)},
		{name: "unless its history has forked", play: wiped(false, refusedWriteIsHeld)},
	})
}

func TestWhichClocksExcuseAnAge(t *testing.T) {
	const hour = 3_600_000
	// Version 11 is saved at 5 s. The backup's clock jumps an hour ahead at 10 s, and a device errs by so much.
	errs := func(at record.Ms, device int32, by record.Ms, more ...func(*script)) func(*script) {
		return func(s *script) {
			s.save(5000, 11)
			s.bent(10_000, backup, 3600, 11)
			for _, play := range more {
				play(s)
			}
			s.read(at, device, 11, 5000).Age += by
		}
	}
	wrong := breaks(wrongAge)
	tell(t, []story{
		{name: "its own", excused: wrong, play: errs(20_000, backup, hour)},
		{name: "not the other way", broken: wrong, play: errs(20_000, backup, -10_000)},
		{name: "unless a clock was set for the first time", excused: wrong, play: errs(40_000, reader, -10_000, func(s *script) {
			s.faultWith(1000, reader, record.Skew, -1.8e9)
			s.fault(12_000, reader, record.Kill)
			s.faultWith(13_000, reader, record.Skew, 0)
			s.fault(22_000, reader, record.Start)
		})},
		{name: "not on a device that has run throughout", broken: wrong, play: errs(20_000, owner, hour)},
		{name: "nor after a minute beside one", broken: wrong, play: errs(80_000, backup, hour)},
		{name: "but out of its reach", excused: wrong, play: errs(80_000, backup, hour, func(s *script) { s.away[owner] = [2]record.Ms{8000, 300_000} })},
		{name: "two that are ahead", excused: wrong, play: errs(20_000, backup, 2*hour, func(s *script) { s.bent(12_000, reader, 3600) })},
		{name: "not one that is behind", broken: wrong, play: errs(20_000, backup, 2*hour, func(s *script) { s.bent(12_000, reader, -3600) })},
		{name: "nor that of an empty disk", broken: wrong, play: errs(20_000, backup, 2*hour, func(s *script) {
			s.faultWith(12_500, reader, record.Skew, 3600)
			s.wipe(12_000, reader)
		})},
		{name: "nor of one that was off during the write", broken: wrong, play: errs(20_000, backup, 2*hour, func(s *script) {
			s.fault(1000, reader, record.Kill)
			s.faultWith(2000, reader, record.Skew, 3600)
			s.fault(12_000, reader, record.Start)
		})},
	})
}
