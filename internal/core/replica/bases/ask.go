package bases

import (
	"time"

	"example.com/cairn/internal/core/replica/holding"
	"example.com/cairn/internal/model/item"
	"example.com/cairn/internal/model/retirement"
	"example.com/cairn/internal/model/sparse"
	"example.com/cairn/internal/model/wire"
	"example.com/cairn/internal/storage/store"
)

// A device that is no base goes through what is retired here, and through its pins while they crowd it or lack a partner.
// An owner keeps its own items even then: it needs their commits to put later writes and repeats in order.
// Of those that it lacks it keeps the names, or it would take them for new ones.

const (
	// answerWithin allows for two slow links and two syncs. A later answer is not believed.
	answerWithin = 6 * time.Second
	// askEvery for each neighbour keeps the questions of a whole crew to a twentieth of the air.
	askEvery = 200 * time.Millisecond
	// A pass that settles nothing is followed by twice the pause.
	shortestPause, longestPause = 4 * time.Second, time.Minute
	// A pin stays for settledAfter, while its write finds its other holders and reaches the bases.
	settledAfter = 20 * time.Second
)

type asking struct {
	left          []store.Index // of this pass
	passAt, pause time.Duration
	sent          question
	token         uint64 // 0 unless an answer is awaited
	sendAt        time.Duration
	rested        sparse.Set // own items that the bases have confirmed in this run. An old disk's may be outdated
}

// LookAgain has the next pass begin at once.
func (b *Bases) LookAgain() { b.asking.passAt, b.asking.pause = b.now, 0 }

func (b *Bases) stepAsking() time.Duration {
	a := &b.asking
	if b.now < a.sendAt {
		return a.sendAt
	}
	if a.token = 0; len(a.left) == 0 && b.now >= a.passAt && (b.inReach() || b.Store.Retired() > 0) {
		b.beginPass()
	}
	if !b.inReach() {
		a.left = nil
	}
	a.sent = question{order: b.Book.Order().ID}
	for ; len(a.left) > 0 && len(a.sent.claims) < maxClaims; a.left = a.left[1:] {
		if c, ok := b.claimOf(a.left[0]); ok {
			a.sent.claims = append(a.sent.claims, c)
		}
	}
	if len(a.sent.claims) == 0 {
		return wire.Never
	}
	a.token, a.sendAt = b.Holder.NewToken(), b.now+answerWithin
	w := b.message(opSettle, b.way.base, a.token)
	a.sent.write(&w)
	b.Holder.Send(b.way.base, w, true)
	b.Count("bases_asked", 1)
	return a.sendAt
}

func (b *Bases) beginPass() {
	a := &b.asking
	a.pause = min(max(2*a.pause, shortestPause), longestPause)
	if b.Host.Behind() {
		a.pause = shortestPause
	}
	a.passAt, a.left = b.now+a.pause, b.unconfirmed()
	if !b.inReach() || b.way.flags&paired == 0 {
		return
	}
	if b.isLeaving() {
		for pin := range b.unshown {
			a.left = append(a.left, pin.Index)
		}
	}
	crowded, retired := b.Holder.IsShortOfRoom(), len(a.left)
	for _, pin := range b.Holder.Shelf.Bodies() {
		if (crowded || pin.Partner == 0) && b.mayHandOver(pin) {
			a.left = append(a.left, pin.Index)
		}
	}
	if retired == 0 || crowded { // room may run short at any time
		a.passAt = b.now + shortestPause
	}
}

// mayHandOver keeps records, follow-ups and urgent items on their holders in the field, where a link may fail.
func (b *Bases) mayHandOver(pin store.Body) bool {
	return pin.Role == store.Pinned && pin.Version == b.Store.Entry(pin.Index).Version && b.Store.IsNews(pin.Index) &&
		(b.now-pin.Since).Abs() > settledAfter && !retirement.NeverRetired(b.Store.Name(pin.Index)) && !item.IsUrgent(b.Store.Type(pin.Index))
}

