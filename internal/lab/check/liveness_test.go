package check

import (
	"testing"

	"example.com/cairn/internal/lab/record"
)

func TestConverged(t *testing.T) {
	withhold := func(s *script) {
		s.hold(500, reader, 10)
		s.save(10_000, 11)
		s.report(65_000, reader, 10, record.Withheld)
	}
	outdateDeletion := func(s *script) {
		s.delete(5000, 11)
		s.hold(5500, reader, 11)
		s.delete(10_000, 12)
	}
	// The reader has version 10 when version 11 is saved, at 10.1 s.
	staleUntil := func(s *script, at record.Ms) {
		s.hold(500, reader, 10)
		s.save(10_000, 11)
		s.hold(at, reader, 11)
	}
	interrupted := func(device int32, begin, end string) func(*script) {
		return func(s *script) {
			staleUntil(s, 100_000)
			s.fault(45_000, device, begin)
			s.fault(45_300, device, end)
		}
	}
	tell(t, []story{
		{name: "just in time", play: func(s *script) { staleUntil(s, 70_000) }},
		{name: "just too late", broken: breaks(stillServing), play: func(s *script) { staleUntil(s, 71_100) }},
		{name: "apart for most of it", play: func(s *script) {
			s.away[reader] = [2]record.Ms{5000, 150_000}
			staleUntil(s, 205_000)
		}},
		{name: "too late after a merge", broken: breaks(stillServing), play: func(s *script) {
			s.away[reader] = [2]record.Ms{5000, 150_000}
			staleUntil(s, 215_000)
		}},
		{name: "a pause is a break", play: interrupted(reader, record.Pause, record.Resume)},
		{name: "an instant restart is a break", play: func(s *script) {
			s.hold(500, reader, 10)
			s.save(10_000, 11)
			s.fault(45_000, reader, record.Kill, record.Start)
			s.hold(45_020, reader, 10)
			s.hold(100_000, reader, 11)
		}},
		{name: "a mute is a break", play: interrupted(reader, record.Mute, record.Unmute)},
		{name: "one holder is enough", broken: breaks(stillServing), play: interrupted(backup, record.Pause, record.Resume)},
		{name: "links that do not pass frames are not good", play: func(s *script) {
			staleUntil(s, 200_000)
			for _, other := range []int32{owner, backup, spare} {
				s.faultWith(0, other, record.Block, float64(reader))
			}
		}},
		{name: "retiring is enough", play: func(s *script) {
			s.hold(500, reader, 10)
			s.save(10_000, 11)
			s.report(20_000, reader, 10, record.Retired)
		}},
		{name: "withholding is enough", play: func(s *script) {
			s.hold(500, reader, 10)
			s.save(10_000, 11)
			s.report(60_000, reader, 10, record.Withheld)
		}},
		{name: "withholding begins too late", broken: breaks(stillServing), play: func(s *script) {
			s.hold(500, reader, 10)
			s.save(10_000, 11)
			s.report(71_100, reader, 10, record.Withheld)
		}},
		{name: "withholding ends too soon", broken: breaks(stillServing), play: func(s *script) {
			s.hold(500, reader, 10)
			s.save(10_000, 11)
			s.report(60_000, reader, 10, record.Withheld)
			s.hold(90_000, reader, 10)
			s.hold(92_000, reader, 11)
		}},
		{name: "a withheld version is served", broken: breaks(stillServing, unreportedCopy), play: func(s *script) {
			s.hold(500, reader, 10)
			s.save(10_000, 11)
			s.report(60_000, reader, 10, record.Withheld)
			s.read(100_000, reader, 10, 0)
		}},
		{name: "a withheld version is sent to a device that withholds it too", broken: breaks(stillServing), play: func(s *script) {
			withhold(s)
			s.report(100_000, spare, 10, record.Withheld).Fetched = true
		}},
		{name: "a withheld version is sent to a newcomer", broken: breaks(stillServing), play: func(s *script) {
			withhold(s)
			s.away[spare] = [2]record.Ms{5000, 95_000}
			s.hold(100_000, spare, 10).Fetched = true
			s.hold(110_000, spare, 11)
		}},
		{name: "a withheld version is passed through by a newcomer", broken: breaks(stillServing), play: func(s *script) {
			withhold(s)
			s.away[spare] = [2]record.Ms{5000, 95_000}
			s.read(100_000, spare, 10, 0)
		}},
		{name: "a version was sent just before it was withheld", play: func(s *script) {
			withhold(s)
			s.report(71_000, spare, 10, record.Withheld).Fetched = true
		}},
		{name: "a withheld version outlasts its deletion", broken: breaks(notErased), play: func(s *script) {
			s.hold(500, reader, 10)
			s.delete(10_000, 11)
			s.report(60_000, reader, 10, record.Withheld)
		}},
		{name: "an outdated deletion is on offer", broken: breaks(stillServing), play: outdateDeletion},
		{name: "an outdated deletion is withheld", play: func(s *script) {
			outdateDeletion(s)
			s.report(60_000, reader, 11, record.Withheld)
		}},
		{name: "a withheld deletion is served", broken: breaks(stillServing, unreportedCopy), play: func(s *script) {
			outdateDeletion(s)
			s.report(60_000, reader, 11, record.Withheld)
			read := s.read(100_000, reader, 11, 5000)
			read.Outcome, read.Digest = record.Deleted, 0
		}},
		{name: "an old version is taken in long after", broken: breaks(stillServing), play: func(s *script) {
			s.save(10_000, 11)
			s.hold(100_500, reader, 10)
			s.hold(103_000, reader, 11)
		}},
		{name: "an old version is passed through", broken: breaks(stillServing), play: func(s *script) {
			s.save(10_000, 11)
			s.read(100_000, reader, 10, 0)
		}},
		{name: "a deletion leaves bytes behind", broken: breaks(notErased), play: func(s *script) {
			s.hold(500, reader, 10)
			s.delete(10_000, 11)
			s.report(20_000, reader, 10, record.Retired)
		}},
		{name: "a superseded deletion erases nothing", play: func(s *script) {
			s.hold(500, reader, 10)
			s.away[reader] = [2]record.Ms{5000, 50_000}
			s.delete(10_000, 11)
			s.hold(11_000, spare, 11)
			s.save(20_000, 12)
			s.report(21_000, spare, 11, record.Retired)
			s.report(55_000, reader, 10, record.Retired)
		}},
		{name: "a deletion is retired for no reason", broken: breaks(announcedEarly), play: func(s *script) {
			s.delete(10_000, 11)
			s.report(21_000, spare, 11, record.Retired)
		}},
		{name: "deleted bytes on a disk", broken: breaks(notErased), play: func(s *script) {
			s.hold(2000, reader, 11)
			s.delete(1000, 11).Age = 1
			s.onDisks(11, emptyBody, owner, backup)
			s.onDisks(10, 10, reader)
		}},
		{name: "a deletion erases", play: func(s *script) {
			s.hold(500, reader, 10)
			s.delete(10_000, 11)
			s.report(20_000, reader, 10, record.Dropped)
		}},
	})
}

