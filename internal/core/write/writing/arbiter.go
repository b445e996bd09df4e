package writing

import (
	"maps"
	"slices"
	"time"

	"example.com/cairn/internal/core/replica/holding"
	"example.com/cairn/internal/core/write/order"
	"example.com/cairn/internal/model/history"
	"example.com/cairn/internal/model/item"
	"example.com/cairn/internal/model/wire"
	"example.com/cairn/internal/storage/store"
)

const (
	wantedEvery = 2 * time.Second
	// witnessAsks is how often a holder is asked for a witness before a decision goes without.
	witnessAsks = 6
	// maxShown bounds the commits of one item that holders have shown.
	maxShown = 64
)

// arbiter has package order judge each own item whose past may have forked, and carries out the decision.
type arbiter struct {
	*holding.Device
	shelf    *holding.Shelf
	partners *holding.Partners
	writer   *Writer
	disputes map[store.Index]*dispute
	due      []*dispute
	guessed  []*dispute    // judged by an age that no running clock has measured
	agesAt   time.Duration // when to look at those
}

// dispute is an own item that has a version which is not known to be an ancestor of the held one.
type dispute struct {
	index    store.Index
	shown    []shown
	measured map[showing]bool              // those that came with the best kind of time, and so have nothing more to tell
	fates    map[item.Version]history.Fate // nil while it is undecided
	waiting  []item.DeviceID               // holders that have been told so
	asked    int                           // how often for a witness, since it was last decided
	due      bool
	decideAt time.Duration
	judgedBy dating

	// Twins whose times disagree would outbid each other for ever, so each signing waits twice as long as the last.
	signAt, signPause time.Duration

	wantedSince, wantedAt time.Duration // the first and the latest of a run of requests for a body

	rumour rumour
}

// shown is a commit whose body another device has.
type shown struct {
	order.Saved
	holder item.DeviceID
}

type showing struct {
	version item.Version
	holder  item.DeviceID
}

func newArbiter(h *holding.Holder, w *Writer) *arbiter {
	return &arbiter{Device: h.Device, shelf: h.Shelf, partners: h.Partners, writer: w, disputes: map[store.Index]*dispute{}}
}

