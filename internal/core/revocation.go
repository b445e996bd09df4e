package core

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"math/rand/v2"
	"time"

	"example.com/cairn/internal/core/catalog/revoke"
	"example.com/cairn/internal/model/identity"
	"example.com/cairn/internal/model/item"
	"example.com/cairn/internal/model/wire"
	"example.com/cairn/internal/storage/store"
)

// ErrRevoked means that a version is not taken, because nothing shows that it was signed before its device was lost.
var ErrRevoked = errors.New(`its device is revoked; export it again from a sound device that knows that, or save it anew with "cairn unpack" and "cairn restore"`)

// ErrRivalRevocation means that a revocation would undo one that the device has.
var ErrRivalRevocation = revoke.ErrRival

// revocations is the node's part in shutting out lost devices.
type revocations struct {
	*revoke.Guard
	signers   map[store.Index]signer   // of revoked names' items, so that a listing reads each body only once
	relayedAt map[string]time.Duration // by replacedNote: when word of a revoked name first came that was later than that
}

type signer struct {
	version   item.Version
	key       [32]byte
	unvouched bool
}

func (n *Node) startRevocations() {
	seed := sha256.Sum256(append([]byte("exchange keys\n"), n.config.Seed[:]...))
	n.revocations.signers, n.revocations.relayedAt = map[store.Index]signer{}, map[string]time.Duration{}
	n.revocations.Guard = revoke.New(revoke.Config{
		Identity: n.config.Identity, Store: n.store, Cipher: n.radio.cipher, Out: &n.radio.out,
		Rand: rand.New(rand.NewChaCha8(seed)), Neighbours: func() int { return len(n.links.Neighbours()) },
	}, n.now)
}

// Revoking is what came of a revocation from a file.
type Revoking struct {
	Fresh    bool     // it revokes more than was known
	Replaced []string // NAME/GENERATION of each replacement that stays trusted, and that its maker did not know of
}

// Revoke takes a checked revocation from a file.
func (n *Node) Revoke(clock Clock, r identity.Revocation) (Revoking, error) {
	outcome := Revoking{Fresh: len(n.revocations.List().Lacks(r.List)) > 0}
	n.noteReplacements()
	err := n.revocations.Take(n.at(clock), r)
	for _, device := range r.Unreplaced {
		if revoked, listed := n.revocations.List().Find(device); listed && n.knowsReplacementOf(revoked) {
			outcome.Replaced = append(outcome.Replaced, fmt.Sprint(device, "/", revoked.Generation+1))
		}
	}
	n.store.Flush()
	return outcome, err
}

// noteReplacements remembers each name that has been heard since its key was revoked. A neighbour must have the new radio
// key for that, but word of the revoked device itself may come from devices that lack the list. That goes the other way as the word comes,
// so only word that goes on after that counts.
func (n *Node) noteReplacements() {
	for _, revoked := range n.revocations.List().Revoked {
		id := item.IDOf(revoked.Device)
		last, _, _, heard := n.presence.Word(id)
		since, note := n.revocations.RevokedAt(id), replacedNote(revoked)
		relayedAt, relayed := n.revocations.relayedAt[note]
		if l := n.links.Link(id); l != nil && l.HeardAt() > since || heard && relayed && last > relayedAt+vouchedFor {
			_ = n.store.SetNote(note, []byte{1}) // it is short
		} else if heard && !relayed && last > since {
			n.revocations.relayedAt[note] = n.now
		}
	}
}

func replacedNote(r identity.Revoked) string {
	return fmt.Sprint("replaced/", r.Device, "/", r.Generation)
}

// knowsReplacementOf reports whether a device of a revoked name has a key that is valid.
func (n *Node) knowsReplacementOf(revoked identity.Revoked) bool {
	id := item.IDOf(revoked.Device)
	if id == n.self {
		return !n.config.Identity.RevokedBy(n.revocations.List())
	}
	if n.store.Note(replacedNote(revoked)) != nil {
		return true
	}
	for i := range store.Index(n.store.Len()) {
		if n.store.Entry(i).OwnerID == id && !n.mayBeRevoked(i) {
			return true
		}
	}
	return false
}

