package holding

import (
	"cmp"
	"slices"

	"example.com/cairn/internal/history"
	"example.com/cairn/internal/item"
	"example.com/cairn/internal/store"
)

const (
	witnessNotes = "witness/"
	// maxWitnesses take about 1.5 MB. The oldest goes first, and a version that only it follows then counts as displaced.
	maxWitnesses = 4096
)

// witnesses are commits that have outlasted their bodies. A commit names only its last few lines, so whoever pins
// an item keeps one for each stretch of them, which shows under the owner's signature that those were seen.
type witnesses struct {
	store *store.Store
	of    map[item.Key][]*item.Commit
	all   []*item.Commit // oldest first
}

func loadWitnesses(s *store.Store) *witnesses {
	ws := &witnesses{store: s, of: map[item.Key][]*item.Commit{}}
	for _, note := range s.Notes(witnessNotes) {
		if c, _, err := item.ParseHead(note); err == nil {
			ws.all = append(ws.all, c)
		}
	}
	slices.SortStableFunc(ws.all, func(a, b *item.Commit) int { return cmp.Compare(a.Version, b.Version) })
	for _, c := range ws.all {
		ws.of[c.Key()] = append(ws.of[c.Key()], c)
	}
	return ws
}

func (ws *witnesses) over(key item.Key, old *item.Commit) *item.Commit {
	return First(ws.of[key], func(c *item.Commit) bool { return history.Outlives(c, old) })
}

// consider keeps a saved version's commit, if its successor may have no room for a line that no witness names.
func (ws *witnesses) consider(s *item.Sealed) {
	if len(s.Ancestry) < item.MaxAncestors {
		return
	}
	if oldest := s.Ancestry[item.MaxAncestors-1]; ws.over(s.Key(), &item.Commit{Line: oldest.Line, Version: oldest.Last}) != nil {
		return
	}
	c := CommitOf(s)
	ws.all, ws.of[c.Key()] = append(ws.all, c), append(ws.of[c.Key()], c)
	ws.note(c, c.Append(nil))
	if gone := ws.all[0]; len(ws.all) > maxWitnesses {
		ws.all, ws.of[gone.Key()] = ws.all[1:], Without(ws.of[gone.Key()], gone)
		ws.note(gone, nil)
	}
}

func (ws *witnesses) note(c *item.Commit, head []byte) {
	ws.store.SetNote(NoteName(witnessNotes, VersionID{c.Key(), c.Version}), head)
}

// Witness returns a commit that this device has pinned, now or earlier, and that outlives an old one. It is nil if there is none.
func (s *Shelf) Witness(key item.Key, old *item.Commit) *item.Commit {
	if held := s.HeldOf(key); held.Role == store.Pinned && held.Version > old.Version {
		if c := s.Commit(held); c != nil && history.Outlives(c, old) {
			return c
		}
	}
	return s.witnesses.over(key, old)
}
