package news

import (
	"time"

	"example.com/cairn/internal/model/item"
	"example.com/cairn/internal/model/wire"
	"example.com/cairn/internal/model/wire/field"
	"example.com/cairn/internal/storage/store"
)

// A message of kind Pages begins with one of these. A device skips those that it does not know.
const (
	opWantHeads = iota + 1
	opHeads
	opOffer
	opWantBlocks
	opPiece
	opSums
	opSheet
	opVerdicts
	opPedigree
	opCover
	opForeign
)

// pages is what a device does about catalogs that differ too much for a digest.
type pages struct {
	heads    headTrade
	stream   stream
	fill     fill
	proof    proof
	verdicts verdicts
	foreign  foreignAsk
	// atStart has the versions that items had before their first change, until the device is level or begins a proof.
	atStart map[store.Index]item.Version
}

func newPages() pages {
	return pages{atStart: map[store.Index]item.Version{}, fill: fill{fedAt: wire.LongAgo}, verdicts: verdicts{due: wire.Never}, stream: stream{offered: map[item.DeviceID]offered{}}}
}

func (n *News) beginPages(op byte) *wire.Writer {
	w := n.writer()
	w.Byte(op)
	return w
}

// HearPages takes a message of kind Pages from a neighbour that is known to be live. Its ages count up to heardAt.
func (n *News) HearPages(now, heardAt time.Duration, from item.DeviceID, r *wire.Reader, fields field.List) {
	switch r.Byte() {
	case opWantHeads:
		n.hearWantHeads(now, r)
	case opHeads:
		n.hearHeads(heardAt, from, r)
	case opOffer:
		n.hearOffer(now, from, r)
	case opWantBlocks:
		n.hearWantBlocks(now, from, r)
	case opPiece:
		n.hearPiece(now, heardAt, from, r)
	case opSums:
		n.hearSums(now, from, r)
	case opSheet:
		n.hearSheet(now, from, r)
	case opVerdicts:
		n.hearVerdicts(now, from, r, fields)
	case opPedigree:
		n.hearPedigree(now, heardAt, from, r)
	case opCover:
		n.hearCover(now, heardAt, r)
	case opForeign:
		n.hearForeign(now, from, r)
	}
}

// stepPages sends what is due, and returns when more will be.
func (n *News) stepPages(now time.Duration, frames int) time.Duration {
	n.askForHeads(now)
	n.sendHeads(frames)
	n.stepForeign(now, frames)
	return min(n.stepPedigree(now), n.stepProof(now, frames), n.sendVerdicts(now, frames), n.stepFill(now), n.stepStream(now, frames))
}
