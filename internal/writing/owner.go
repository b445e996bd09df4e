package writing

import (
	"example.com/cairn/internal/history"
	"example.com/cairn/internal/holding"
	"example.com/cairn/internal/item"
	"example.com/cairn/internal/store"
)

// Advance does what is due for the writes.
func (wr *Writer) Advance() {
	wr.arbiter.step()
	for wr.step(); wr.EndFlushes(); {
		wr.step()
	}
	wr.Inquiries.step()
}

// UnderWay reports whether an item is being written, and whether that write has been signed.
func (wr *Writer) UnderWay(key item.Key) (written, signed bool) {
	w := wr.writing(key)
	return w != nil, w != nil && w.sealed != nil
}

// AboutToReplace reports whether a signed write of an item has a taker, and has yet to use up its part of the minute.
func (wr *Writer) AboutToReplace(key item.Key) bool {
	w := wr.writing(key)
	return w != nil && w.sealed != nil && w.Placement != nil && w.Placement.Ticket != 0 && wr.Now < w.Placement.Began+holding.WriteWithin
}

// NoteLoss takes the news that the disk lacks a version of an own item.
func (wr *Writer) NoteLoss() { wr.foundLoss = true }

// Reconsider checks that an own item has its latest write on top.
func (wr *Writer) Reconsider(i store.Index) { wr.arbiter.reconsider(i) }

// Shown takes the verified commit of an own item's version that another device holds.
func (wr *Writer) Shown(i store.Index, holder item.DeviceID, c *item.Commit, t history.Timing) {
	wr.arbiter.show(i, holder, c, t)
}

// HearInquiry takes a part of an inquiry after forgotten writes.
func (wr *Writer) HearInquiry(m *holding.Heard) { wr.Inquiries.hear(m) }

// Rule adds the owner's word to the verdict on a claim.
func (wr *Writer) Rule(claimant item.DeviceID, i store.Index, id holding.VersionID, line uint32, v holding.Verdict) (ruled holding.Verdict, final bool) {
	if holding.SetBounded(wr.claimed, id.Key, true); v == holding.Lacking {
		wr.lists.Fill(claimant, id, nil)
	}
	if wr.arbiter.wantsUnder(i, id.Version) {
		return v | holding.Unbury, true
	}
	head := wr.head(id.Key)
	if head != nil && head.Follows(&item.Commit{Line: line, Version: id.Version}) && !wr.arbiter.seeks(i, id.Version) {
		return holding.Verdict(history.FateUnder(head, id.Version)), true
	}
	if id.Version < wr.Highest(id.Key) {
		v |= wr.arbiter.verdictOn(i, id.Version, claimant)
	} else if v == holding.Lacking && head != nil || v == holding.StillHeld && wr.arbiter.forked(i) {
		v |= holding.Show
	}
	return v, false
}
