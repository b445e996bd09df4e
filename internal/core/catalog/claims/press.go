package claims

import (
	"slices"
	"time"

	"example.com/cairn/internal/model/item"
)

const (
	// slack is how far the times of one claim may differ between devices.
	slack = 2 * time.Second
	// inFlightFor is how long late news may take over one more hop before it gets a claim there.
	inFlightFor = 3 * time.Second
	// A claim that nobody has renewed ends pressLasts after its maker's gap. By then any other that hears its subject has renewed it.
	pressLasts = 2 * RenewEvery
)

// Gap is what a device knows at first hand of a catalog that it does not include.
type Gap struct {
	Peer    item.DeviceID
	From    time.Duration // whatever is lacking has got there since
	HeardAt time.Duration // its last state
	Late    []Late
	// Below, for a peer that hears no question, returns the highest version that it can have had at a time.
	Below func(at time.Duration) item.Version
	// Divide, unless nil, returns some sites of which the peer had at a time no news of these owners, but for a few.
	Divide func(at time.Duration, owners Owners) (spares Sites, but Owners)
}

// Late says that a catalog had news at a time, which had been in the island since an earlier one.
type Late struct{ Since, At time.Duration }

// Press makes the claims on a gap that no other device has made.
// It reports whether they are to be renewed.
func (t *Table) Press(now time.Duration, g Gap) bool {
	for _, e := range t.entries {
		if e.Subject == g.Peer && e.untilPressed != 0 {
			e.untilPressed = now + pressLasts
		}
	}
	if t.Jammed && t.isOutranked(now, g) {
		return false
	}
	for first := max(g.From, now-DoubtAfter); now > first+MakeAfter; {
		asOf := min(first+span, g.HeardAt)
		if e := t.covering(now, g, first, min(first+time.Second, g.HeardAt-slack)); e != nil {
			asOf = e.AsOf
		} else if e := t.make(now, g, first, asOf); e != nil {
			e.whole = true
		}
		if asOf >= g.HeardAt-slack {
			break
		}
		first = asOf
	}
	for _, late := range g.Late {
		t.pressLate(now, g, late)
	}
	return true
}

// isOutranked reports whether claims on other subjects cast a gap's doubt no later. Of those that are claimed already, the lowest stays.
func (t *Table) isOutranked(now time.Duration, g Gap) bool {
	first, named := max(g.From, now-DoubtAfter), t.Names(now, g.Peer)
	asOf, below := min(first+span, g.HeardAt), item.MaxVersion
	if g.Below != nil {
		below = g.Below(asOf)
	}
	left := t.Beyond(g.Peer, asOf)
	for _, e := range t.entries {
		timely := e.First <= first+slack && now < e.Renewed+Lasts/2 && (e.Ripe || now < first+DoubtAfter)
		if (e.Subject < g.Peer || e.Subject > g.Peer && !named) && e.leads(now) && !e.isHeldBy(g.Peer) && timely && e.Below >= below && e.Spares.IsEmpty() {
			if left = left.Without(e.Lacking); left.IsEmpty() {
				return true
			}
		}
	}
	return false
}

func (t *Table) pressLate(now time.Duration, g Gap, late Late) {
	since := max(late.Since, now-DoubtAfter)
	if now <= since+MakeAfter || now < late.At+inFlightFor {
		return
	}
	if t.covering(now, g, since, late.At-ageUnit) != nil {
		return
	}
	// Where the gap is as old by its own clock, late news may keep coming. One claim then takes in all of a span.
	if g.From <= since+slack {
		if late.At = max(late.At, g.HeardAt); t.covering(now, g, since, now-span) != nil {
			return
		}
	}
	t.make(now, g, since, late.At)
}

