package news

import (
	"slices"
	"time"

	"example.com/cairn/internal/model/item"
	"example.com/cairn/internal/model/wire"
	"example.com/cairn/internal/storage/store"
)

// A link over IP joins two islands, though its far end is no neighbour. Package uplink carries the notices, and says how long any
// have been waiting. Here that counts as a gap does: after doubtAfter it raises the alarm. Alarms and their ends cross the link too,
// and so do quotes: they say whose news an alarm is about.

// farQuotes returns the states of the far ends whose news has long been waited for.
func (n *News) farQuotes(now time.Duration) (quotes []quote) {
	for _, f := range n.farEndsOfLate(now) {
		if behind := f.Behind(now); behind > quoteAfter && (f.theirsAt > f.levelAt || f.late.version > 0) {
			quotes = append(quotes, quote{peer: f.peer, theirs: f.theirs, owners: allOwners, since: now - behind, heardAt: now, witness: f.late})
		}
	}
	return quotes
}

func (n *News) weighFarEnds(now time.Duration, v *verdict) {
	for _, f := range n.farEndsOfLate(now) {
		if f.theirsAt > f.levelAt && n.includes(&f.theirs) {
			f.levelAt = f.theirsAt
			n.takeAcquittals(&f.theirs)
		}
		if !n.lacks(f.late.witness) {
			f.late = lateVersion{}
		}
		if behind := f.Behind(now); behind > 0 {
			n.alarm.raise(now, v.add(now, now-behind, nil), renewalLasts)
		}
	}
}

// echoesFarAlarm reports whether a neighbour waits only for far ends for which this device raises the alarm itself.
// To take that alarm back would have each wait for the end of the other's doubt.
func (n *News) echoesFarAlarm(now time.Duration, quotes []quote) bool {
	for _, q := range quotes {
		if !slices.ContainsFunc(n.farEnds, func(f *FarEnd) bool { return f.peer == q.peer && f.Behind(now) > doubtAfter }) {
			return false
		}
	}
	return len(quotes) > 0
}

// Alarmed reports whether there is an alarm or an all-clear to pass on.
func (n *News) Alarmed(now time.Duration) bool {
	raised, cleared := n.alarm.toTell(now, n.mendedAt)
	return raised|cleared != 0 || n.hasOneWayWord(now)
}

// AppendState writes the catalog's state for a far end.
func (n *News) AppendState(now time.Duration, w *wire.Writer, to *FarEnd) {
	n.order.write(w, n.digestBytes(now))
	raised, cleared := n.alarm.toTell(now, n.mendedAt)
	settled, displaced := (n.start.level || n.HearsNobody(now)) && !n.awaitsFarEnds(now, to) && !n.Items.AwaitsDisplaced(), n.Items.DisplacedSum()
	oneWay := n.hasOneWayWord(now)
	agreed, open := n.openTally(now)
	looks := to != nil && len(to.secondLooks) > 0
	if w.Uint(uint64(n.ages.count<<6 | b2i(n.expectsLateNews(now))<<5 | b2i(looks)<<4 | b2i(open != 0)<<3 | b2i(oneWay)<<2 | b2i(displaced != 0)<<1 | b2i(settled))); displaced != 0 {
		w.Fixed(uint64(displaced), 4)
	}
	if oneWay {
		n.writeOneWayWord(now, w)
	}
	if open != 0 {
		writeOpenTally(w, agreed.last, open)
	}
	if looks {
		writeSecondLooks(w, to.secondLooks)
		to.secondLooks = nil
	}
	n.writeLacking(now, w, to)
	n.alarm.write(now, w, raised)
	n.alarm.write(now, w, cleared&^n.doubtedNow(now))
	writeQuotes(now, w, slices.DeleteFunc(n.quotes(now), func(q quote) bool { return to == nil || q.peer == to.peer }))
	writeAcquittals(now, w, n.recentAcquittals(now))
}

// FarState is what a far end's state says of it.
type FarState struct {
	Settled bool // it is level since its start, or has nobody else to get level with
	Surer   bool // it has fewer guessed ages than this device
}

// HearState takes a state from a far end that has owed this device news for so long. Its alarm
// counts only if heeded: a far end that is itself owed old news may be in doubt for just that. Its quotes show whether it is.
func (n *News) HearState(now, sentAt time.Duration, f *FarEnd, r *wire.Reader, owed time.Duration, heed bool) FarState {
	theirs, head := readState(r), int(r.Uint((store.MaxEntries+1)<<6-1))
	if head&2 != 0 {
		theirs.displaced = uint32(r.Fixed(4))
	}
	var oneWay *oneWayWord
	if head&4 != 0 {
		oneWay = readOneWayWord(sentAt, r)
	}
	if head&8 != 0 {
		n.hearOpenTally(r, &f.secondLooks)
	}
	var looks []secondLook
	if head&16 != 0 {
		looks = readSecondLooks(r)
	}
	f.lackingAt = readLacking(sentAt, r)
	raised, cleared := readRenewals(sentAt, r), readRenewals(sentAt, r)
	quotes := readQuotes(sentAt, r)
	theirs.acquittals = readAcquittals(sentAt, r)
	if !r.OK() {
		return FarState{}
	}
	n.Items.HearDisplacedSum(f.peer, theirs.displaced, !n.Level())
	if f.levelAt = max(f.levelAt, sentAt-owed); f.theirsAt <= f.levelAt || sentAt > f.theirsAt+digestSpan {
		f.theirs, f.theirsAt = theirs, sentAt
	}
	if n.includes(&theirs) {
		n.takeAcquittals(&theirs)
		n.takeSecondLooks(looks)
	}
	if n.answerQuotes(now, quotes); owed == 0 {
		n.alarm.clear(sentAt, n.alarm.answeredBy(cleared))
		for _, h := range n.gaps.hearsays {
			if h.via == f.peer {
				h.owners &^= cleared.owners
			}
		}
	}
	if t := &n.lateness; owed == 0 && raised.owners == 0 && t.via == 0 && t.warnedAt <= sentAt {
		t.owners = 0
	}
	if settled, late := head&1 != 0, head&32 != 0; owed == 0 && settled && !late && n.lateness.far == f.peer {
		n.lateness.endedAt = now
	}
	for lot := range raised.owners.each {
		if heed {
			n.alarm.take(now, lot, raised.at[lot])
		}
	}
	if oneWay != nil && owed == 0 {
		n.oneWay.clear(sentAt, n.oneWay.answeredBy(oneWay.cleared))
	}
	if oneWay != nil { // no quotes stand in for it, so it is always heeded
		n.oneWay.take(now, oneWay)
	}
	if heed && raised.owners != 0 {
		n.carryQuotes(now, f.peer, quotes)
	} else {
		n.hearFarQuotes(now, f, quotes, heed)
	}
	n.planTelling(now)
	return FarState{Settled: head&1 != 0, Surer: head>>6 < n.ages.count}
}

// hearFarQuotes holds quotes against this catalog, since they have come with no alarm that counts here.
func (n *News) hearFarQuotes(now time.Duration, f *FarEnd, quotes []quote, heed bool) {
	for _, q := range quotes {
		if q.peer != n.self && !n.Links.Linked(n.self, q.peer) {
			n.noteQuote(now, f.peer, q, heed && n.isCarried(q.peer))
		}
	}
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
