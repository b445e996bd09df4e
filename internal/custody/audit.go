package custody

import (
	"slices"
	"time"

	"example.com/cairn/internal/item"
	"example.com/cairn/internal/store"
	"example.com/cairn/internal/wire"
)

const (
	// auditEvery is how often partners in reach compare and re-read what they share.
	auditEvery = 5 * time.Minute
	// auditDelay lets an exchange end, and others join it, before an audit that it calls for.
	auditDelay = 3 * time.Second
	// auditGap keeps a device that restarts again and again from filling the air with audits.
	auditGap = 10 * time.Second
	// An audit that gets no answer rests, so that a one-way link costs little.
	auditRetries = 6
	auditRest    = 5 * time.Second

	// A partner out of direct reach is audited through others, while word of it is no older than this.
	nearlyInReach = 2 * time.Minute

	claimsPerMessage = 32
	// maxClaimBytes leaves room in a frame for the longest route.
	maxClaimBytes = wire.MaxMessageBytes - 32 - 4*(maxRelays+1)
	// A body takes at most this much of a claim.
	claimedBytes = 8 + 8 + 4 + 1 + 4*item.MaxWrites + 8
)

// audit tells one device, a message at a time, what this one holds with it or for it.
type audit struct {
	left, sent    []store.Body
	unproven      []store.Body // whose commits the owner has asked for
	proof         []byte       // the one that is being sent, or nil
	token         uint64
	message       []byte // nil between messages
	began, sendAt time.Duration
	retries       int
	answerer      incarnation
	relayed       bool
	first         bool // of the partner's present run, so it tells the keys of the partner's writes
}

func (k *Keeper) auditSoon(now time.Duration, id item.DeviceID) {
	p := k.partner(now, id)
	p.auditAt = min(p.auditAt, now+auditDelay)
}

// considerAudit starts one that is due. Where a body is in doubt, it does not wait for the two to meet.
func (k *Keeper) considerAudit(now time.Duration, p *partner, peers []Peer) {
	last, _, session, heard := k.host.Word(p.id)
	if !heard || p.audit != nil {
		return
	}
	if p.audited && session != p.known.session && last >= p.heard {
		p.audited, p.auditAt = false, now
	}
	if !p.audited {
		p.auditAt = min(p.auditAt, now+auditRest)
	}
	if now < max(p.auditAt, p.restUntil, k.startedAt+auditDelay) {
		return
	}
	peer, _ := findPeer(peers, p.id)
	relayed := peer.Quality < usableLink
	inDoubt := !p.audited && (k.sharedBytes()[p.id] > 0 || k.holdsOutranked(p.id)) || now < p.prodUntil
	// The older the word, the less likely is the way that it shows.
	if relayed && (!inDoubt || now-last > nearlyInReach || now < p.auditAt+(now-last)/4) {
		return
	}
	p.audit, p.auditAt = &audit{began: now, sendAt: now, relayed: relayed, first: !p.audited}, now+k.jittered(auditEvery)
	for _, b := range k.bodies() {
		if b.Role == store.Pinned && b.Partner == p.id || k.store.Entry(b.Index).OwnerID == p.id {
			p.audit.left = append(p.audit.left, b)
		}
	}
}

func (k *Keeper) stepAudits(now time.Duration) {
	for _, p := range k.partners {
		a := p.audit
		if a == nil {
			continue
		}
		if a.message == nil {
			k.composeClaim(now, p)
		}
		if now >= a.sendAt {
			if a.retries == 0 {
				p.audit, p.auditAt = nil, now+auditRest
				continue
			}
			if a.proof != nil {
				k.composeProof(now, p) // anew, since it has an age
			}
			// A poor link may be all that there is, or may be worse than a way round.
			if a.relayed || a.retries <= auditRetries/2 {
				k.relay(route{ahead: []item.DeviceID{p.id}}, a.message)
			} else {
				k.host.Send(a.message)
			}
			a.retries--
			a.sendAt = now + k.jittered(calmRetry)
		}
		k.wakeBy(a.sendAt)
	}
}

