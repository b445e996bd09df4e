package core_test

import (
	"slices"
	"testing"
	"time"

	"example.com/cairn/internal/core"
	"example.com/cairn/internal/lab/record"
	"example.com/cairn/internal/lab/simtest"
)

// Bug 3066.
func TestAWatchThatIsBehindAnItemIsToldWhatItSkips(t *testing.T) {
	s := simtest.Begin(t, simtest.Row(3, simtest.Together, 100))
	cursor := func() core.Cursor { return s.Node(owner).List(s.Clock(owner), core.Query{}).Cursor }
	skips := func(since core.Cursor) bool {
		changes, _, _, _ := s.Node(owner).Changes(s.Clock(owner), since, "", "", 0)
		return slices.ContainsFunc(changes, func(l core.Listed) bool { return l.Skips })
	}
	since := cursor()
	s.Save(owner, 0)
	if s.RunFor(5 * time.Second); skips(since) {
		t.Error("one late version skips something")
	}
	if s.Save(owner, 0); !skips(since) {
		t.Error("a version is skipped unsaid")
	}
	since = cursor()
	s.Save(owner, 0)
	if s.Save(owner, 0); skips(since) {
		t.Error("a watch that keeps up is reset by a burst of edits")
	}
	since = cursor()
	s.Expect(s.Delete(owner, owner, 0), record.Saved)
	if s.Save(owner, 0); !skips(since) {
		t.Error("a deletion is skipped unsaid")
	}
}
