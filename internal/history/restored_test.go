package history

import (
	"testing"
	"time"

	"example.com/cairn/internal/item"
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
