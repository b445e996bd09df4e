package news

import (
	"slices"
	"time"

	"example.com/cairn/internal/core/catalog/claims"
	"example.com/cairn/internal/model/item"
	"example.com/cairn/internal/model/wire"
	"example.com/cairn/internal/model/wire/field"
	"example.com/cairn/internal/storage/store"
)

// A link over IP joins two islands, though its far end is no neighbour. Package uplink carries the notices, and says how long any
// have been waiting. Here that counts as a gap does, and gets claims. All claims cross the link too.

// beyondAfar is beyond by a far end's own word.
func (n *News) beyondAfar(peer item.DeviceID, at time.Duration) claims.Owners {
	bound := claims.All()
	for _, f := range n.farEnds {
		if f.subject() == peer && f.levelAt >= at {
			return claims.Owners{}
		} else if f.subject() == peer {
			bound = bound.And(f.owed.At(at))
		}
	}
	return bound
}

func (n *News) reviewFarEnds(now time.Duration) {
	for _, f := range n.farEndsThatCount(now) {
		if n.heedOtherWays(now, f); f.theirsAt > f.levelAt && n.includes(&f.theirs) {
			f.levelAt = f.theirsAt
		}
		if f.levelAt = max(f.levelAt, n.claims.ClearedAt(f.subject())); !n.lacks(f.late.witness) {
			f.late = lateVersion{}
		}
	}
}

func (n *News) weighFarEnds(now time.Duration, v *verdict) {
	farEnds := n.farEndsThatCount(now)
	for _, f := range farEnds {
		behind, heardAt := f.Behind(now), min(now, f.lastHeard)
		if behind == 0 {
			continue
		}
		g := claims.Gap{Peer: f.subject(), From: max(f.levelAt, f.metAt) + now - f.clock(now), HeardAt: heardAt, Divide: f.divide}
		if heardAt < f.statedAt+farSlack { // a claim that reached further would be of all owners until the next state
			g.HeardAt = min(heardAt, f.statedAt)
		}
		if f.late.version > 0 {
			g.Late = []claims.Late{{Since: now - behind, At: f.late.namedAt}}
		}
		v.add(now, g.From, func(at time.Duration) claims.Owners {
			owners := n.beyond(f.subject(), at)
			spares, but := f.divide(at, owners)
			if spares = spares.Or(f.spared); spares.IsEmpty() {
				return owners
			}
			if at <= now-doubtAfter && !owners.IsEmpty() {
				v.bySite = append(v.bySite, claims.Claim{Lacking: owners, Spares: spares})
			}
			return but
		})
		// The clock of one that has parted stands still, unless its news is nearly due.
		if v.behindFor = max(v.behindFor, behind); behind > doubtAfter || now < f.clock(now)+claims.RenewEvery {
			n.claims.Press(now, g)
			if n.claims.Renew(now, f.subject(), renewalLasts); f.site == "" {
				n.standForSilent(now, f.statedAt)
			}
		}
	}
	for _, f := range farEnds {
		n.spareOtherSites(now, f)
	}
}

// OwesClaims reports whether a far end has yet to be told of a doubt, or of its end.
func (n *News) OwesClaims(to *FarEnd) bool { return to != nil && n.claims.PressingSince(to.toldAt) }

// claimsFor returns those that a far end is to be told now.
func (n *News) claimsFor(now time.Duration, to *FarEnd) []claims.Claim {
	if to == nil {
		return nil
	}
	list := n.claims.TellSince(now, to.toldAt, claimsRoom)
	if to.toldAt = now; to.gives {
		return n.claimsForShare(now, to, list)
	}
	return list
}

// AppendState writes the catalog's state for a far end, and returns its further fields.
func (n *News) AppendState(now time.Duration, w *wire.Writer, to *FarEnd) field.List {
	n.order.write(w, n.digestBytes(now))
	settled, displaced := (n.start.level || n.HearsNobody(now)) && !n.awaitsFarEnds(now, to) && !n.Items.AwaitsDisplaced(), n.Items.DisplacedSum()
	list := n.claimsFor(now, to)
	alike, everywhere := alarmsOf(list)
	agreed, open := n.openTally(now)
	looks := to != nil && len(to.secondLooks) > 0
	if w.Uint(uint64(n.ages.count<<6 | b2i(n.expectsLateNews(now))<<5 | b2i(looks)<<4 | b2i(open != 0)<<3 | b2i(everywhere.lots != 0)<<2 | b2i(displaced != 0)<<1 | b2i(settled))); displaced != 0 {
		w.Fixed(uint64(displaced), 4)
	}
	if everywhere.lots != 0 {
		everywhere.writeWithCeiling(now, w)
	}
	if open != 0 {
		writeOpenTally(w, agreed.last, open)
	}
	if looks {
		writeSecondLooks(w, to.secondLooks)
		to.secondLooks = nil
	}
	n.writeLacking(now, w, to)
	alike.write(now, w)
	owners(0).write(w) // no all-clear
	writeQuotes(now, w, slices.DeleteFunc(n.quotesFor(now, list, claimsRoom), func(q quote) bool { return q.peer == to.peer }))
	w.Uint(0) // no acquittals
	return n.withStrays(now, claimsField(now, list), to)
}

// FarState is what a far end's state says of it.
type FarState struct {
	Settled bool // it is level since its start, or has nobody else to get level with
	Surer   bool // it has fewer guessed ages than this device
}

