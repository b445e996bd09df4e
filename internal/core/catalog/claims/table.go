package claims

import (
	"math/rand/v2"
	"slices"
	"time"

	"example.com/cairn/internal/model/item"
	"example.com/cairn/internal/model/wire"
)

const (
	maxClaims = 256
	// maxWords bounds the words that wait on one claim.
	maxWords = 4
	// grace is how long a device has to answer a claim that is ripe for a teller with other news.
	grace = 6 * time.Second
)

// Table has the claims that a device knows of.
type Table struct {
	// Beyond bounds the owners in which another device's catalog had, at some time or later, what this one lacks now.
	Beyond func(of item.DeviceID, at time.Duration) Owners
	Rand   *rand.Rand
	// Tellings is how often a change has to be told to cross the worst link.
	Tellings int
	// Jammed says that talk fills the air. One claim then stands for all that cast the same doubt.
	Jammed bool

	entries []*entry
	toldAt  time.Duration // by radio,
	casting []Claim       // and those that then cast doubt
}

// entry is a claim, and what does not travel with it.
type entry struct {
	Claim
	until         time.Duration // it lapses then,
	ends          bool          // or ends, if this device has renewed it
	whole         bool          // this device has made it, of all that its subject then had
	pressed       bool          // this device has made it
	sparedTooSoon bool          // see Spare
	// Until anybody has renewed it, its maker ends it at this time, or 0. Otherwise a subject that has left and comes back would ripen it.
	untilPressed time.Duration

	teller item.DeviceID // the last to tell it as open
	words  []word
	heir   *entry // a later one that casts all its doubt

	changedAt, airedAt time.Duration
	toldOf             time.Duration // the last renewal that counted as a change
	owed               int           // tellings by radio
	toldRipe           bool          // it cast doubt at the last telling, and that only shrinks
	pressing           bool          // which should not wait for a beacon
}

// word is a teller's that it lacks less. That holds here for the owners in which the teller then had nothing more.
type word struct {
	teller   item.DeviceID
	at       time.Duration
	lacking  Owners
	followed bool
}

func (e *entry) stands(now time.Duration) bool { return now < e.until && e.IsOpen() }

// leads reports whether it stands, and no other does so in its place.
func (e *entry) leads(now time.Duration) bool { return e.stands(now) && e.heir == nil }

func (t *Table) changed(now time.Duration, e *entry, pressing bool) {
	e.changedAt, e.toldOf = now, e.Renewed
	e.owed, e.pressing = max(t.Tellings, leastTellings), pressing || e.pressing && e.owed > 0
}

// add makes room if it must. A table that is full of doubt doubts all.
func (t *Table) add(now time.Duration, c Claim, until time.Duration) *entry {
	if len(t.entries) >= maxClaims {
		at := slices.IndexFunc(t.entries, func(e *entry) bool { return !e.leads(now) })
		if at < 0 && c.Ripe {
			at = slices.IndexFunc(t.entries, func(e *entry) bool { return !e.Ripe })
		}
		if all := Alarm(c.Renewed, allLots, item.MaxVersion); at >= 0 {
			t.entries = slices.Delete(t.entries, at, at+1)
		} else if !c.Ripe || c.Subject != Nobody || c.ID != all.ID {
			if c.Ripe {
				t.Raise(now, all)
			}
			return &entry{Claim: c}
		}
	}
	e := &entry{Claim: c, until: until, airedAt: now}
	t.entries = append(t.entries, e)
	t.changed(now, e, c.Ripe)
	return e
}

// Teller is a neighbour or a far end that has told claims.
type Teller struct {
	ID item.DeviceID
	At time.Duration
	// Alike says that this device lacks whatever the teller does. Otherwise a claim may be about news that it has,
	// and counts from MetAt at the earliest.
	Alike bool
	MetAt time.Duration
	// Reaches says that its frames reach all whom this device's would, and Hears that an answer may be of use to it.
	Reaches, Hears bool
}

// Raise takes an alarm from this device itself.
func (t *Table) Raise(now time.Duration, c Claim) { t.Hear(now, Teller{At: now, Alike: true}, c) }

// Hear takes a claim. This device is first taken to lack what its teller does. What that has besides is a matter for their own gap.
func (t *Table) Hear(now time.Duration, from Teller, told Claim) {
	at := slices.IndexFunc(t.entries, func(e *entry) bool { return e.Subject == told.Subject && e.ID == told.ID })
	alike := from.Alike || told.OneWay || told.Subject == Nobody
	if at < 0 {
		if told.IsOpen() && now <= told.Renewed+maxRenewalAge {
			if !alike {
				told.First = max(told.First, from.MetAt, now-DoubtAfter+grace)
				told.Ripe = false
			}
			e := t.add(now, told, told.lapsesAt(now))
			t.narrow(now, e)
			t.settle(now, e, from, &told)
		}
		return
	}
	e := t.entries[at]
	if e.Below = min(e.Below, told.Below); alike {
		e.First = min(e.First, told.First)
	}
	if told.IsOpen() {
		t.spare(now, e, told.Spares)
		t.renew(now, e, told.Renewed, told.Ripe && (alike || now >= e.First+DoubtAfter), max(e.until, told.lapsesAt(now)), false)
	}
	switch {
	case !e.stands(now):
	case told.Ended && told.Renewed+sameRenewal > e.Renewed && (told.Lacking.Covers(e.Lacking) || told.Lacking.IsEmpty()):
		t.end(now, e)
	case !told.Lacking.Covers(e.Lacking):
		e.note(word{teller: from.ID, at: from.At, lacking: told.Lacking})
		t.narrow(now, e)
	}
	t.settle(now, e, from, &told)
}

