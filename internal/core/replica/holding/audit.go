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
	// auditEvery is how often partners in reach compare and re-read what they share.
	auditEvery = 5 * time.Minute
	// auditGap keeps a device that restarts again and again from filling the air with audits.
	auditGap = 10 * time.Second
	// An audit that gets no answer rests, so that a one-way link costs little.
	auditRetries = 6
	auditRest    = 5 * time.Second

	claimsPerMessage = 32
)

// The terms of a claim: the other is to claim too; the claimant is short of room or about to leave, and so would be no third holder;
// the other is to name the holders of its own items.
const termClaimBack, termShort, termFellows = 1, 2, 4

// auditor tells each partner what this device holds with it or for it, and answers the same from others.
type auditor struct {
	*Device
	shelf    *Shelf
	partners *Partners
	spread   *spread
}

// audit is one such telling, a message at a time.
type audit struct {
	left, sent    []store.Body
	toShow        []store.Body // whose commits the owner has asked for
	showing       *item.Commit // the one that is being sent, or nil
	token         uint64
	claims        wire.Writer // of the sent
	claimBack     bool
	began, sendAt time.Duration
	sentAt        time.Duration
	retries       int
	answerer      Incarnation
	skipped       bool // a body that is held, but that the card did not give
	awaitsCard    bool // which is slow to give the next
	relayed       bool
	forFellows    bool
}

// review starts the audits that are due. Where a body is in doubt, it does not wait for the two to meet.
func (au *auditor) review() {
	var peers []Peer
	for _, p := range au.partners.list {
		last, _, session, heard := au.Host.Word(p.id)
		if !heard || p.audit != nil || au.spread.neighbours.silent(p.id) {
			continue
		}
		if p.audited && session != p.known.Session && last >= p.heard {
			p.audited, p.auditAt = false, au.Now
		}
		if !p.audited {
			p.auditAt = min(p.auditAt, au.Now+auditRest)
		}
		if au.Now < max(p.auditAt, p.restUntil, au.StartedAt+auditDelay) {
			continue
		}
		if au.Host.Channel() >= Taken && !au.inDoubt(p) {
			continue
		}
		if peers == nil {
			peers = au.Host.Peers()
		}
		relayed := findPeer(peers, p.id).Quality < usableLink
		// The older the word, the less likely is the way that it shows.
		if relayed && (au.Now-last > nearlyInReach || au.Now < p.auditAt+(au.Now-last)/4 || !au.inDoubt(p)) {
			continue
		}
		// It begins where the last broke off, so that even audits which never end come to every body.
		shared := au.sharedWith(p)
		sinceTold := au.Now - max(p.toldAt, au.StartedAt) // fellows are in the notes, so no restart calls for them
		isDue := func(b store.Body) bool {                // a third's handshake was as good as an audit
			if !au.shelf.isNeededHere(b) {
				return sinceTold > abroadAuditEvery
			}
			return !au.shelf.isThird(b) || b.Since <= au.StartedAt || au.Now > b.Since+auditEvery/2
		}
		if len(shared) > 0 && !slices.ContainsFunc(shared, isDue) && !au.inDoubt(p) {
			p.restUntil = au.Now + auditGap
			continue
		}
		from := p.answered % max(len(shared), 1)
		p.audit, p.auditAt = &audit{left: slices.Concat(shared[from:], shared[:from]), began: au.Now, relayed: relayed}, au.After(auditEvery)
		p.audit.forFellows = sinceTold > auditEvery/2
		au.next(p)
	}
}

func (au *auditor) sharedWith(p *partner) (shared []store.Body) {
	for _, b := range au.shelf.Bodies() {
		if au.shelf.Bound(b) && (b.Partner == p.id || au.Store.Entry(b.Index).OwnerID == p.id) {
			shared = append(shared, b)
		}
	}
	return shared
}