// unconfirmed returns the retired entries that need an answer, the pinned ones first. It forgets those that need none:
// where an owner's add up to the order's sum, they are the very versions that the bases have confirmed.
func (b *Bases) unconfirmed() (pins []store.Index) {
	if b.Store.Retired() == 0 {
		return nil
	}
	var all, names []store.Index
	sums := map[item.DeviceID]uint64{}
	for i := range store.Index(b.Store.Len()) {
		if e := b.Store.Entry(i); b.Store.IsRetired(i) {
			all, sums[e.OwnerID] = append(all, i), sums[e.OwnerID]^item.VersionHash(e.Key, e.Version)
		}
	}
	behind := b.Host.Behind()
	for _, i := range all {
		owner := b.Store.Entry(i).OwnerID
		if b.Holder.Shelf.HasDisplaced(i) { // of which the bases had not heard. Its readers must be told
			b.Seek(b.now, b.Store.Entry(i).Key)
		}
		switch held, _ := b.Store.Held(i); {
		case b.Host.Needs(i): // which the base that drafted the order could not know
			b.Seek(b.now, b.Store.Entry(i).Key)
		case b.Holder.Shelf.AtBases(held) && b.asking.rested.Has(int(i)):
		case held.Role == store.Pinned:
			pins = append(pins, i)
		case b.Holder.Owns(i):
		case sums[owner] == b.Book.Order().Sums[owner] && !b.Holder.IsBusy(i):
			b.forget(i)
		case !behind: // or news may yet make the sum match
			names = append(names, i)
		}
	}
	return append(pins, names...)
}

// Unconfirmed counts the retired versions that are pinned here until the bases answer for them.
func (b *Bases) Unconfirmed() (pins int) {
	for _, pin := range b.Holder.Shelf.Bodies() {
		if !b.isBase && pin.Role == store.Pinned && b.Store.IsRetired(pin.Index) {
			pins++
		}
	}
	return pins
}

// claimOf asks about an item's pin, if it has one, and otherwise about its name.
func (b *Bases) claimOf(i store.Index) (c claim, ok bool) {
	e := b.Store.Entry(i)
	held, _ := b.Store.Held(i)
	if held.Role != store.Pinned {
		return claim{key: e.Key, version: e.Version, stake: aName}, b.Store.IsRetired(i)
	}
	commit := b.Holder.Shelf.Commit(held)
	if commit == nil {
		return claim{}, false
	}
	return claim{e.Key, held.Version, aBody, commit.Line}, true
}

func (b *Bases) hearSettled(m *holding.Heard) {
	a := &b.asking
	if a.token == 0 || m.Token != a.token || b.now > a.sendAt {
		return
	}
	verdicts := readVerdicts(&m.Reader, len(a.sent.claims))
	signer, key, ok := b.Identity.ReadAttester(&m.Reader, statement(a.token, a.sent, verdicts))
	if !ok || !item.IsBase(signer) || b.Host.Revokes(signer, key) {
		b.Count("bases_answers_refused", 1)
		return
	}
	a.token, a.sendAt = 0, b.now+askEvery*time.Duration(b.Host.Neighbours()+1)
	for at, c := range a.sent.claims {
		i, _ := b.Store.Find(c.key)
		if now, ok := b.claimOf(i); ok && now == c && b.obey(i, c, verdicts[at]) {
			a.pause = 0
		}
	}
}

// obey acts on the verdict on a claim that still stands, and reports whether that has settled anything.
func (b *Bases) obey(i store.Index, c claim, v verdict) bool {
	held, _ := b.Store.Held(i)
	retired, current := b.Store.IsRetired(i), c.version == b.Store.Entry(i).Version
	if b.isLeaving() && b.Holder.Owns(i) && v != kept {
		b.wake(i)
	}
	switch {
	case v == unseen && b.asking.sent.order == b.Book.Order().ID:
		b.recall(i)
		return retired
	case !v.holds(), b.Holder.IsBusy(i), !retired && (v == spent || !current):
		return false
	case v == kept && current && c.stake == aBody && b.Holder.Owns(i):
		rests := b.rest(i)
		b.asking.rested.Put(int(i), rests && retired)
		b.leaving.shown.Put(int(i), rests)
	case v == spent && current && b.Holder.Owns(i): // an old disk's. It must not forget the name, and so needs the successor
		b.Seek(b.now, c.key)
		return false
	case !retired:
		b.Holder.LeaveToBases(held)
		b.Count("backups_left_to_bases", 1)
	case current && !b.Holder.Owns(i):
		b.forget(i)
	default:
		b.Holder.DropRetired(i) // the next pass asks about its name, unless that is an own one
	}
	return true
}

func (b *Bases) forget(i store.Index) {
	b.Holder.DropRetired(i)
	b.Store.Forget(i)
	b.Host.Forgot(i)
}
