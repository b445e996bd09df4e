package writing

import (
	"slices"
	"time"

	"example.com/cairn/internal/history"
	"example.com/cairn/internal/holding"
	"example.com/cairn/internal/item"
	"example.com/cairn/internal/store"
	"example.com/cairn/internal/wire"
)

const (
	wantedEvery = 2 * time.Second
	// maxShown bounds the commits of one item that holders have shown.
	maxShown = 64
	// twinsNewsFor is how long news that may be of a twin's later write is not taken for false.
	twinsNewsFor = 30 * time.Minute
)

// arbiter has package history judge each own item whose past may have forked, and carries out the decision.
type arbiter struct {
	*holding.Device
	shelf    *holding.Shelf
	lists    *holding.Lists
	partners *holding.Partners
	writer   *Writer
	disputes map[store.Index]*dispute
	due      []*dispute
}

// dispute is an own item that has a version which is not known to be an ancestor of the held one.
type dispute struct {
	index    store.Index
	shown    []shown
	fates    map[item.Version]history.Fate // nil while it is undecided
	waiting  []item.DeviceID               // holders that have been told so
	listing  int                           // lists of writes that are on their way
	due      bool
	decideAt time.Duration

	// Twins whose times disagree would outbid each other for ever, so each signing waits twice as long as the last.
	signAt, signPause time.Duration

	wantedSince, wantedAt time.Duration // the first and the latest of a run of requests for a body

	under item.Version // a repeat whose holders are to show what it replaced

	rumour      item.Version // the highest version, while its commit is unseen
	rumourSince time.Duration
}

// shown is a commit whose body another device has.
type shown struct {
	history.Saved
	holder item.DeviceID
}

func newArbiter(s *holding.Shelf, l *holding.Lists, partners *holding.Partners, w *Writer) *arbiter {
	return &arbiter{Device: s.Device, shelf: s, lists: l, partners: partners, writer: w, disputes: map[store.Index]*dispute{}}
}

// open has an item decided anew at the next step.
func (a *arbiter) open(i store.Index) *dispute {
	d := a.disputes[i]
	if d == nil {
		d = &dispute{index: i}
		a.disputes[i] = d
	}
	if d.fates, d.decideAt = nil, a.Now; !d.due {
		a.due, d.due = append(a.due, d), true
	}
	a.WakeBy(a.Now)
	return d
}

// reconsider follows a change of an own item.
func (a *arbiter) reconsider(i store.Index) {
	if !a.forked(i) && !a.LacksHighest(a.KeyOf(i)) && !a.mayBeRepeat(i) {
		if d := a.disputes[i]; d == nil || len(d.waiting) == 0 {
			return
		}
	}
	d := a.open(i)
	for _, b := range a.shelf.Of(i) {
		if a.shelf.Bound(b) && b.Partner != 0 && a.shelf.HasDisplaced(i) && a.shelf.Timing(b).Trust != history.Measured {
			d.await(b.Partner) // it may know the time better
		}
	}
}

// listed follows new entries in an item's list of writes, which may show that an own write was a repeat.
func (a *arbiter) listed(key item.Key) {
	if i, known := a.Store.Find(key); known && a.Owns(i) && (len(a.shelf.Of(i)) > 1 || a.mayBeRepeat(i)) {
		a.open(i)
	}
}

// mayBeRepeat reports whether the held version's write is in the list twice.
func (a *arbiter) mayBeRepeat(i store.Index) bool {
	key := a.KeyOf(i)
	held := a.HeldOf(key).Version
	if _, listed := a.lists.Of[key].Search(held); !listed && len(a.lists.Of[key]) > 0 {
		if head := a.writer.head(key); head != nil { // it has been got back
			a.lists.AddCommit(head)
		}
	}
	at, listed := a.lists.Of[key].Search(held)
	return listed && a.lists.Of[key].Repeats(a.lists.Of[key][at].Mark)
}

// wantsUnder reports whether a decision waits for the version that this one replaced.
func (a *arbiter) wantsUnder(i store.Index, version item.Version) bool {
	return a.disputes[i] != nil && a.disputes[i].under == version
}

// seeks reports whether a decision needs an ancestor of the held version that is not here, since the writes above it may be repeats.
func (a *arbiter) seeks(i store.Index, version item.Version) bool {
	_, here := a.Store.Body(i, version)
	return !here && a.disputes[i] != nil && a.disputes[i].fates == nil && a.mayBeRepeat(i)
}

