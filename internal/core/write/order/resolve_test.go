package order_test

import (
	"maps"
	"slices"
	"testing"
	"time"

	"example.com/cairn/internal/core/write/order"
	"example.com/cairn/internal/model/history"
	"example.com/cairn/internal/model/item"
)

// These are the forks that the stories cannot make: with revoked keys, restores over other writes, and single ages that are bent.

// lateRun began after all was written.
var lateRun = order.Run{ID: 9, Began: 5 * time.Hour}

func resolve(saved ...order.Saved) order.Resolution { return order.Resolve(lateRun, saved) }

func written(version item.Version, at time.Duration, trust history.Trust) order.Saved {
	return order.Saved{Commit: &item.Commit{Version: version, Line: uint32(version), Mark: item.Mark(version), Digest: [32]byte{byte(version)}}, Timing: history.Timing{At: at, Trust: trust}, Latest: at}
}

// signedHere makes a version one of this disk's, from an earlier run.
func signedHere(seq uint64, s order.Saved) order.Saved {
	s.Ticket = &order.Ticket{Run: order.Run{ID: uint32(seq)}, Seq: seq}
	return s
}

// fork returns two versions that do not know of each other. The lower is the later.
func fork() (lower, higher order.Saved) {
	return written(1, 2*time.Minute, history.Measured), written(2, time.Minute, history.Measured)
}

// restored brings back version 10, which is of the first hour, in the third.
func restored(version, over item.Version) order.Saved {
	s := written(version, time.Hour, history.WallClock)
	s.Restore = item.Restore{Over: over, Age: 2 * time.Hour}
	return s
}

func edited(version item.Version, at time.Duration) order.Saved {
	return signedHere(1, written(version, at, history.Measured))
}

func signedAgain(version item.Version, s order.Saved) order.Saved {
	c := order.Again(s.Commit, order.Signing{Random: uint64(version) << 32})
	c.Version, c.Unvouched, s.Commit = version, s.Revoked, &c
	return s
}

func TestAWriteUnderARevokedKeyIsNeverTheLater(t *testing.T) {
	lower, higher := fork()
	if lower.Revoked = true; resolve(lower, higher).Again {
		t.Error("it came back on top")
	}
	lower.Revoked, higher.Revoked, higher.At = false, true, 3*time.Minute
	if !resolve(lower, higher).Again {
		t.Error("it stayed on top")
	}
}

func TestARepeatOnASpareIsPlacedByWhenItWasFirstSent(t *testing.T) {
	for _, sentLater := range []bool{false, true} {
		repeat, edit := fork()
		if repeat.Inherited, edit.Revoked = true, true; !sentLater {
			repeat.At, edit.At = edit.At, repeat.At
		}
		if r := resolve(repeat, edit); r.Again != sentLater {
			t.Errorf("sent later %t: %+v", sentLater, r)
		}
	}
}

func TestOneRevokedKeysWriteIsNeverSignedAboveAnothers(t *testing.T) {
	finders, spares := fork()
	if finders.Revoked, spares.Revoked = true, true; !resolve(finders, spares).Again {
		t.Error("under one key the later write stayed below")
	}
	if spares.PublicKey[0]++; resolve(finders, spares).Again {
		t.Error("it came back on top, and lost its flag")
	}
}

func TestADiskKnowsTheOrderOfItsOwnWritesWhateverTheirAges(t *testing.T) {
	if r := resolve(signedHere(2, written(30, -time.Hour, history.OwnClock)), signedHere(1, written(10, -time.Minute, history.Measured))); r.Again {
		t.Errorf("version %d is put on top", r.Top.Version)
	}
}

// A damaged log has forgotten version 30, so a repeat that the disk met in a later run was saved below it.
func TestAgesRankTwoWritesWhoseTicketsProveNothing(t *testing.T) {
	for _, sent := range []time.Duration{time.Minute - time.Second, time.Minute + time.Second} {
		first, repeat := signedHere(1, written(30, time.Minute, history.WallClock)), signedHere(2, written(20, sent, history.Measured))
		first.Ticket.Earliest, first.Ticket.Sent, first.Ticket.Latest = time.Minute, time.Minute, time.Minute
		repeat.Ticket.Run.Began = time.Hour
		repeat.Ticket.Kind, repeat.Ticket.Earliest, repeat.Ticket.Sent, repeat.Ticket.Latest = order.Dated, sent, sent, time.Hour
		if r := resolve(first, repeat); r.Again != (sent > time.Minute) || len(r.Earlier) > 0 {
			t.Errorf("sent at %v: %+v", sent, r)
		}
		for _, r := range []order.Resolution{resolve(first, signedAgain(40, repeat)), resolve(signedAgain(40, first), repeat)} {
			if !isConflict(r) {
				t.Errorf("sent at %v, with one signed again: %+v", sent, r)
			}
		}
	}
}

