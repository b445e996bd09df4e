package bases

import (
	"time"

	"example.com/cairn/internal/model/item"
	"example.com/cairn/internal/model/retirement"
	"example.com/cairn/internal/model/sparse"
	"example.com/cairn/internal/model/wire"
	"example.com/cairn/internal/storage/store"
)

// A base that has restarted may have an old or empty disk, or be another computer. So each that is linked to it goes through all that
// it has taken over, until it has pinned every one. Once it lists all that may be retired, it is told that it is whole.

// Each round that leaves as many as the one before is followed by twice the pause.
const shortestRest, longestRest = 2 * time.Second, time.Minute

type mirror struct {
	mate     string
	session  uint32
	order    retirement.ID
	wasWhole bool // this base, when it listed what to go through

	mateHasSaid, mateIsWhole bool // by its own word

	round        *round // nil between two
	again        []store.Index
	unlisted     int // of those
	unread       int // likewise: the mate has them, and cannot vouch for them yet
	beganAt      time.Duration
	lacked       int // at the end of the last round
	rest, nextAt time.Duration
}

func (b *Bases) mirrorOf(mate item.DeviceID) *mirror {
	if b.mirrors[mate] == nil {
		b.mirrors[mate] = new(mirror)
	}
	return b.mirrors[mate]
}

// askSoon has the next round ask about an item.
func (m *mirror) askSoon(now time.Duration, i store.Index) {
	m.again, m.nextAt = append(m.again, i), min(m.nextAt, now+shortestRest/2)
}

func (b *Bases) stepMirror(mate string, session uint32) {
	to := item.IDOf(mate)
	m := b.mirrorOf(to)
	outdated := m.order != b.Book.Order().ID || !m.wasWhole
	if mate != m.mate || session != m.session || outdated && !m.mateIsWhole && b.Book.IsWhole() && b.Book.Order().Serial > 0 {
		*m = mirror{mate: mate, session: session, order: b.Book.Order().ID, wasWhole: b.Book.IsWhole(), again: b.shared()}
		b.tellAges(to, m.again)
	}
	if m.round == nil && b.now >= m.nextAt && (len(m.again) > 0 || !m.mateIsWhole && m.wasWhole && m.order.Serial > 0) {
		m.round = &round{
			left: m.again, claim: b.mirrorClaim,
			ask:  func(q question, then func([]verdict)) { b.askMate(to, q, then) },
			take: func(i store.Index, c claim, v verdict) { b.takeMirrored(to, i, c, v) },
		}
		m.again, m.unlisted, m.unread, m.beganAt = nil, 0, 0, b.now
	}
	if m.round == nil || !b.advance(m.round) {
		return
	}
	if m.rest = min(max(2*m.rest, shortestRest), longestRest); len(m.again) != m.lacked {
		m.rest = shortestRest
	}
	if 2*m.unread > len(m.again) { // its sweep may take an hour, and the link has other work
		m.rest = max(m.rest, min(3*(b.now-m.beganAt), sweepEvery))
	}
	m.round, m.lacked, m.nextAt = nil, len(m.again), b.now+m.rest
	if m.unlisted == 0 && m.wasWhole && !m.mateIsWhole {
		b.callMate(to, opWhole, func(w *wire.Writer) {
			m.order.Write(w)
			w.Fixed(uint64(m.session), 4)
		}, func(*wire.Reader) {})
	}
}

// shared returns the items that are or were at rest, and all of which an earlier version may be retired.
func (b *Bases) shared() (items []store.Index) {
	for i := range store.Index(b.Store.Len()) {
		e := b.Store.Entry(i)
		if held, _ := b.Store.Held(i); b.Holder.Shelf.AtBases(held) || b.woken.Has(int(i)) || e.Version > 0 && b.Book.Order().UpTo(e.OwnerID, b.Store.Name(i)) > 0 {
			items = append(items, i)
		}
	}
	return items
}

// tellAges shows the mate the ages of a few retired versions. By one it corrects all that have come through the same starts.
func (b *Bases) tellAges(mate item.DeviceID, shared []store.Index) {
	const samples = 32
	for at := 0; at < len(shared); at += 1 + len(shared)/samples {
		if b.Store.IsRetired(shared[at]) {
			b.Host.TellRetired(mate, shared[at])
		}
	}
}

func (b *Bases) mirrorClaim(i store.Index) (claim, bool) {
	e := b.Store.Entry(i)
	c := claim{key: e.Key, version: e.Version}
	if held, _ := b.Store.Held(i); (b.Holder.Shelf.AtBases(held) || b.Store.IsRetired(i) || b.woken.Has(int(i))) && !b.lacks(i) {
		c.stake = aName
	}
	return c, true
}

func (b *Bases) takeMirrored(mate item.DeviceID, i store.Index, c claim, v verdict) {
	m := b.mirrorOf(mate)
	held, _ := b.Store.Held(i)
	switch {
	case v == kept && c.stake != aListing && c.version == b.Store.Entry(i).Version && !b.Holder.Shelf.AtBases(held):
		b.rest(i)
		return
	case v.holds(), v == lacking && c.stake == aListing:
		return
	case b.isLeaving():
		b.wake(i)
	case v != notYet:
		b.wakeNews(i)
	}
	if v == notYet {
		m.unread++
	}
	if m.again = append(m.again, i); v != lacking {
		m.unlisted++
	}
	if v >= unlisted && b.Store.IsRetired(i) {
		b.Host.TellRetired(mate, i)
	}
}

// unsure returns the items of which the mate has yet to show what it should have.
func (m *mirror) unsure() (items sparse.Set) {
	lists := [][]store.Index{m.again}
	if m.round != nil {
		lists = append(lists, m.round.left)
		for _, f := range m.round.flying {
			lists = append(lists, f.items)
		}
	}
	for _, list := range lists {
		for _, i := range list {
			items.Put(int(i), true)
		}
	}
	return items
}