func (au *auditor) inDoubt(p *partner) bool {
	_, _, session, _ := au.Host.Word(p.id)
	restarted := session != p.known.Session || p.noteIsOld
	matters := func(b store.Body) bool {
		e := au.Store.Entry(b.Index)
		return (e.OwnerID == p.id && b.Version < e.Version || b.Partner == p.id && (restarted || !au.shelf.isThird(b))) && au.shelf.isNeededHere(b)
	}
	return au.partners.asked(p) || p.owesProof || !p.audited && slices.ContainsFunc(au.shelf.Bodies(), matters)
}

// next takes up a commit to show, or else more claims. It reads each body that it names, and so finds damage too.
func (au *auditor) next(p *partner) {
	a := p.audit
	a.token, a.sent, a.showing, a.sendAt, a.retries, a.awaitsCard = au.NewToken(), nil, nil, au.Now, auditRetries, false
	for ; a.showing == nil && len(a.toShow) > 0; a.toShow = a.toShow[1:] {
		if a.showing = au.shelf.Commit(a.toShow[0]); a.showing != nil {
			a.sent = []store.Body{a.toShow[0]}
		}
	}
	var w wire.Writer
	if a.showing != nil {
		writeClaim(&w, a.showing)
	}
	for ; a.showing == nil && len(a.left) > 0 && len(a.sent) < claimsPerMessage; a.left = a.left[1:] {
		if b := au.shelf.Find(au.idOf(a.left[0])); au.auditChunks(b) == chunks.Partial && au.shelf.current(b) && au.shelf.Read(b) != nil {
			continue // a claim would count it as held. One that is outranked still needs its verdict
		}
		s, slow := au.shelf.readSoon(a.left[0])
		held := au.shelf.Bound(au.shelf.afresh(a.left[0]))
		var c *item.Commit
		if s != nil {
			c = &s.Commit
		} else if slow && held {
			c = au.shelf.record(a.left[0]).commit
		}
		if c != nil {
			writeClaim(&w, c)
			a.sent = append(a.sent, a.left[0])
		} else if slow && held {
			a.awaitsCard = len(a.sent) == 0
			break
		} else if held {
			a.skipped = true
		}
	}
	a.claims, a.claimBack = w, au.partners.asked(p)
}

func writeClaim(w *wire.Writer, c *item.Commit) {
	VersionID{c.Key(), c.Version}.Write(w)
	w.Fixed(uint64(c.Line), 4)
}

func (au *auditor) step() {
	for _, p := range au.partners.list {
		a := p.audit
		switch {
		case a == nil:
			continue
		case au.Now < a.sendAt:
		case a.awaitsCard:
			if au.next(p); a.awaitsCard {
				a.sendAt = au.Now + UrgentRetry
			}
		case a.retries < auditRetries && au.Now < a.sentAt+au.Host.Patience(): // as it is now: one starved moment can put it at minutes
			a.sendAt = au.After(calmRetry)
		case a.retries == 0:
			p.audit, p.auditAt = nil, au.Now+auditRest
			continue
		default:
			// A poor link may be all that there is, or may be worse than a way round.
			au.Send(p.id, au.message(p), a.relayed || a.retries <= auditRetries/2)
			a.retries, a.sentAt, a.sendAt = a.retries-1, au.Now, au.After(calmRetry)
		}
		au.WakeBy(a.sendAt)
	}
}

func (au *auditor) message(p *partner) []byte {
	a := p.audit
	if a.showing == nil {
		w := Message(OpClaim, p.id, a.token)
		var terms byte
		if a.claimBack {
			terms |= termClaimBack
		}
		if au.shelf.roomForCopies() == 0 || au.spread.handover.leaving() {
			terms |= termShort
		}
		if a.forFellows {
			terms |= termFellows
		}
		w.Byte(terms)
		return append(w, a.claims...)
	}
	w := Message(OpShow, p.id, a.token)
	au.WriteTiming(&w, au.shelf.Timing(a.sent[0]))
	w.Age(au.Now-au.shelf.Latest(a.sent[0]), time.Millisecond)
	return a.showing.Append(w)
}