// RevocationRisks has a sentence for each way in which a revocation cuts this device off.
func (n *Node) RevocationRisks(clock Clock) []string { return n.revocations.Risks(n.at(clock)) }

// checkImport refuses a revoked device's version that would be new here. Unlike a neighbour, a file by itself cannot vouch for it.
func (n *Node) checkImport(s *item.Sealed) error {
	if !n.revocations.List().Revokes(s.Owner, s.PublicKey) {
		return nil
	}
	if i, known := n.store.Find(s.Key()); known {
		if e := n.store.Entry(i); e.Version > s.Version || e.Version == s.Version && (e.Deleted && s.Deleted || n.holdsCurrent(i)) {
			return nil
		}
	}
	return ErrRevoked
}

// Acceptance returns this device's signed word that it has taken a version under a revoked key, for an export. It is nil for any other,
// and on a device that is revoked itself: the importer may not know that yet.
func (n *Node) Acceptance(s *item.Sealed) []byte {
	if list := n.revocations.List(); !list.Revokes(s.Owner, s.PublicKey) || n.config.Identity.RevokedBy(list) {
		return nil
	}
	var w wire.Writer
	n.config.Identity.Attest(&w, acceptanceOf(&s.Commit))
	return w
}

// IsAccepted reports whether such a word is for this version, and from a device that is not revoked. It then counts as a neighbour's would.
func (n *Node) IsAccepted(sealed, acceptance []byte) bool {
	c, _, err := item.ParseHead(sealed)
	if err != nil {
		return false
	}
	r := wire.NewReader(acceptance)
	device, key, ok := n.config.Identity.ReadAttester(&r, acceptanceOf(c))
	return ok && !n.revocations.List().Revokes(device, key)
}

func acceptanceOf(c *item.Commit) []byte { return c.Append([]byte("accepted\n")) }

func (n *Node) flagReads() {
	for at := range n.output.Reads {
		r := &n.output.Reads[at]
		r.Revoked = r.Sealed != nil && n.revocations.List().Flags(&r.Sealed.Commit)
	}
}

// mayBeRevoked reports whether an item's version may be a revoked device's. Only its commit can show that it is a replacement's.
func (n *Node) mayBeRevoked(i store.Index) bool {
	list, owner, version := n.revocations.List(), n.store.Owner(i), n.store.Entry(i).Version
	if _, listed := list.Find(owner); !listed {
		return false
	}
	if n.revocations.signers[i].version != version {
		s := n.store.Tombstone(i)
		if s == nil {
			s, _ = n.store.Get(i, version) // the store drops and reports a damaged body
		}
		if s == nil {
			return true
		}
		n.revocations.signers[i] = signer{version, s.PublicKey, s.Unvouched}
	}
	return n.revocations.signers[i].unvouched || list.Revokes(owner, n.revocations.signers[i].key)
}

func (n custodyHost) Revoked(i store.Index) bool { return n.mayBeRevoked(i) }

func (n custodyHost) Flags(c *item.Commit) bool { return n.revocations.List().Flags(c) }

func (n custodyHost) RevokedAt(id item.DeviceID) time.Duration { return n.revocations.RevokedAt(id) }

// RevokedKeys returns how many keys the device knows to be revoked.
func (n *Node) RevokedKeys() int { return n.revocations.List().Keys() }

// Revocation returns the list with its radio key, or none on a device that has no sound one, as when it is revoked itself.
func (n *Node) Revocation() identity.Revocation { return n.revocations.Sound() }

// MissRevocation tells a device that has just started that it once had a list. If it has none now, it shares nothing until it gets one.
func (n *Node) MissRevocation() { n.revocations.Miss() }