// composeClaim reads each body that it names, and so finds damage too.
func (k *Keeper) composeClaim(now time.Duration, p *partner) {
	a := p.audit
	a.token, a.sent, a.sendAt, a.retries = k.newToken(), nil, now, auditRetries
	if k.nextProof(a) {
		return
	}
	w := message(opClaim, p.id, a.token)
	writeFlag(&w, now < p.prodUntil)
	for len(a.left) > 0 && len(a.sent) < claimsPerMessage && len(w)+claimedBytes <= maxClaimBytes {
		b := a.left[0]
		a.left = a.left[1:]
		if s := k.read(b); s != nil {
			w.Fixed(uint64(k.store.Entry(b.Index).Key), 8)
			writeVersion(&w, b.Version)
			w.Fixed(uint64(s.Boot), 4)
			k.writeUnseen(&w, p, b, s)
			writeVersion(&w, k.savedAfter(b))
			a.sent = append(a.sent, b)
		}
	}
	a.message = w
}

// writeUnseen names the writes behind a body to an owner that may have forgotten them: it has restarted, or has
// written above it. The body itself may take a minute to get back.
func (k *Keeper) writeUnseen(w *wire.Writer, p *partner, b store.Body, s *item.Sealed) {
	var writes wire.Writer
	if e := k.store.Entry(b.Index); e.OwnerID == p.id && (p.audit.first || b.Version < e.Version) {
		for _, hash := range marksOf(&s.Commit) {
			writes.Fixed(uint64(hash), 4)
		}
	}
	w.Bytes(writes)
}

func (k *Keeper) hearVerdict(now time.Duration, from item.DeviceID, token uint64, r *wire.Reader) {
	for _, p := range k.partners {
		a := p.audit
		if p.id != from || a == nil || a.token != token || a.message == nil {
			continue
		}
		answerer, verdicts := readIncarnation(r), r.Raw(len(a.sent))
		if !r.OK() {
			return
		}
		recorded := true
		for n, b := range a.sent {
			if verdict(verdicts[n]) == unproven && from == k.store.Entry(b.Index).OwnerID && a.proof == nil {
				a.unproven = append(a.unproven, b)
			}
			recorded = k.obey(now, from, b, verdict(verdicts[n])) && recorded
		}
		restarted := a.answerer != incarnation{} && a.answerer != answerer || answerer != p.known && !a.first
		// What was placed since the audit began is not in it, and may have gone with the partner's last run.
		restarted = restarted || answerer != p.known && slices.ContainsFunc(k.bodies(), func(b store.Body) bool {
			return b.Role == store.Pinned && b.Partner == from && b.Since > a.began
		})
		if a.message, a.answerer = nil, answerer; p.prodUntil <= a.began+prodLapse { // a later prod needs an audit of its own
			p.prodUntil = 0
		}
		switch {
		case restarted:
			p.audit, p.audited, p.auditAt = nil, false, now
		case !recorded:
			p.audit, p.audited, p.restUntil = nil, false, now+auditGap
		case len(a.left)+len(a.unproven) == 0:
			p.audit, p.audited, p.known, p.heard = nil, true, answerer, now
			p.restUntil, p.unmet = now+auditGap, false
			k.notePartner(p)
			k.counters["audits"]++
		}
	}
}

// obey acts on a verdict, unless the body has been placed anew since the claim.
// It reports false if the disk would not record that the partner lacks the body.
func (k *Keeper) obey(now time.Duration, from item.DeviceID, b store.Body, v verdict) (recorded bool) {
	e := *k.store.Entry(b.Index)
	if still, _ := k.store.Body(b.Index, b.Version); still != b {
		return true
	}
	if v == released && from == e.OwnerID && k.current(b) {
		k.partner(now, from).releasedUntil = now + presumedLost
		if b.Partner != 0 && b.Partner != from {
			k.prod(now, b.Partner) // it may count on this device
		}
	}
	switch {
	case v == lacking && b.Role == store.Pinned && b.Partner == from:
		return k.orphan(now, b)
	case from != e.OwnerID:
	case v == displaced && b.Role == store.Pinned && b.Version < e.Version:
		b.Role = store.Displaced
		k.update(b)
	case v == released && (b.Role == store.Displaced || e.Deleted):
		k.remove(b)
	case v == released:
		k.demote(b)
	}
	return true
}
