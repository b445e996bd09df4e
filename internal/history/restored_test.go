package history

import (
	"testing"
	"time"

	"example.com/cairn/internal/item"
	"example.com/cairn/internal/knownbug"
)

func TestARestoredVersionIsPlacedByItsNumberNotItsAge(t *testing.T) {
	const exported = 10
	restored := func(version item.Version) Saved {
		mark := item.MarkSame("", item.SameAs{Version: exported, Restored: true})
		return Saved{Commit: &item.Commit{Version: version, Line: 2, Mark: 2, Type: mark}, Timing: Timing{At: time.Hour, Trust: WallClock}}
	}
	for name, c := range map[string]struct {
		restoredAs, top item.Version
		revoked         bool
	}{
		"over an edit that it knew of":     {21, 21, false},
		"under a later edit":               {11, 20, false},
		"under a lost device's later edit": {11, 20, true},
	} {
		edit := Saved{Commit: &item.Commit{Version: 20, Parent: exported, Line: 1, Mark: 1}, Timing: Timing{At: 2 * time.Hour, Trust: Measured}, Revoked: c.revoked}
		d := Decide(Facts{Saved: []Saved{edit, restored(c.restoredAs)}, News: News{Version: max(20, c.restoredAs)}})
		if d.Open || d.Again || d.Top.Version != c.top {
			t.Errorf("%s: %+v", name, d)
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

// restoredAndEdited is what a wiped owner with a slow clock knows when its backup returns. It has saved its edit at 3 h.
func restoredAndEdited(run Run) Facts {
	mark := item.MarkSame("", item.SameAs{Version: 10, Restored: true})
	restored := Saved{Commit: &item.Commit{Version: 21, Line: 1, Mark: 1, Type: mark}, Timing: Timing{At: time.Hour, Trust: Measured}}
	edit := Saved{Commit: &item.Commit{Version: 5, Line: 2, Mark: 2}, Timing: Timing{At: 3 * time.Hour, Trust: Measured}}
	own := EntryOf(edit.Commit)
	own.Here = true
	return Facts{Saved: []Saved{restored, edit}, List: List{own}, News: News{Version: 21}, Run: run}
}

func TestAnEditOfThisRunGoesAboveARestoredVersionWithAHigherNumber(t *testing.T) {
	for name, c := range map[string]struct {
		run Run
		top item.Version
	}{
		"it was made in this run":    {Run{Began: 2 * time.Hour, Signed: 5}, 5},
		"it was only signed in this": {Run{Began: 4 * time.Hour, Signed: 5}, 21},
		"this run has restored over": {Run{Began: 2 * time.Hour, Signed: 21}, 21},
	} {
		if d := Decide(restoredAndEdited(c.run)); d.Open || d.Top.Version != c.top {
			t.Errorf("%s: version %d is on top", name, d.Top.Version)
		}
	}
}

func TestAnEditGoesAboveARestoredVersionWithAHigherNumberAfterARestart(t *testing.T) {
	tb := knownbug.Expect(t, 245, "^version 21 is on top$")
	if d := Decide(restoredAndEdited(Run{FirstBegan: 2 * time.Hour, Began: 4 * time.Hour})); d.Top.Version != 5 {
		tb.Errorf("version %d is on top", d.Top.Version)
	}
}

func TestAnEditThatWasSignedAgainGoesAboveARestoredVersion(t *testing.T) {
	f := restoredAndEdited(Run{Began: 2 * time.Hour, Signed: 11})
	again := Saved{Commit: &item.Commit{Version: 11, Parent: 5, Line: 2, Mark: 2, Again: true}, Timing: f.Saved[1].Timing}
	f.Saved[1], f.List = again, append(f.List, EntryOf(again.Commit))
	if d := Decide(f); d.Top.Version != again.Version {
		knownbug.Expect(t, 253, "^version 21 is on top$").Errorf("version %d is on top", d.Top.Version)
	}
}