func (au *auditor) hearVerdict(m *Heard) {
	p := First(au.partners.list, func(p *partner) bool { return p.id == m.From && p.audit != nil && p.audit.token == m.Token })
	if p == nil {
		return
	}
	a := p.audit
	answerer, verdicts := readIncarnation(&m.Reader), m.Raw(len(a.sent))
	if !m.OK() || !au.isGenuine(m, a.claims, verdicts) {
		return
	}
	var named []fellow
	for n, b := range a.sent {
		v := Verdict(verdicts[n])
		if b.Version == 0 {
			continue
		}
		if v == StillHeld && m.More() && m.From == au.Store.Entry(b.Index).OwnerID {
			if ReadFlag(&m.Reader) { // or they are those of the body before
				named = readFellows(&m.Reader, au.Now)
			}
			if m.OK() {
				au.takeFellows(b, fellow{id: m.From, disk: answerer.Disk, at: au.Now, firm: true}, named)
			}
		}
		if v&Show != 0 && m.From == au.Store.Entry(b.Index).OwnerID && a.showing == nil {
			a.toShow = append(a.toShow, b)
		}
		if p.answered++; au.obey(p, b, v) != nil {
			p.doubt(au.Now)
		}
	}
	p.restart.answeredAt, p.restart.wordOf = au.Now, au.Now
	isFirst := a.answerer == Incarnation{}
	if isFirst && answerer != p.known {
		// What was placed since the audit began may have gone with the partner's last run. What is placed from now on is with this one.
		a.left = append(a.left, slices.DeleteFunc(au.sharedWith(p), func(b store.Body) bool { return b.Partner != p.id || b.Since <= a.began })...)
	}
	restarted := !isFirst && a.answerer != answerer
	switch a.answerer = answerer; {
	case restarted:
		p.audit, p.audited, p.auditAt = nil, false, au.Now
	case len(a.left)+len(a.toShow) > 0:
		au.next(p)
	case a.skipped:
		p.audit, p.audited, p.restUntil = nil, false, au.Now+auditGap
	default:
		if p.askedAt <= a.began { // a later request needs an audit of its own
			p.askedAt = wire.LongAgo
		}
		p.audit, p.audited, p.known, p.heard = nil, p.calledAt <= a.began, answerer, au.Now
		if a.forFellows {
			p.toldAt = au.Now
		}
		p.restUntil, p.noteIsOld, p.answered = au.Now+auditGap, false, 0
		au.partners.note(p)
		au.Counters["audits"]++
	}
}

// takeFellows takes an owner's word on who holds a body.
func (au *auditor) takeFellows(claimed store.Body, owner fellow, named []fellow) {
	if b := au.shelf.Find(au.idOf(claimed)); au.shelf.current(b) && len(named) <= toldFellows {
		au.shelf.fellows.set(b, append(slices.Clone(named), owner))
	}
}

// obey acts on a verdict. What that says of holders is void if the body has been placed anew since the claim.
func (au *auditor) obey(p *partner, claimed store.Body, v Verdict) error {
	b, _ := au.Store.Body(claimed.Index, claimed.Version)
	if b.Role == store.Pending && v.fate() == history.Spent && p.id == au.Store.Entry(b.Index).OwnerID {
		au.shelf.record(b).descent.found = true
	}
	if !au.shelf.Bound(b) {
		return nil
	}
	unmoved := b.Partner == claimed.Partner && b.Since == claimed.Since
	if v&Lacking != 0 && unmoved && b.Partner == p.id {
		au.partners.losePartner(b)
	}
	switch e := au.Store.Entry(b.Index); {
	case p.id != e.OwnerID:
	case v == Surplus && unmoved && b.Role == store.Pinned && !au.spread.onOffer(b) && !au.shelf.isEntrusted(b): // or another device would count on this one
		if p.releasedUntil = au.Now + presumedLost; b.Partner != 0 && b.Partner != p.id {
			au.partners.AskToCompare(b.Partner) // it may count on this device
		}
		au.shelf.release(b)
	case b.Version < e.Version && v == Lacking: // the owner has yet to hear of the higher version, and so has not ruled
		p.doubt(au.Now)
	case b.Version < e.Version:
		au.shelf.takeJudgement(b, v.fate())
		return au.shelf.Apply(b, v.fate())
	}
	return nil
}