func TestSurvives(t *testing.T) {
	damagedAfterAStart := func(at record.Ms) func(*script) {
		return func(s *script) {
			s.restart(1000, backup)
			s.fault(2000, backup, record.Pause)
			s.faultWith(at, backup, record.Damage, 0)
			s.fault(5000, backup, record.Resume)
			s.report(5020, backup, 0, record.Dropped).Item = 1
		}
	}
	tell(t, []story{
		{name: "a backup is evicted", broken: breaks(letGoEarly), play: func(s *script) { s.report(1000, backup, 10, record.Evicted) }},
		{name: "a backup is unpinned", broken: breaks(letGoEarly), play: func(s *script) { s.hold(1000, backup, 10) }},
		{name: "a mere copy cannot take over", broken: breaks(letGoEarly), play: func(s *script) {
			s.hold(500, spare, 10)
			s.report(1000, backup, 10, record.Evicted)
		}},
		{name: "another device takes over", play: func(s *script) {
			s.pin(500, spare, 10)
			s.report(1000, backup, 10, record.Evicted)
		}},
		{name: "two backups let go at once", broken: breaks(letGoEarly), play: func(s *script) {
			s.pin(500, spare, 10)
			s.hold(1000, backup, 10)
			s.hold(1000, spare, 10)
		}},
		{name: "a backup was never synced", broken: breaks(letGoEarly), play: func(s *script) { s.restart(1000, backup) }},
		{name: "the owner comes back with the version before", broken: breaks(letGoEarly), play: func(s *script) {
			s.save(1000, 11)
			s.restart(2000, owner)
			s.pin(3020, owner, 10)
			s.pin(5000, owner, 11)
		}},
		{name: "damaged while its start was paused", play: damagedAfterAStart(3000)},
		{name: "damaged only once it was missing", broken: breaks(letGoEarly), play: damagedAfterAStart(6000)},
		{name: "restarts too quick to report", play: func(s *script) {
			s.restart(1000, backup)
			s.restart(2010, backup)
			s.pin(3030, backup, 10)
		}},
		{name: "a restart in the millisecond of a report", play: func(s *script) {
			s.restart(1000, backup)
			s.pin(2020, backup, 10)
			s.fault(2020, backup, record.Kill, record.Start, record.Kill, record.Start)
			s.pin(2040, backup, 10)
		}},
		{name: "a crash brings damaged bytes back", play: func(s *script) {
			s.faultWith(1000, backup, record.Damage, 0)
			s.report(2000, backup, 10, record.Dropped)
			s.restart(3000, backup)
			s.pin(4020, backup, 10)
			s.report(5000, backup, 10, record.Dropped)
		}},
		{name: "a damaged deletion stays in the catalog", play: func(s *script) {
			s.delete(1000, 11)
			s.faultWith(2000, backup, record.Damage, 0)
			s.hold(3000, backup, 11)
		}},
		{name: "repaired damage excuses nothing", broken: breaks(letGoEarly), play: func(s *script) {
			s.faultWith(1000, backup, record.Damage, 0)
			s.report(2000, backup, 10, record.Dropped)
			again := s.hold(3000, backup, 10)
			again.Pinned, again.Fetched = true, true
			s.report(5000, backup, 10, record.Dropped)
		}},
		{name: "stopped for good", play: func(s *script) { s.fault(1000, backup, record.Kill) }},
		{name: "one disk is lost", play: func(s *script) { s.wipe(1000, owner); s.pin(5000, owner, 10) }},
		{name: "a damaged backup is dropped", play: func(s *script) {
			s.faultWith(1000, backup, record.Damage, 0)
			s.report(9000, backup, 10, record.Dropped)
		}},
		{name: "two disks in quick succession", excused: breaks(versionLost), play: func(s *script) {
			s.wipe(10_000, backup)
			s.wipe(65_000, owner)
		}},
		{name: "two disks with time between", broken: breaks(versionLost), play: func(s *script) {
			s.wipe(10_000, backup)
			s.wipe(75_000, owner)
		}},
		{name: "the survivor could not know", excused: breaks(versionLost), play: func(s *script) {
			s.away[backup] = [2]record.Ms{5000, 300_000}
			s.wipe(10_000, backup)
			s.wipe(200_000, owner)
		}},
		{name: "the survivor knew, and had another device in reach", broken: breaks(versionLost), play: func(s *script) {
			s.away[backup] = [2]record.Ms{30_000, 300_000}
			s.wipe(10_000, backup)
			s.wipe(200_000, owner)
		}},
		{name: "half an hour of silence is knowledge", broken: breaks(versionLost), play: func(s *script) {
			s.run.End = 2_000_000
			s.fault(10_000, backup, record.Kill, record.Wipe)
			s.wipe(1_900_000, owner)
		}},
		{name: "repaired between two losses", play: func(s *script) {
			s.wipe(10_000, backup)
			s.pin(20_000, spare, 10)
			s.wipe(200_000, owner)
		}},
		{name: "a rollback brings it back", play: func(s *script) {
			s.wipe(10_000, backup)
			s.fault(200_000, owner, record.Kill, record.Snapshot, record.Rollback, record.Start)
			s.pin(200_020, owner, 10)
		}},
		{name: "claimed by real processes but on no disk", broken: breaks(versionLost), play: func(s *script) {
			s.run.Live, s.run.Inspected = true, true
		}},
	})
}

