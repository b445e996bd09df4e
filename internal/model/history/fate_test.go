package history

import (
	"testing"

	"example.com/cairn/internal/model/item"
)

// Bug 1210.
func TestARevokedKeyOutlivesOnlyWhatItRepeatsInFull(t *testing.T) {
	old := item.Commit{Version: 1, Line: 1, Mark: 1, Type: "text/plain", Place: item.PlaceAt(53.54, 9.98)}
	for name, c := range map[string]struct {
		change   func(*item.Commit)
		outlives bool
	}{
		"signed again":  {func(c *item.Commit) { c.Type = item.MarkSame(c.Type, old.SameAs(0)) }, true},
		"other bytes":   {func(c *item.Commit) { c.Digest[0]++ }, false},
		"a deletion":    {func(c *item.Commit) { c.Deleted = true }, false},
		"another place": {func(c *item.Commit) { c.Place.Lat++ }, false},
		"another type":  {func(c *item.Commit) { c.Type += "; caption=safe" }, false},
		"made urgent":   {func(c *item.Commit) { c.Type = item.MarkUrgent(c.Type) }, false},
	} {
		next := old
		next.Version, next.Mark, next.Parent = 2, 2, 1
		c.change(&next)
		if !Outlives(&next, &old, func(*item.Commit) bool { return false }) {
			t.Errorf("%s: a trusted key does not outlive its parent", name)
		}
		if got := Outlives(&next, &old, func(*item.Commit) bool { return true }); got != c.outlives {
			t.Errorf("%s: a revoked key outlives it: %v", name, got)
		}
	}
}
