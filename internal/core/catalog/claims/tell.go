package claims

import (
	"cmp"
	"slices"
	"time"

	"example.com/cairn/internal/model/item"
	"example.com/cairn/internal/model/wire"
)

// A claim that casts doubt is in every state, and so are a device's own, as far as there is room. Any other is told only when it has changed, or a neighbour knows less of it.

const (
	leastTellings, fewClaims = 2, 3
	// MaxListed is how many owners a claim names one by one as it travels.
	MaxListed = 48
	// Room leaves a state room for calls, a tally and a quote.
	Room = 500
)

// settle decides what a claim that has just been heard leaves to be told.
func (t *Table) settle(now time.Duration, e *entry, from Teller, told *Claim) {
	if told.IsOpen() {
		e.teller = from.ID
	}
	switch mine := e.Lacking.Within(MaxListed); {
	case told.IsOpen() && (e.Ended || !mine.Covers(told.Lacking)):
		if from.Hears {
			t.changed(now, e, told.Ripe && from.Alike)
		} else if !e.IsOpen() && e.changedAt == now {
			e.owed = 0
		}
	case (from.Reaches || t.Jammed) && from.ID != e.Subject && told.Ended == e.Ended && mine.Equal(told.Lacking) && (!e.IsOpen() || told.Ripe == e.Ripe && told.Spares.Covers(e.Spares) && told.Renewed+sameRenewal > e.Renewed):
		e.owed, e.airedAt = 0, now
	}
}

// Pressing reports whether something has to be told that should not wait for a beacon. A new doubt never waits, but many renewals share a state.
func (t *Table) Pressing(now time.Duration) bool {
	if !slices.ContainsFunc(t.entries, func(e *entry) bool { return e.pressing && e.owed > 0 }) {
		return false
	}
	casting := 0
	for _, e := range t.entries {
		if e.Ripe && e.leads(now) {
			if casting++; !e.toldRipe && !t.hasTold(&e.Claim) {
				return true
			}
		}
	}
	if t.Jammed {
		return now >= t.toldAt+Lasts/2
	}
	return casting <= fewClaims || now >= t.toldAt+RenewEvery/2
}

// hasTold reports whether the last telling has cast all of a claim's doubt.
func (t *Table) hasTold(c *Claim) bool {
	left := c.Lacking
	for _, told := range t.casting {
		if !c.Spares.Covers(told.Spares) {
			continue
		}
		if left = left.Without(told.Lacking); left.IsEmpty() {
			return true
		}
	}
	return false
}

// PressingSince is Pressing for a link that was last told at a time.
func (t *Table) PressingSince(at time.Duration) bool {
	return slices.ContainsFunc(t.entries, func(e *entry) bool { return e.Ripe && e.changedAt >= at })
}

// Tell returns the claims that are due by radio, as far as they fit so many bytes, and counts them as told.
// Nobody can answer doubt of all, so they take up to Room before it comes to that.
func (t *Table) Tell(now time.Duration, room int) []Claim {
	due := func(e *entry) bool { return e.owed > 0 || e.pressed && e.leads(now) }
	told, folded := t.fit(now, now-Lasts/2, room, due)
	if folded {
		told, _ = t.fit(now, now-Lasts/2, max(room, Room), due)
	}
	t.toldAt, t.casting = now, t.casting[:0]
	for _, e := range t.entries {
		if e.toldRipe = e.Ripe && e.leads(now); e.toldRipe {
			t.casting = append(t.casting, e.Claim)
		}
		fitted := slices.ContainsFunc(told, func(c Claim) bool { return c.ID == e.ID && c.Subject == e.Subject })
		if fitted {
			e.airedAt = now
		}
		if fitted || e.pressing {
			e.owed = max(e.owed-1, 0)
		}
	}
	return told
}

// TellSince is Tell for a link, which loses nothing, and was last told at a time.
func (t *Table) TellSince(now, at time.Duration, room int) []Claim {
	told, _ := t.fit(now, wire.Never, room, func(e *entry) bool { return e.changedAt >= at })
	return told
}

// fit names owners by their lots if that is what it takes, and then lets claims take turns.
// A doubt that has had none since a time is told as doubt of all.
func (t *Table) fit(now, since time.Duration, room int, due func(*entry) bool) (told []Claim, folded bool) {
	var list []*entry
	casting := 0
	for _, e := range t.entries {
		if casts := e.Ripe && e.leads(now); now <= e.Renewed+maxRenewalAge && (casts || due(e) && (now < e.until || !e.IsOpen())) {
			if list = append(list, e); casts {
				casting++
			}
		}
	}
	rank := func(e *entry) int {
		switch {
		case e.Ripe && e.leads(now):
			return 0
		case !e.IsOpen():
			return 1
		}
		return 2
	}
	slices.SortStableFunc(list, func(a, b *entry) int { return cmp.Or(rank(a)-rank(b), cmp.Compare(a.airedAt, b.airedAt)) })
	var w wire.Writer
	for at, e := range list {
		c := e.Claim
		// Each that has yet to come keeps its place, and the last one that of the alarm.
		spare := room - len(w) - (max(casting-at, 1)+1)*leastBytes
		c.Lacking = c.Lacking.Within(min(MaxListed, max(spare, 0)/ownerBytes))
		before := len(w)
		if c.Write(now, &w); len(w) <= room-leastBytes && (at < casting || c.Lacking.Equal(e.Lacking.Within(MaxListed))) {
			told = append(told, c)
		} else if w = w[:before]; at < casting && e.airedAt < since {
			latest := slices.MaxFunc(list[at:casting], func(a, b *entry) int { return cmp.Compare(a.Renewed, b.Renewed) })
			spares := All()
			for _, rest := range list[at:casting] {
				spares = spares.And(rest.Spares)
			}
			return append(told, Alarm(latest.Renewed, allLots, item.MaxVersion).Sparing(spares)), true
		}
	}
	return told, false
}
