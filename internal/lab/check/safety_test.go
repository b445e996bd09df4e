package check

import (
	"testing"

	"example.com/cairn/internal/lab/record"
)

func TestSaved(t *testing.T) {
	backupFollows := func(s *script, by record.Ms) {
		s.write(1000, 11, record.Saved)
		s.pin(1100, owner, 11)
		s.pin(1100+by, backup, 11)
	}
	tell(t, []story{
		{name: "a proper write", play: func(s *script) { s.save(1000, 11) }},
		{name: "answered before the backup", broken: breaks(ackedEarly), play: func(s *script) { backupFollows(s, 20) }},
		{name: "a real backup's report trails", play: func(s *script) { s.run.Live = true; backupFollows(s, 40) }},
		{name: "a real backup is far too late", broken: breaks(ackedEarly), play: func(s *script) { s.run.Live = true; backupFollows(s, 3000) }},
		{name: "a real backup is paused before it reports", play: func(s *script) {
			s.run.Live = true
			s.fault(1110, backup, record.Pause)
			s.fault(9000, backup, record.Resume)
			backupFollows(s, 7950)
		}},
		{name: "a real owner is killed before it reports", play: func(s *script) {
			s.run.Live = true
			s.pin(1060, backup, 11)
			s.write(1000, 11, record.Saved)
			s.restart(1105, owner)
			s.pin(2300, owner, 11)
		}},
		{name: "the owner does not hold it", broken: breaks(ackedEarly), play: func(s *script) {
			s.pin(1060, backup, 11)
			s.write(1000, 11, record.Saved)
			s.report(1100, owner, 10, record.Retired)
		}},
		{name: "the owner's disk fails after it has synced", broken: breaks(ackedEarly), play: func(s *script) {
			s.fault(1040, owner, record.DiskBad)
			s.pin(1060, backup, 11)
			s.write(1000, 11, record.Saved)
			s.report(1100, owner, 10, record.Retired)
		}},
		{name: "the backup is an evictable copy", broken: breaks(ackedEarly), play: func(s *script) {
			s.write(1000, 11, record.Saved)
			s.hold(1060, backup, 11)
			s.pin(1100, owner, 11)
		}},
		{name: "the owner serves what only it has", broken: breaks(shownEarly), play: func(s *script) {
			s.pin(1020, owner, 11)
			s.save(1000, 11)
		}},
		{name: "a reader hears of a pending version", broken: breaks(announcedEarly), play: func(s *script) {
			s.hold(500, reader, 10)
			s.report(1020, reader, 10, record.Retired)
			s.save(1000, 11)
		}},
		{name: "an unconfirmed write appears", play: func(s *script) {
			s.write(1000, 11, record.Unconfirmed)
			s.pin(9000, backup, 11)
			s.pin(9040, owner, 11)
			s.read(10_000, backup, 11, 1000)
		}},
		{name: "its age counts from then, not from its sending", broken: breaks(wrongAge), play: func(s *script) {
			s.write(1000, 11, record.Unconfirmed)
			s.pin(9000, backup, 11)
			s.pin(9040, owner, 11)
			s.read(10_000, backup, 11, 9040)
		}},
		{name: "a refused write is read", broken: breaks(notSavedAppeared), play: func(s *script) {
			s.write(1000, 11, record.NotSaved)
			s.pin(9000, backup, 11)
			s.pin(9040, owner, 11)
			s.read(10_000, backup, 11, 9040)
		}},
		{name: "a refused write is held and never read", broken: breaks(notSavedAppeared), play: func(s *script) {
			s.write(1000, 11, record.NotSaved)
			s.pin(9000, backup, 11)
			s.pin(9040, owner, 11)
		}},
		{name: "a refused write was signed", broken: breaks(notSavedAppeared), play: func(s *script) {
			s.write(1000, 11, record.NotSaved)
			s.onDisks(10, 10, owner, backup)
			s.onDisks(11, 11, owner)
		}},
		{name: "a refused write is repeated and saved", play: func(s *script) {
			s.write(1000, 11, record.NotSaved)
			s.save(5000, 11)
			s.read(6000, owner, 11, 5100)
		}},
	})
}