func TestDamagedBytesReturn(t *testing.T) {
	// The backup is damaged at 2 s and fetched again at 5 s. The device is back with it at 11 s, and drops it.
	repaired := func(pinned bool, faults func(*script)) func(*script) {
		return func(s *script) {
			s.faultWith(2000, backup, record.Damage, 0)
			s.report(4000, backup, 10, record.Dropped)
			again := s.hold(5000, backup, 10)
			again.Pinned, again.Fetched = pinned, true
			s.fault(10_000, backup, record.Kill)
			faults(s)
			s.fault(11_000, backup, record.Start)
			s.pin(11_020, backup, 10)
			s.report(12_000, backup, 10, record.Dropped)
		}
	}
	rollback := func(to record.Ms) func(*script) {
		return repaired(true, func(s *script) {
			s.fault(to, backup, record.Snapshot)
			s.fault(10_000, backup, record.Rollback)
		})
	}
	badDisk := func(from, to record.Ms) func(*script) {
		return func(s *script) {
			s.fault(from, backup, record.DiskBad)
			s.fault(to, backup, record.DiskOK)
		}
	}
	goneAfterACrash := func(damaged bool, faults func(*script)) func(*script) {
		return func(s *script) {
			if faults(s); damaged {
				s.faultWith(2000, backup, record.Damage, 0)
				s.report(4000, backup, 10, record.Dropped)
			}
			again := s.hold(5000, backup, 10)
			again.Pinned, again.Fetched = true, true
			s.restart(10_000, backup)
		}
	}
	early := breaks(letGoEarly)
	tell(t, []story{
		{name: "a snapshot with the damage", play: rollback(3000)},
		{name: "a snapshot before the damage", broken: early, play: rollback(1000)},
		{name: "a snapshot after the repair", broken: early, play: rollback(6000)},
		{name: "a wipe", broken: early, play: repaired(true, func(s *script) { s.fault(10_000, backup, record.Wipe) })},
		{name: "syncs fail during the repair", play: repaired(false, badDisk(3000, 10_000))},
		{name: "syncs fail before the repair", broken: early, play: repaired(true, badDisk(500, 1000))},
		{name: "syncs fail after the repair", broken: early, play: repaired(true, badDisk(6000, 10_000))},
		{name: "a crash takes a repair that could not be synced", play: goneAfterACrash(true, badDisk(3000, 10_000))},
		{name: "a crash takes a repair on a sound disk", broken: early, play: goneAfterACrash(true, badDisk(500, 1000))},
		{name: "a crash takes an undamaged backup that was fetched again", broken: early, play: goneAfterACrash(false, badDisk(3000, 10_000))},
	})
}

