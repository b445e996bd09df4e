package holding

import (
	"slices"
	"strconv"

	"example.com/cairn/internal/model/wire"
	"example.com/cairn/internal/storage/store"
)

// Notices and answers to audits are unsigned, so a finder may have given them in any name. A device that learns of a revocation hears
// only sound ones from then on. So it drops what it had from others, and lets those who know say it again.

const heededNote, unprovenNotes, beneathNotes = "heeded revocations", "unproven ", "beneath/"

// heedRevocation does that once for each new list.
func (h *Holder) heedRevocation() {
	if keys := uint64(h.Host.RevokedKeys()); keys != h.Notices.revokedKeys {
		h.Notices.revokedKeys = keys
		h.Notices.dropHearsay()
		h.Partners.dropUntagged()
		for _, p := range h.Partners.list {
			if slices.ContainsFunc(h.Shelf.Bodies(), func(b store.Body) bool { return b.Partner == p.id && h.Shelf.restsOnReceipt(b) }) {
				h.Partners.demandProof(p)
			}
		}
		h.Store.SetNote(heededNote, strconv.AppendUint(nil, keys, 10))
	}
}

func (d *Device) heededKeys() uint64 {
	keys, _ := strconv.ParseUint(string(d.Store.Note(heededNote)), 10, 64) // 0 if there is no note
	return keys
}

// dropHearsay keeps only what a sound device has signed. A conflict that was only said to be discarded is one again.
// Of any other version that was said to be gone, it is left to its holders to tell.
func (n *notices) dropHearsay() {
	clear(n.highest)
	for at := range n.shares {
		s := &n.shares[at]
		for _, id := range slices.Clone(s.ids) {
			if n.keepsDiscard(id) {
				n.passOn(s)
			} else if n.uncover(id); n.hearsay[id] {
				if n.States[id] == Settled {
					n.unsettle(id)
				} else {
					n.record(id, 0)
					s.ids = Without(s.ids, id)
				}
				n.passOn(s)
			}
			if n.States[id] != 0 {
				n.highest[id.Key] = max(n.highest[id.Key], id.Version)
			}
		}
	}
}

// uncover goes back to the state that hearsay has covered, if any, or an ended conflict would be one again.
func (n *notices) uncover(id VersionID) {
	name := NoteName(beneathNotes, id)
	if state, heard := readNote(n.Store.Note(name)); state != 0 && n.hearsay[id] {
		n.hearsay[id] = heard
		n.record(id, state)
		n.passOn(n.shareOf(id))
	}
	n.Store.SetNote(name, nil)
}

// restsOnReceipt is false where the partner is the owner, or has itself sent the body here.
func (s *Shelf) restsOnReceipt(b store.Body) bool {
	return b.Partner != s.Store.Entry(b.Index).OwnerID && !s.isThird(b)
}

// demandProof has a partner audited when it is next heard of. Silence starts no repair, or a revocation would make a loss of every split.
func (ps *Partners) demandProof(p *partner) {
	p.owesProof, p.auditAt = true, min(p.auditAt, ps.Now+wire.Between(ps.Rand, 0, auditRest))
	p.doubt(ps.Now)
	ps.Store.SetNote(unprovenNotes+partnerNote(p.id), []byte{1})
}

func (ps *Partners) endProof(p *partner) {
	if p.owesProof {
		p.owesProof = false
		ps.Store.SetNote(unprovenNotes+partnerNote(p.id), nil)
	}
}