// covering returns the furthest claim that dates the news at a peer back to first, and reaches asOf.
func (t *Table) covering(now time.Duration, g Gap, first, asOf time.Duration) (best *entry) {
	for _, e := range t.entries {
		counts := e.stands(now) || e.pressed && e.Lacking.IsEmpty()
		if e.Subject == g.Peer && (e.OneWay || g.Below == nil) && counts && e.First <= first+slack && e.AsOf >= asOf && (best == nil || e.AsOf > best.AsOf) &&
			(e.pressed || e.Spares.IsEmpty() && e.Lacking.Covers(t.Beyond(g.Peer, e.AsOf))) {
			best = e
		}
	}
	return best
}

func (t *Table) make(now time.Duration, g Gap, first, asOf time.Duration) *entry {
	c := Claim{Subject: g.Peer, First: first, AsOf: asOf, Lacking: t.Beyond(g.Peer, asOf), Below: item.MaxVersion, Renewed: now - RenewEvery}
	if c.Lacking.IsEmpty() {
		return nil
	}
	if c.ID, c.OneWay = ID(t.Rand.Uint32())&^renamedBit, g.Below != nil; c.OneWay {
		c.Below, c.Renewed = g.Below(asOf), min(c.Renewed, g.HeardAt)
	}
	if g.Divide != nil {
		few := c
		if c.Spares, few.Lacking = g.Divide(asOf, c.Lacking); !few.Lacking.IsEmpty() {
			few.ID = ID(t.Rand.Uint32()) &^ renamedBit
			t.addOwn(now, few)
		}
	}
	return t.addOwn(now, c)
}

func (t *Table) addOwn(now time.Duration, c Claim) *entry {
	e := t.add(now, c, c.lapsesAt(now))
	if e.pressed = true; !c.OneWay {
		e.untilPressed = now + pressLasts
	}
	return e
}

// Renew says that a subject is still in the island. Unless it is said again within lasts, by any device, the claims on it end.
// Those whose news it has got stay too. So a claim follows its news from hop to hop, and those who have answered it are not asked again.
func (t *Table) Renew(now time.Duration, subject item.DeviceID, lasts time.Duration) {
	for _, e := range t.entries {
		switch ripe := now >= e.First+DoubtAfter; {
		case !e.leads(now) || e.Subject != subject && !e.follow(now, subject):
		case e.OneWay:
			t.renew(now, e, now, ripe, now+Lasts, false)
		case e.Subject != subject: // whoever still hears the subject itself renews it before this device would end it
			t.renew(now, e, now, ripe, now+max(lasts, RenewEvery*3/2), true)
		default:
			t.renew(now, e, now, ripe, now+lasts, true)
		}
	}
}

// RenewOneWay is Renew for a subject that hears no call. Nothing shows that it has left, so the claims on it only lapse.
func (t *Table) RenewOneWay(now time.Duration, subject item.DeviceID, below func(at time.Duration) item.Version) {
	for _, e := range t.entries {
		if e.Subject == subject && e.OneWay && e.leads(now) {
			e.Below = min(e.Below, below(e.AsOf))
			t.renew(now, e, now, now >= e.First+DoubtAfter, now+Lasts, false)
		}
	}
}

// isHeldBy reports whether a teller has said that it has news of the claim, which may not have got here.
func (e *entry) isHeldBy(teller item.DeviceID) bool {
	return slices.ContainsFunc(e.words, func(w word) bool { return w.teller == teller })
}

// follow reports whether that news has had the time to come. The teller then stands for the subject, so its word is kept.
func (e *entry) follow(now time.Duration, teller item.DeviceID) bool {
	at := slices.IndexFunc(e.words, func(w word) bool { return w.teller == teller && now >= w.at+inFlightFor })
	if at >= 0 {
		e.words[at].followed = true
	}
	return at >= 0
}

// Hold renews the claims whose news a teller has got, though it is no subject for a claim of its own. It reports whether there are any.
func (t *Table) Hold(now time.Duration, teller item.DeviceID) (any bool) {
	for _, e := range t.entries {
		if !e.leads(now) {
			continue
		}
		if any = any || e.teller == teller && now > e.First+MakeAfter+span; e.isHeldBy(teller) {
			t.renew(now, e, now, now >= e.First+DoubtAfter, now+Lasts, false)
		}
	}
	return any
}
