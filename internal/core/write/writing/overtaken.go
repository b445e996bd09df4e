package writing

import (
	"slices"

	"example.com/cairn/internal/core/replica/holding"
	"example.com/cairn/internal/core/write/order"
	"example.com/cairn/internal/model/item"
	"example.com/cairn/internal/storage/store"
)

// A write that was refused keeps its place only on its owner's disk. So the commits that overtake it name it,
// and its repeat stays below them after that disk is lost.

// nameOvertaken names in c the unsaved writes that were sent before its own, and those of the conflicts that it settles.
// Then come those that its parents name, and the commit beside it, which may be nil.
func (wr *Writer) nameOvertaken(t turn, c *item.Commit, parents []*item.Commit, beside *item.Commit) {
	// A repeat that names the version which overtook it is made anew. It says so by naming itself.
	if t.namesTip && !t.ticket.IsNewIn(wr.run) && t.tip.Commit == nil || slices.ContainsFunc(parents, func(p *item.Commit) bool { return p.Overtakes(c.Mark) }) {
		c.Overtake(c.Mark)
	}
	for _, r := range slices.Backward(wr.receipts.recent) {
		if r.key == t.key && r.version == 0 && r.ending != found && wr.byName[r.name] == nil && r.ticket.Before(t.ticket) {
			c.Overtake(r.mark())
		}
	}
	if beside != nil {
		parents = append(slices.Clip(parents), beside)
	}
	for _, version := range t.settles {
		if b := wr.shelf.Find(holding.VersionID{Key: t.key, Version: version}); b.Version != 0 && t.verdict == order.Over && !t.ticket.Restore {
			if settled := wr.shelf.Commit(b); settled != nil && settled.Mark != c.Mark {
				c.Overtake(settled.Mark)
			}
		}
	}
	for _, p := range parents {
		for _, mark := range p.Overtaken() {
			c.Overtake(mark)
		}
	}
}

// isOvertaken reports whether a commit, which may be nil, shows that a write was sent before its own.
func (wr *Writer) isOvertaken(w *write, by *item.Commit) bool {
	return by != nil && (wr.withListed(by).Overtakes(w.mark()) || by.Overtakes(markOf(w.name, 0))) // the second is of a request that was cut off
}

// isBeforeOutranked reports whether a repeat is earlier than a write that this disk has saved, and that another disk's tip outranks.
func (wr *Writer) isBeforeOutranked(w *write, over tip) bool {
	i, known := wr.Store.Find(w.key)
	if !known || over.Ticket != nil || w.ticket.Restore {
		return false
	}
	return slices.ContainsFunc(wr.shelf.Of(i), func(b store.Body) bool {
		r := wr.receipts.byVersion[holding.VersionID{Key: w.key, Version: b.Version}]
		return r != nil && r != w.receipt && order.Judge(wr.run, w.forOrder(), order.Tip{Version: b.Version, Ticket: &r.ticket, Guess: -order.Unknown}) == order.Superseded
	})
}

// isBeforeBase reports whether a tip was made over an edit that this disk signed only after it had met a write.
func (wr *Writer) isBeforeBase(w *write, over tip) bool {
	if over.Ticket == nil {
		return false
	}
	base := wr.receipts.byVersion[holding.VersionID{Key: w.key, Version: over.Ticket.Base}]
	return base != nil && base.isEdit && over.Ticket.Kind == order.Undated && w.ticket.Seq < base.ticket.Seq
}

// withListed returns a commit as if it named the writes that a holder has found below it in an earlier release's list.
// That word is unsigned, so it may rank versions, but erase none.
func (wr *Writer) withListed(c *item.Commit) *item.Commit {
	mark, listed := wr.shelf.ListedBelow(c)
	if !listed {
		return c
	}
	named := *c
	named.Overtake(mark)
	return &named
}
