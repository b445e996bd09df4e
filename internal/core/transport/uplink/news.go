package uplink

import (
	"time"

	"example.com/cairn/internal/core/catalog/news"
	"example.com/cairn/internal/model/identity"
	"example.com/cairn/internal/model/item"
	"example.com/cairn/internal/model/retirement"
	"example.com/cairn/internal/model/sparse"
	"example.com/cairn/internal/model/wire"
	"example.com/cairn/internal/storage/store"
)

const (
	// maxListedOwn notices take the slowest link about 25 s, which a start has left before it may go on in doubt.
	maxListedOwn = 500
	// longestOwed is as good as any longer time.
	longestOwed = 24 * time.Hour
)

// lane is one queue of a backlog.
type lane uint8

const (
	untold     lane = iota // in none
	ages                   // of versions that the far end has. They outdate no copy, and so have no deadline
	dueNews                // versions that it lacks
	ownNews                // those of them that are its own. It writes nothing before it has these
	urgentNews             // fresh hazards
	lanes
)

// pending is an item whose notice a far end is owed.
type pending struct {
	index store.Index
	place
	since  time.Duration // when it entered the island, or wire.LongAgo if a comparison has found it
	number uint64        // in the order of adding
}

// place is where an item is in a backlog.
type place struct {
	lane  lane
	named bool // its notice is to have its name
	guess guess
}

// backlog is what one far end has yet to be told. It outlasts a connection, though not a restart of either end.
type backlog struct {
	peer      identity.Peer
	session   uint32 // the far end's run
	dialled   bool   // by this device. Two that dial each other have two links, and neither can take the other's place
	token     uint64
	compared  bool          // once it is, the far end has all of the catalog but this
	ownListed bool          // the same holds for its own items
	downAt    time.Duration // when its link was last heard, if that is down
	compare   comparison
	filling   filling
	offers    offers
	order     retirement.ID // the latest that both are known to have

	places sparse.Table[place] // by item
	queues [lanes]queue
	added  uint64
	toldTo time.Duration // the since of the last notice that was sent
	counts [lanes]int    // an entry of a queue counts only while its item's place is that lane
}

// replaces reports whether an earlier backlog is of no more use.
func (b *backlog) replaces(old *backlog) bool {
	return old.peer == b.peer && (old.dialled == b.dialled || old.session != b.session)
}

func (b *backlog) placeOf(i store.Index) place { return b.places.Get(int(i)) }

func (b *backlog) move(i store.Index, to place) {
	b.counts[b.placeOf(i).lane]--
	if b.counts[to.lane]++; to.lane == untold {
		b.places.Delete(int(i))
	} else {
		*b.places.At(int(i)) = to
	}
}

// raise reports whether an item has to join a queue to be in at least such a lane.
func (b *backlog) raise(p pending) bool {
	was := b.placeOf(p.index)
	b.move(p.index, place{max(was.lane, p.lane), was.named || p.named, max(was.guess, p.guess)})
	return p.lane > was.lane
}

func (b *backlog) add(since time.Duration, i store.Index, to place) {
	if b.added++; !b.compared {
		since = wire.LongAgo // the far end may have lacked an earlier version
	}
	if p := (pending{i, to, since, b.added}); b.raise(p) {
		b.queues[to.lane].add(p)
	}
}

// putBack takes notices that may not have arrived.
func (b *backlog) putBack(told ...pending) {
	for _, p := range told {
		b.raise(p)
		p.place = b.placeOf(p.index)
		b.queues[p.lane].add(p)
	}
}

// head returns the next of a lane, or nil.
func (b *backlog) head(l lane) *pending {
	for q := &b.queues[l]; len(*q) > 0; q.dropFirst() {
		if p := &(*q)[0]; b.placeOf(p.index).lane == l {
			return p
		}
	}
	b.queues[l] = nil
	return nil
}

// oldest returns the first to have come of the news that may outdate a copy, or nil.
func (b *backlog) oldest() (oldest *pending) {
	for _, l := range []lane{dueNews, ownNews, urgentNews} {
		if p := b.head(l); p != nil && (oldest == nil || p.since < oldest.since) {
			oldest = p
		}
	}
	for n := range b.offers.open {
		if p := &b.offers.open[n].oldest; oldest == nil || p.since < oldest.since {
			oldest = p
		}
	}
	return oldest
}

// owed yields all such news, some of it more than once.
func (b *backlog) owed(yield func(pending) bool) {
	for _, q := range b.queues[dueNews:] {
		for _, p := range q {
			if b.placeOf(p.index).lane >= dueNews && !yield(p) {
				return
			}
		}
	}
	for _, o := range b.offers.open {
		for _, v := range o.items {
			if !yield(v.pending) {
				return
			}
		}
	}
}

// owedFor returns how long the far end has been owed such news.
func (b *backlog) owedFor(now time.Duration) time.Duration {
	switch p := b.oldest(); {
	case !b.compared:
		return longestOwed
	case p != nil:
		return max(min(now-p.since, longestOwed), time.Millisecond)
	}
	return 0
}

