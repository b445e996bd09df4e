package holding

import (
	"slices"

	"example.com/cairn/internal/item"
	"example.com/cairn/internal/wire"
)

// Only an owner settles a version. Its signature of that travels behind the notice, and any device passes it on.
// Word without one is believed only until the next revocation.

const (
	settlingNotes = "settling/"
	// An earlier build noted there the word that it had kept without proof over a revocation.
	unconfirmedNotes = "unconfirmed/"
	// settlingsPerShare fit one frame. Of more, each sending has others.
	settlingsPerShare = 4
)

func settlingOf(id VersionID) []byte {
	w := wire.Writer{byte(opSettling)}
	id.Write(&w)
	return w
}

// provesSettling reports whether a signature is the owner's, under a key that is not revoked.
func (n *notices) provesSettling(id VersionID, proof []byte) bool {
	i, known := n.Store.Find(id.Key)
	r := wire.NewReader(proof)
	signer, key, ok := n.Identity.ReadAttester(&r, settlingOf(id))
	return ok && !r.More() && known && signer == n.Store.Owner(i) && !n.Host.Flags(&item.Commit{Owner: signer, PublicKey: key})
}

// settling returns the proof that a version is settled, or nil. An owner signs only what it knows itself.
func (n *notices) settling(id VersionID) []byte {
	proof := wire.Writer(n.Store.Note(NoteName(settlingNotes, id)))
	if i, known := n.Store.Find(id.Key); proof == nil && known && n.Owns(i) && !n.hearsay[id] {
		n.Identity.Attest(&proof, settlingOf(id))
		n.Store.SetNote(NoteName(settlingNotes, id), proof)
	}
	return proof
}

// sendSettlings has the share for a token, so that only one of each waits for a slow link.
func (n *notices) sendSettlings(share int) {
	s := &n.shares[share]
	ids := slices.DeleteFunc(slices.Clone(s.ids), func(id VersionID) bool { return n.States[id] != Settled || n.settling(id) == nil })
	for range min(len(ids), settlingsPerShare) {
		id, w := ids[s.settlingsSent%len(ids)], Message(opSettling, Anyone, uint64(share))
		id.Write(&w)
		n.broadcast(append(w, n.settling(id)...))
		s.settlingsSent++
	}
}

func (n *notices) hearSettling(m *Heard) {
	id, proof := readVersionID(&m.Reader), m.Rest()
	if name := NoteName(settlingNotes, id); m.OK() && n.States[id] != 0 && n.Store.Note(name) == nil && n.provesSettling(id, proof) {
		n.Store.SetNote(name, proof)
	}
}

// unsettle makes a conflict again of a version that was only said to be settled, unless its owner has signed that.
func (n *notices) unsettle(id VersionID) {
	if name := NoteName(settlingNotes, id); !n.provesSettling(id, n.Store.Note(name)) {
		n.Store.SetNote(name, nil)
		delete(n.hearsay, id)
		n.record(id, Kept)
	}
}

func (n *notices) dropUnconfirmed() {
	for name := range n.Store.Notes(unconfirmedNotes) {
		if id, ok := parseNoteName(unconfirmedNotes, name); ok && n.States[id] == Settled {
			n.unsettle(id)
			n.passOn(n.shareOf(id))
		}
		n.Store.SetNote(name, nil)
	}
}
