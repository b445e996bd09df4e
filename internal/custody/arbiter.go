package custody

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"

	"example.com/cairn/internal/history"
	"example.com/cairn/internal/item"
	"example.com/cairn/internal/store"
	"example.com/cairn/internal/wire"
)

const (
	wantedEvery = 2 * time.Second
	// maxShown bounds the commits of one item that holders have shown.
	maxShown = 64
)

// arbiter has package history judge each own item whose past may have forked, and carries out the decision.
type arbiter struct {
	*device
	shelf    *shelf
	lists    *lists
	partners *partners
	writer   *writer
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

	rumour      item.Version // the highest version, while its commit is unseen
	rumourSince time.Duration
}

// shown is a commit whose body another device has.
type shown struct {
	history.Saved
	holder item.DeviceID
}

func newArbiter(s *shelf, l *lists, partners *partners, w *writer) *arbiter {
	return &arbiter{device: s.device, shelf: s, lists: l, partners: partners, writer: w, disputes: map[store.Index]*dispute{}}
}

// open has an item decided anew at the next step.
func (a *arbiter) open(i store.Index) *dispute {
	d := a.disputes[i]
	if d == nil {
		d = &dispute{index: i}
		a.disputes[i] = d
	}
	if d.fates, d.decideAt = nil, a.now; !d.due {
		a.due, d.due = append(a.due, d), true
	}
	a.wakeBy(a.now)
	return d
}

// reconsider follows a change of an own item.
func (a *arbiter) reconsider(i store.Index) {
	if !a.forked(i) && !a.lacksHighest(a.keyOf(i)) {
		if d := a.disputes[i]; d == nil || len(d.waiting) == 0 {
			return
		}
	}
	d := a.open(i)
	for _, b := range a.shelf.of(i) {
		if a.shelf.bound(b) && b.Partner != 0 && a.shelf.hasDisplaced(i) && a.shelf.timing(b).Trust != history.Measured {
			d.await(b.Partner) // it may know the time better
		}
	}
}

// listed follows new entries in an item's list of writes, which may show that an own write was a repeat.
func (a *arbiter) listed(key item.Key) {
	if i, known := a.store.Find(key); known && a.owns(i) && len(a.shelf.of(i)) > 1 {
		a.open(i)
	}
}

// forked reports whether an item has a version, here or shown, that is not known to be an ancestor of the held one.
func (a *arbiter) forked(i store.Index) bool {
	return a.disputes[i] != nil && len(a.disputes[i].shown) > 0 || a.shelf.hasDisplaced(i)
}

// mayHideRepeat reports whether an item's list lacks writes, or has yet to be judged for repeats.
func (a *arbiter) mayHideRepeat(i store.Index) bool {
	held, _ := a.store.Held(i)
	return a.lists.hasLost(versionID{a.keyOf(i), held.Version}) || a.disputes[i] != nil && a.disputes[i].due
}

