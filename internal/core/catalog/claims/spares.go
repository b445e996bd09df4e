package claims

import (
	"math"
	"slices"
	"time"

	"example.com/cairn/internal/model/item"
	"example.com/cairn/internal/model/wire"
)

// A base knows of which sites an island can have news that it lacks itself (package sites). The claims that come from there spare all others.
// What a claim spares only grows, and to lose it on the way only widens the doubt. journal/doubt-by-site.md has the reasons.

const (
	// SparesRoom is the most that WriteSpares takes.
	SparesRoom = 88
	// maxSites is how many sites a set names one by one.
	maxSites = 4
	// groupBytes is the most that one set takes, with the bits of its claims.
	groupBytes = 1 + LotCount/8 + maxSites*ownerBytes + 10
)

// Sites is a set of home sites, by their SiteID.
type Sites = Owners

// SiteID names a device's home site. Having none counts as one more site.
func SiteID(device string) item.DeviceID { return item.IDOf(item.HomeOf(device)) }

// Sparing returns an alarm that spares some sites. It is another alarm, since any number of devices may raise the one that spares none.
func (c Claim) Sparing(sites Sites) Claim {
	if c.Spares = sites; !sites.IsEmpty() {
		id := item.Scramble(uint64(c.ID)<<LotCount | uint64(sites.lots))
		for _, site := range sites.list {
			id = item.Scramble(id + uint64(site))
		}
		c.ID = ID(id)
	}
	return c
}

// Spare has the chosen claims spare these sites. Word against a site may still be on its way, for as long as the newest of a claim's news
// is not overdue. If it comes, others have been told that the site is spared, so an alarm casts the claim's doubt on it.
func (t *Table) Spare(now time.Duration, sites Sites, chosen func(*Claim) bool) {
	var alarms []Claim
	for _, e := range t.entries {
		if e.Subject == Nobody || !e.stands(now) || !chosen(&e.Claim) {
			continue
		}
		t.spare(now, e, sites)
		if e.sparedTooSoon = !sites.Covers(e.Spares) && (e.sparedTooSoon || now < e.AsOf+DoubtAfter-span); e.sparedTooSoon && e.Ripe && e.leads(now) {
			alarm := Alarm(e.Renewed, e.Lacking.Lots(), e.Below)
			alarm.ID, alarm.Lacking = alarm.ID^e.ID, e.Lacking
			alarms = append(alarms, alarm.Sparing(sites.Or(e.Spares.Not())))
		}
	}
	for _, alarm := range alarms {
		t.Raise(now, alarm)
	}
}

func (t *Table) spare(now time.Duration, e *entry, sites Sites) {
	if e.Spares.Covers(sites) {
		return
	}
	if e.Spares = e.Spares.Or(sites); e.leads(now) {
		t.changed(now, e, e.Ripe)
	}
}

// WriteSpares returns what some claims spare, or nil if that is nothing. Those that spare the same share an entry, and so do all for which there is no room.
func WriteSpares(list []Claim) (w wire.Writer) {
	type group struct {
		about  Sites
		claims uint64
	}
	var groups []group
	for at, c := range list[:min(len(list), 64)] {
		if c.Spares.IsEmpty() || !c.IsOpen() {
			continue
		}
		about := c.Spares.Not()
		same := slices.IndexFunc(groups, func(g group) bool { return g.about.Equal(about) })
		if same < 0 {
			same, groups = len(groups), append(groups, group{about: about})
		}
		groups[same].claims |= 1 << at
	}
	for at, g := range groups {
		isLast := len(w)+2*groupBytes > SparesRoom
		if isLast {
			for _, rest := range groups[at+1:] {
				g = group{g.about.Or(rest.about), g.claims | rest.claims}
			}
		}
		g.about.Within(maxSites).Write(&w)
		if w.Uint(g.claims); isLast {
			break
		}
	}
	return w
}

// ReadSpares takes that for the same claims.
func ReadSpares(list []Claim, r *wire.Reader) {
	for r.More() {
		about, claims := ReadOwners(r), r.Uint(math.MaxUint64)
		for at := range list {
			if r.OK() && claims>>at&1 != 0 {
				list[at].Spares = about.Not()
			}
		}
	}
}
