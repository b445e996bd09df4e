package holding

import (
	"time"

	"example.com/cairn/internal/item"
	"example.com/cairn/internal/store"
	"example.com/cairn/internal/wire"
)

// Only an owner settles a version. After a revocation, word of that stands for this device's readers until the owner is next heard of.
// Meanwhile it is passed on only as Kept, so that no two devices confirm a finder's word to each other.

const unconfirmedNotes = "unconfirmed/"

// confirmation is the wait for an owner to say again that a version is settled.
type confirmation struct{ since, due time.Duration }

func (n *notices) loadUnconfirmed() {
	n.unconfirmed = map[VersionID]confirmation{}
	for at := range n.shares {
		for _, id := range n.shares[at].ids {
			if n.States[id] == Settled && n.Store.Note(NoteName(unconfirmedNotes, id)) != nil {
				n.unconfirmed[id] = confirmation{n.Now, wire.Never}
				n.passOn(&n.shares[at])
			}
		}
	}
}

func (n *notices) awaitOwner(id VersionID) {
	n.unconfirmed[id] = confirmation{n.Now, wire.Never}
	n.Store.SetNote(NoteName(unconfirmedNotes, id), []byte{1})
}

func (n *notices) endWait(id VersionID) (waited bool) {
	if _, waited = n.unconfirmed[id]; waited {
		delete(n.unconfirmed, id)
		n.Store.SetNote(NoteName(unconfirmedNotes, id), nil)
	}
	return waited
}

// unsettle makes a conflict again of each unconfirmed version that is denied.
func (n *notices) unsettle(denied func(id VersionID, i store.Index, share int) bool) {
	for at := 0; at < noticeShares && len(n.unconfirmed) > 0; at++ {
		for _, id := range n.shares[at].ids {
			if _, waits := n.unconfirmed[id]; !waits {
				continue
			}
			if i, ok := n.Store.Find(id.Key); ok && denied(id, i, at) {
				delete(n.hearsay, id)
				n.record(id, Kept)
			}
		}
	}
}

// reviewUnconfirmed waits for no owner that is revoked, is this device, or has been heard of and had time to say it.
func (n *notices) reviewUnconfirmed() {
	n.unsettle(func(id VersionID, i store.Index, _ int) bool {
		owner, c := n.Store.Entry(i).OwnerID, n.unconfirmed[id]
		if last, _, _, heard := n.Host.Word(owner); heard && last > c.since {
			c.due = min(c.due, n.Now+answerWithin)
			n.unconfirmed[id] = c
		}
		return owner == n.Self || n.Host.Revoked(i) || n.Now >= c.due
	})
}

// hearDenials takes an owner's share that agrees with this one as its word that those versions are only kept.
func (n *notices) hearDenials(from item.DeviceID, theirs *shareSums) {
	n.unsettle(func(_ VersionID, i store.Index, at int) bool {
		return n.Store.Entry(i).OwnerID == from && theirs[at] == n.shares[at].sum
	})
}
