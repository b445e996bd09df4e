package holding

import (
	"slices"
	"time"

	"example.com/cairn/internal/model/item"
	"example.com/cairn/internal/model/wire"
)

// Only an owner settles a version. Its signature of that is passed on by any device, and asked for by those that lack it.
// Word without one is believed only until the next revocation. The same goes for a discard, which any device may sign.

const (
	settlingNotes, discardingNotes = "settling/", "discarding/"
	// An earlier build noted there the word that it had kept without proof over a revocation.
	unconfirmedNotes = "unconfirmed/"
	// A device asks at doubling intervals, since nobody may have it.
	soonestSettlingAsk, latestSettlingAsk = 3 * shareDelay, time.Minute
)

// settlings is the talk about those signatures.
type settlings struct {
	owed            []VersionID // unless a neighbour sends them first
	sendAt          time.Duration
	askAt, askEvery time.Duration
	asked           int // so that each gets its turn
}

func settlingOf(id VersionID) []byte { return wordOn(opSettling, id) }

func wordOn(op Op, id VersionID) []byte {
	w := wire.Writer{byte(op)}
	id.Write(&w)
	return w
}

// proofNote names the note with the signature for a version's present state.
func (n *notices) proofNote(id VersionID) string {
	if n.States[id] >= hidden {
		return NoteName(discardingNotes, id)
	}
	return NoteName(settlingNotes, id)
}

func (n *notices) provesState(id VersionID, proof []byte) bool {
	if n.States[id] < hidden {
		return n.provesSettling(id, proof)
	}
	r := wire.NewReader(proof)
	signer, key, ok := n.Identity.ReadAttester(&r, wordOn(opDiscards, id))
	return ok && !r.More() && !n.Host.Flags(&item.Commit{Owner: signer, PublicKey: key})
}

// proof returns that of a version's present state, or nil.
func (n *notices) proof(id VersionID) []byte {
	if n.States[id] == Settled {
		return n.settling(id)
	} else if n.States[id] < hidden {
		return nil
	}
	proof := wire.Writer(n.Store.Note(n.proofNote(id)))
	if proof == nil && n.States[id] == Discarded {
		n.Identity.Attest(&proof, wordOn(opDiscards, id))
		n.Store.SetNote(n.proofNote(id), proof)
	}
	return proof
}

// lacksProof reports whether a revocation would tell readers of a version again, for want of a signature.
func (n *notices) lacksProof(id VersionID) bool {
	undone := n.States[id] == Settled && n.Highest(id.Key) != 0 || n.States[id] == hidden && n.Store.Note(NoteName(beneathNotes, id)) != nil
	return n.hearsay[id] && undone && n.proof(id) == nil
}

// keepsDiscard reports whether a revocation leaves a discard, since a sound device has signed it. Any other signature is dropped.
func (n *notices) keepsDiscard(id VersionID) bool {
	name := NoteName(discardingNotes, id)
	if n.States[id] >= hidden && n.provesState(id, n.Store.Note(name)) {
		return true
	}
	n.Store.SetNote(name, nil)
	return false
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

func (n *notices) oweSettling(id VersionID) {
	if s := &n.settlings; n.proof(id) != nil && !slices.Contains(s.owed, id) && len(s.owed) < noticesPerPage {
		s.owed, s.sendAt = append(s.owed, id), min(s.sendAt, n.Now+shareDelay+wire.Between(n.Rand, 0, shareDelay)) // behind its notice
		n.WakeBy(s.sendAt)
	}
}

func (n *notices) askForSettlingsSoon() {
	s := &n.settlings
	s.askAt, s.askEvery = min(s.askAt, n.After(soonestSettlingAsk)), soonestSettlingAsk
}

// learned follows an item's news. Without its owner's name no signature could be checked, so none has been asked for.
func (n *notices) learned(now time.Duration, key item.Key) {
	if slices.ContainsFunc(n.KeptOf[key], func(v item.Version) bool { return n.hearsay[VersionID{key, v}] && n.settling(VersionID{key, v}) == nil }) {
		n.Now = now
		n.askForSettlingsSoon()
	}
}

func (n *notices) stepSettlings() {
	s := &n.settlings
	if n.Now >= s.sendAt {
		for _, id := range s.owed {
			w := Message(opSettling, Anyone, 0)
			id.Write(&w)
			n.broadcast(append(w, n.Store.Note(n.proofNote(id))...))
		}
		s.owed, s.sendAt = nil, wire.Never
	}
	if n.Now >= s.askAt {
		n.askForSettlings()
	}
	n.WakeBy(min(s.sendAt, s.askAt))
}

func (n *notices) askForSettlings() {
	var lacking []VersionID
	for at := range n.shares {
		for _, id := range n.shares[at].ids {
			if n.lacksProof(id) {
				lacking = append(lacking, id)
			}
		}
	}
	s, w := &n.settlings, Message(opAskSettlings, Anyone, 0)
	if s.askAt = wire.Never; len(lacking) == 0 {
		return
	}
	for range min(len(lacking), noticesPerPage) {
		lacking[s.asked%len(lacking)].Write(&w)
		s.asked++
	}
	n.broadcast(w)
	s.askAt, s.askEvery = n.After(s.askEvery), min(2*s.askEvery, latestSettlingAsk)
}

func (n *notices) hearAskSettlings(m *Heard) {
	for m.More() {
		n.oweSettling(readVersionID(&m.Reader))
	}
}

func (n *notices) hearSettling(m *Heard) {
	id, proof := readVersionID(&m.Reader), m.Rest()
	switch name := n.proofNote(id); {
	case !m.OK() || n.States[id] == 0:
	case slices.Equal(proof, n.Store.Note(name)):
		n.settlings.owed = Without(n.settlings.owed, id)
	case n.Store.Note(name) == nil && n.provesState(id, proof) && n.Store.SetNote(name, proof) == nil:
		n.oweSettling(id)
		n.askForSettlingsSoon() // its sender may have more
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
		if id, ok := ParseNoteName(unconfirmedNotes, name); ok && n.States[id] == Settled {
			n.unsettle(id)
			n.passOn(n.shareOf(id))
		}
		n.Store.SetNote(name, nil)
	}
}
