package fetch

import (
	"math"
	"time"

	"example.com/cairn/internal/item"
	"example.com/cairn/internal/transfer"
	"example.com/cairn/internal/wire"
)

// pull asks one neighbour to send a version. One that is worth nothing withdraws the request.
type pull struct {
	transfer.Request
	to   item.DeviceID
	hops int // that the version has still to go after this one
}

func (f *Fetcher) sendPull(now time.Duration, p pull) {
	if f.Transfers.TooLarge(now, p.Ref) {
		return
	}
	w, flags := &f.pulls.Writer, byte(p.Purpose)<<purposeShift|byte(p.hops)
	if p.Base != 0 {
		flags |= hasBase
	}
	w.Byte(flags)
	w.Fixed(uint64(p.to), 4)
	w.Fixed(uint64(p.Key), 8)
	w.Version(uint64(p.Version))
	if p.Base != 0 {
		w.Fixed(uint64(p.Base), 4)
	}
	quality := f.Links.Quality(p.to) * math.MaxUint8
	w.Raw([]byte{byte(transfer.Scale(p.Reads)), byte(transfer.Scale(p.Waiting)), inUnits(p.Deadline - now), byte(quality)})
	progress, _ := f.Transfers.Progress(p.Ref)
	progress.Pieces.Write(w)
	f.pulls.End(f.Out)
}

func readPull(now time.Duration, from item.DeviceID, r *wire.Reader) (p pull) {
	flags := r.Byte()
	p.From, p.hops, p.Purpose = from, int(flags&lowBits), transfer.Purpose(flags>>purposeShift)
	p.to, p.Key, p.Version = item.DeviceID(r.Fixed(4)), item.Key(r.Fixed(8)), item.Version(r.Version())
	if flags&hasBase != 0 {
		p.Base = transfer.Base(r.Fixed(4))
	}
	p.Reads, p.Waiting = transfer.Grade(r.Byte()).Amount(), transfer.Grade(r.Byte()).Amount()
	p.Deadline = now + time.Duration(r.Byte())*timeUnit
	p.Quality = float64(r.Byte()) / math.MaxUint8
	p.Pieces = transfer.ReadPieces(r)
	return p
}

func (p pull) withdraws() bool { return p.Reads == 0 && p.Waiting == 0 }

func (f *Fetcher) hearPull(now time.Duration, from item.DeviceID, r *wire.Reader) {
	p := readPull(now, from, r)
	if !r.OK() {
		return
	}
	i, known := f.Store.Find(p.Key)
	known = known && p.Version > 0 && f.Store.Entry(i).Version == p.Version
	t := target{i, p.Base}
	if known && !p.withdraws() {
		f.Inventory.Lacks(from, i)
	}
	switch {
	case p.to != f.Self:
		if known && !p.withdraws() {
			f.overhearPull(now, t, p)
		}
	case p.withdraws():
		if !f.Transfers.Cancel(p.Key, from) && known {
			f.stopRelaying(now, t)
		}
	case known:
		f.takePull(now, t, p)
	case f.Transfers.Offer(p.Ref, p.Base) > 0:
		f.Transfers.Ask(now, p.Request) // a write that is not saved yet
	}
}

// takePull sends a neighbour the current version that it asks for, or fetches it first.
func (f *Fetcher) takePull(now time.Duration, t target, p pull) {
	if tr := f.find(t); tr != nil {
		tr.answerTaken()
	}
	if !f.Member(p.From) {
		p.Reads = f.leaving(t.index, p.Reads)
	}
	if !f.Transfers.Ask(now, p.Request) {
		f.relay(now, t, p)
	}
}

// overhearPull lets another's pull stand for this device's own, or tells a member that it need not go outside the group.
func (f *Fetcher) overhearPull(now time.Duration, t target, p pull) {
	if tr := f.find(t); tr != nil && tr.via == p.From && tr.beyond > 0 && p.Waiting > 0 {
		tr.viaAt, tr.silent = now, false // the next hop is at work
	}
	member := f.Member(p.From)
	if !f.Transfers.Plain && !f.upToDate(t.index) && (member || f.linkCost(p.to) < hopCost*3/2) {
		tr := f.trail(now, t)
		tr.pulledAt, tr.pulledGrade = now, transfer.Scale(p.Reads+p.Waiting)
	} else if p.hops == 0 && member && !f.Member(p.to) && f.holds(t) {
		tr := f.trail(now, t)
		tr.asked(now, p.From, true)
		f.answer(now, tr)
	}
}
