package search

import (
	"slices"

	"example.com/cairn/internal/core/write/order"
	"example.com/cairn/internal/core/write/writing"
	"example.com/cairn/internal/device/outbox"
	"example.com/cairn/internal/lab/check"
	"example.com/cairn/internal/lab/record"
	"example.com/cairn/internal/lab/scenario"
	"example.com/cairn/internal/lab/sim"
	"example.com/cairn/internal/model/item"
	"example.com/cairn/internal/storage/store"
)

// These checks read copies of an owner's disk, after each step in which one of its writes is answered or leaves its outbox.

// followed is a write, by its first request, and what its owner's disk has shown of it.
type followed struct {
	*sim.Call
	answered, dequeued bool
	repeated           bool         // so the disk may meet it before its first request
	ticket             order.Ticket // the first that it had
	version            item.Version // the first that was signed under that
	notedIn            any          // the node in whose run its receipt was last seen while it waited
}

// follow puts a write's first request behind the others on its connection.
func (g *game) follow(w Write, call *sim.Call) {
	for _, before := range g.followed {
		if w.Connection != 0 && before.WriteRequest.Connection == w.Connection {
			call.Behind, call.InPieces = before.Call, before.InPieces
		}
	}
	call.WriteRequest.Connection = w.Connection
	g.followed = append(g.followed, &followed{Call: call, repeated: len(w.Sendings) > 1})
}

// isBefore reports whether a client can know that a write of an item was the earlier of two.
func (f *followed) isBefore(other *followed) bool {
	piped := false
	for c := other.Behind; c != nil; c = c.Behind {
		piped = piped || c == f.Call
	}
	return f.Item == other.Item && f.Device == other.Device && f.Done && f.Outcome != record.Down && (piped || f.End < other.Sent)
}

func (g *game) checkOrder() {
	var due []int
	for _, f := range g.followed {
		dequeued := f.Dequeued.Outcome != 0
		if dequeued && !f.dequeued {
			g.checkUnsignedDeletion(f)
		}
		if (f.Done != f.answered || dequeued != f.dequeued) && !slices.Contains(due, int(f.Device)) {
			due = append(due, int(f.Device))
		}
		f.answered, f.dequeued = f.Done, dequeued
	}
	for _, device := range due {
		if g.Node(device) != nil && g.hasSoundDisk(device) {
			g.checkReceipts(device)
		}
	}
}

func (g *game) hasSoundDisk(device int) bool {
	harms := []scenario.FaultKind{scenario.Wipe, scenario.Rollback, scenario.Become, scenario.Damage, scenario.Lose, scenario.FailSync, scenario.DiskFull}
	return !slices.ContainsFunc(g.Faults, func(f scenario.Fault) bool {
		return f.Device == device && f.At <= g.Now() && slices.Contains(harms, f.Kind)
	})
}

// checkUnsignedDeletion lets only a disk that has lost its past refuse a deletion of what exists, and only if that names no base.
func (g *game) checkUnsignedDeletion(f *followed) {
	device, n := int(f.Device), int(f.Item)
	unsigned := f.Dequeued.Outcome == writing.Emptied || f.Dequeued.Outcome == writing.NotFound && (g.hasSoundDisk(device) || f.WriteRequest.SentOver != 0)
	saved := g.Items[n].Exists || slices.ContainsFunc(g.followed, func(other *followed) bool { return other.Outcome == record.Saved && other.isBefore(f) })
	if unsigned && saved {
		g.flag(check.Survives, "deletion-unsigned", device, n, "ended a queued deletion with no version, though one had been saved")
	}
}

func (g *game) checkReceipts(device int) {
	s, err := store.Open(g.Disk(device).Copy(), g.Identities[device], g.Clock(device).Wall, 0)
	if err != nil {
		g.flag(check.Survives, "receipt-lost", device, -1, "its folder does not open: %v", err)
		return
	}
	box, _ := outbox.Open(g.OutboxDisk(device).Copy()) // a fake disk reads every file that it lists
	var ranked []*followed                             // those whose tickets still count
	for _, f := range g.followed {
		if int(f.Device) != device {
			continue
		}
		key := f.WriteRequest.IdempotencyKey
		ticket, version := writing.Noted(s, key)
		entries := box.List()
		at := slices.IndexFunc(entries, func(e outbox.Entry) bool { return e.Write.IdempotencyKey == key && !e.Refused() })
		waits := f.Queue && !f.dequeued && !g.QueuesHeld && at >= 0
		waits = waits && g.Node(device).Waiting(key).Timing.Trust != 0 // a file outlasts its write by a sync
		if waits && ticket.Seq >= entries[at].Write.Ticket.Seq {       // a slow card can still show one that went before the write was queued
			f.notedIn = g.Node(device)
		} else if waits && f.notedIn == g.Node(device) {
			f.notedIn = nil
			g.flag(check.Survives, "receipt-lost", device, int(f.Item), "has dropped the receipt of %s, which waits in its outbox", key)
		}
		isNew := f.ticket.Seq == 0 && ticket.Seq != 0 && ticket.Kind == order.First
		if isNew {
			f.ticket = ticket
		}
		stands := f.ticket.Seq != 0 && ticket.Run == f.ticket.Run && ticket.Latest == f.ticket.Latest
		isSigned := stands && f.version == 0 && version != 0
		if isSigned {
			f.version = version
			g.checkVersions(f)
		}
		if isNew && !f.repeated && slices.ContainsFunc(ranked, func(other *followed) bool { return other.isBefore(f) && other.ticket.Seq >= ticket.Seq }) {
			g.flag(check.Survives, "sequence-fell", device, int(f.Item), "gave %s the count %d, which is not above that of an earlier write", key, ticket.Seq)
		}
		if stands || waits {
			ranked = append(ranked, f)
		}
	}
}

func (g *game) checkVersions(f *followed) {
	for _, other := range g.followed {
		if other.version != 0 && (other.isBefore(f) && other.version > f.version || f.isBefore(other) && f.version > other.version) {
			g.flag(check.Survives, "signed-out-of-order", int(f.Device), int(f.Item), "signed versions %d and %d against the order of their writes", other.version, f.version)
		}
	}
}

// hasForgottenBase is for a version that is kept, and told of, beside a repeat whose base stands for a write that was never saved.
// A tiny table may have dropped that write's receipt, and the base then names nothing. The checker knows no tables.
func (g *game) hasForgottenBase(f check.Finding) bool {
	isSaved := func(base item.Version) bool {
		return slices.ContainsFunc(g.followed, func(w *followed) bool { return w.Version == uint64(base) || w.Dequeued.Version == base })
	}
	isKept := f.Rule == "not-erased" && g.toldOfDisplaced[int(f.Item)] || f.Rule == "needless-conflict"
	return g.plan.TableRows != 0 && isKept && slices.ContainsFunc(g.followed, func(w *followed) bool {
		return w.Item == f.Item && w.repeated && w.Outcome != record.Saved && w.WriteRequest.SentOver != 0 && !isSaved(w.WriteRequest.SentOver)
	})
}
