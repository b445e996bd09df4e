package bases

import (
	"fmt"
	"slices"
	"time"

	"example.com/cairn/internal/core/replica/chunks"
	"example.com/cairn/internal/core/replica/holding"
	"example.com/cairn/internal/model/item"
	"example.com/cairn/internal/model/sparse"
	"example.com/cairn/internal/model/wire"
	"example.com/cairn/internal/storage/store"
)

// AtRest describes the versions that a base keeps with its mate, in place of the handhelds.
type AtRest struct {
	holding.Amount
	Unread     int           // since the start
	ReadWithin time.Duration // the others have been found sound so lately
}

// AtRest is zero on any other device.
func (b *Bases) AtRest(now time.Duration) (r AtRest) {
	if !b.isBase {
		return r
	}
	r.ReadWithin = now - max(b.sweep.readSince, b.Holder.StartedAt)
	for pin := range b.resting {
		r.Amount = b.add(r.Amount, pin)
		if b.sweep.readSince == wire.LongAgo && !b.Holder.IsSound(pin.Index, chunks.ThisRun) {
			r.Unread++
		}
	}
	return r
}

func (b *Bases) add(a holding.Amount, pin store.Body) holding.Amount {
	return a.Plus(holding.Amount{Items: 1, Bytes: int64(pin.Bytes + b.Holder.Chunks.Bytes(pin))})
}

// staying returns the mates of which there is no word that they go. Only the named ones count, if there are any.
func (b *Bases) staying(named []item.DeviceID) (mates []*mirror) {
	for mate, session := range b.Host.Mates {
		id := item.IDOf(mate)
		if m := b.mirrors[id]; m != nil && m.mate == mate && m.session == session && b.Holder.Lasts(id) && (len(named) == 0 || slices.Contains(named, id)) {
			mates = append(mates, m)
		}
	}
	return mates
}

// unmatched returns the pins at rest that none of some mates has shown in its present run.
// An owner goes by the last word of a base in this run, as it does for any holder that may be out of reach.
func (b *Bases) unmatched(mates []*mirror) (pins []store.Body) {
	if !b.isBase && b.way.flags&whole != 0 {
		return nil
	}
	var unsure []sparse.Set
	for _, m := range mates {
		unsure = append(unsure, m.unsure())
	}
	for pin := range b.resting {
		if !slices.ContainsFunc(unsure, func(s sparse.Set) bool { return !s.Has(int(pin.Index)) }) {
			pins = append(pins, pin)
		}
	}
	return pins
}

// OnlyHere returns the versions at rest that may be lost with this device.
func (b *Bases) OnlyHere() (only holding.Amount) {
	for _, pin := range b.unmatched(b.staying(nil)) {
		if !b.Store.Entry(pin.Index).Deleted || b.Store.IsRetired(pin.Index) { // every catalog has the other deletions
			only = b.add(only, pin)
		}
	}
	return only
}

// Risks returns a sentence for each way in which what the bases have taken over is in danger, or out of reach.
func (b *Bases) Risks(atRest AtRest, budgetBytes int64) (risks []string) {
	if !b.isBase {
		return nil
	}
	risk := func(count int, format string) {
		if count > 0 {
			risks = append(risks, fmt.Sprintf(format, count))
		}
	}
	if !b.Book.IsWhole() {
		risks = append(risks, "This base is not known to have all that is retired, so it serves none of that. Link it to a base that has.")
	}
	if b.mate() == 0 {
		risk(atRest.Items, "Versions that handhelds have left to the bases, while no second base is linked: %d. If the other is lost, start a new one and link it to this.")
	}
	lacked := 0
	for i := range store.Index(b.Store.Len()) {
		if (b.Store.IsRetired(i) || b.sweep.lost.Has(int(i))) && b.lacks(i) {
			lacked++
		}
	}
	risk(lacked, "Versions that handhelds have left to the bases, and that this one lacks: %d. It fetches them from the other, if its copy budget has the room.")
	if atRest.Items > 0 && b.Store.UsedBytes() > budgetBytes {
		risks = append(risks, "What this base must keep is more than its copy budget, so it takes over no more. Give it a larger one.")
	}
	for mate := range b.Host.Mates {
		if unsure := len(slices.Collect(b.mirrorOf(item.IDOf(mate)).unsure().All)); unsure > 0 {
			risks = append(risks, fmt.Sprintf("Versions that %s has yet to show that it keeps: %d.", mate, unsure))
		}
	}
	return risks
}