// Bugs 1677 and 1800. The owner has lost the disks that signed both.
func TestAgesUnderTwoSecondsApartOutrankOnlyNumbersThatTheyShowWrong(t *testing.T) {
	const second, clock = 1 << item.VersionRandomBits, 1_800_000_000 << item.VersionRandomBits
	for _, c := range []struct {
		numberedEarlier item.Version
		agedLater       time.Duration
		again           bool
	}{
		{600 * second, 1910 * time.Millisecond, true},
		{3 * second, 100 * time.Millisecond, true},
		{600 * second, -100 * time.Millisecond, false},
		{second, time.Second, false}, // the clock may be right, and the ages 2 s out
		{2, 2100 * time.Millisecond, true},
	} {
		for _, trust := range []history.Trust{history.WallClock, history.Measured} {
			lower, higher := written(clock-c.numberedEarlier, time.Minute+c.agedLater, trust), written(clock, time.Minute, trust)
			if r := resolve(lower, higher); r.Again != c.again || len(r.Earlier) > 0 {
				t.Errorf("%+v, trust %d: the ruling is %+v", c, trust, r)
			}
		}
	}
}

// A changed clock has aged 30. Its parent is known to be later than the fork, 10.
func TestARepeatThatWasMetLastGivesWayToAWriteFromAfterItsDate(t *testing.T) {
	for trust, again := range map[history.Trust]bool{history.OwnClock: true, history.SetBack: false} {
		edit, repeat := signedHere(1, written(1, 2*time.Minute, trust)), written(2, time.Minute, history.Measured)
		edit.Ticket.Earliest, edit.Ticket.Sent, edit.Ticket.Latest = edit.At, edit.At, edit.At
		repeat.Ticket = &order.Ticket{Run: lateRun, Seq: 2, Kind: order.Dated, Earliest: repeat.At, Sent: repeat.At, Latest: lateRun.Began}
		if r := resolve(edit, repeat); r.Again != again || len(r.Earlier) > 0 {
			t.Errorf("with trust %d the ruling is %+v", trust, r)
		}
	}
}

func TestAWriteIsNoOlderThanWhatItReplaced(t *testing.T) {
	top, parent := signedHere(2, written(30, -time.Hour, history.SetBack)), signedHere(1, written(20, -time.Second, history.Measured))
	order.Follow(top.Commit, parent.Commit)
	if r := resolve(top, parent, written(10, -time.Minute, history.WallClock)); r.Again {
		t.Errorf("version %d is put on top", r.Top.Version)
	}
}

func TestARestoredVersionStandsJustAboveWhatItWasWrittenOver(t *testing.T) {
	const before, after = 2 * time.Hour, 4 * time.Hour
	for name, c := range map[string]struct {
		restored, edit order.Saved
		editOnTop      bool
	}{
		"an edit that it knew of":                      {restored(21, 20), edited(20, before), false},
		"the same, from an old disk with a slow clock": {restored(21, 20), edited(20, after), false},
		"an edit before that one":                      {restored(21, 20), edited(15, before), false},
		"a later edit":                                 {restored(11, 10), edited(20, before), true},
		"an edit that followed the export at once":     {restored(19, 10), edited(11, time.Hour), true},
		"an edit after the restore, with a slow clock": {restored(21, 20), edited(5, after), true},
	} {
		for _, c.restored.Trust = range []history.Trust{history.WallClock, history.SetBack} { // as the export's age may be a lower bound
			if r := resolve(c.restored, c.edit); (r.Top.Mark == c.edit.Mark) != c.editOnTop {
				t.Errorf("%s, trust %d: version %d is on top", name, c.restored.Trust, r.Top.Version)
			}
			// No guess undoes a second signing, so the wrong one may stay on top, as a conflict.
			for _, pair := range [][]order.Saved{{signedAgain(30, c.restored), c.edit}, {c.restored, signedAgain(30, c.edit)}} {
				if r := resolve(pair...); (r.Top.Mark == c.edit.Mark) != c.editOnTop && !isConflict(r) {
					t.Errorf("%s, trust %d, with one signed again: %+v", name, c.restored.Trust, r)
				}
			}
		}
	}
}