// waited returns how long a notice has been in the island, or 0 if that is not known.
func (p *pending) waited(now time.Duration) time.Duration {
	if p.since == wire.LongAgo {
		return 0
	}
	return now - p.since
}

func (b *backlog) size() int {
	return b.counts[ages] + b.counts[dueNews] + b.counts[ownNews] + b.counts[urgentNews] + b.offers.items
}

// owesOwn reports whether the far end may have yet to be told of one of its own items.
func (b *backlog) owesOwn() bool {
	return !b.compared && !b.ownListed || b.counts[ownNews]+b.counts[urgentNews] > 0
}

// listOwn adds all of the far end's own items without waiting for the comparison, unless that is the quicker way.
func (u *Uplinks) listOwn(b *backlog) {
	if b.compared || b.ownListed {
		return
	}
	var own []store.Index
	for i := range store.Index(u.Store.Len()) {
		if u.Store.IsNews(i) && u.Store.Owner(i) == b.peer.Device {
			own = append(own, i)
		}
	}
	if b.ownListed = len(own) <= maxListedOwn; b.ownListed {
		for _, i := range own {
			b.add(u.now, i, place{lane: ownNews, named: true})
		}
	}
}

// addDue adds a version that the far end lacks.
func (u *Uplinks) addDue(b *backlog, since time.Duration, i store.Index, to place) {
	if u.Store.Owner(i) == b.peer.Device {
		to.lane = max(to.lane, ownNews)
	}
	b.add(since, i, to)
}

// Learned follows up a rise in the catalog, by a version that has been in the island since a time.
func (u *Uplinks) Learned(now, since time.Duration, i store.Index, urgent bool) {
	if len(u.open)+len(u.resting) == 0 {
		return
	}
	u.now = now
	to := place{lane: dueNews, named: u.News.Unfamiliar(i)}
	if urgent {
		to = place{lane: urgentNews, named: true}
	}
	follow := func(b *backlog) {
		if b.compare.rows.rose(i); u.Sites.Tells(b.peer.Device, i) {
			u.addDue(b, since, i, to)
		}
	}
	for _, l := range u.open {
		if l.backlog != nil {
			follow(l.backlog)
		}
	}
	for _, b := range u.resting {
		follow(b)
	}
	if u.Retirement == nil || u.Retirement.SparedBy(i) == 0 { // one that is recalled is no successor of itself, so a promise stands
		u.Sites.Told(i)
	}
	u.asking.learned(i)
	u.asking.base.learned(i, u.roomFor(i))
	if u.Stir(); urgent {
		u.Press(i)
	}
}

func (u *Uplinks) tellNews(l *link, d *draft, from lane) {
	var notices news.Notices
	for b := l.backlog; len(notices.Writer) < d.room(); {
		if from == dueNews && u.awaitsReply(b) {
			break
		} else if from == dueNews && u.tellOffer(l, d, d.room()-len(notices.Writer)) {
			continue
		}
		p := b.head(from)
		if p == nil {
			break
		}
		p.place = b.placeOf(p.index)
		u.News.AppendAfar(u.now, &notices, p.index, p.named, p.waited(u.now))
		d.told, b.toldTo = append(d.told, *p), p.since
		b.move(p.index, place{})
		u.Count("link_notices", 1)
	}
	if len(notices.Writer) > 0 {
		d.add(kindNotices, notices.Writer)
	}
}

func (u *Uplinks) hearNotices(l *link, sentAt time.Duration, r *wire.Reader) {
	var unnamed wire.Writer
	u.News.HearAfar(u.now, sentAt, l.blur(u.now), l.far, r, func(key item.Key, i store.Index, heard news.Heard) {
		switch heard {
		case news.Unnamed:
			unnamed.Fixed(uint64(key), 8)
		case news.Outdated:
			u.owe(l, i, true)
		case news.Misdated:
			l.backlog.add(u.now, i, place{lane: ages})
		case news.Fresh:
			if u.Store.Entry(i).SavedAt > u.StartedAt { // older news comes from whoever connects first, even from a dead end
				u.asking.cameBy(i, l.id)
			}
			l.backlog.filling.repeated = 0
			l.backlog.move(i, place{})
		case news.Known:
			l.backlog.filling.repeated++
			l.backlog.move(i, place{})
		}
	})
	if len(unnamed) > 0 {
		l.post(kindName, unnamed)
	}
}

func (u *Uplinks) hearNames(l *link, r *wire.Reader) {
	for r.More() {
		if i, known := u.Store.Find(item.Key(r.Fixed(8))); known && u.Store.Entry(i).Version != 0 {
			u.addDue(l.backlog, l.backlog.toldTo, i, place{lane: dueNews, named: true, guess: lacked}) // it keeps its turn
		}
	}
}