func TestLoserUnderAnotherName(t *testing.T) {
	become := func(s *script, at record.Ms, name int32) {
		s.fault(at, backup, record.Kill)
		s.faultWith(at, backup, record.Become, float64(name))
		s.fault(at, backup, record.Start)
	}
	tell(t, []story{
		{name: "gives no word", excused: breaks(versionLost), play: func(s *script) {
			become(s, 10_000, spare)
			s.wipe(200_000, owner)
		}},
		{name: "for half an hour", broken: breaks(versionLost), play: func(s *script) {
			s.run.End = 2_000_000
			become(s, 10_000, spare)
			s.wipe(1_900_000, owner)
		}},
		{name: "has its own name back", broken: breaks(versionLost), play: func(s *script) {
			become(s, 10_000, spare)
			again := s.hold(20_000, owner, 10)
			again.Pinned, again.Fetched = true, true
			become(s, 30_000, backup)
			s.wipe(200_000, owner)
		}},
	})
}

func TestRoomAfterACalm(t *testing.T) {
	// Only the owner and the backup run. The backup comes back empty, and then has the other item.
	crowded := func(pinned bool, more func(*script)) func(*script) {
		return func(s *script) {
			s.run.Calm = true
			s.fault(500, reader, record.Kill)
			s.fault(500, spare, record.Kill)
			s.wipe(1000, backup)
			s.run.Holdings.Add(record.Holding{At: 5060, Device: backup, Item: 1, Version: 20, State: record.Serving, Pinned: true})
			s.run.Holdings.Add(record.Holding{At: 5100, Device: owner, Item: 1, Version: 20, State: record.Serving, Pinned: true})
			s.write(5000, 20, record.Saved).Item = 1
			s.run.Holdings.Add(record.Holding{At: 6000, Device: backup, Item: 1, Version: 20, State: record.Serving, Pinned: pinned})
			more(s)
		}
	}
	// By the least that a seal can take, both would fit either budget.
	measured := func(budget int64) func(*script) {
		return crowded(true, func(s *script) {
			s.run.BudgetBytes = budget
			s.run.Bodies.Add(record.Body{Device: owner, Version: 10, Digest: 10, Bytes: 1250})
			s.run.Bodies.Add(record.Body{Device: backup, Item: 1, Version: 20, Digest: 20, Bytes: 1270})
		})
	}
	missing := func(play func(*script), device int32, outcome record.Outcome) func(*script) {
		return func(s *script) {
			play(s)
			s.op(record.Op{Kind: record.Audit, Sent: 299_000, End: 299_500, Device: device, Outcome: outcome})
		}
	}
	alone, unreadable, both := breaks(aloneAtEnd), breaks(unreadableAtEnd), breaks(aloneAtEnd, unreadableAtEnd)
	tell(t, []story{
		{name: "the files are a byte too large", excused: alone, play: measured(2519)},
		{name: "the files just fit", broken: alone, play: measured(2520)},
		{name: "no room anywhere", excused: alone, play: crowded(true, func(*script) {})},
		{name: "room in a larger budget", broken: alone, play: crowded(true, func(s *script) { s.run.BudgetBytes = 2500 })},
		{name: "room on another device", broken: alone, play: crowded(true, func(s *script) { s.fault(9000, spare, record.Start) })},
		{name: "a copy can make room", broken: breaks(aloneAtEnd, letGoEarly), play: crowded(false, func(*script) {})},
		{name: "a read cannot fit either", excused: both, play: missing(measured(2519), backup, record.ChannelBusy)},
		{name: "a read just fits", broken: both, play: missing(measured(2520), backup, record.ChannelBusy)},
		{name: "a read fails for another reason", broken: unreadable, excused: alone, play: missing(measured(2519), backup, record.CatchingUp)},
		{name: "the owner's read needs no room", broken: unreadable, excused: alone, play: missing(measured(2519), owner, record.ChannelBusy)},
		{name: "a backup could have moved for the read", broken: both, play: missing(crowded(true, func(s *script) {
			s.fault(9000, spare, record.Start)
		}), backup, record.NoHolder)},
		{name: "a surplus backup could have gone for the read", broken: both, play: missing(crowded(true, func(s *script) {
			s.fault(9000, spare, record.Start)
			s.run.Holdings.Add(record.Holding{At: 9500, Device: spare, Item: 1, Version: 20, State: record.Serving, Pinned: true})
		}), backup, record.NoHolder)},
		{name: "the backup came after the read", broken: unreadable, excused: alone, play: crowded(true, func(s *script) {
			s.op(record.Op{Kind: record.Audit, Sent: 3000, End: 3500, Device: backup, Outcome: record.NoHolder})
		})},
	})
}

