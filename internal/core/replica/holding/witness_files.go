package holding

import (
	"cmp"
	"slices"

	"example.com/cairn/internal/model/item"
	"example.com/cairn/internal/model/wire"
)

// A site that only couriers reach has nobody to ask for a witness, so exports carry those of their versions.

// maxExported covers 2,000 runs of an item's owner, and fits in one record.
const maxExported = 256

// considerCopy keeps what this device's exports will need, while that leaves room for the witnesses of pins.
func (ws *witnesses) considerCopy(s *item.Sealed) {
	if n := len(s.Ancestry); n == item.MaxAncestors && len(ws.all) < ws.limit/2 && !anyFollows(ws.of[s.Key()], s.Ancestry[n-1]) {
		ws.keep(CommitOf(s))
	}
}

func anyFollows(commits []*item.Commit, a item.Ancestor) bool {
	return slices.ContainsFunc(commits, func(c *item.Commit) bool { return c.Follows(&item.Commit{Line: a.Line, Version: a.Last}) })
}

// ExportWitnesses returns those that name the lines for which a commit has no room, or nil.
func (s *Shelf) ExportWitnesses(top *item.Commit) (w wire.Writer) {
	if len(top.Ancestry) < item.MaxAncestors {
		return nil
	}
	chosen := []*item.Commit{top}
	for _, c := range slices.SortedFunc(slices.Values(s.witnesses.of[top.Key()]), func(a, b *item.Commit) int { return cmp.Compare(b.Version, a.Version) }) {
		if len(chosen) <= maxExported && slices.ContainsFunc(c.Ancestry, func(a item.Ancestor) bool { return !anyFollows(chosen, a) }) {
			chosen = append(chosen, c)
			w.Bytes(c.Append(nil))
		}
	}
	return w
}

// ImportWitnesses keeps those that are genuine, for this device's neighbours too.
func (s *Shelf) ImportWitnesses(exported []byte) {
	for r, n := wire.NewReader(exported), 0; r.More() && n < maxExported; n++ {
		head := wire.NewReader(r.Bytes(item.MaxHeadBytes))
		if c := s.readCommit(&head); c != nil && c.Version <= s.Highest(c.Key()) && !s.Host.Flags(c) {
			i, _ := s.Store.Find(c.Key())
			s.takeWitness(c)
			s.heedWitness(i, c)
		}
	}
}
