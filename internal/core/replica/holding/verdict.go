package holding

import (
	"slices"
	"time"

	"example.com/cairn/internal/core/replica/chunks"
	"example.com/cairn/internal/model/history"
	"example.com/cairn/internal/model/item"
	"example.com/cairn/internal/model/wire"
	"example.com/cairn/internal/storage/store"
)

const (
	// A surplus backup goes only on recent word of the partner, which may since have lost its disk. Older word does if the room is needed.
	confirmedFor, confirmedInNeedFor = 10 * time.Second, 2 * time.Minute
	// That word must also have come settledAfter it took the body, in case storing was the last thing that it did.
	settledAfter = 4 * time.Second
)

// Verdict answers the claim to hold one body. It is a history.Fate, or 0, and any of these. All but lacking are the owner's word.
type Verdict byte

const (
	StillHeld Verdict = 0
	Lacking   Verdict = 1 << (2 + iota) // the claimant has no second holder here
	Surplus                             // another device has it
	Show                                // the owner needs the commit and its time
)

func (v Verdict) fate() history.Fate { return history.Fate(v % Lacking) }

// binds reports whether a verdict may cost a body or its place, so that it counts only under the owner's signature.
func binds(v byte) bool { return Verdict(v)&^(Lacking|Show) != 0 }

// Ruling is what an owner signs. It has the claims too, or a false one could fetch a signed verdict for a true one.
func Ruling(claimant item.DeviceID, token uint64, claims, verdicts []byte) []byte {
	w := Message(OpVerdict, claimant, token)
	w.Bytes(claims)
	return append(w, verdicts...)
}

// isGenuine takes the rest of an answer, and reports whether its sender has signed it where it must.
func (au *auditor) isGenuine(m *Heard, claims, verdicts []byte) bool {
	if !slices.ContainsFunc(verdicts, binds) {
		return true
	}
	signer, ok := au.Identity.ReadAttested(&m.Reader, Ruling(au.Self, m.Token, claims, verdicts))
	return ok && item.IDOf(signer) == m.From
}

func (au *auditor) hearClaim(m *Heard) {
	terms := m.Byte()
	if au.partners.get(m.From).short = terms&termShort != 0; terms&termShort != 0 {
		au.spread.placer.noteShort(m.From)
	}
	if terms&termClaimBack != 0 {
		p := au.partners.compareSoon(m.From)
		p.audited, p.calledAt = false, au.Now // so the claims go back even if the two part first
	}
	var verdicts []byte
	var fellows, last wire.Writer
	rest := m.Reader
	for m.More() && len(verdicts) < claimsPerMessage {
		if id, line := readVersionID(&m.Reader), uint32(m.Fixed(4)); m.OK() {
			verdicts = append(verdicts, byte(au.judge(m.From, id, line)))
			if i, known := au.Store.Find(id.Key); terms&termFellows != 0 && known && au.Owns(i) && Verdict(verdicts[len(verdicts)-1]) == StillHeld {
				var named wire.Writer
				au.shelf.tellFellows(&named, au.shelf.Find(id), m.From)
				if WriteFlag(&fellows, !slices.Equal(named, last)); !slices.Equal(named, last) { // most of an owner's items have the same holders
					fellows.Raw(named)
				}
				last = named
			}
		}
	}
	au.answer(m, rest.Rest(), verdicts, fellows)
}

// hearShow takes a whole commit. A claim is unsigned, and must not be able to change which version is on top.
func (au *auditor) hearShow(m *Heard) {
	timing, latest, c := au.readTiming(&m.Reader), au.Now-m.Age(time.Millisecond), au.readCommit(&m.Reader)
	if c == nil {
		return
	}
	if i, known := au.Store.Find(c.Key()); known && au.Owns(i) {
		if c.Version <= au.Highest(c.Key()) {
			au.shelf.witnesses.keep(c) // so that its write is not taken for new if it comes again
		}
		au.owner.Shown(i, m.From, c, timing, latest)
	}
	var claim wire.Writer
	writeClaim(&claim, c)
	au.answer(m, claim, []byte{byte(au.judge(m.From, VersionID{c.Key(), c.Version}, c.Line))}, nil)
}

