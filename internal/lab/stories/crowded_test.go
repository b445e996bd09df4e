package stories

import (
	"slices"
	"testing"
	"time"

	"example.com/cairn/internal/core"
	"example.com/cairn/internal/lab/medium"
	"example.com/cairn/internal/lab/mobility"
	"example.com/cairn/internal/lab/record"
	"example.com/cairn/internal/lab/scenario"
	"example.com/cairn/internal/lab/sim"
	"example.com/cairn/internal/lab/simtest"
	"example.com/cairn/internal/model/wire"
)

// The seeded search found that backups can leave no room for the transfer that a read needs.

// crowdedCrew gives the backup three items of the owner's, beside which the colleague's one item does not fit.
func crowdedCrew() (sc *scenario.Scenario, colleaguesItem int) {
	sc = crew(5, 38_000, 38_000, 38_000, 45_000)
	sc.CopyBudgetBytes, sc.Items[3].Owner = 150_000, colleague
	sc.Movement[colleague] = mobility.Still(beside(camp, 5))[0] // so that its own backup is elsewhere
	return sc, 3
}

func TestBackupsThatLeaveNoRoomForAReadMoveOn(t *testing.T) {
	t.Parallel()
	sc, photo := crowdedCrew()
	s := begin(t, sc)
	s.RunFor(30 * time.Second)
	s.Get(backup, photo)

	// They stay where they are now.
	made := s.Counters()["backups_made"]
	if s.RunFor(11 * time.Minute); s.Counters()["backups_made"] != made {
		t.Errorf("after %d backups, %d were made", made, s.Counters()["backups_made"])
	}
	s.EndTogether()
}

func TestABackupMovesOnFromACrowdedOutsiderToAMember(t *testing.T) {
	t.Parallel()
	sc, photo := crowdedCrew()
	s := begin(t, sc)
	s.Play(backup, scenario.Kill)
	s.RunFor(5 * time.Minute)
	s.Play(backup, scenario.Start)
	s.RunFor(30 * time.Second)
	s.Get(backup, photo)
	s.EndTogether()
}

func TestBackupsMoveOnFromACrowdedDeviceThatOnlyOthersLinkToTheirOwner(t *testing.T) {
	t.Parallel()
	sc, photo := crowdedCrew()
	const relay = 4
	for place, device := range []int{owner, newcomer, relay, colleague, backup} {
		// It starts where the backups are dealt, and is in a chain before any can be moved.
		start := sc.Movement[device][0].Point
		sc.Movement[device] = mobility.Path{{Point: start}, {Point: mobility.Point{X: 95 * float64(place)}, T: 0.1}}
	}
	s := begin(t, sc)
	s.RunFor(time.Minute)
	s.Expect(s.ReadPatiently(backup, photo), record.OK)

	// They stay where they are now.
	made := s.Counters()["backups_made"]
	if s.RunFor(11 * time.Minute); s.Counters()["backups_made"] != made {
		t.Errorf("after %d backups, %d were made", made, s.Counters()["backups_made"])
	}
	s.EndTogether()
}

func TestNobodyKeepsSendingWhatCannotFit(t *testing.T) {
	t.Parallel()
	sc, photo := crowdedCrew()
	sc.Movement[owner] = mobility.Path{{Point: camp}, {Point: hill, T: 0.1}} // before it can move a backup
	s := story{simtest.Start(t, sc, sim.Options{})}
	// The others neither want copies nor move backups among themselves, so all data is for the backup.
	s.Drop = func(frame medium.Delivery, to int) bool {
		wants := s.carriesKind(frame, wire.Wants) || s.carriesKind(frame, wire.Want)
		return frame.From != backup && (wants || to != backup && s.carriesKind(frame, wire.Custody))
	}
	s.RunFor(10 * time.Second)
	read, sent := s.ReadPatiently(backup, photo), 0
	s.RunFor(10 * time.Second) // in which it gets the photo, and finds no room to store it
	s.OnSend = func(_ int, frame core.Frame) {
		if frame.Purpose == "data" {
			sent += len(frame.Bytes)
		}
	}
	s.Expect(read, record.OK)
	if s.RunFor(30 * time.Second); sent > 0 {
		t.Errorf("%d bytes were sent to a device that has no room for them", sent)
	}

	s.Drop = nil
	s.walk(camp, owner)
	s.RunFor(15 * time.Second)
	s.Get(backup, photo)
	s.EndTogether()
}

func TestANewBackupGoesWhereItLeavesRoomForATransfer(t *testing.T) {
	t.Parallel()
	// The colleague and the newcomer have each other's backups. Neither would take a write, but only one would be crowded.
	sc := crew(4, 35_000, 30_000, 27_000, 30_000)
	sc.CopyBudgetBytes = 117_000
	sc.Items[1].Owner, sc.Items[2].Owner, sc.Items[3].Owner = newcomer, newcomer, colleague
	sc.Movement[colleague], sc.Movement[newcomer] = mobility.Still(beside(camp, 4))[0], mobility.Still(beside(camp, 5))[0]
	s := begin(t, sc)
	saved := s.Get(owner, note)
	s.Drop = func(frame medium.Delivery, to int) bool { return to == backup && frame.Purpose == "data" }
	s.Play(backup, scenario.Kill, scenario.Wipe, scenario.Start)
	s.RunFor(5 * time.Second)
	s.Play(backup, scenario.Kill)
	s.Within(25*time.Second, "there is a new backup", func() bool { return s.Counters()["backups_made"] > 0 })
	if holders := s.Holders(note, saved.Version); !slices.Equal(holders, []int{owner, newcomer}) {
		t.Errorf("it is on devices %v", holders)
	}
	s.End()
}

func TestAnOutdatedBackupAndItsSuccessorDoNotFitBesideOtherBackups(t *testing.T) {
	t.Parallel()
	const second = 4 // another owner whose backups the same device has
	sc := crew(5, 14_000, 7000, 7000, 5000)
	sc.CopyBudgetBytes = 46_000
	sc.Movement[second] = mobility.Still(beside(camp, backup).Add(mobility.Point{Y: 5}))[0]
	sc.Items[1].Owner, sc.Items[2].Owner, sc.Items[3].Owner = second, second, second
	sc.Movement[backup] = mobility.Path{{Point: beside(camp, backup)}, {Point: hill, T: 0.1}}
	s := begin(t, sc)
	write := s.Expect(s.Write(owner, owner, note, 14_000), record.Saved)
	s.Play(owner, scenario.Kill) // or its word would release the old backup
	s.walk(camp, backup)
	s.RunFor(30 * time.Second)
	s.expectToRead(write, backup)
	s.End()
}
