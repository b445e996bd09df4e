package holding

import (
	"slices"
	"time"

	"example.com/cairn/internal/core/replica/chunks"
	"example.com/cairn/internal/core/replica/holding/life"
	"example.com/cairn/internal/model/item"
	"example.com/cairn/internal/model/wire"
	"example.com/cairn/internal/storage/store"
)

// A large version is in custody as one body, its list. Package chunks pins the chunks with that. This file has the
// rest: a list is taken only once all its chunks are synced and verified, counts only while they are, and weighs what they do.

// pulledAtOnce chunks keep the air full while the next is asked for. Of those that pack well it takes as many more, up to
// mostPulledAtOnce, or each lost request or piece would leave the air idle until its repeat.
const pulledAtOnce, mostPulledAtOnce = 3, 48

// CollectChunk pulls a chunk of what was pulled under Of, until it ends in Holder.TakeChunk or is abandoned.
type CollectChunk struct {
	Key, Of item.Key
	From    item.DeviceID
	Lacking int // bytes of the whole
}

func (CollectChunk) effect() {}

// gathering is a reservation whose list has come, and its wait for the chunks.
type gathering struct {
	*reservation
	list   *item.Sealed
	claim  *chunks.Claim
	pulled []item.Key
	since  time.Duration // a chunk that was here before then is read back, since the sender is about to count on it
}

func (in *intake) gather(v *reservation, list *item.Sealed) {
	v.stage = awaitingChunks
	g := &gathering{reservation: v, list: list, claim: in.Chunks.Claim(chunks.Parts(list), chunks.Pinned), since: in.Now}
	in.gatherings = append(in.gatherings, g)
	in.Chunks.Release(v.heard)
	in.Chunks.VerifyParts(g.claim.Parts, g.since, store.Awaited)
	in.WakeBy(in.Now)
}

// gatherAgain follows the loss of a chunk while its list was being synced. A pending list goes, or a recheck would announce it.
func (in *intake) gatherAgain(v *reservation, list store.Body) {
	if list.Role == store.Pending && !in.Owns(list.Index) && !in.shelf.record(list).atStart {
		in.shelf.Drop(list, life.Unreceive)
	}
	v.stage = awaitingChunks
	in.WakeBy(in.Now)
}

// stepGatherings lets only the latest of an item pull, since an earlier one's sender has most likely gone.
func (in *intake) stepGatherings() {
	pulling := map[item.Key]bool{}
	for _, g := range slices.Backward(in.gatherings) {
		open := slices.Contains(in.reservations, g.reservation)
		waits := open && g.stage == awaitingChunks
		if in.pull(g, waits && !pulling[g.key]); !waits {
			if !open || g.stage != storing { // until then its list may yet be taken back
				in.Chunks.Release(g.claim)
				in.gatherings = Without(in.gatherings, g)
			}
			continue
		}
		if pulling[g.key] = true; len(g.pulled) > 0 {
			continue
		}
		if in.Chunks.Settle(in.Now); in.Chunks.VerifyParts(g.claim.Parts, g.since, store.Awaited) == chunks.Verified && in.Chunks.Synced(g.claim.Parts) {
			g.stage = storing
			in.save(g.reservation, g.list)
		} else {
			in.WakeBy(in.Now + UrgentRetry)
		}
	}
}

// pull asks for the last few chunks that are lacking, or for none. A read here may be asking for the first.
func (in *intake) pull(g *gathering, goes bool) {
	var next []item.Key
	window := min(max(pulledAtOnce*int64(g.list.Size)/int64(max(g.size, 1)), pulledAtOnce), mostPulledAtOnce)
	for _, p := range slices.Backward(g.claim.Parts) {
		if _, here := in.Chunks.Held(p); goes && !here && len(next) < int(window) && !slices.Contains(next, p.Key) {
			next = append(next, p.Key)
		}
	}
	for _, key := range g.pulled {
		if !slices.Contains(next, key) && !slices.ContainsFunc(in.gatherings, func(other *gathering) bool { return other != g && slices.Contains(other.pulled, key) }) {
			in.Emit(Abandon{key})
		}
	}
	for _, key := range next {
		if !slices.Contains(g.pulled, key) {
			in.collectChunk(g, key)
		}
	}
	g.pulled = next
}

// pullAgain follows an offer that is repeated, since the requests may have been lost.
func (in *intake) pullAgain(v *reservation) {
	if g := First(in.gatherings, func(g *gathering) bool { return g.reservation == v }); g != nil {
		for _, key := range g.pulled {
			in.collectChunk(g, key)
		}
	}
}

func (in *intake) collectChunk(g *gathering, key item.Key) {
	in.Emit(CollectChunk{key, g.reservation.pulled, g.from, in.Chunks.Count(g.claim.Parts).Lacking})
}