func isConflict(r order.Resolution) bool {
	return !r.Again && len(r.Earlier) == 0 && slices.Contains(slices.Collect(maps.Values(r.Fates)), history.Displaced)
}

func TestAnEditThatWasSignedAgainGoesAboveARestoredVersion(t *testing.T) {
	if r := resolve(restored(21, 20), signedAgain(11, edited(5, 4*time.Hour))); r.Top.Version != 11 {
		t.Errorf("version %d is on top", r.Top.Version)
	}
}

func TestAnEditOfThisRunGoesAboveARestoredVersionWhateverItsHoldersClockSays(t *testing.T) {
	old, edit := restored(21, 20), edited(5, 6*time.Hour)
	old.Timing, edit.Ticket.Run = history.Timing{At: 6 * time.Hour, Trust: history.SetBack}, lateRun
	if r := resolve(old, edit); r.Top.Version != 5 {
		t.Errorf("version %d is on top", r.Top.Version)
	}
}

func TestALostDevicesEditsGoAboveARestoredVersionInTurn(t *testing.T) {
	quick, later, finders := written(11, time.Hour, history.Measured), written(25, time.Hour, history.Measured), written(5, 4*time.Hour, history.Measured)
	for _, s := range []*order.Saved{&quick, &later, &finders} {
		s.Revoked, s.PublicKey[0] = true, 1
	}
	order.Follow(later.Commit, quick.Commit)
	order.Pass(later.Commit, quick.Commit)
	if r := resolve(restored(19, 10), quick); r.Top.Version != quick.Version {
		t.Errorf("version %d is on top of the first, and %v are earlier", r.Top.Version, r.Earlier)
	}
	if r := resolve(restored(19, 10), signedAgain(30, quick), later); r.Top.Version != later.Version {
		t.Errorf("version %d is on top of the second", r.Top.Version)
	}
	if resolve(restored(19, 10), finders).Again {
		t.Error("a revoked key's write is signed again for its age alone")
	}
}

func TestOfTwoRestoresOverOneVersionTheLaterStaysOnTop(t *testing.T) {
	later := restored(22, 20)
	later.At = 90 * time.Minute
	if r := resolve(restored(21, 20), later); r.Top.Version != later.Version {
		t.Errorf("version %d is on top", r.Top.Version)
	}
}

// Only earlier releases numbered a restore by the clock.
func TestARestoreThatItsNumberMisplacesIsInConflict(t *testing.T) {
	for _, pair := range [][]order.Saved{{restored(21, 20), restored(22, 10)}, {restored(3, 10), edited(5, time.Minute)}} {
		if r := resolve(pair...); r.Top.Version != pair[0].Version && !isConflict(r) {
			t.Errorf("%+v", r)
		}
	}
}

func TestARepeatIsNotLaterThanARestoreByThatOnesAge(t *testing.T) {
	for _, restored := range []bool{false, true} {
		tip := order.Tip{Version: 21, Commit: &item.Commit{Version: 21}, At: time.Hour, Same: item.SameAs{Restored: restored}}
		try := order.Try{Kind: order.Dated, Arrived: 6 * time.Hour, After: 4 * time.Hour}
		repeat := order.Write{Mark: 1, Ticket: order.Admit(lateRun, try, tip, order.Ticket{}), Since: try.Since()}
		if verdict := order.Judge(lateRun, repeat, tip); (verdict == order.Over) == restored {
			t.Errorf("restored %t: the verdict is %d", restored, verdict)
		}
	}
}

func TestVersionNumbersGrowByAnyClockAndEndAtTheHighest(t *testing.T) {
	next := func(over item.Version, second int64) item.Version {
		wall := time.Unix(second, 0)
		ticket := order.Admit(lateRun, order.Try{Wall: wall}, order.Tip{Version: over}, order.Ticket{})
		return order.Compose(lateRun, order.Write{Ticket: ticket}, order.Signing{Highest: over, Wall: wall}).Version
	}
	for _, clock := range []int64{-5, 0, 1_800_000_000, 1 << 40} {
		first := next(0, clock)
		if second := next(first, clock); first == 0 || second <= first {
			t.Errorf("at %d the versions are %d and %d", clock, first, second)
		}
	}
	if v := next(item.MaxVersion, 0); v != 0 {
		t.Errorf("above the highest version comes %d", v)
	}
}
