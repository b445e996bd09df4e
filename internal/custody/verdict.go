package custody

import (
	"slices"
	"time"

	"example.com/cairn/internal/history"
	"example.com/cairn/internal/item"
	"example.com/cairn/internal/store"
	"example.com/cairn/internal/wire"
)

const (
	// A surplus backup goes only on recent word of the partner, which may since have lost its disk. Older word does if the room is needed.
	confirmedFor, confirmedInNeedFor = 10 * time.Second, 2 * time.Minute
	// That word must also have come settledAfter it took the body, in case storing was the last thing that it did.
	settledAfter = 4 * time.Second
)

// verdict answers the claim to hold one body. It is a history.Fate, or 0, and any of these. All but lacking are the owner's word.
type verdict byte

const (
	holding verdict = 0
	lacking verdict = 1 << (2 + iota) // the claimant has no second holder here
	surplus                           // another device has it
	show                              // the owner needs the commit and its time
	unbury                            // it is a repeat, and the owner needs the version that it replaced
)

func (v verdict) fate() history.Fate { return history.Fate(v % lacking) }

// binds reports whether a verdict may cost a body or its place, so that it counts only under the owner's signature.
func binds(v byte) bool { return verdict(v)&^(lacking|show) != 0 }

// ruling is what an owner signs. It has the claims too, or a false one could fetch a signed verdict for a true one.
func ruling(claimant item.DeviceID, token uint64, claims, verdicts []byte) []byte {
	w := message(opVerdict, claimant, token)
	w.Bytes(claims)
	return append(w, verdicts...)
}

// isGenuine takes the rest of an answer, and reports whether its sender has signed it where it must.
func (au *auditor) isGenuine(m *heard, claims, verdicts []byte) bool {
	if !slices.ContainsFunc(verdicts, binds) {
		return true
	}
	signer, ok := au.identity.ReadAttested(&m.Reader, ruling(au.self, m.token, claims, verdicts))
	return ok && item.IDOf(signer) == m.from
}

func (au *auditor) hearClaim(m *heard) {
	if readFlag(&m.Reader) {
		p := au.partners.compareSoon(m.from)
		p.audited, p.calledAt = false, au.now // so the claims go back even if the two part first
	}
	var verdicts []byte
	rest := m.Reader
	for m.More() && len(verdicts) < claimsPerMessage {
		if id, line := readVersionID(&m.Reader), uint32(m.Fixed(4)); m.OK() {
			verdicts = append(verdicts, byte(au.judge(m.from, id, line)))
		}
	}
	au.answer(m, rest.Rest(), verdicts)
}

// hearShow takes a whole commit. A claim is unsigned, and must not be able to change which version is on top.
func (au *auditor) hearShow(m *heard) {
	timing, c := au.readTiming(&m.Reader), au.readCommit(&m.Reader)
	if c == nil {
		return
	}
	if i, known := au.store.Find(c.Key()); known && au.owns(i) {
		au.arbiter.show(i, m.from, c, timing)
	}
	var claim wire.Writer
	writeClaim(&claim, c)
	au.answer(m, claim, []byte{byte(au.judge(m.from, versionID{c.Key(), c.Version}, c.Line))})
}

func (au *auditor) answer(m *heard, claims, verdicts []byte) {
	if w := message(opVerdict, m.from, m.token); m.OK() {
		au.incarnation().write(&w)
		if w.Raw(verdicts); slices.ContainsFunc(verdicts, binds) {
			au.identity.Attest(&w, ruling(m.from, m.token, claims, verdicts))
		}
		m.reply(w)
	}
}

// judge answers one claim, which may be a replay. It reads the body, and so finds damage too.
func (au *auditor) judge(claimant item.DeviceID, id versionID, line uint32) verdict {
	b, v := au.shelf.find(id), lacking
	if b.Role == store.Pending {
		return holding
	}
	if au.shelf.bound(b) && !au.store.Hung() {
		if s := au.shelf.read(b); s != nil {
			v = holding
			au.lists.fill(claimant, versionID{id.key, s.Parent}, nil)
		}
	}
	i, known := au.store.Find(id.key)
	if !known || !au.owns(i) || au.host.Twin() {
		return v
	}
	if setBounded(au.writer.claimed, id.key, true); v == lacking {
		au.lists.fill(claimant, id, nil)
	}
	if au.arbiter.wantsUnder(i, id.version) {
		return v | unbury
	}
	head := au.writer.head(id.key)
	if head != nil && head.Follows(&item.Commit{Line: line, Version: id.version}) && !au.arbiter.seeks(i, id.version) {
		return verdict(history.FateUnder(head, id.version))
	}
	if id.version < au.highest(id.key) {
		v |= au.arbiter.verdictOn(i, id.version, claimant)
	} else if v == lacking && head != nil || v == holding && au.arbiter.forked(i) {
		v |= show
	}
	if v&^show == holding && au.shelf.current(b) && au.isSurplus(b, claimant) {
		return surplus
	}
	return v
}

// isSurplus reports whether the owner can do without a claimant's backup of a body.
func (au *auditor) isSurplus(b store.Body, claimant item.DeviceID) bool {
	if au.store.Writing(b.Index) {
		return false // the owner's own body may not be durable yet
	}
	outsider, needsRoom := au.peer(claimant), au.relief.needsRoom(claimant)
	// A distant backup serves another place, so it stays unless its holder needs the room.
	if outsider.ID == 0 && !au.relief.needsRoomAfar(claimant) || b.Partner == 0 || b.Partner == claimant || au.repairs.of(au.idOf(b)) != nil {
		return false
	}
	p := au.partners.get(b.Partner)
	last, disk, session, ok := au.host.Word(p.id)
	recent := au.now-last <= confirmedFor || au.now-last <= confirmedInNeedFor && needsRoom
	if !ok || !p.audited || p.known != (incarnation{session, disk}) || !recent || last < b.Since+settledAfter {
		if au.now < b.Since+2*auditGap {
			au.partners.askToCompare(claimant) // the new partner will soon have been heard again
		}
		return false
	}
	// A backup outside the group is worth more than one within, so the member's goes instead. So does one on a device that is to be switched off.
	worthMore := au.peer(b.Partner).Member && !outsider.Member
	if leaves := au.partners.isLeaving(b.Partner); leaves != au.partners.isLeaving(claimant) {
		worthMore = leaves
	}
	if worthMore && !needsRoom {
		au.repairs.placeOn(claimant, b)
		return false
	}
	return true
}