// note keeps the earlier of two like words, since a device that is always a little behind can never use the latest.
func (e *entry) note(w word) {
	known := slices.ContainsFunc(e.words, func(old word) bool {
		return old.teller == w.teller && w.lacking.Covers(old.lacking)
	})
	if known {
		return
	}
	if len(e.words) == maxWords {
		at := max(slices.IndexFunc(e.words, func(old word) bool { return !old.followed }), 0)
		e.words = slices.Delete(e.words, at, at+1)
	}
	e.words = append(e.words, w)
}

// renew takes a sign that the subject is still there.
func (t *Table) renew(now time.Duration, e *entry, at time.Duration, ripe bool, until time.Duration, ends bool) {
	ripens := ripe && !e.Ripe && (e.stands(now) || at > e.Renewed)
	if at < e.Renewed+sameRenewal && !ripens {
		return
	}
	revived := e.Ended || now >= e.until
	e.untilPressed = 0
	e.Renewed, e.Ripe, e.Ended, e.until, e.ends = max(e.Renewed, at), e.Ripe || ripe, false, until, ends
	if e.leads(now) && (e.Ripe || revived || e.Renewed >= e.toldOf+2*sameRenewal) {
		t.changed(now, e, e.Ripe)
	}
}

// narrow applies all that is known of the subject's catalog, and of those of the tellers.
func (t *Table) narrow(now time.Duration, e *entry) {
	if !e.stands(now) || e.Subject == Nobody {
		return
	}
	lacking := e.Lacking.And(t.Beyond(e.Subject, e.AsOf))
	for _, w := range e.words {
		lacking = lacking.And(w.lacking.Or(t.Beyond(w.teller, w.at)))
	}
	if h := e.heir; h != nil {
		lacking, e.Ended = lacking.And(h.Lacking), h.Ended && h.Renewed >= e.Renewed
	}
	e.words = slices.DeleteFunc(e.words, func(w word) bool { return w.lacking.Covers(lacking) })
	if !lacking.Equal(e.Lacking) {
		if e.Lacking = lacking; e.heir == nil {
			t.changed(now, e, e.Ripe)
		}
	}
}

func (t *Table) end(now time.Duration, e *entry) {
	e.Ended, e.words = true, nil
	t.changed(now, e, e.Ripe)
}

// Review narrows, ends and forgets claims. It is called about once a second, before the gaps are pressed.
func (t *Table) Review(now time.Duration) {
	t.entries = slices.DeleteFunc(t.entries, func(e *entry) bool { return now > max(e.until, e.Renewed+maxRenewalAge+RenewEvery) })
	for _, e := range slices.Backward(t.entries) { // heirs come later
		if t.narrow(now, e); e.IsOpen() && (now >= e.until && e.ends || e.leads(now) && e.untilPressed != 0 && now >= e.untilPressed) {
			t.end(now, e)
		}
	}
	for _, e := range t.entries {
		if e.heir != nil && e.heir.stands(now) || !e.stands(now) || e.Subject == Nobody {
			continue
		}
		e.heir = nil
		for _, h := range t.entries {
			if h.Subject == e.Subject && h.Ripe && h.AsOf > e.AsOf && h.leads(now) && h.OneWay == e.OneWay && h.Below >= e.Below && h.Lacking.Covers(e.Lacking) && e.Spares.Covers(h.Spares) {
				e.heir, e.ends = h, false
			}
		}
	}
}

// End ends the claims on a subject, since others now stand for them.
func (t *Table) End(now time.Duration, subject item.DeviceID) {
	for _, e := range t.entries {
		if e.Subject == subject && now < e.until && !e.Ended {
			e.Renewed = now // so that it outranks all that are about
			t.end(now, e)
		}
	}
}

// Resume follows a pause, which has shown the end of nothing. The claims then stand as if they had just been heard.
func (t *Table) Resume(now time.Duration) {
	for _, e := range t.entries {
		if now < e.Renewed+maxAge {
			e.until, e.ends, e.untilPressed = now+Lasts, false, 0
		}
	}
}

// Open returns the claims that stand, but for those that a later one stands for.
func (t *Table) Open(now time.Duration) (open []Claim) {
	for _, e := range t.entries {
		if e.leads(now) {
			open = append(open, e.Claim)
		}
	}
	return open
}

// Names reports whether any claim stands that is on a subject, or whose news that has got.
func (t *Table) Names(now time.Duration, subject item.DeviceID) bool {
	return slices.ContainsFunc(t.entries, func(e *entry) bool { return e.stands(now) && (e.Subject == subject || e.isHeldBy(subject)) })
}

// HasAnyOn reports whether there has lately been a claim on one of some subjects, even if this device lacks nothing of it.
func (t *Table) HasAnyOn(chosen func(subject item.DeviceID) bool) bool {
	return slices.ContainsFunc(t.entries, func(e *entry) bool { return chosen(e.Subject) })
}

// Bound is Beyond as far as this device's own claims on a subject have been answered.
func (t *Table) Bound(subject item.DeviceID, at time.Duration) Owners {
	bound := All()
	for _, e := range t.entries {
		if e.whole && e.Subject == subject && e.AsOf >= at {
			bound = bound.And(e.Lacking)
		}
	}
	return bound
}

// ClearedAt returns the last time for which that is empty.
func (t *Table) ClearedAt(subject item.DeviceID) time.Duration {
	at := wire.LongAgo
	for _, e := range t.entries {
		if e.whole && e.Subject == subject && e.Lacking.IsEmpty() {
			at = max(at, e.AsOf)
		}
	}
	return at
}
