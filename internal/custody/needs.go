package custody

import (
	"iter"
	"time"

	"example.com/cairn/internal/item"
	"example.com/cairn/internal/store"
	"example.com/cairn/internal/wire"
)

// Undoing a repeat takes two steps in its minute, a parcel and a write, and each gets writeWithin.
const writeWithin = repairWithin / 3

// Placing is a version that is on its way to another device.
type Placing struct {
	Key       item.Key      // under which it is pulled
	Bytes     int           // that it is likely to send
	Write     bool          // its owner has signed it, or may have to sign it again
	Awaited   bool          // by a client
	Since, By time.Duration // By is wire.Never if nothing is promised
	Risk      time.Duration // if its partner is silent, the air that the loss would take
}

// Placings lists what needs the air now.
func (k *Keeper) Placings() iter.Seq[Placing] {
	return func(yield func(Placing) bool) {
		for _, w := range k.writer.writes {
			if w.placement != nil && !yield(k.placingOf(w)) {
				return
			}
		}
		for _, p := range k.repairs.underWay {
			placing := Placing{Key: p.staged.Key(), Bytes: p.size, By: wire.Never}
			if b := k.shelf.find(k.idOf(p.body)); b.Partner == 0 {
				placing.Since, placing.By = b.Since, b.Since+repairWithin
			} else if p.motive == forDisplaced { // its owner may be waiting to put it back on top
				placing.Write, placing.Since, placing.By = true, p.began, p.began+writeWithin
			} else if p.against != 0 && k.repairs.silent(p.against) { // a move off a live partner must not delay an owner's lost items
				placing.Risk, placing.Since, placing.By = k.repairs.risk(p.against), p.began, p.began // the loss may show at any moment
			}
			if !yield(placing) {
				return
			}
		}
	}
}

// placingOf gives a write the deadline of the promise that hangs on it, if any.
func (k *Keeper) placingOf(w *write) Placing {
	p := w.placement
	placing := Placing{Key: p.key, Bytes: p.sends, Write: true, Awaited: p.awaited, Since: p.began, By: wire.Never}
	if held := k.heldOf(w.key); held.Role == store.Pinned && held.Partner == 0 { // it stands in for that repair
		placing.By = held.Since + repairWithin
	} else if w.again != nil {
		placing.By = p.began + writeWithin
	}
	return placing
}

// Backlog is the bytes of the repairs that have yet to begin, and that no neighbour's copy will spare.
func (k *Keeper) Backlog() int { return k.repairs.backlog }
