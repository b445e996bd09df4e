package holding

import "testing"

// Bug 1673.
func TestASwapEndsOnlyWhenItsVersionNeedsNoRoom(t *testing.T) {
	for name, c := range map[string]struct {
		motive motive
		placed VersionID
		ends   bool
	}{
		"that version":                {forSafety, VersionID{1, 5}, true},
		"its successor":               {forSafety, VersionID{1, 6}, true},
		"a displaced one below it":    {forSafety, VersionID{1, 4}, false},
		"a write that is not signed":  {forSafety, VersionID{1, 0}, false},
		"another item":                {forSafety, VersionID{2, 5}, false},
		"that displaced version":      {forDisplaced, VersionID{1, 5}, true},
		"an edit above the displaced": {forDisplaced, VersionID{1, 6}, false},
	} {
		s := swap{id: VersionID{1, 5}, motive: c.motive, bytes: 1000}
		if s.noteRoom(c.placed); (s.bytes == 0) != c.ends {
			t.Errorf("after room for %s, it still makes room for %d bytes", name, s.bytes)
		}
	}
}
