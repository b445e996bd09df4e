package core

import (
	"iter"
	"slices"
	"strings"
	"time"

	"example.com/cairn/internal/core/catalog/sites"
	"example.com/cairn/internal/core/transport/exchange"
	"example.com/cairn/internal/model/item"
	"example.com/cairn/internal/model/sparse"
	"example.com/cairn/internal/model/wire"
	"example.com/cairn/internal/storage/store"
)

// followEvery is how often the device looks whether to ask what is new at other sites in its plans, and among its own items
// if it is away from home. Every second look asks, which is before the last answer has lapsed.
const followEvery = 7 * time.Second

// baseHeardFor spans the time that word of a base takes over a few hops.
const baseHeardFor = 30 * time.Second

// abroad is the node's side of the items whose news does not come to its site unasked.
type abroad struct {
	*sites.Sites
	unsettled []store.Index // held, deleted or urgent, and without an answer
	among     sparse.Set    // the same
	withheld  sparse.Set    // when they were last looked at. A better age must not have one served before that is reported
	followAt  time.Duration
	bases     []item.DeviceID // that have been heard of
	basesDue  time.Duration
	hasOwn    bool // since the start, the catalog has had all that the bases know of this device's items
}

func (n *Node) assembleSites() {
	n.sites.Sites = sites.New(sites.Config{
		Device: n.config.Identity.Device, Run: n.radio.cipher.Session(), Store: n.store, Links: n.links, Host: sitesHost{n}, Rand: n.rand, Count: n.count,
	}, n.now)
	if item.HomeOf(n.config.Identity.Device) != "" {
		n.touchUnread()
	}
}

// touchUnread has the items looked at that count without a body.
func (n *Node) touchUnread() {
	for i := range store.Index(n.store.Len()) {
		if n.store.Entry(i).Deleted || item.IsUrgent(n.store.Type(i)) {
			n.holdings.touch(i)
		}
	}
}

// unanswered reports whether a base may have had a successor of an item's version for a minute, and not have told of it.
func (n *Node) unanswered(i store.Index) bool {
	return n.sites.Unanswered(i) && (!n.isYoung(i, vouchedFor) || n.sites.withheld.Has(int(i)))
}

// isYoung reports whether running clocks show an item's version to be no older than that. A successor is younger still.
func (n *Node) isYoung(i store.Index, age time.Duration) bool {
	e := n.store.Entry(i)
	return n.store.Guess(i) == store.Measured && n.now <= e.SavedAt-n.store.Blur(i, e.Version)+age
}

// staysUnsettled is true of a retired copy too, since a deletion must erase that, of a deletion, which is served like a copy,
// and of an urgent item, which is shown without being read. Part of the picture needs no answer to be served, but is a stray without one.
func (n *Node) staysUnsettled(i store.Index) bool {
	_, holds := n.store.Held(i)
	return (holds || n.store.Entry(i).Deleted || item.IsUrgent(n.store.Type(i))) && n.sites.Unanswered(i) || n.sites.IsStray(i) && n.sites.Abroad(n.store.Owner(i))
}

func (n *Node) watchAbroad(touched []store.Index) {
	a := &n.sites
	for _, i := range touched {
		if _, holds := n.store.Held(i); holds {
			n.news.Unstow(n.now, i, true)
		}
		if a.NoteHeld(n.now, i); !a.Fed() {
			continue
		}
		withheld := a.Unanswered(i) && !n.isYoung(i, vouchedFor)
		a.withheld.Put(int(i), withheld)
		if held, _ := n.store.Held(i); withheld && held.Role == store.Copy && held.Since <= n.startedAt && n.holdsCurrent(i) {
			n.canServe(i) // which drops a copy that a power loss has torn, or it would later be offered anew
		}
		if !a.among.Has(int(i)) && n.staysUnsettled(i) {
			a.among.Put(int(i), true)
			a.unsettled = append(a.unsettled, i)
		}
	}
}

