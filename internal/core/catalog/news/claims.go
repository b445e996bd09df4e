package news

import (
	"cmp"
	"slices"
	"time"

	"example.com/cairn/internal/core/catalog/claims"
	"example.com/cairn/internal/model/item"
	"example.com/cairn/internal/model/wire"
	"example.com/cairn/internal/model/wire/field"
)

// A gap that lasts gets claims, which tell the rest of the island whose news is stuck. This file joins package claims to the gaps and the states.

const (
	// tagClaims is a further field of a state, by radio or by link.
	tagClaims field.Tag = 40
	// claimsRoom leaves a state room for calls, a tally and a quote. In a jam they take turns.
	claimsRoom, jammedRoom = 500, 64
	// A device stands by its last renewal for so long. By then another's has come, if the subject is still there.
	renewalLasts = claims.RenewEvery * 3 / 2
)

// beyond bounds the owners in which a device had, at some time or later, news that this catalog lacks.
func (n *News) beyond(of item.DeviceID, at time.Duration) claims.Owners {
	q, last := n.gaps.quoted[of], n.gaps.included[of]
	isOwn := of == n.self && n.gaps.byPeer[of] == nil && (q == nil || !n.exceeds(&q.quote, n.order.mass))
	if isOwn || q != nil && q.levelAt+quoteRounding >= at {
		return claims.Owners{}
	}
	bound := n.claims.Bound(of, at).And(n.beyondAfar(of, at))
	if q == nil || q.heardAt > last.at || !n.exceeds(&q.quote, last.mass) {
		bound = bound.And(n.Beyond(of, at))
	}
	if n.order.copied && !bound.IsEmpty() {
		return claims.All() // nobody holds a gap to this device, so its claims must stand for what it has copied too
	}
	return bound
}

// pressGaps makes and renews the claims on neighbours. One stands for those whom it hears,
// since it gets their news, or makes claims on them. All who hear the same ones tend to pick the same.
func (n *News) pressGaps(now time.Duration, gaps []*gap) {
	rank := func(g *gap) int { return 4*b2i(g.present) + 2*b2i(n.claims.Names(now, g.peer)) + b2i(g.richer) }
	slices.SortFunc(gaps, func(a, b *gap) int { return cmp.Or(rank(b)-rank(a), cmp.Compare(a.peer, b.peer)) })
	var pressed []*gap
	for _, g := range gaps {
		since := max(n.begun(g), now-doubtAfter)
		if g.present && now > since+doubtAfter-claims.RenewEvery {
			n.standForSilent(now, g.heardAt)
		}
		standsFor := func(p *gap) bool {
			return p.from <= g.from+claims.RenewEvery && n.begun(p) <= since+claims.RenewEvery &&
				(p.theirs.fingerprint() == g.theirs.fingerprint() || n.Links.Linked(p.peer, g.peer) && n.beyond(p.peer, since).Covers(n.beyond(g.peer, since)))
		}
		if now > since+claims.MakeAfter && slices.ContainsFunc(pressed, standsFor) {
			continue
		}
		pressed = append(pressed, g)
		if n.claims.Press(now, n.evidenceOf(now, g)) && g.present {
			n.claims.Renew(now, g.peer, min(n.callsLast(now, g), renewalLasts))
		}
	}
}

func (n *News) evidenceOf(now time.Duration, g *gap) claims.Gap {
	e := claims.Gap{Peer: g.peer, From: g.from, HeardAt: g.heardAt}
	since := n.lifelineFrom(g)
	if n.order.copied {
		since = min(since, n.metAt(now, g.peer)) // it keeps no gap to one that has copied less
	}
	if since < g.from-claims.RenewEvery {
		e.Late = append(e.Late, claims.Late{Since: since, At: max(min(g.heardAt, now-claims.RenewEvery), g.since)})
	}
	for _, v := range g.late {
		if n.lacks(v.witness) {
			e.Late = append(e.Late, claims.Late{Since: n.lackedFrom(g, v), At: v.namedAt})
		}
	}
	return e
}