// forked reports whether an item has a version, here or shown, that is not known to be an ancestor of the held one.
func (a *arbiter) forked(i store.Index) bool {
	return a.disputes[i] != nil && len(a.disputes[i].shown) > 0 || a.shelf.HasDisplaced(i)
}

// verdictOn answers a claim of a version below the highest, whose descent the held commit does not show.
func (a *arbiter) verdictOn(i store.Index, version item.Version, claimant item.DeviceID) holding.Verdict {
	d := a.disputes[i]
	if d == nil {
		return holding.Show
	}
	switch fate := d.fates[version]; fate {
	case 0:
		d.await(claimant)
		return holding.Show
	case history.Displaced:
		return holding.Verdict(fate) | holding.Show // the claimant may know its time better
	case history.Replaced:
		return holding.Verdict(history.Spent) // the claimant could not tell from the commits what it is kept for
	default:
		return holding.Verdict(fate)
	}
}

func (d *dispute) await(holder item.DeviceID) {
	if !slices.Contains(d.waiting, holder) {
		d.waiting = append(d.waiting, holder)
	}
}

// show takes a commit that a holder has, with its time by that holder, and decides what it can.
func (a *arbiter) show(i store.Index, holder item.DeviceID, c *item.Commit, t history.Timing) {
	d := a.open(i)
	if b, here := a.Store.Body(i, c.Version); here && t.Trust > a.shelf.Timing(b).Trust {
		a.shelf.Date(b, t)
	}
	s := shown{history.Saved{Commit: c, Timing: t}, holder}
	if at := slices.IndexFunc(d.shown, func(old shown) bool { return old.Version == c.Version }); at < 0 {
		d.shown = append(d.shown[max(len(d.shown)+1-maxShown, 0):], s)
	} else if d.shown[at].holder = holder; t.Trust > d.shown[at].Trust {
		d.shown[at].Timing = t
	}
	a.lists.AddCommit(c)
	a.fillList(d, holder, c)
	a.decide(d)
}

func (a *arbiter) fillList(d *dispute, holder item.DeviceID, c *item.Commit) {
	d.listing++
	a.lists.Fill(holder, holding.VersionID{Key: c.Key(), Version: c.Parent}, func() {
		d.listing--
		a.open(d.index)
	})
}

// written follows a saved write.
func (a *arbiter) written(i store.Index, c *item.Commit) {
	if rulings := a.rulings(c.Key()); len(rulings) > 0 && !c.Again {
		rulings.Close(c.Version)
		a.setRulings(c.Key(), rulings)
	}
	if d := a.disputes[i]; d != nil {
		if d.fates = nil; !c.Again {
			d.signPause = 0
		}
		if history.WroteOver(c, d.rumour) { // its holders may be away for long
			a.shelf.Notices.Set(holding.VersionID{Key: c.Key(), Version: d.rumour}, holding.Kept)
		}
	}
	a.reconsider(i)
}

func (a *arbiter) step() {
	for _, d := range a.due {
		if a.Now >= d.decideAt {
			a.decide(d)
		}
	}
	a.due = slices.DeleteFunc(a.due, func(d *dispute) bool {
		d.due = d.decideAt != wire.Never
		return !d.due
	})
}

// decide leaves a dispute open, to be tried again, while a fact is missing or a write is under way.
func (a *arbiter) decide(d *dispute) {
	key := a.KeyOf(d.index)
	d.decideAt = a.Now + holding.ReviewEvery
	facts := a.writer.facts(key)
	facts.Saved, facts.Rulings = a.atHand(d), a.rulings(key)
	if facts.News.Sought = a.sought(d, facts.Saved); d.listing > 0 || a.Host.Twin() || a.writer.writing(key) != nil {
		return
	}
	decision := history.Decide(facts)
	if a.askUnder(d, decision.Under); decision.Again {
		a.setRulings(key, decision.Rulings) // synced with the new version, since a restart may bend the times
		a.putOnTop(d, decision)
		return
	}
	if decision.Open || a.LacksHighest(key) {
		return // an older body is all that this device has
	}
	for _, b := range a.shelf.Of(d.index) {
		if a.shelf.Apply(b, decision.Fates[b.Version]) != nil {
			return
		}
	}
	a.setRulings(key, decision.Rulings)
	d.shown = slices.DeleteFunc(d.shown, func(s shown) bool { return decision.Fates[s.Version] != history.Displaced })
	for _, holder := range d.waiting {
		a.partners.AskToCompare(holder)
	}
	d.fates, d.waiting, d.decideAt = decision.Fates, nil, wire.Never
}