func (au *auditor) answer(m *Heard, claims, verdicts, fellows []byte) {
	if w := Message(OpVerdict, m.From, m.Token); m.OK() {
		au.Incarnation().Write(&w)
		if w.Raw(verdicts); slices.ContainsFunc(verdicts, binds) {
			au.Identity.Attest(&w, Ruling(m.From, m.Token, claims, verdicts))
		}
		m.reply(append(w, fellows...))
	}
}

// judge answers one claim, which may be a replay. It reads the body, and so finds damage too.
func (au *auditor) judge(claimant item.DeviceID, id VersionID, line uint32) Verdict {
	b, v := au.shelf.Find(id), Lacking
	if b.Role == store.Pending {
		au.spread.placer.noteClaimant(id, claimant)
		return StillHeld
	}
	verified := au.shelf.Bound(b) && au.auditChunks(b) == chunks.Verified
	if au.shelf.Bound(b) && !au.Store.Hung() {
		// A body that the card is slow to give is treated as a chunk is, see auditChunks.
		sealed, slow := au.shelf.readSoon(b)
		if au.shelf.ifWhole(b, sealed) != nil || slow && au.shelf.Bound(au.shelf.afresh(b)) && !au.Chunks.Lacks(b) {
			v, verified = StillHeld, verified && (!slow || au.shelf.wasJustRead(b, au.Now-auditEvery/2))
		}
	}
	if v == StillHeld && claimant == au.Store.Entry(b.Index).OwnerID { // which claims only of its partner
		au.shelf.standFast(b)
	}
	au.shelf.compareLine(id, line)
	i, known := au.Store.Find(id.Key)
	if !known || !au.Owns(i) || au.Host.Twin() {
		return v
	}
	v, final := au.owner.Rule(claimant, i, id, line, v)
	if v.fate() == history.Spent && au.shelf.lacksSecondDisk(i) {
		au.shelf.holdBack(i, claimant)
		return StillHeld
	}
	if v.fate() == history.Spent && au.spread.standsInAbroad(claimant, i, id.Version) {
		return StillHeld
	}
	if !final && v&^Show == StillHeld && au.shelf.current(b) && au.IsSurplus(b, claimant) && verified {
		au.spread.surveys.noteReleased(id, claimant)
		return Surplus
	}
	return v
}

// IsSurplus reports whether the owner can do without a claimant's backup of a body.
func (au *auditor) IsSurplus(b store.Body, claimant item.DeviceID) bool {
	willing := !au.partners.get(claimant).short && !au.spread.pleas.needsRoom(claimant) && !au.partners.isLeaving(claimant)
	isThird := claimant != b.Partner && au.shelf.admitThird(b, claimant, willing)
	if isThird && (!au.partners.isLeaving(b.Partner) || au.shelf.standsIn(b, claimant)) {
		return false
	}
	if au.Store.Writing(b.Index) {
		return false // the owner's own body may not be durable yet
	}
	outsider, needsRoom := au.Peer(claimant), au.spread.pleas.needsRoom(claimant)
	// A distant backup serves another place, so it stays unless its holder needs the room.
	if outsider.ID == 0 && !au.spread.pleas.needsRoomAfar(claimant) || b.Partner == 0 || b.Partner == claimant || au.spread.of(au.idOf(b)) != nil {
		return false
	}
	p := au.partners.get(b.Partner)
	last, disk, session, ok := au.Host.Word(p.id)
	recent := au.Now-last <= confirmedFor || au.Now-last <= confirmedInNeedFor && needsRoom
	if !ok || !p.audited || p.known != (Incarnation{session, disk}) || !recent || last < b.Since+settledAfter {
		if au.Now < b.Since+2*auditGap {
			au.partners.AskToCompare(claimant) // the new partner will soon have been heard again
		}
		return false
	}
	// A partner that is to be switched off goes instead.
	if au.partners.isLeaving(b.Partner) && !au.partners.isLeaving(claimant) && !needsRoom {
		au.spread.placeOn(claimant, b)
		return false
	}
	return true
}