func TestWhole(t *testing.T) {
	clockChangesWhileOff := func(s *script) {
		s.fault(10_000, backup, record.Kill)
		s.faultWith(11_000, backup, record.Skew, 3600)
		s.fault(12_000, backup, record.Start)
		s.pin(12_020, backup, 10)
	}
	tell(t, []story{
		{name: "mixed pieces", broken: breaks(neverWritten), play: func(s *script) { s.read(1000, owner, 10, 0).Digest = 99 }},
		{name: "a body from the future", broken: breaks(neverWritten), play: func(s *script) {
			s.read(1000, owner, 10, 0).Digest = 11
			s.save(5000, 11)
		}},
		{name: "an old body under a new version", broken: breaks(twoBodies), play: func(s *script) {
			s.save(1000, 11)
			s.read(2000, owner, 11, 1100).Digest = 10
		}},
		{name: "a new body under a version of its own making", broken: breaks(wrongVersion), play: func(s *script) {
			s.save(1000, 12)
			s.read(2000, reader, 11, 1100).Digest = 12
		}},
		{name: "a wiped owner uses a number again", broken: breaks(twoBodies), play: func(s *script) {
			s.wipe(1000, owner)
			s.save(5000, 10).Digest = 11
		}},
		{name: "a deletion that nobody asked for", broken: breaks(neverWritten), play: func(s *script) {
			s.read(1000, owner, 10, 0).Outcome = record.Deleted
		}},
		{name: "ages at the edge of the allowance", play: func(s *script) {
			s.read(200_000, owner, 10, 0).Age += 4000
			s.read(200_000, owner, 10, 0).Age -= 4000
		}},
		{name: "too old", broken: breaks(wrongAge), play: func(s *script) { s.read(200_000, owner, 10, 0).Age += 4100 }},
		{name: "too young", broken: breaks(wrongAge), play: func(s *script) { s.read(200_000, owner, 10, 0).Age -= 4100 }},
		{name: "an answer held up by a pause", play: func(s *script) { s.read(1000, owner, 10, 0).End = 50_000 }},
		{name: "a clock changed while off", excused: breaks(wrongAge), play: func(s *script) {
			clockChangesWhileOff(s)
			s.read(20_000, backup, 10, -3_600_000)
		}},
		{name: "further off than that clock", broken: breaks(wrongAge), play: func(s *script) {
			clockChangesWhileOff(s)
			s.read(20_000, backup, 10, -3_700_000)
		}},
		{name: "that clock cannot bend a later version", broken: breaks(wrongAge), play: func(s *script) {
			clockChangesWhileOff(s)
			s.save(15_000, 11)
			s.read(20_000, backup, 11, -3_000_000)
		}},
		{name: "a lower bound after a start on a damaged log", excused: breaks(wrongAge), play: func(s *script) {
			startsDamaged(s)
			s.read(20_000, backup, 10, 10_000).AgeAtLeast = true
		}},
		{name: "that is not marked", broken: breaks(wrongAge), play: func(s *script) {
			startsDamaged(s)
			s.read(20_000, backup, 10, 10_000)
		}},
		{name: "or is too long", broken: breaks(wrongAge), play: func(s *script) {
			startsDamaged(s)
			s.read(20_000, backup, 10, -10_000).AgeAtLeast = true
		}},
		{name: "or has stood for a minute beside the true age", broken: breaks(wrongAge), play: func(s *script) {
			s.save(5000, 11)
			startsDamaged(s)
			s.pin(11_040, backup, 11)
			s.read(200_000, backup, 11, 15_000).AgeAtLeast = true
		}},
		{name: "a lower bound leaves out the time off in which a clock jumped ahead", excused: breaks(wrongAge), play: func(s *script) {
			clockJumpsInTenSecondsOff(s)
			s.read(40_000, backup, 10, 10_000).AgeAtLeast = true
		}},
		{name: "but no more", broken: breaks(wrongAge), play: func(s *script) {
			clockJumpsInTenSecondsOff(s)
			s.read(40_000, backup, 10, 20_000).AgeAtLeast = true
		}},
		{name: "and no other age does", broken: breaks(wrongAge), play: func(s *script) {
			clockJumpsInTenSecondsOff(s)
			s.read(40_000, backup, 10, 10_000)
		}},
		{name: "a lower bound after a sound start", broken: breaks(wrongAge), play: func(s *script) {
			s.restart(10_000, backup)
			s.pin(11_020, backup, 10)
			s.read(20_000, backup, 10, 10_000).AgeAtLeast = true
		}},
		{name: "a clock that is steadily wrong", broken: breaks(wrongAge), play: func(s *script) {
			s.faultWith(1000, backup, record.Skew, 3600)
			s.restart(10_000, backup)
			s.pin(11_020, backup, 10)
			s.read(20_000, backup, 10, -3_600_000)
		}},
	})
}