// open has an item decided anew at the next step.
func (a *arbiter) open(i store.Index) *dispute {
	d := a.disputes[i]
	if d == nil {
		d = &dispute{index: i, measured: map[showing]bool{}}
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
	if !a.forked(i) && !a.LacksHighest(a.KeyOf(i)) {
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
		if !d.measured[showing{version, claimant}] {
			return holding.Verdict(fate) | holding.Show // the claimant may know its time better
		}
	}
	return holding.Verdict(d.fates[version])
}

func (d *dispute) await(holder item.DeviceID) {
	if !slices.Contains(d.waiting, holder) {
		d.waiting = append(d.waiting, holder)
	}
}

// show takes a commit that a holder has, with its time by that holder, and decides what it can.
func (a *arbiter) show(i store.Index, holder item.DeviceID, c *item.Commit, t history.Timing, latest time.Duration) {
	if held := a.HeldOf(c.Key()); held.Version == c.Version && a.shelf.Commit(held) != nil && a.shelf.Commit(held).Line != c.Line {
		a.separate(held)
		return
	}
	d := a.open(i)
	if b, here := a.Store.Body(i, c.Version); here && t.Trust > a.shelf.Timing(b).Trust {
		a.shelf.Date(b, t)
	}
	d.measured[showing{c.Version, holder}] = t.Trust == history.Measured
	s := shown{order.Saved{Commit: c, Timing: t, Latest: latest}, holder}
	if at := slices.IndexFunc(d.shown, func(old shown) bool { return old.Version == c.Version }); at < 0 {
		d.shown = append(d.shown[max(len(d.shown)+1-a.Rows(maxShown), 0):], s)
	} else if d.shown[at].holder, d.shown[at].Latest = holder, min(latest, d.shown[at].Latest); t.Trust > d.shown[at].Trust {
		d.shown[at].Timing = t
	}
	a.decide(d)
}

// separate gives the held body a new number, since another has drawn the same. That one is then a fork like any other.
func (a *arbiter) separate(held store.Body) {
	if s := a.shelf.Read(held); s != nil && !a.Host.Twin() && !a.LacksHighest(s.Key()) && a.writer.underWay(s.Key()) == nil {
		a.writer.signAgain(a.describe(order.Saved{Commit: holding.CommitOf(s), Timing: a.shelf.Timing(held)}), s)
	}
}

// written follows a saved write.
func (a *arbiter) written(i store.Index, w *write) {
	c, notices := &w.sealed.Commit, a.shelf.Notices
	seen := max(c.Parent, w.follows) >= w.over || slices.ContainsFunc(c.Ancestry, func(line item.Ancestor) bool { return line.Last == w.over })
	if d := a.disputes[i]; !seen && (!c.Again || d != nil && d.rumour.version == w.over && d.rumour.mayHide) {
		notices.Set(holding.VersionID{Key: w.key, Version: w.over}, holding.Kept) // its holders may be away for long
	}
	if old := w.Restores; old != nil && history.Outlives(c, old, a.Host.Flags) { // its holders may erase it before they hear of its notice
		notices.Clear(holding.VersionID{Key: w.key, Version: old.Version})
	}
	if t := w.ticket; t.IsNewIn(t.Run) && !t.Restore && !w.beside {
		settles := w.settles
		if t.Run == a.writer.run { // it was judged against the version below it
			settles = append(notices.Conflicts(w.key, t.Latest), w.over)
		}
		for _, version := range settles {
			if id := (holding.VersionID{Key: w.key, Version: version}); version < c.Version && notices.States[id] == holding.Kept {
				notices.Set(id, holding.Settled)
			}
		}
	}
	if d := a.disputes[i]; d != nil {
		if d.fates = nil; !c.Again {
			d.signPause = 0
		}
	}
	a.reconsider(i)
}

func (a *arbiter) step() {
	a.reopenRedated()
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
	saved := a.atHand(d)
	a.followRumour(d, saved)
	if len(saved) == 0 || a.Host.Twin() || a.writer.isAboutToSave(key) || a.awaitsWitness(d) {
		return
	}
	a.askLists(d)
	decision := order.Resolve(a.writer.run, saved)
	switch {
	case slices.ContainsFunc(saved, func(s order.Saved) bool { return s.Version > a.Highest(key) }): // its news is on the way
		return
	case d.rumour.version != 0 && !a.overrules(d, decision.Top):
		return
	case d.rumour.version != 0 || decision.Again:
		a.putOnTop(d, decision.Top)
		return
	case a.LacksHighest(key): // an older body is all that this device has
		return
	}
	for _, b := range a.shelf.Of(d.index) {
		if a.shelf.Apply(b, decision.Fates[b.Version]) != nil {
			return
		}
	}
	for _, version := range decision.Earlier {
		a.shelf.Notices.Set(holding.VersionID{Key: key, Version: version}, holding.Settled)
	}
	maps.DeleteFunc(d.measured, func(s showing, _ bool) bool { return decision.Fates[s.version] != history.Displaced })
	d.shown = slices.DeleteFunc(d.shown, func(s shown) bool { return decision.Fates[s.Version] != history.Displaced })
	for _, holder := range d.waiting {
		a.partners.AskToCompare(holder)
	}
	d.fates, d.waiting, d.asked, d.decideAt = decision.Fates, nil, 0, wire.Never
	a.watchAge(d)
}

// awaitsWitness asks the holder of a long line of writes whether the held version only repeats one of them.
func (a *arbiter) awaitsWitness(d *dispute) (waits bool) {
	head := a.writer.head(a.KeyOf(d.index))
	for _, s := range d.shown {
		if head != nil && d.asked < witnessAsks && len(s.Passed) == item.MaxPassed && s.Version < head.Version && !history.Outlives(head, s.Commit, a.Host.Flags) && !a.shelf.Answered(head.Mark, s.holder) {
			a.shelf.AskAbout(s.Key(), head.Mark, s.holder)
			waits = true
		}
	}
	if waits {
		d.asked++
	}
	return waits
}

// askLists puts the same question to the lists of an earlier release, which may lie below any edit. An answer opens the dispute again.
func (a *arbiter) askLists(d *dispute) {
	head, asked := a.writer.head(a.KeyOf(d.index)), map[item.DeviceID]bool{}
	for _, s := range d.shown {
		if head != nil && !asked[s.holder] && s.Version < head.Version && !history.Outlives(head, s.Commit, a.Host.Flags) {
			asked[s.holder] = true
			a.shelf.AskListed(s.Key(), head.Mark, s.holder)
		}
	}
}

// atHand returns the commits of the item that are here or have been shown.
func (a *arbiter) atHand(d *dispute) (saved []order.Saved) {
	for _, b := range a.shelf.Of(d.index) {
		if c := a.shelf.Commit(b); c != nil {
			saved = append(saved, order.Saved{Commit: c, Timing: a.shelf.Timing(b), Latest: a.shelf.Latest(b)})
		}
	}
	for _, s := range d.shown {
		if at := slices.IndexFunc(saved, func(own order.Saved) bool { return own.Version == s.Version }); at < 0 {
			saved = append(saved, s.Saved)
		} else if saved[at].Latest = min(saved[at].Latest, s.Latest); s.Trust > saved[at].Trust {
			saved[at].Timing = s.Timing
		}
	}
	for n, s := range saved {
		saved[n] = a.describe(s)
	}
	return saved
}

// describe adds what only the owner knows of a version.
func (a *arbiter) describe(s order.Saved) order.Saved {
	tookOver, _ := a.writer.tookOver()
	s.Revoked, s.Inherited = s.Unvouched || !a.Identity.Signed(s.Commit), !s.Supplants && s.At < tookOver
	by := a.shelf.ReplacedBy(s.Key(), history.MarkOf(s.Commit))
	if s.Revoked { // a finder's write may have had its mark
		by = a.shelf.Witness(s.Key(), s.Commit)
	}
	s.Replaced = by != nil && !a.Host.Flags(by) || a.writer.receipts.wasWrittenOver(s.Commit)
	s.Settled = a.shelf.Notices.States[holding.VersionID{Key: s.Key(), Version: s.Version}] == holding.Settled
	r := a.writer.receipts.byMark[s.Mark]
	if s.IsRestored() && !s.Restore.Overwrites {
		r = a.writer.receipts.byVersion[holding.VersionID{Key: s.Key(), Version: item.SameAsOf(s.Type).Version}]
	}
	if r != nil && r.version != 0 {
		s.Ticket, s.Doubt = &r.ticket, a.writer.doubtOf(r)
	} else {
		s.HeldUp = s.Beside().Missed
	}
	s.Commit = a.writer.withListed(s.Commit)
	return s
}

// putOnTop signs a write again, once its body is here.
func (a *arbiter) putOnTop(d *dispute, latest order.Saved) {
	top := latest.Commit
	s := &item.Sealed{Commit: *top}
	if top.Size > 0 {
		s = nil
		for _, b := range a.shelf.Of(d.index) {
			if c := a.shelf.Commit(b); s == nil && c != nil && c.Digest == top.Digest {
				s = holding.WithBody(top, a.shelf.ReadWhole(b))
			}
		}
	}
	if s != nil {
		if a.Now >= d.signAt {
			d.signAt, d.signPause = a.Now+d.signPause, max(2*d.signPause, holding.ReviewEvery)
			a.writer.signAgain(latest, s)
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