// tickSites asks about the copies that are here, so that they can be served and sent, and withdraws those that have become too old to go without.
func (n *Node) tickSites() {
	a := &n.sites
	a.Tick(n.now)
	a.unsettled = slices.DeleteFunc(a.unsettled, func(i store.Index) bool {
		stays := n.staysUnsettled(i)
		if !stays || n.isYoung(i, vouchedFor+pausedAfter) {
			n.holdings.touch(i)
		}
		if a.among.Put(int(i), stays); stays {
			a.Ask(n.now, i, false)
		}
		return !stays
	})
	if a.hasOwn = a.hasOwn && n.news.Level(); a.Fed() {
		n.followAbroad()
	}
}

func (n *Node) followAbroad() {
	a, own := &n.sites, scopeOf(Selection{Owner: n.config.Identity.Device}.Canonical())
	if n.now >= a.followAt {
		a.followAt = n.now + followEvery
		a.List(n.now, own)
		for _, p := range n.plans.book.Plans() {
			a.List(n.now, scopeOf(p.Selection))
		}
	}
	a.hasOwn = a.hasOwn || !n.coverage(own).Behind()
}

// knowsOwnAbroad reports whether a base can know no version of an own item that the catalog lacks. If it may, it is asked.
// At another site the neighbours cannot tell what an old or empty disk has forgotten.
func (n *Node) knowsOwnAbroad(key item.Key) bool {
	a, self := &n.sites, n.config.Identity.Device
	if a.hasOwn || !a.Abroad(self) {
		return true
	}
	if reach := a.Reach(n.now, scopeOf(Selection{Owner: self}.Canonical())); reach == ReachWhole || reach == ReachApart {
		return true
	}
	i, known := n.store.Find(key)
	if !known || !n.store.IsNews(i) {
		return a.Absent(n.now, self, key)
	}
	a.Ask(n.now, i, true)
	return !a.Unanswered(i)
}

// askToPassOn follows a body that has come. It may be for others and not be stored, and they get it only once it is answered for.
func (n *Node) askToPassOn(i store.Index) {
	if n.sites.Unanswered(i) {
		n.sites.Ask(n.now, i, n.uplinks.Awaits(i))
	}
}

// askAbroad seeks the base's answer for a read, and reports whether that is all that it lacks. One that also lacks the body asks only once
// that is in sight, since its want tells the base as much, and most such reads of a busy site miss anyway.
func (n *Node) askAbroad(w *waiter, i store.Index, known bool, passing *item.Sealed) (awaits bool) {
	switch {
	case !n.sites.Filters(w.Owner, w.Name):
		return false
	case !known:
		return !n.sites.Absent(n.now, w.Owner, w.key)
	case !n.sites.Unanswered(i):
		return false
	case passing != nil: // the cache may have no room for it
		w.disk.passing, awaits = passing, true
	case n.holdsCurrent(i) || w.disk.passing != nil && w.disk.passing.Version == n.store.Entry(i).Version || n.store.Entry(i).Deleted || n.store.Entry(i).Version < w.Min:
		awaits = true
	case w.Wait == 0 || !n.isInSight(i):
		return false
	}
	n.sites.Ask(n.now, i, true)
	return awaits
}

// isInSight reports whether an item's body may be here before a question could be answered. A holder sends its answer along, but a route's relays do not.
func (n *Node) isInSight(i store.Index) bool {
	return !n.exchange.InReach(i) && !n.exchange.Guided(n.now, i) && n.exchange.Outlook(n.now, i) >= exchange.Searching
}

func (n *Node) awaitBase(w *waiter, hopeful bool) {
	if w.due = min(n.now+outlookPoll, w.deadline); !hopeful {
		n.refuseWith(w, CatchingUp, "It is another site's item, and the base has not said in time which version is the latest.")
	}
}

// detailAbroad says that an unknown item may exist at a site that nobody can ask.
func (n *Node) detailAbroad(w *waiter, known bool) string {
	if home := item.HomeOf(n.config.Identity.Device); known || n.sites.Fed() || home == "" || item.AtHome(w.Owner, home) {
		return ""
	}
	return "Its owner is of another site, and no link to the base is in reach. So it may exist there."
}