func TestNeverBackwards(t *testing.T) {
	// The reader serves version 11, and later fetches version 10 from somewhere.
	relapse := func(s *script, between func(record.Ms, int32)) {
		s.save(1000, 11)
		s.hold(2000, reader, 11)
		s.read(3000, reader, 11, 1100)
		s.report(4000, reader, 11, record.Evicted)
		between(5000, reader)
		s.hold(7000, reader, 10)
		s.read(8000, reader, 10, 0)
		s.hold(9000, reader, 11)
	}
	tell(t, []story{
		{name: "below the floor", broken: breaks(belowFloor), play: func(s *script) { s.read(1000, owner, 10, 0).Min = 11 }},
		{name: "a client forgets its floor", broken: breaks(clientWentBack), play: func(s *script) {
			s.save(1000, 11)
			first := s.read(2000, owner, 11, 1100)
			client := first.Client
			s.read(3000, reader, 10, 0).Client = client
		}},
		{name: "reads that overlap a write end in any order", play: func(s *script) {
			s.read(990, owner, 10, 0).End = 1200
			s.save(1000, 11)
			s.read(1120, owner, 11, 1100)
		}},
		{name: "across a restart", broken: breaks(deviceWentBack), play: func(s *script) { relapse(s, s.restart) }},
		{name: "across an eviction", broken: breaks(deviceWentBack), play: func(s *script) { relapse(s, func(record.Ms, int32) {}) }},
		{name: "across a wipe", play: func(s *script) { relapse(s, s.wipe) }},
		{name: "a crash loses a copy that was never served", play: func(s *script) {
			s.hold(500, reader, 10)
			s.save(1000, 11)
			s.hold(2000, reader, 11)
			s.restart(3000, reader)
			s.hold(4020, reader, 10)
			s.hold(6000, reader, 11)
		}},
		{name: "a retired copy is served", broken: breaks(servedSuperseded), play: func(s *script) {
			s.hold(500, reader, 10)
			s.save(1000, 11)
			s.report(2000, reader, 10, record.Retired)
			s.read(3000, reader, 10, 0)
		}},
		{name: "an owner counts down", broken: breaks(savedBelow, savedOverLater), play: func(s *script) {
			s.save(1000, 12)
			s.write(2000, 11, record.Saved)
		}},
		{name: "a late repeat gets its old version", play: func(s *script) {
			s.save(1000, 11).Outcome = record.Unconfirmed
			s.save(2000, 12)
			s.write(3000, 11, record.Saved)
		}},
	})
}

func TestBudgetAndHoldings(t *testing.T) {
	secondItem := func(s *script, at record.Ms, device int32) {
		s.run.Ops.Add(record.Op{Kind: record.Write, Outcome: record.Saved, Item: 1, Version: 10, Digest: 10})
		s.hold(at, device, 10).Item = 1
	}
	refusal := record.Op{Kind: record.Probe, Sent: 5000, End: 5000, Device: backup, Outcome: record.NoHolder}
	tell(t, []story{
		{name: "a backup and a copy overflow", broken: breaks(overBudget), play: func(s *script) { secondItem(s, 1000, backup) }},
		{name: "own items are free", play: func(s *script) { secondItem(s, 1000, owner) }},
		{name: "retired bytes count", broken: breaks(overBudget), play: func(s *script) {
			s.save(1000, 11)
			s.report(2000, reader, 10, record.Retired)
			secondItem(s, 3000, reader)
		}},
		{name: "one copy replaces another", play: func(s *script) {
			s.hold(500, reader, 10)
			secondItem(s, 3000, reader)
			s.report(3000, reader, 10, record.Evicted)
		}},
		{name: "a spot check finds nothing", broken: breaks(falseCopy), play: func(s *script) { s.op(refusal) }},
		{name: "a spot check finds damage", play: func(s *script) {
			s.faultWith(1000, backup, record.Damage, 0)
			s.op(refusal)
		}},
		{name: "a power loss tears a copy unnoticed", play: func(s *script) {
			s.hold(500, reader, 10)
			s.restart(1000, reader)
			s.hold(2020, reader, 10)
			s.onDisks(10, 10, owner, backup)
		}},
		{name: "a power loss tears a backup unnoticed", broken: breaks(notOnDisk), play: func(s *script) {
			s.restart(1000, backup)
			s.pin(2020, backup, 10)
			s.onDisks(10, 10, owner)
		}},
		{name: "a spot check finds a secret copy", broken: breaks(unreportedCopy), play: func(s *script) {
			s.read(1000, reader, 10, 0).Kind = record.Probe
		}},
		{name: "a reported body is not on the disk", broken: breaks(notOnDisk), play: func(s *script) { s.onDisks(10, 10, owner) }},
	})
}

func startsDamaged(s *script) {
	s.faultWith(9000, backup, record.Damage, -1)
	s.restart(10_000, backup)
	s.pin(11_020, backup, 10)
}

func clockJumpsInTenSecondsOff(s *script) {
	s.fault(10_000, backup, record.Kill)
	s.faultWith(15_000, backup, record.Skew, 3600)
	s.fault(20_000, backup, record.Start)
	s.pin(20_020, backup, 10)
}