// HearState takes a state from a far end that has owed this device news for so long. Unless the two are alike,
// the far end is itself owed old news, and its claims may be about just that.
func (n *News) HearState(now, sentAt time.Duration, f *FarEnd, r *wire.Reader, fields field.List, owed time.Duration, alike bool) FarState {
	theirs, head := readState(r), int(r.Uint((store.MaxEntries+1)<<6-1))
	if head&2 != 0 {
		theirs.displaced = uint32(r.Fixed(4))
	}
	var everywhere alarm
	if head&4 != 0 {
		everywhere = readAlarmWithCeiling(sentAt, r)
	}
	if head&8 != 0 {
		n.hearOpenTally(r, &f.secondLooks)
	}
	var looks []secondLook
	if head&16 != 0 {
		looks = readSecondLooks(r)
	}
	f.lackingAt = readLacking(sentAt, r)
	raised, _ := readAlarm(sentAt, r), readAlarm(sentAt, r)
	quotes := readQuotes(sentAt, r)
	if skipAcquittals(r); !r.OK() {
		return FarState{}
	}
	f.statedAt = sentAt
	n.hearStrays(now, sentAt, fields, f)
	n.hearVoucher(f.peer, theirs.displaced, head&1 != 0 || now > f.metAt+overdueAfar)
	if f.levelAt = max(f.levelAt, sentAt-owed); f.theirsAt <= f.levelAt || sentAt > f.theirsAt+digestSpan {
		f.theirs, f.theirsAt = theirs, sentAt
	}
	if n.includes(&theirs) {
		n.takeSecondLooks(looks)
	}
	if settled, late := head&1 != 0, head&32 != 0; owed == 0 && settled && !late && n.lateness.far == f.peer {
		n.lateness.endedAt = now
	}
	teller := claims.Teller{ID: f.subject(), At: sentAt, Alike: alike, MetAt: f.metAt, Hears: true}
	list, hasClaims := readClaims(sentAt, fields)
	if !hasClaims {
		list = n.claimsIn(now, teller, quotes, raised, everywhere)
	}
	if f.gives {
		list = n.claimsFromShare(f, list)
	}
	n.hearClaims(now, teller, warnings{list, quotes})
	n.spareOtherSites(now, f)
	n.planTelling(now)
	return FarState{Settled: head&1 != 0, Surer: head>>6 < n.ages.count}
}

// Unfamiliar reports whether other devices may not know an item's name.
func (n *News) Unfamiliar(i store.Index) bool {
	return int(i) < len(n.labels) && n.labels[i]&named != 0
}

// Notices is a message for a far end.
type Notices struct {
	wire.Writer
	last notice
}

// AppendAfar adds an item's notice. It always has the type and place, so that whoever lists the item can take it.
func (n *News) AppendAfar(now time.Duration, to *Notices, i store.Index, withName bool, waited time.Duration) {
	f := labelled
	if withName {
		f = described
	}
	if now <= n.Store.Entry(i).SavedAt+freshFor {
		waited = 0
	}
	n.writeWaited(&to.Writer, &to.last, now, i, f, max(n.lateness.waited(now, i), min(waited.Round(time.Second), maxClaim)))
}

// Heard is what a far end's notice has come to.
type Heard uint8

// The outcomes.
const (
	Fresh    Heard = iota // the catalog has taken it
	Known                 // it had the same
	Misdated              // it has the same, with a better age
	Outdated              // it has a higher version
	Unnamed               // it cannot take it without the item's name
)

// HearAfar takes a message of notices, and passes the new ones on to the neighbours. Its sentAt may be out by the blur.
func (n *News) HearAfar(now, sentAt, blur time.Duration, f *FarEnd, r *wire.Reader, heard func(item.Key, store.Index, Heard)) {
	for last := (notice{}); r.More(); {
		v := readNotice(r, &last, sentAt+transit)
		v.blur += blur
		switch i, mine := n.find(v.key); {
		case !r.OK():
		case v.Version > mine && !n.canList(&v, i, mine):
			heard(v.key, i, Unnamed)
		case v.Version > mine:
			since := f.enteredAt(now, sentAt, &v)
			if i, ok := n.merge(now, since, i, v); ok && n.order.version(i) == v.Version {
				n.passOnAfar(now, since, f, i, &v)
				heard(v.key, i, Fresh)
			}
		case v.Version < mine:
			heard(v.key, i, Outdated)
		case n.betterAge(now, i, &v) < 0:
			heard(v.key, i, Misdated)
		default:
			if n.betterAge(now, i, &v) > 0 {
				n.takeAge(now, i, &v)
			}
			heard(v.key, i, Known)
		}
	}
}

// enteredAt returns since when a far end's news has been in this island.
func (f *FarEnd) enteredAt(now, sentAt time.Duration, v *notice) time.Duration {
	if !v.old(now) {
		return now
	}
	since := sentAt - v.waited
	if behind := f.Behind(now); v.waited == 0 {
		since = min(since, now-behind)
	}
	return max(since, f.metAt, v.SavedAt)
}

// passOnAfar tells a version as if it had been saved here, but for the time that it has been on its way.
func (n *News) passOnAfar(now, since time.Duration, f *FarEnd, i store.Index, v *notice) {
	if v.old(now) {
		if n.arrived(now, 0, i, since, true); n.lateness.last.at == now && n.lateness.index == i {
			n.lateness.far = f.peer
		}
	}
	if n.NoRadio {
		return
	}
	q := n.flood.add(i, now, v.old(now))
	if q.forced = true; !v.old(now) {
		q.tellings = max(firstTellings, n.tellings)
		n.recital.noteSaved(now, i)
	}
}