// sitesHost lends the rest of the node to its sites.
type sitesHost struct{ *Node }

func (n sitesHost) Reaches(id item.DeviceID) bool { return n.uplinks.Reaches(id) }

func (n sitesHost) Owe(site string, i store.Index, named bool) { n.uplinks.Owe(site, i, named) }

func (n sitesHost) Behind() bool { return n.behind() }

func (n sitesHost) HearsBase() bool {
	a := &n.sites
	if n.now >= a.basesDue { // there may be word of thousands of devices
		a.bases, a.basesDue = nil, n.now+followEvery
		for id := range n.presence.Heard() {
			if item.IsBase(n.presence.Name(id)) {
				a.bases = append(a.bases, id)
			}
		}
	}
	return slices.ContainsFunc(a.bases, func(id item.DeviceID) bool {
		last, _, _, _ := n.presence.Word(id)
		return n.uplinks.Reaches(id) && item.HomeOf(n.config.Identity.Device) == "" || n.presence.Near(id) && n.now < last+baseHeardFor
	})
}

func (n sitesHost) Lags(site string) bool { return n.uplinks.Lags(n.now, site) }

func (n sitesHost) FeedsChanged() {
	n.sites.followAt = wire.LongAgo
	n.touchUnread()
	for b := range n.store.Bodies() {
		n.holdings.touch(b.Index)
	}
}

func (n sitesHost) IsReliedOn() bool { return n.news.IsReliedOn(n.now) }

// Arrived stows nothing on a device with links, whose far ends count on what they have told it.
func (n sitesHost) Arrived(needless, needed []store.Index) {
	for _, i := range needed {
		n.news.Unstow(n.now, i, false)
	}
	if links := n.config.Links; len(needless) == 0 || links.Dials > 0 || links.Listens || n.uplinks.Working() {
		return
	}
	var used sparse.Set
	for b := range n.store.Bodies() {
		used.Put(int(b.Index), true)
	}
	needless = slices.DeleteFunc(needless, func(i store.Index) bool {
		e := n.store.Entry(i)
		return used.Has(int(i)) || e.OwnerID == n.self || n.cache.Kept(i) || n.keeper.Displaced(e.Key) != 0 || len(n.reads.waiting[e.Key]) > 0
	})
	n.count("names_stowed", n.news.Stow(n.now, needless))
	n.inventory.Renumber()
}

func (n sitesHost) Answered(key item.Key) {
	if i, known := n.store.Find(key); known {
		n.holdings.touch(i)
	}
	n.stir(key)
}

func (n sitesHost) Selected(s sites.Selection) iter.Seq[store.Index] {
	words := search(strings.Fields(item.Fold(s.Contains)))
	return func(yield func(store.Index) bool) {
		n.followUpIndex(nil)
		for _, i := range n.withPrefix(s.Prefix, nil) {
			if n.store.IsNews(i) && n.selects(s.Selection, i) && (len(words) == 0 || words.finds(n.store.Owner(i), n.store.Name(i))) && !yield(i) {
				return
			}
		}
	}
}

// Toward leads to the link for another site's item, and to the owner for one that a read beyond the link waits for.
func (n sitesHost) Toward(i store.Index, passOver item.DeviceID, forOthers bool) (next item.DeviceID, hops float64, found bool) {
	switch owner := n.store.Entry(i).OwnerID; {
	case n.sites.Abroad(n.store.Owner(i)):
		return n.sites.Way(n.now, passOver)
	case forOthers && n.sites.Fed():
		place := n.presence.Sighting(owner).Place()
		if !place.Known { // those who work where an item is about are likely to hold it
			place = n.store.Place(i)
		}
		next, hops = n.links.Toward(n.now, owner, place, passOver)
		return next, hops, next != 0 || n.exchange.InReach(i)
	}
	return 0, 0, false
}

func (n sitesHost) Answer(i store.Index) []byte { return n.sites.Answer(i) }

func (n sitesHost) Ask(i store.Index) {
	if n.sites.Unanswered(i) {
		n.sites.Ask(n.now, i, true)
	}
}