// takeAnswers moves up the clock of a gap whose claims others have answered, and reports whether that has closed it.
func (n *News) takeAnswers(now time.Duration, g *gap) bool {
	at := n.claims.ClearedAt(g.peer)
	if at >= g.heardAt {
		n.include(now, g.peer, &g.theirs, g.heardAt)
		return true
	}
	g.from = max(g.from, at)
	return false
}

// noteCopier follows a state that is only a copy of its neighbours'. Its sender's claims on those stand for any on itself.
func (n *News) noteCopier(now time.Duration, peer item.DeviceID, theirs *state) {
	if _, known := n.gaps.copiers[peer]; !known || theirs.mass < n.order.mass {
		n.claims.End(now, peer)
		if g := n.gaps.byPeer[peer]; g != nil {
			g.from = now
		}
	}
	n.gaps.copiers[peer], n.gaps.copierAt = now, now
}

// holdClaims follows a state of a device that is filling its catalog. No gap is held to it, so the news that it has got keeps its claims.
func (n *News) holdClaims(now time.Duration, copier item.DeviceID) {
	if n.claims.Hold(now, copier) && !n.order.copied {
		n.probe(now, copier)
	}
}

// warnings are what a state says of the news that its sender lacks.
type warnings struct {
	claims []claims.Claim
	quotes []quote
}

func (n *News) roomForClaims() int {
	if n.jam > 0 {
		return jammedRoom
	}
	return claimsRoom
}

func claimsField(now time.Duration, list []claims.Claim) (fields field.List) {
	if len(list) == 0 {
		return ""
	}
	var w wire.Writer
	for _, c := range list {
		c.Write(now, &w)
	}
	if spares := claims.WriteSpares(list); spares != nil {
		fields = fields.With(tagSpares, string(spares))
	}
	return fields.With(tagClaims, string(w))
}

// readClaims reports whether a state has any. Otherwise its alarms and quotes have to stand for them.
func readClaims(sentAt time.Duration, fields field.List) (list []claims.Claim, found bool) {
	value, found := fields.Value(tagClaims)
	r := wire.NewReader([]byte(value))
	list = claims.Read(sentAt, &r)
	value, _ = fields.Value(tagSpares)
	r = wire.NewReader([]byte(value))
	claims.ReadSpares(list, &r)
	return list, found
}

func (n *News) hearClaims(now time.Duration, from claims.Teller, t warnings) {
	for _, q := range t.quotes {
		n.hearQuote(now, q)
	}
	for _, c := range t.claims {
		n.claims.Hear(now, from, c)
	}
}

// tellerOf describes a neighbour whose state has just come.
func (n *News) tellerOf(now time.Duration, from item.DeviceID, theirs *state) claims.Teller {
	inFlight := theirs.mass > n.order.mass && now < n.gaps.included[from].at+silentAfter
	metAt := n.metAt(now, from)
	if l := n.Links.Link(from); l != nil && l.OneWay() { // its claims have crossed all the same
		metAt = max(now-l.Age, n.start.at)
	}
	return claims.Teller{
		ID: from, At: now, Alike: inFlight || n.lacksTheSame(now, theirs), MetAt: metAt,
		Reaches: n.Links.Crowded() || !n.leadsBeyond(from), Hears: !theirs.copied,
	}
}

// lacksTheSame reports whether this device lacks whatever a neighbour waits for. If it has old news that the neighbour lacks, that may be just it.
func (n *News) lacksTheSame(now time.Duration, theirs *state) bool {
	missed, includes := n.missedBy(*theirs)
	return includes && !slices.ContainsFunc(missed, func(c change) bool { return now > n.Store.Entry(c.index).SavedAt+freshFor })
}

// owesClaims reports whether a doubt or its end has yet to be passed on by radio. In a crowd, some beacon is always about to do so.
func (n *News) owesClaims(now time.Duration) bool {
	return !n.NoRadio && (n.retellings > 0 || n.claims.Pressing(now)) && !n.Links.Crowded()
}

// planTelling has the state told ahead of the next beacon if so.
func (n *News) planTelling(now time.Duration) {
	if n.owesClaims(now) {
		n.levelDue = min(n.levelDue, now+n.hop()+n.turn(0, 0.5))
	}
}
