package exchange

import (
	"slices"
	"time"

	"example.com/cairn/internal/core/transport/transfer"
	"example.com/cairn/internal/model/item"
	"example.com/cairn/internal/model/wire"
)

// slowestPull bounds the pause between two requests, which grows while nothing comes.
const slowestPull = 3 * time.Second

// maxPulls lets two neighbours place all that they can at once.
const maxPulls = 2 * maxErrands

// pull asks one neighbour for a version of which this device is to become the second holder.
type pull struct {
	transfer.Ref
	of     Whole // if it is of a chunk
	from   item.DeviceID
	regain bool // it is this device's own, and safe without it
	queued bool // its sender keeps the request until it has the air, and offers again if it has none
	sought bool // among what was overheard
	due    time.Duration
	since  time.Duration
	began  time.Duration // of the present wait for pieces
	ahead  int           // Exchange.placedPieces at since
}

// Collect pulls a version, which the catalog may not know yet, from one neighbour until it arrives or is abandoned.
// Each call sends the request again, unless pieces are coming.
func (x *Exchange) Collect(now time.Duration, ref transfer.Ref, from item.DeviceID, eager bool) {
	if p := x.pull(ref); p != nil {
		p.from, p.regain, p.queued, p.due = from, false, !eager, now
	} else if x.Abandon(ref.Key); len(x.pulls) < maxPulls {
		x.pulls = append(x.pulls, &pull{Ref: ref, from: from, queued: !eager, due: now, since: now, began: now})
	}
}

// Abandon ends Collect.
func (x *Exchange) Abandon(key item.Key) {
	x.pulls = slices.DeleteFunc(x.pulls, func(p *pull) bool { return p.Key == key })
}

// Collecting reports whether Collect is pulling this version.
func (x *Exchange) Collecting(ref transfer.Ref) bool { return x.pull(ref) != nil }

func (x *Exchange) pull(ref transfer.Ref) *pull {
	for _, p := range x.pulls {
		if p.Ref == ref {
			return p
		}
	}
	return nil
}

// pullAgain asks for the rest of a version whose sender has stopped.
func (x *Exchange) pullAgain(now time.Duration, ref transfer.Ref) {
	if p := x.pull(ref); p != nil {
		p.due, p.began = now, now
	}
}

// Pull sends the pulls that are due, and returns when more will be.
func (x *Exchange) Pull(now time.Duration) time.Duration {
	due, batch := wire.Never, wire.NewBatch(wire.Pull)
	x.takeOverheard(now)
	for _, p := range x.pulls {
		if now >= p.due {
			x.stepPull(now, p, &batch)
		}
		due = min(due, p.due)
	}
	batch.Flush(x.Out)
	return due
}

// takeOverheard ends the new pulls of versions that were heard on their way to another device.
func (x *Exchange) takeOverheard(now time.Duration) {
	for {
		at := slices.IndexFunc(x.pulls, func(p *pull) bool { return !p.sought })
		if at < 0 {
			return
		}
		x.pulls[at].sought = true
		x.Transfers.Retry(now, x.pulls[at].Ref) // which may change the pulls
	}
}

func (x *Exchange) stepPull(now time.Duration, p *pull, batch *wire.Batch) {
	pause := min(max(2*x.Air.Period(), x.Air.Patience(now)), slowestPull)
	progress, _ := x.Transfers.Progress(p.Ref)
	if progress.Missing > 0 && now < progress.At+x.Air.Period()/2 && p.began <= progress.At {
		p.due, p.began = progress.At+pause, progress.At
		return
	}
	e := errand{Ref: p.Ref, of: p.of, missing: progress.Missing}
	if i, known := x.Store.Find(p.Key); known && (progress.Missing == 0 || progress.Delta) && !x.Transfers.HasDeltas(p.Ref) {
		e.base = x.base(i, p.Version)
	}
	if !x.Transfers.TooLarge(now, p.Ref) {
		if p.queued || p.regain || p.of.Key != 0 {
			writePull(&batch.Writer, p.from, e)
			batch.End(x.Out)
		} else {
			var w wire.Writer
			writePull(&w, p.from, e)
			x.Out.Add(wire.Pull, w)
			x.Echo(now, wire.Pull, w)
		}
	}
	if p.queued && now > progress.At+slowestPull {
		p.due = wire.Never
	} else if p.due = now + min(max(pause, (now-p.began)/2), slowestPull); p.due > now+x.Air.Period() {
		p.due = x.pullBeat.After(now, p.due-now, x.Rand)
	}
}

func writePull(w *wire.Writer, to item.DeviceID, e errand) {
	w.Fixed(uint64(to), 4)
	w.Fixed(uint64(e.Key), 8)
	w.Version(uint64(e.Version))
	w.Fixed(uint64(e.base), 2)
	writeWhole(w, e)
}

func readPull(r *wire.Reader) (to item.DeviceID, e errand) {
	to, e.Key, e.Version, e.base = item.DeviceID(r.Fixed(4)), item.Key(r.Fixed(8)), item.Version(r.Version()), transfer.Base(r.Fixed(2))
	readWhole(r, &e)
	return to, e
}