// askUnder has the known holders of a repeat claim it, so that the verdict can ask for what it replaced.
func (a *arbiter) askUnder(d *dispute, repeat item.Version) {
	if repeat == d.under {
		return
	}
	d.under = repeat
	if b, _ := a.Store.Body(d.index, repeat); a.shelf.Bound(b) && b.Partner != 0 {
		a.partners.AskToCompare(b.Partner)
	}
	for _, s := range d.shown {
		if s.Version == repeat {
			a.partners.AskToCompare(s.holder)
		}
	}
}

// atHand returns the commits of the item that are here or have been shown.
func (a *arbiter) atHand(d *dispute) (saved []history.Saved) {
	for _, b := range a.shelf.Of(d.index) {
		if c := a.shelf.Commit(b); c != nil {
			saved = append(saved, history.Saved{Commit: c, Timing: a.shelf.Timing(b)})
		}
	}
	for _, s := range d.shown {
		if at := slices.IndexFunc(saved, func(own history.Saved) bool { return own.Version == s.Version }); at < 0 {
			saved = append(saved, s.Saved)
		} else if s.Trust > saved[at].Trust {
			saved[at].Timing = s.Timing
		}
	}
	tookOver, _ := a.writer.tookOver()
	for n, s := range saved {
		saved[n].Revoked, saved[n].Inherited = s.Unvouched || !a.Identity.Signed(s.Commit), !s.Supplants && s.At < tookOver
	}
	return saved
}

// sought returns for how long the commit of the highest version has been lacking, with other devices in reach.
func (a *arbiter) sought(d *dispute, saved []history.Saved) time.Duration {
	highest := a.Store.Entry(d.index).Version
	if slices.ContainsFunc(saved, func(s history.Saved) bool { return s.Version >= highest }) {
		highest = 0
	}
	if d.rumour != highest || a.Host.Alone() || a.Host.Twin() {
		d.rumour, d.rumourSince = highest, a.Now
	}
	// News with a guessed age has come through a restart, which forgets the signs of a twin.
	if a.Now < d.rumourSince+twinsNewsFor && (a.Host.MayHaveTwin() || a.Store.Guess(d.index) != store.Measured) {
		return min(a.Now-d.rumourSince, history.SeekLaterFor)
	}
	return a.Now - d.rumourSince
}

// putOnTop signs a write again, once its body is here.
func (a *arbiter) putOnTop(d *dispute, decision history.Decision) {
	top := decision.Top.Commit
	s := &item.Sealed{Commit: *top}
	if top.Size > 0 {
		s = nil
		for _, b := range a.shelf.Of(d.index) {
			if c := a.shelf.Commit(b); s == nil && c != nil && c.Digest == top.Digest {
				s = holding.WithBody(top, a.shelf.Read(b))
			}
		}
	}
	if s != nil {
		if a.Now >= d.signAt {
			d.signAt, d.signPause = a.Now+d.signPause, max(2*d.signPause, holding.ReviewEvery)
			a.writer.signAgain(decision, s)
		}
		return
	}
	for _, s := range d.shown {
		if s.Version == top.Version && a.partners.HeardOfLately(s.holder) {
			w := holding.Message(holding.OpWanted, s.holder, 0)
			holding.VersionID{Key: top.Key(), Version: top.Version}.Write(&w)
			a.askFor(d, s.holder, w)
		}
	}
	d.decideAt = a.Now + wantedEvery
}

// askFor sends a request for a body, which comes back the same way. A link can carry requests and yet
// be too poor for a body, so after a while they go by a neighbour that is clearly better heard.
func (a *arbiter) askFor(d *dispute, holder item.DeviceID, request []byte) {
	const clearlyBetter = 1.1
	if d.wantedAt == 0 || a.Now > d.wantedAt+time.Minute {
		d.wantedSince = a.Now
	}
	d.wantedAt = a.Now
	direct := a.Peer(holder)
	via := holding.Peer{Quality: direct.Quality * clearlyBetter}
	for _, peer := range a.Host.Peers() {
		if peer.Quality > via.Quality {
			via = peer
		}
	}
	if via.ID != 0 && direct.Quality >= holding.GoodLink && a.Now > d.wantedSince+2*holding.RedirectAfter {
		a.Relay(holding.Route{Ahead: []item.DeviceID{via.ID, holder}}, request)
		return
	}
	a.Send(holder, request, direct.Quality < holding.GoodLink)
}
