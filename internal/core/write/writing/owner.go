package writing

import (
	"cmp"
	"time"

	"example.com/cairn/internal/core/replica/holding"
	"example.com/cairn/internal/model/history"
	"example.com/cairn/internal/model/item"
	"example.com/cairn/internal/storage/store"
)

// Advance does what is due for the writes.
func (wr *Writer) Advance() {
	wr.arbiter.step()
	for wr.step(); wr.EndFlushes(); {
		wr.step()
	}
}

// underWay returns the write of an item that is being saved, or nil.
func (wr *Writer) underWay(key item.Key) *write {
	queue := wr.queues[key]
	return cmp.Or(holding.First(queue, func(w *write) bool { return w.placement != nil }), holding.First(queue, (*write).isDriven))
}

// isAboutToSave is false for a write that has been overtaken and finds no room to be signed anew, which may last for good.
func (wr *Writer) isAboutToSave(key item.Key) bool {
	w := wr.underWay(key)
	return w != nil && (w != wr.queues[key][0] || !w.roomless || w.sealed != nil || w.again != nil || w.placement == nil || w.placement.Ticket != 0)
}

// UnderWay reports whether an item is being written, and whether that write has been signed.
func (wr *Writer) UnderWay(key item.Key) (written, signed bool) {
	w := wr.underWay(key)
	return w != nil, w != nil && w.sealed != nil
}

// AboutToReplace reports whether a signed write of an item has a taker, and has yet to use up its part of the minute.
func (wr *Writer) AboutToReplace(key item.Key) bool {
	w := wr.underWay(key)
	return w != nil && w.sealed != nil && w.placement != nil && w.placement.Ticket != 0 && wr.Now < w.placement.Began+holding.WriteWithin
}

// Reconsider checks that an own item has its latest write on top.
func (wr *Writer) Reconsider(i store.Index) { wr.arbiter.reconsider(i) }

// Shown takes the verified commit of an own item's version that another device holds.
func (wr *Writer) Shown(i store.Index, holder item.DeviceID, c *item.Commit, t history.Timing, latest time.Duration) {
	wr.arbiter.show(i, holder, c, t, latest)
}

// Rule adds the owner's word to the verdict on a claim.
func (wr *Writer) Rule(claimant item.DeviceID, i store.Index, id holding.VersionID, line uint32, v holding.Verdict) (ruled holding.Verdict, final bool) {
	if wr.shelf.Witness(id.Key, &item.Commit{Line: line, Version: id.Version}) != nil {
		return holding.Verdict(history.Spent), true
	}
	head := wr.head(id.Key)
	if head != nil && head.Version == id.Version && head.Line != line { // two bodies have drawn one number
		return holding.Lacking | holding.Show, true
	}
	if id.Version < wr.Highest(id.Key) {
		v |= wr.arbiter.verdictOn(i, id.Version, claimant)
	} else if v == holding.Lacking && head != nil || v == holding.StillHeld && wr.arbiter.forked(i) {
		v |= holding.Show
	}
	return v, false
}
