package history

import (
	"testing"
	"time"

	"example.com/cairn/internal/item"
)

// restored brings back version 10, which is of the first hour, in the third.
func restored(version, over item.Version) Saved {
	restore := item.Restore{Over: over, Age: 2 * time.Hour}
	return Saved{Commit: &item.Commit{Version: version, Line: 1, Mark: 1, Restore: restore}, Timing: Timing{At: time.Hour, Trust: WallClock}}
}

func edited(version item.Version, at time.Duration) Saved {
	return Saved{Commit: &item.Commit{Version: version, Line: 2, Mark: 2}, Timing: Timing{At: at, Trust: Measured}}
}

// signedAgain returns the version that a decision calls for.
func signedAgain(version item.Version, d Decision) Saved {
	c := &item.Commit{Version: version, Line: uint32(version)}
	SignAgain(c, d)
	return Saved{Commit: c, Timing: d.Top.Timing, Revoked: c.Unvouched}
}

// decideAfterRestart is for an owner whose disk has signed the edit, and whose run began after all was written.
func decideAfterRestart(saved ...Saved) Decision {
	f := Facts{Saved: saved, Run: Run{Began: 5 * time.Hour}}
	for _, s := range saved {
		if f.News.Version = max(f.News.Version, s.Version); s.Again {
			f.List, _ = f.List.With(Entry{Version: s.Parent, Mark: s.Mark, Here: s.Mark == 2})
		}
		f.List, _ = f.List.With(Entry{Version: s.Version, Parent: s.Parent, Mark: s.Mark, Here: s.Mark == 2 && !s.Again})
	}
	return Decide(f)
}

func TestARestoredVersionStandsJustAboveWhatItWasWrittenOver(t *testing.T) {
	const before, after = 2 * time.Hour, 4 * time.Hour
	for name, c := range map[string]struct {
		restored, edit Saved
		editOnTop      bool
	}{
		"an edit that it knew of":                          {restored(21, 20), edited(20, before), false},
		"the same, from an old disk with a slow clock":     {restored(21, 20), edited(20, after), false},
		"an edit before that one":                          {restored(21, 20), edited(15, before), false},
		"a later edit":                                     {restored(11, 10), edited(20, before), true},
		"an edit that followed the export at once":         {restored(19, 10), edited(11, time.Hour), true},
		"an edit after the restore, with a slow clock":     {restored(21, 20), edited(5, after), true},
		"an edit before the export, on a far slower spare": {restored(3, 10), edited(5, time.Minute), false},
	} {
		for _, trust := range []Trust{WallClock, SetBack} { // as the export's age may be a lower bound
			c.restored.Trust = trust
			d := decideAfterRestart(c.restored, c.edit)
			if d.Open || (d.Top.Mark == c.edit.Mark) != c.editOnTop {
				t.Errorf("%s, trust %d: version %d is on top", name, trust, d.Top.Version)
			}
			for _, pair := range [][]Saved{
				{signedAgain(30, Decision{Top: c.restored}), c.edit}, {c.restored, signedAgain(30, Decision{Top: c.edit})},
			} {
				if d := decideAfterRestart(pair...); d.Open || (d.Top.Mark == c.edit.Mark) != c.editOnTop {
					t.Errorf("%s, trust %d, with one signed again: version %d is on top", name, trust, d.Top.Version)
				}
			}
		}
	}
}

func TestAnEditThatWasSignedAgainGoesAboveARestoredVersion(t *testing.T) {
	if d := decideAfterRestart(restored(21, 20), signedAgain(11, Decision{Top: edited(5, 4*time.Hour)})); d.Top.Version != 11 {
		t.Errorf("version %d is on top", d.Top.Version)
	}
}

func TestAnEditOfThisRunGoesAboveARestoredVersionWhateverItsHoldersClockSays(t *testing.T) {
	old, edit := restored(21, 20), edited(5, 4*time.Hour)
	old.Timing = Timing{At: 4 * time.Hour, Trust: SetBack}
	d := Decide(Facts{Saved: []Saved{old, edit}, News: News{Version: 21}, Run: Run{Began: 3 * time.Hour, Signed: 5}})
	if d.Top.Version != 5 {
		t.Errorf("version %d is on top", d.Top.Version)
	}
}

func TestALostDevicesEditsGoAboveARestoredVersionInTurnAndKeepTheirFlag(t *testing.T) {
	quick := edited(11, time.Hour)
	quick.Revoked, quick.PublicKey[0] = true, 1
	again := signedAgain(30, decideAfterRestart(restored(19, 10), quick))
	if again.Mark != quick.Mark || !again.Unvouched {
		t.Fatalf("it signs %+v", again.Commit)
	}
	later := quick
	later.Commit = &item.Commit{Version: 25, Parent: 11, Line: 2, Mark: 3, PublicKey: quick.PublicKey}
	if d := decideAfterRestart(restored(19, 10), again, later); d.Top.Version != later.Version {
		t.Errorf("version %d is on top", d.Top.Version)
	}
	finders := quick
	finders.Commit, finders.At = &item.Commit{Version: 5, Line: 3, Mark: 4}, 4*time.Hour
	if d := decideAfterRestart(restored(19, 10), finders); d.Again {
		t.Error("a revoked key's write is signed again for its age alone")
	}
}

func TestOfTwoRestoresTheOneOverMoreStaysOnTopAndElseTheLater(t *testing.T) {
	for over, top := range map[item.Version]item.Version{10: 21, 20: 22} {
		later := restored(22, over)
		later.Line, later.Mark, later.At = 3, 3, 90*time.Minute
		if d := decideAfterRestart(restored(21, 20), later); d.Top.Version != top {
			t.Errorf("over %d: version %d is on top", over, d.Top.Version)
		}
	}
}

func TestARepeatIsNotLaterThanARestoreByThatOnesAge(t *testing.T) {
	for restored, want := range map[bool]bool{false: true, true: false} {
		f := Facts{
			Saved: []Saved{{Commit: &item.Commit{Version: 21}}}, News: News{Version: 21, At: time.Hour, Restored: restored},
			Run: Run{Number: 1, Began: 3 * time.Hour, Now: 4 * time.Hour}, Write: &Write{Sending: Dated, At: 2 * time.Hour},
		}
		if f.IsLater() != want {
			t.Errorf("restored %t: later %t", restored, !want)
		}
	}
}