func TestCalmEnding(t *testing.T) {
	// A wiped owner, with a clock that is behind, saves version 5 on the spare.
	misordered := func(s *script) {
		s.run.Calm = true
		s.wipe(1000, owner)
		s.pin(5060, spare, 5)
		s.pin(5100, owner, 5)
		s.write(5000, 5, record.Saved)
	}
	loseBoth := func(s *script) {
		s.run.Calm = true
		s.hold(500, reader, 10)
		s.fault(1000, owner, record.Kill, record.Wipe)
		s.wipe(1000, backup)
		s.onDisks(10, 10, reader)
	}
	// A device takes the backup of version 11, and loses it.
	lostBy := func(fault string, device int32) func(*script) {
		return func(s *script) {
			s.run.Calm = true
			s.pin(5060, device, 11)
			s.pin(5100, owner, 11)
			s.write(5000, 11, record.Saved)
			if device != backup {
				s.report(6000, backup, 10, record.Dropped)
			}
			s.fault(9000, device, record.Kill, fault)
			s.fault(10_000, device, record.Start)
			s.onDisks(11, 11, owner)
		}
	}
	tell(t, []story{
		{name: "all is well", play: func(s *script) {
			s.run.Calm = true
			s.onDisks(10, 10, owner, backup)
			s.read(299_000, reader, 10, 0).Kind = record.Audit
		}},
		{name: "no new backup", broken: breaks(aloneAtEnd), play: func(s *script) {
			s.run.Calm = true
			s.wipe(1000, backup)
			s.onDisks(10, 10, owner)
		}},
		{name: "unreadable", broken: breaks(unreadableAtEnd), play: func(s *script) {
			s.run.Calm = true
			s.op(record.Op{Kind: record.Audit, Sent: 299_000, End: 299_500, Device: reader, Outcome: record.NoHolder})
		}},
		{name: "lost with two disks, and pieced together too late", excused: breaks(versionLost), play: func(s *script) {
			s.run.Calm = true
			s.wipe(1000, owner)
			s.wipe(2000, backup)
			s.op(record.Op{Kind: record.Audit, Sent: 290_000, End: 295_000, Device: reader, Outcome: record.NoHolder})
			s.pin(299_000, owner, 10)
			s.onDisks(10, 10, owner)
		}},
		{name: "outdated", broken: breaks(outdatedAtEnd), play: func(s *script) {
			s.run.Calm = true
			s.hold(500, reader, 10)
			s.save(290_000, 11)
		}},
		{name: "the earlier save wins", broken: breaks(latestNotOnTop), play: func(s *script) {
			misordered(s)
			s.pin(9000, owner, 10)
			s.pin(9000, spare, 10)
			s.onDisks(10, 10, owner, backup, spare)
		}},
		{name: "a repeat overwrites a newer edit", broken: breaks(latestNotOnTop, savedOverLater), play: func(s *script) {
			s.run.Calm = true
			s.save(1000, 11)
			s.save(2000, 12)
			s.save(9000, 13).Digest = 11
			s.onDisks(13, 11, owner, backup)
		}},
		{name: "its owner had lost the key, and the backup its list of writes", excused: breaks(latestNotOnTop), play: func(s *script) {
			s.run.Calm = true
			s.save(1000, 11)
			s.save(2000, 12)
			s.wipe(3000, owner)
			s.wipe(3000, backup)
			s.hold(2500, reader, 12)
			s.save(9000, 13).Digest = 11
			s.report(9500, reader, 12, record.Evicted)
			s.onDisks(13, 11, owner, backup)
		}},
		{name: "only its owner had lost the key", broken: breaks(latestNotOnTop), play: func(s *script) {
			s.run.Calm = true
			s.save(1000, 11)
			s.save(2000, 12)
			s.wipe(3000, owner)
			s.save(9000, 13).Digest = 11
			s.onDisks(13, 11, owner, backup)
		}},
		{name: "the later save is reissued", play: func(s *script) {
			misordered(s)
			s.pin(9000, spare, 11)
			s.pin(9040, owner, 11)
			s.pin(9500, backup, 11)
			s.read(20_000, backup, 11, 5100).Digest = 5
			s.onDisks(11, 5, owner, backup, spare)
			s.onDisks(10, 10, owner, backup)
		}},
		{name: "what the owner wrote over unseen ends on one disk", broken: breaks(displacedAlone), play: func(s *script) {
			s.run.Calm = true
			s.wipe(1000, owner)
			s.save(5000, 11)
			s.onDisks(11, 11, owner, backup)
			s.onDisks(10, 10, backup)
		}},
		{name: "what the owner wrote over unseen is gone", broken: breaks(displacedLost), play: func(s *script) {
			s.wipe(1000, owner)
			s.save(5000, 11)
			s.onDisks(11, 11, owner, backup)
		}},
		{name: "the owner had got it back first", play: func(s *script) {
			s.wipe(1000, owner)
			s.pin(4000, owner, 10)
			s.save(5000, 11)
			s.onDisks(11, 11, owner, backup)
		}},
		{name: "a copy is no backup", broken: breaks(aloneAtEnd), play: func(s *script) {
			s.run.Calm = true
			s.wipe(1000, backup)
			s.hold(299_000, reader, 10)
			s.onDisks(10, 10, owner, reader)
		}},
		{name: "only copies are left after two losses at once", excused: breaks(aloneAtEnd), play: loseBoth},
		{name: "the owner is back, and has not pinned a copy", broken: breaks(aloneAtEnd), play: func(s *script) {
			loseBoth(s)
			s.fault(3000, owner, record.Start)
		}},
		{name: "a neighbour's old disk goes unnoticed", broken: breaks(aloneAtEnd), play: lostBy(record.Rollback, backup)},
		{name: "an old disk two hops away goes unnoticed", broken: breaks(aloneAtEnd), play: lostBy(record.Rollback, spare)},
		{name: "a new disk two hops away goes unnoticed", broken: breaks(aloneAtEnd), play: lostBy(record.Wipe, spare)},
		{name: "a spare with the owner's identity is the owner", broken: breaks(shownEarly), play: func(s *script) {
			s.fault(1000, owner, record.Kill)
			s.fault(1000, spare, record.Kill)
			s.faultWith(1000, spare, record.Become, float64(owner))
			s.fault(2000, spare, record.Start)
			s.write(5000, 11, record.Unconfirmed).Device = spare
			s.pin(5020, spare, 11)
			s.pin(5060, backup, 11)
		}},
	})
}