// TakeChunk stores a verified chunk that is to be pinned, and reports whether it could.
func (h *Holder) TakeChunk(now time.Duration, i store.Index, s *item.Sealed) bool {
	h.Now = now
	h.WakeBy(now)
	in, of := h.Intake, h.Store.ItemKey(i)
	for _, g := range in.gatherings {
		g.pulled = Without(g.pulled, s.Key())
	}
	if !h.Owns(i) && !h.Host.MakeRoom(len(s.Bytes)) {
		in.refuseGatherings(of)
		return false
	}
	err := h.Chunks.Put(now, i, s)
	h.AfterFlush(func(flushErr error) {
		if flushErr != nil && !h.Shelf.FreeDisk(flushErr, len(s.Bytes)) {
			in.RestUntil = h.Now + diskRest
			in.refuseGatherings(of)
		}
	})
	return err == nil
}

func (in *intake) refuseGatherings(key item.Key) {
	for _, g := range in.gatherings {
		if g.key == key && g.stage == awaitingChunks {
			in.refuse(g.reservation, refuseNoRoom)
		}
	}
}

// roomFor returns the room that a reservation needs beyond the chunks that are here, as an edit's mostly are.
// The version before stays until the last has come, and a write that is signed without that room would hold up its item.
func (in *intake) roomFor(v *reservation) int {
	if !v.isLarge() {
		return v.size
	}
	room := max(v.size-in.Chunks.BytesOf(v.key), v.fresh, item.MaxSealedBytes)
	for _, other := range in.reservations {
		if v.fresh > 0 && other.key != v.key && other.stage < storing {
			room += other.fresh
		}
	}
	return room
}

// fitsDisk reports whether a large version would fit if every copy gave way. Otherwise it would fill the disk in vain.
func (in *intake) fitsDisk(v *reservation) bool {
	copies := in.Store.UsedBytes() - in.shelf.backupBytes() - int64(in.Chunks.BytesOf(v.key))
	return int64(in.roomFor(v)) <= in.Store.Free()+max(copies, 0)
}

func (v *reservation) isLarge() bool { return v.size > item.MaxSealedBytes }

// hasMostOf reports whether a version would take little air to get here.
func (in *intake) hasMostOf(v *reservation, id VersionID) bool {
	if v.isLarge() {
		return v.heard != nil || in.Chunks.BytesOf(v.key) >= v.size*3/4 // a listener has most pieces of the other chunks too
	}
	return in.shelf.Find(id).Version != 0 || in.Host.Overheard(id.Key, id.Version)
}

// weighed returns a body with the bytes of its chunks added to its own.
func (d *Device) weighed(b store.Body) store.Body {
	b.Bytes += d.Chunks.Bytes(b)
	return b
}

// ReadWhole is Read, but returns nil for a list unless its chunks are here as firmly as it is.
func (s *Shelf) ReadWhole(b store.Body) *item.Sealed { return s.ifWhole(b, s.Read(b)) }

func (s *Shelf) ifWhole(b store.Body, sealed *item.Sealed) *item.Sealed {
	if sealed == nil {
		return nil
	}
	if parts := chunks.Parts(sealed); s.Chunks.Count(parts).Lacking > 0 || b.Role != store.Copy && !s.Chunks.Synced(parts) {
		return nil
	}
	return sealed
}

// proves reports whether a body is here as firmly as its role says, and all of it has been found sound since a time.
// If it may only be too soon to tell, the rest is being read.
func (s *Shelf) proves(b store.Body, since time.Duration) bool {
	sealed, slow := s.readSoon(b)
	if slow && !s.wasJustRead(b, since) {
		s.Store.ReadBack(b.Index, store.Awaited)
		return false
	}
	return (s.ifWhole(b, sealed) != nil || slow && s.Chunks.SyncedBody(b)) && s.Chunks.Verify(b, since, store.Awaited) == chunks.Verified
}

// auditChunks has a body's chunks read back, as an audit reads a small body. The audit does not wait for that, or a slow
// card would make this device pass for lost. Instead it gives up no backup until they are verified, and loseChunk takes its word back.
func (d *Device) auditChunks(b store.Body) chunks.State {
	return d.Chunks.Verify(b, d.Now-auditEvery/2, store.AtLeisure)
}

// isHusk reports whether a body is an own list that came back without its chunks, and that no holder counts on.
// Once it is outranked nothing fetches those, and its holders see to its second copy.
func (s *Shelf) isHusk(b store.Body) bool {
	return s.Owns(b.Index) && b.Partner == 0 && s.Chunks.Lacks(b) && !s.Chunks.MayReturn(b)
}

// loseChunk tells whoever counts on a list of the item whose pinned chunk is damaged.
func (h *Holder) loseChunk(chunk store.Body) {
	h.Store.Dismiss(chunk.Index, chunk.Version) // its list shows what is lacking
	for _, b := range h.Shelf.Of(h.Store.ItemOf(chunk.Index)) {
		h.tellOfLoss(b)
	}
}

// Stretch gives a large version twice its airtime beyond a deadline. Its need of the air begins only then.
func (d *Device) Stretch(placing Placing, p *Placement) Placing {
	if p.Size <= item.MaxSealedBytes {
		return placing
	}
	placing.Reads *= wire.MaxMessageBytes / float32(p.Size) // its worth per byte stays
	if placing.Bytes = wire.MaxMessageBytes; placing.By != wire.Never && placing.Risk == 0 {
		placing.Since, placing.By = placing.By+2*d.airtime(p.Size)-RepairWithin, placing.By+2*d.airtime(p.Size)
	}
	return placing
}