// verdictOn answers a claim of a version below the highest, whose descent the held commit does not show.
func (a *arbiter) verdictOn(i store.Index, version item.Version, claimant item.DeviceID) verdict {
	d := a.disputes[i]
	if d == nil {
		return show
	}
	switch fate := d.fates[version]; fate {
	case 0:
		d.await(claimant)
		return show
	case history.Displaced:
		return verdict(fate) | show // the claimant may know its time better
	case history.Replaced:
		return verdict(history.Spent) // the claimant could not tell from the commits what it is kept for
	default:
		return verdict(fate)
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
	if b, here := a.store.Body(i, c.Version); here && t.Trust > a.shelf.timing(b).Trust {
		a.shelf.date(b, t)
	}
	s := shown{history.Saved{Commit: c, Timing: t}, holder}
	if at := slices.IndexFunc(d.shown, func(old shown) bool { return old.Version == c.Version }); at < 0 {
		d.shown = append(d.shown[max(len(d.shown)+1-maxShown, 0):], s)
	} else if d.shown[at].holder = holder; t.Trust > d.shown[at].Trust {
		d.shown[at].Timing = t
	}
	a.lists.addCommit(c)
	a.fillList(d, holder, c)
	a.decide(d)
}

func (a *arbiter) fillList(d *dispute, holder item.DeviceID, c *item.Commit) {
	d.listing++
	a.lists.fill(holder, versionID{c.Key(), c.Parent}, func() {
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
		if c.Parent < d.rumour && d.rumour < c.Version && !c.Again { // its holders may be away for long
			a.shelf.notices.set(versionID{c.Key(), d.rumour}, kept)
		}
	}
	a.reconsider(i)
}

func (a *arbiter) step() {
	for _, d := range a.due {
		if a.now >= d.decideAt {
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
	key := a.keyOf(d.index)
	d.decideAt = a.now + reviewEvery
	saved, complete := a.withHighest(d, a.atHand(d))
	if !complete || d.listing > 0 || a.host.Twin() || a.writer.writing(key) != nil {
		return
	}
	decision := history.Decide(history.Facts{Saved: a.bounded(d.index, saved), List: a.lists.of[key], Rulings: a.rulings(key)})
	if decision.Again {
		decision.Top = saved[slices.IndexFunc(saved, func(s history.Saved) bool { return s.Version == decision.Top.Version })]
		a.putOnTop(d, decision)
		return
	}
	if a.lacksHighest(key) {
		return // an older body is all that this device has
	}
	for _, b := range a.shelf.of(d.index) {
		if a.shelf.apply(b, decision.Fates[b.Version]) != nil {
			return
		}
	}
	a.setRulings(key, decision.Rulings)
	d.shown = slices.DeleteFunc(d.shown, func(s shown) bool { return decision.Fates[s.Version] != history.Displaced })
	for _, holder := range d.waiting {
		a.partners.askToCompare(holder)
	}
	d.fates, d.waiting, d.decideAt = decision.Fates, nil, wire.Never
}

// atHand returns the commits of the item that are here or have been shown.
func (a *arbiter) atHand(d *dispute) (saved []history.Saved) {
	for _, b := range a.shelf.of(d.index) {
		if c := a.shelf.commit(b); c != nil {
			saved = append(saved, history.Saved{Commit: c, Timing: a.shelf.timing(b)})
		}
	}
	for _, s := range d.shown {
		if at := slices.IndexFunc(saved, func(own history.Saved) bool { return own.Version == s.Version }); at < 0 {
			saved = append(saved, s.Saved)
		} else if s.Trust > saved[at].Trust {
			saved[at].Timing = s.Timing
		}
	}
	for n := range saved {
		saved[n].Revoked = !a.identity.Signed(saved[n].Commit)
	}
	return saved
}

// bounded corrects the times that cannot be right, or that say nothing.
func (a *arbiter) bounded(i store.Index, saved []history.Saved) []history.Saved {
	saved = slices.Clone(saved)
	own := slices.IndexFunc(saved, func(s history.Saved) bool { return s.Version == a.writer.signed[i].Last })
	for n := range saved {
		s := &saved[n]
		switch b, here := a.store.Body(i, s.Version); {
		case s.Trust == history.Measured || n == own:
		case s.Trust == history.SetBack && (own >= 0 || !here || !a.shelf.record(b).atStart || a.shelf.cameSetBack(b)):
			s.At = wire.LongAgo // it is too late by any amount, so it counts only against what this disk had forgotten
		default: // only a twin can have saved anything since this run began
			s.At = min(s.At, a.startedAt)
		}
	}
	return saved
}

// withHighest reports whether the commits will do for a decision: it needs that of the highest version. What this
// run has saved can do without, for no earlier run's version descends from it. A version that claims to be later
// is a twin's or false news, and is sought for long. An older disk never overrules it, since the news may be true.
func (a *arbiter) withHighest(d *dispute, saved []history.Saved) (_ []history.Saved, complete bool) {
	e := a.store.Entry(d.index)
	if slices.ContainsFunc(saved, func(s history.Saved) bool { return s.Version >= e.Version }) {
		d.rumour = 0
		return saved, !slices.ContainsFunc(saved, func(s history.Saved) bool { return s.Version > e.Version })
	}
	if d.rumour != e.Version || a.host.Alone() || a.host.Twin() {
		d.rumour, d.rumourSince = e.Version, a.now
	}
	held, holds := a.store.Held(d.index)
	if !holds || held.Version != a.writer.signed[d.index].Last {
		return nil, false
	}
	mine, patience := a.shelf.timing(held), presumedLost
	if e.SavedAt < mine.At {
		patience = recoverFirst
	}
	rumour := history.Saved{Commit: &item.Commit{Version: e.Version}, Timing: history.Timing{At: min(e.SavedAt, mine.At-1), Trust: history.SetBack}}
	return append(saved, rumour), a.now > d.rumourSince+patience
}

// putOnTop signs a write again, once its body is here.
func (a *arbiter) putOnTop(d *dispute, decision history.Decision) {
	top := decision.Top.Commit
	s := &item.Sealed{Commit: *top}
	if top.Size > 0 {
		s = nil
		for _, b := range a.shelf.of(d.index) {
			if c := a.shelf.commit(b); s == nil && c != nil && c.Digest == top.Digest {
				s = withBody(top, a.shelf.read(b))
			}
		}
	}
	if s != nil {
		if a.now >= d.signAt {
			d.signAt, d.signPause = a.now+d.signPause, max(2*d.signPause, reviewEvery)
			a.writer.signAgain(decision, s)
		}
		return
	}
	for _, s := range d.shown {
		if s.Version == top.Version && a.partners.heardOfLately(s.holder) {
			w := message(opWanted, s.holder, 0)
			versionID{top.Key(), top.Version}.write(&w)
			a.send(s.holder, w, a.peer(s.holder).Quality < usableLink)
		}
	}
	d.decideAt = a.now + wantedEvery
}

func rulingsNote(key item.Key) string { return fmt.Sprintf("rulings/%x", key) }

func (a *arbiter) rulings(key item.Key) history.Rulings {
	rulings := history.Rulings{}
	for r := wire.NewReader(a.store.Note(rulingsNote(key))); r.More(); {
		o := history.Order{Earlier: readVersion(&r), Later: readVersion(&r)}
		rulings[o] = history.Trust(r.Byte())
	}
	return rulings
}

// setRulings keeps those of the highest versions.
func (a *arbiter) setRulings(key item.Key, rulings history.Rulings) {
	orders := slices.SortedFunc(maps.Keys(rulings), func(o, p history.Order) int {
		return cmp.Or(cmp.Compare(p.Later, o.Later), cmp.Compare(p.Earlier, o.Earlier))
	})
	var w wire.Writer
	for _, o := range orders[:min(len(orders), maxShown)] {
		writeVersion(&w, o.Earlier)
		writeVersion(&w, o.Later)
		w.Byte(byte(rulings[o]))
	}
	a.store.SetNote(rulingsNote(key), w)
}