func TestAnOwnerIsLostWithAnUnconfirmedWrite(t *testing.T) {
	// The backup stores version 11 at 5 s, and the owner never hears of that.
	stored := func(more func(*script)) func(*script) {
		return func(s *script) {
			s.run.Calm = true
			s.write(5000, 11, record.Unconfirmed)
			s.pin(5060, backup, 11)
			s.report(5080, owner, 10, record.Retired).Pinned = true
			more(s)
		}
	}
	onlyTheBackup := func(more func(*script)) func(*script) {
		return stored(func(s *script) {
			s.onDisks(11, 11, backup)
			more(s)
		})
	}
	onlyACopy := func(ownerLost, backupLost record.Ms) func(*script) {
		return stored(func(s *script) {
			s.hold(6000, reader, 11)
			s.fault(ownerLost, owner, record.Kill, record.Wipe)
			s.wipe(backupLost, backup)
			s.onDisks(11, 11, reader)
		})
	}
	rolledBack := func(snapshot, at, backupLost record.Ms) func(*script) {
		return func(s *script) {
			s.fault(snapshot, owner, record.Snapshot)
			s.fault(at, owner, record.Kill, record.Rollback, record.Start)
			onlyACopy(backupLost+2000, backupLost)(s)
		}
	}
	alone := breaks(aloneAtEnd)
	tell(t, []story{
		{name: "the backup cannot know yet", excused: alone, play: onlyTheBackup(func(s *script) {
			s.fault(9000, owner, record.Kill, record.Wipe)
		})},
		{name: "the backup has had half an hour of silence", broken: alone, play: onlyTheBackup(func(s *script) {
			s.run.End = 2_000_000
			s.fault(9000, owner, record.Kill, record.Wipe)
		})},
		{name: "the owner is back with an empty disk", broken: alone, play: onlyTheBackup(func(s *script) { s.wipe(9000, owner) })},
		{name: "the owner is only off", broken: alone, play: onlyTheBackup(func(s *script) { s.fault(9000, owner, record.Kill) })},
		{name: "the owner runs, and never pins it", broken: alone, play: onlyTheBackup(func(s *script) { s.onDisks(10, 10, owner) })},
		{name: "the owner is lost just after the backup", excused: alone, play: onlyACopy(15_000, 9000)},
		{name: "the owner is lost a minute after the backup", broken: alone, play: onlyACopy(75_000, 9000)},
		{name: "a rollback may have taken it long before the wipe", broken: alone, play: func(s *script) {
			s.fault(1000, owner, record.Snapshot)
			s.fault(7000, owner, record.Kill, record.Rollback, record.Start)
			onlyACopy(100_000, 95_000)(s)
		}},
		{name: "the backup is lost just after the owner's rollback", excused: alone, play: rolledBack(1000, 7000, 40_000)},
		{name: "the owner's rollback comes before the backup has it all", excused: alone, play: rolledBack(1000, 5040, 40_000)},
		{name: "the backup is lost a minute after the owner's rollback", broken: alone, play: rolledBack(1000, 7000, 75_000)},
		{name: "the owner's rollback may have kept it", broken: alone, play: rolledBack(6000, 7000, 40_000)},
		{name: "the owner shows that its rollback has kept it", excused: alone, play: func(s *script) {
			rolledBack(6000, 7000, 40_000)(s)
			s.hold(8000, owner, 11)
		}},
		{name: "the owner has only fetched it since", broken: alone, play: func(s *script) {
			rolledBack(6000, 7000, 40_000)(s)
			s.hold(8000, owner, 11).Fetched = true
		}},
		{name: "the backup is lost just after the owner", excused: alone, play: onlyACopy(9000, 15_000)},
		{name: "the backup is lost after half an hour of silence", broken: alone, play: func(s *script) {
			s.run.End = 2_000_000
			onlyACopy(9000, 1_900_000)(s)
		}},
		{name: "the owner is back, and has not pinned the copy", broken: alone, play: func(s *script) {
			onlyACopy(15_000, 9000)(s)
			s.fault(16_000, owner, record.Start)
		}},
	})
}

