package writing

import (
	"slices"

	"example.com/cairn/internal/core/replica/chunks"
	"example.com/cairn/internal/core/replica/holding"
	"example.com/cairn/internal/model/item"
	"example.com/cairn/internal/storage/store"
)

// A large write is its list, here as everywhere. Its chunks are in the store before it begins, and it holds them there.

// Bytes returns the size of the body that a request writes.
func (r *Request) Bytes() int { return max(r.LargeBytes, len(r.Body)) }

// List returns that of a large request.
func (r *Request) List() item.List {
	if r.LargeBytes == 0 {
		return item.List{}
	}
	list, _ := item.ParseList(r.Body, r.LargeBytes) // the caller has made it
	return list
}

// Parts returns the chunks of an owner's request, or none if it is not large.
func (r *Request) Parts(owner string) []chunks.Part {
	if r.LargeBytes == 0 {
		return nil
	}
	return chunks.PartsOf(owner, item.KeyOf(owner, r.Name), r.List(), 0, r.LargeBytes)
}

func (wr *Writer) claimChunks(w *write) {
	if w.LargeBytes > 0 {
		w.claim = wr.Chunks.Claim(w.Parts(wr.Identity.Device), chunks.Pinned)
	}
}

func (w *write) parts() []chunks.Part {
	if w.claim == nil {
		return nil
	}
	return w.claim.Parts
}

// freshBytes returns what those of a write's chunks take that the held version does not share.
func (wr *Writer) freshBytes(w *write) int {
	fresh := slices.Clone(w.parts())
	if held := wr.HeldOf(w.key); held.Version != 0 && len(fresh) > 0 {
		shared := wr.Chunks.PartsOfBody(held)
		fresh = slices.DeleteFunc(fresh, func(p chunks.Part) bool { return slices.Contains(shared, p) })
	}
	return wr.Chunks.Count(fresh).Stored
}

// hasSeen reports whether this disk has a version's body, or had it when it signed it. A write descends from no other,
// since that lets every holder erase it.
func (wr *Writer) hasSeen(b store.Body) bool {
	return !wr.Chunks.Lacks(b) || wr.receipts.byVersion[holding.VersionID{Key: wr.KeyOf(b.Index), Version: b.Version}] != nil
}

// BodyLost is the Cause with which a write ends whose chunk has gone bad. The outbox keeps it as damaged.
const BodyLost = "This device's disk has lost a part of the body; send it again."

// hasChunks reports whether all of a write's chunks are synced and verified. If the disk has lost one, the write cannot go on.
func (wr *Writer) hasChunks(w *write) bool {
	switch wr.Chunks.VerifyParts(w.parts(), chunks.ThisRun, store.Awaited) {
	case chunks.Verified:
		return wr.Chunks.Synced(w.parts())
	case chunks.Present:
		wr.WakeBy(wr.Now + holding.UrgentRetry)
		return false
	}
	wr.stopPlacing(w)
	wr.withdrawBody(w)
	w.sealed = nil
	lost := Result{Outcome: NotSaved, Reason: NoRoom, Cause: BodyLost}
	if wr.Chunks.MayRegain(w.parts()) && wr.lastQueued(w.key) == w { // the card may yet give it, and no later write waits
		wr.putOff(w, lost)
	} else {
		wr.finish(w, lost)
	}
	return false
}

// awaitOwnChunks leaves a write unconfirmed whose keeper has it, until a chunk that this disk has lost is back. It holds up no later write.
func (wr *Writer) awaitOwnChunks(w *write) {
	if queue := wr.queues[w.key]; slices.Index(queue, w) < len(queue)-1 {
		wr.finish(w, Result{Outcome: Unconfirmed, Reason: Superseded})
		return
	}
	w.notBefore = wr.Now + holding.ReviewEvery
}

// mayPlace leaves half of the places to small writes.
func (wr *Writer) mayPlace(w *write) bool {
	return wr.placing() < maxPlacedAtOnce && (w.LargeBytes == 0 || wr.placingLarge() < maxPlacedAtOnce/2) && !wr.awaitsCompany(w)
}

func (wr *Writer) placingLarge() (count int) {
	for _, w := range wr.writes {
		if w.LargeBytes > 0 && w.takesAir() {
			count++
		}
	}
	return count
}

// Upload is a large write that is on its way to a second device.
type Upload struct {
	Key   item.Key
	Bytes int
}

// Uploads lists those.
func (wr *Writer) Uploads() (uploads []Upload) {
	for _, w := range wr.writes {
		if w.LargeBytes > 0 && w.placement != nil {
			uploads = append(uploads, Upload{w.key, w.LargeBytes})
		}
	}
	return uploads
}