func TestAnOwnerHasSeenWhatItSignedAgainThoughNobodyReadIt(t *testing.T) {
	// The wiped owner signs version 9, which nobody reads, and writes 12 over it.
	signed := func(at record.Ms, unconfirmed ...uint64) func(*script) {
		return func(s *script) {
			s.wipe(1000, owner)
			for _, body := range unconfirmed {
				s.write(4000, body, record.Unconfirmed)
			}
			if at > 0 {
				s.pin(at, spare, 9)
				s.pin(at+40, owner, 9)
			}
			s.save(6000, 12)
			s.hold(6100, spare, 12)
			s.onDisks(12, 12, owner, backup, spare)
		}
	}
	lost := breaks(displacedLost)
	tell(t, []story{
		{name: "only the repeat can have made it", play: signed(5000, 10)},
		{name: "another write made it", broken: lost, play: signed(5000, 9)},
		{name: "another write may have made it", broken: lost, play: signed(5000, 10, 9)},
		{name: "the repeat was never signed", broken: lost, play: signed(0, 10)},
		{name: "it was signed before the repeat", broken: lost, play: signed(3000, 10)},
	})
}

func TestABackupIsReleasedAsItsOwnerIsWiped(t *testing.T) {
	// The spare has a second backup. The owner is wiped at 100 s, and then writes without version 10.
	const wiped = 100_000
	released := func(at record.Ms, more func(*script)) func(*script) {
		return func(s *script) {
			s.pin(500, spare, 10)
			s.hold(at, backup, 10)
			more(s)
			s.wipe(wiped, owner)
			s.save(105_000, 11)
			s.onDisks(11, 11, owner, backup)
		}
	}
	spareLost := func(at record.Ms) func(*script) { return func(s *script) { s.wipe(at, spare) } }
	dropsIt := func(s *script, device int32) { s.report(106_000, device, 10, record.Dropped) }
	lost := breaks(displacedLost)
	tell(t, []story{
		{name: "just after the other's loss", excused: lost, play: released(wiped, spareLost(98_000))},
		{name: "a minute after the other's loss", broken: lost, play: released(wiped, spareLost(30_000))},
		{name: "a millisecond after the wipe", broken: lost, play: released(wiped+1, spareLost(98_000))},
		{name: "the other is intact", broken: lost, play: released(wiped, func(s *script) { dropsIt(s, spare) })},
		{name: "a third is intact", broken: lost, play: released(wiped, func(s *script) {
			s.pin(500, reader, 10)
			s.wipe(98_000, spare)
			dropsIt(s, reader)
		})},
	})
}
