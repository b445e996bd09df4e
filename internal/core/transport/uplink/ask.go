package uplink

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"time"

	"example.com/cairn/internal/core/transport/exchange"
	"example.com/cairn/internal/core/transport/transfer"
	"example.com/cairn/internal/model/item"
	"example.com/cairn/internal/model/sparse"
	"example.com/cairn/internal/model/wire"
	"example.com/cairn/internal/storage/store"
)

// Class is the rank of a body on a link, the lowest first.
type Class uint8

// The classes.
const (
	Filling Class = iota // a base lacks it, and it is a chunk or the far end has it at hand
	AtRisk               // a base lacks it
	Wanted               // it is kept, outdated or likely to be read
	Awaited              // a read waits for it
	Urgent
	Written // it is being saved or repaired by a device with no neighbour
)

const (
	// askLife is how long a want stands.
	askLife = 30 * time.Second
	// One that comes to nothing is repeated patientTries times. Then it rests, twice as long each time, and others get its place.
	patientTries, longestRest = 3, 10 * time.Minute
	// A far end that leads to an item mostly begins to send it within foundWithin and foundTrips round trips.
	foundWithin, foundTrips = time.Second, 2
	// servedRest keeps a body that has come, and was not stored or is evicted, from being fetched again for the same weak wants.
	servedRest = time.Minute
	// maxAsks is how many wants of one class may stand on a link. maxRemembered also counts those that rest.
	maxAsks, maxRemembered = 128, 8192
	// leastReads is the worth below which a want goes no further.
	leastReads = 0.01
	// A want that has come round a ring has at most half of its worth. echoShare allows for the radio's rounding.
	// It can come until echoFor after the ask has lapsed.
	echoShare, echoFor = 0.75, 4 * askLife
	// missedReads is what an item is still worth once its read has missed, since that is likely to be tried again.
	missedReads = 1
	// Wants are looked over every lookEvery, and within lookWithin of a change.
	lookEvery, lookWithin = time.Second, 50 * time.Millisecond
	// The next look waits so long for each that is pressing, up to lookEvery. A read that has just come does not wait for that.
	// The others are passed over for so long for each that there is, up to allWithin. A base has thousands.
	restPerWant, allWithin = time.Millisecond / 2, 4 * time.Second
	// It is longer for each link, since a want is held against those.
	restPerWantAndLink = 50 * time.Microsecond
	// A review goes over all claims, and the next waits so long for each, up to lookEvery. A base has tens of thousands.
	restPerClaim = 100 * time.Microsecond
	// sweepEvery is how often the asks that are over are forgotten, while there is room for more.
	sweepEvery = askLife / 3
)

// Want is an item whose current version is lacking.
type Want struct {
	Index    store.Index
	Class    Class
	Reads    float32       // that it would save
	Deadline time.Duration // of a waiting read, if it has not passed
}

// claim is a want as it travels.
type claim struct {
	transfer.Ref
	of              whole // if it collects a chunk
	class           Class
	reads           float32
	until, deadline time.Duration
	longShot        bool // see sources.go. It does not travel
}

func (c *claim) stands(now time.Duration) bool { return now < c.until }

// isWrite is false for a repair. Reservations bound the writes, so they need no place among maxAsks.
func (c *claim) isWrite(now time.Duration) bool { return c.class == Written && now < c.deadline }

// rank is a claim's class, but for a read that no longer waits.
func (c *claim) rank(now time.Duration) Class {
	if c.class == Awaited && now >= c.deadline {
		return Wanted
	}
	return c.class
}

// covers reports whether a claim makes another needless. Deadlines waver as they are passed on.
func (c *claim) covers(now time.Duration, other *claim) bool {
	return c.stands(now) && c.Ref == other.Ref && c.rank(now) >= other.class && max(c.deadline, now)+time.Second/2 >= other.deadline
}

// ask is a claim of this device's.
type ask struct {
	claim
	madeAt     time.Duration // since when it has stood
	tries      int           // that have come to nothing
	restUntil  time.Duration
	unsent     bool
	passedOver bool // by a base on the LAN
	met        bool // by another way, though the version may have been evicted since
	open       bool // it is in that list of its link
}

// asks are those on one link.
type asks struct {
	of      map[item.Key]*ask
	unsent  []*ask
	open    []*ask // those that stood at the last look, and those made since
	sweptAt time.Duration
	fedAt   time.Duration // when a piece last came
	// Of those that are open, by rank.
	standing, longShots [Written + 1]int
}

// asking is the choice of what to ask for, and where.
type asking struct {
	lookedAt time.Duration
	stirred  bool
	pressing time.Duration // the rest that the pressing wants of that look have earned
	allAt    time.Duration // when a look takes in all wants again
	reviewAt time.Duration // and when it reviews the claims again
	restAt   time.Duration // until when the device has no time for bodies that nobody waits for
	requests []*request    // that have come since the last step
	awaited  []store.Index // the same for reads and hazards
	leaders  map[item.DeviceID][]*link
	wants    []weighed
	queued   []Want          // of the last look at all, those that had no place, in order
	via      []item.DeviceID // by item: the far end that brought the news of its version as that spread, or 0
	atMate   sparse.Set      // the items whose via is a base that has taken them over
	base     base
}

type weighed struct {
	Want
	perByte float32
}

func (a *asking) learned(i store.Index) {
	if int(i) < len(a.via) {
		a.via[i] = 0
		a.atMate.Put(int(i), false)
	}
}

func (a *asking) cameBy(i store.Index, farEnd item.DeviceID) {
	if missing := int(i) + 1 - len(a.via); missing > 0 {
		a.via = append(a.via, make([]item.DeviceID, missing)...)
	}
	a.via[i] = farEnd
}

// Stir says that what is wanted may have changed.
func (u *Uplinks) Stir() { u.asking.stirred = true }

// Press is Stir for one item that a read has begun to wait for. It is asked for in the next step.
func (u *Uplinks) Press(i store.Index) {
	if u.Stir(); u.Working() {
		u.asking.awaited = append(u.asking.awaited, i)
	}
}

// Overworked takes the word that the device has just been busy for so long without a break.
// If that has held up the news, it asks for no bodies that can wait for as long again, so that the work shrinks to what it has time for.
func (u *Uplinks) Overworked(now, busy time.Duration) {
	if busy > queueTarget {
		u.asking.restAt = now + busy
		u.Count("link_overloads", 1)
	}
}

// swamped reports whether the disk or the processor is behind.
func (u *Uplinks) swamped() bool { return u.now < u.asking.restAt || u.Store.Backlogged() }

func (a *asking) dueAt() time.Duration {
	if a.stirred {
		return a.lookedAt + min(max(a.pressing, lookWithin), lookEvery)
	}
	return a.lookedAt + lookEvery
}

func (u *Uplinks) stepAsking() time.Duration {
	a := &u.asking
	for _, q := range a.requests {
		if q.over {
			continue
		} else if i, seeks := u.reviewRequest(q); seeks && q.class >= Awaited {
			a.awaited = append(a.awaited, i)
		}
	}
	if u.now >= a.dueAt() {
		u.look()
	} else {
		for _, i := range a.awaited {
			if w, lacks := u.Host.Want(i); lacks && w.Class >= Awaited {
				u.place(w)
			}
		}
	}
	clear(a.requests)
	a.requests, a.awaited = a.requests[:0], a.awaited[:0]
	return a.dueAt()
}

func (u *Uplinks) review() {
	claims := 0
	for l := range u.working {
		if l.LAN && l.Dialled {
			u.lastToBase = l
		}
		u.reviewAsks(l)
		u.reviewRequests(l)
		claims += len(l.asks.open) + len(l.requests.of)
	}
	u.asking.reviewAt = u.now + min(time.Duration(claims)*restPerClaim, lookEvery)
}

func (u *Uplinks) look() {
	a := &u.asking
	if a.lookedAt, a.stirred = u.now, u.now < a.reviewAt; !a.stirred {
		u.review()
	}
	all := u.now >= a.allAt
	a.wants, a.pressing = a.wants[:0], 0
	rest, perWant := time.Duration(0), restPerWant+time.Duration(len(u.open))*restPerWantAndLink
	u.Host.Wants(!all, func(w Want) bool {
		if rest += perWant; w.Reads >= leastReads || u.now < w.Deadline {
			a.wants = append(a.wants, weighed{w, u.perByte(w.Index, w.Reads)})
		}
		if w.Class >= Awaited {
			a.pressing += perWant
		}
		return true
	})
	if all {
		a.allAt, a.queued = u.now+min(rest, allWithin), nil
	}
	slices.SortFunc(a.wants, func(p, q weighed) int {
		return cmp.Or(cmp.Compare(q.Class, p.Class), cmp.Compare(q.perByte, p.perByte), cmp.Compare(p.Index, q.Index))
	})
	for _, w := range a.wants {
		if !u.place(w.Want) && all && w.Class <= Wanted {
			a.queued = append(a.queued, w.Want)
		}
	}
	for len(a.queued) > 0 && u.place(a.queued[0]) { // a fast link has met all its asks long before the next such look
		a.queued = a.queued[1:]
	}
	for l := range u.working {
		u.askAtHand(l)
	}
	u.fillBase()
	u.stock()
}

func (u *Uplinks) perByte(i store.Index, reads float32) float32 { return reads / float32(u.bytesOf(i)) }

func (u *Uplinks) bytesOf(i store.Index) int64 {
	return int64(transfer.WholeBytes(u.Store.Entry(i)))
}

func (u *Uplinks) refOf(i store.Index) transfer.Ref {
	return transfer.Ref{Key: u.Store.Entry(i).Key, Version: u.Store.Entry(i).Version}
}

// reviewAsks takes back the wants that have been met, and forgets those that are over.
func (u *Uplinks) reviewAsks(l *link) {
	as := &l.asks
	clear(as.standing[:])
	clear(as.longShots[:])
	as.open = slices.DeleteFunc(as.open, func(a *ask) bool {
		a.passedOver = a.passedOver || l == u.lastToBase && a.until > wire.LongAgo && u.passesOver(l, a)
		if a.open = a.stands(u.now); a.open && a.class != Written && (a.met || u.needless(a.Ref)) {
			a.open = false
			u.cancel(l, a.Ref)
			delete(as.of, a.Key)
		} else if a.open {
			as.count(&a.claim, a.rank(u.now)) // so reads that have missed keep no others out
		}
		return !a.open
	})
	if u.now >= as.sweptAt+sweepEvery || len(as.of) >= maxRemembered && u.now >= as.sweptAt+lookEvery {
		as.sweptAt = u.now
		maps.DeleteFunc(as.of, func(_ item.Key, a *ask) bool { return u.now > max(a.until+echoFor, a.restUntil+askLife) })
	}
}

func (as *asks) count(c *claim, rank Class) {
	if as.standing[rank]++; c.longShot {
		as.longShots[rank]++
	}
}

func (u *Uplinks) needless(ref transfer.Ref) bool {
	i, known := u.Store.Find(ref.Key)
	return !known || u.Store.Entry(i).Version != ref.Version || u.Transfers.Has(ref)
}

func (u *Uplinks) cancel(l *link, ref transfer.Ref) {
	if a := l.asks.of[ref.Key]; a != nil && a.Ref == ref {
		a.until, a.tries, a.restUntil = wire.LongAgo, 0, u.now
	}
	var w wire.Writer
	writeRef(&w, ref)
	l.post(kindCancel, w)
}

// place asks for an item where it is likely to be. It reports false if a link that should be asked has no place for it, or the device is swamped.
func (u *Uplinks) place(w Want) (placed bool) {
	c := claim{Ref: u.refOf(w.Index), class: w.Class, reads: w.Reads, until: w.Deadline, deadline: w.Deadline}
	if w.Class == Awaited {
		c.reads = max(c.reads, missedReads)
	}
	if c.reads >= leastReads {
		c.until = max(c.until, u.now+askLife)
	}
	if !c.stands(u.now) || u.Transfers.Has(c.Ref) || !u.fits(u.bytesOf(w.Index)) {
		return true
	}
	if w.Class <= Wanted && u.swamped() {
		u.Stir()
		return false
	}
	likely, home := u.sources(w, &c), ""
	var leaders []*link
	if placed = true; len(likely) == 0 {
		likely, home, leaders = u.open, u.linkedHome(w), u.leadersTo(w.Index)
	}
	for _, l := range u.withMate(w.Index, likely) {
		if c.longShot = isLongShot(l, home, leaders); !l.works() || c.longShot && l.asks.longShots[c.class] >= maxLongShots {
			continue
		} else if c.class >= Wanted && l.asks.standing[c.class] >= maxAsks { // as most are on a busy base, so it is seen first
			placed = false
			continue
		}
		// A far end that wants it as much is seeking it already, and this may be only the echo of its want.
		if theirs := u.requestOf(l.id, c.Key); theirs == nil || !theirs.covers(u.now, &c) || theirs.reads < w.Reads {
			placed = u.askOn(l, c) && placed
		}
	}
	return placed
}

// inVain reports whether a version has been asked for as long as it was wanted, and has not come.
func (as *asks) inVain(now time.Duration, ref transfer.Ref) bool {
	a := as.of[ref.Key]
	return a != nil && a.Ref == ref && (a.tries > 0 || a.until > wire.LongAgo && (!a.stands(now) || a.rank(now) < a.class))
}

// idlesOn reports whether a link has had the time to bring a version that it is asked for, and brings nothing at all.
func (l *link) idlesOn(now time.Duration, ref transfer.Ref) bool {
	a := l.asks.of[ref.Key]
	return a != nil && a.Ref == ref && a.stands(now) && now > max(a.madeAt, l.asks.fedAt)+foundWithin+foundTrips*l.roundTrip
}

// rests reports whether an ask that has come to nothing is not to be made again yet.
// Nobody tells when a holder is back, so what is kept rests for long only to leave its place to others.
func (as *asks) rests(now time.Duration, a *ask, c *claim) bool {
	if c.reads >= exchange.LeastKeptReads && as.standing[c.class] < maxAsks/2 && now >= a.until+askLife {
		return false
	}
	return now < a.restUntil && c.reads <= 4*a.reads
}

func (u *Uplinks) askOn(l *link, c claim) (placed bool) {
	as := &l.asks
	a := as.of[c.Key]
	if a != nil && a.Ref != c.Ref {
		a = nil
	}
	switch {
	case a == nil:
	case a.covers(u.now, &c) && c.reads <= 4*max(a.reads, leastReads):
		return true
	case c.class <= Wanted && (as.rests(u.now, a, &c) || u.arrivesOn(l, c.Ref)):
		return true
	case c.class <= Wanted && as.inVain(u.now, c.Ref) && u.now > as.fedAt+askLife && c.reads < a.reads*echoShare && u.now < a.until+echoFor:
		return true // an idle link has not brought it for more, and this may be that want come round a ring
	}
	if as.standing[c.class] >= maxAsks && !c.isWrite(u.now) || a == nil && len(as.of) >= maxRemembered && c.class <= Wanted {
		return false
	}
	if as.inVain(u.now, c.Ref) && !a.stands(u.now) {
		if u.now > as.fedAt+askLife { // or it may only have waited its turn
			a.tries++
		}
	} else if a == nil {
		if a = new(ask); as.of == nil {
			as.of = map[item.Key]*ask{}
		} else if outdated := as.of[c.Key]; outdated != nil {
			outdated.until = wire.LongAgo
		}
		as.of[c.Key] = a
	}
	if !a.stands(u.now) {
		a.madeAt = u.now
	}
	if a.claim, a.restUntil, a.met = c, c.until, false; a.tries >= patientTries {
		a.restUntil += min(askLife<<min(a.tries-patientTries, 8), longestRest)
	}
	if !a.open {
		a.open, as.open = true, append(as.open, a)
	}
	if as.count(&c, c.class); !a.unsent {
		a.unsent, as.unsent = true, append(as.unsent, a)
	}
	return true
}

// Collect fetches a version that a far end has offered for keeping, and that the catalog may not know yet. A write passes the repairs.
func (u *Uplinks) Collect(now time.Duration, ref transfer.Ref, from item.DeviceID, write bool) {
	c := claim{Ref: ref, class: Written, until: now + askLife}
	if write {
		c.deadline = c.until
	}
	if l := u.to(from); l != nil {
		u.now = now
		u.askOn(l, c)
	}
}

// Collecting reports whether Collect is fetching a version.
func (u *Uplinks) Collecting(ref transfer.Ref) bool {
	return slices.ContainsFunc(u.open, func(l *link) bool {
		a := l.asks.of[ref.Key]
		return a != nil && a.Ref == ref && a.class == Written && a.until > wire.LongAgo
	})
}

// Abandon ends Collect.
func (u *Uplinks) Abandon(key item.Key) {
	for _, l := range u.open {
		if a := l.asks.of[key]; a != nil && u.Collecting(a.Ref) {
			u.cancel(l, a.Ref)
		}
	}
}

// Expects reports whether an item is likelier to come by a link, this device's or a neighbour's, than by radio: it is arriving, or its owner is not known to be near.
func (u *Uplinks) Expects(i store.Index) bool {
	return u.Arriving(i) || !u.Presence.Near(u.Store.Entry(i).OwnerID) && (u.Working() || u.Host.BesideLink())
}

// Promises is Expects for the neighbours, who then stop seeking the item by radio. So it holds only until a link has let them down.
func (u *Uplinks) Promises(i store.Index) bool {
	ref := u.refOf(i)
	return u.Expects(i) && (u.Arriving(i) ||
		len(u.requested[ref.Key]) == 0 && !slices.ContainsFunc(u.open, func(l *link) bool { return l.asks.inVain(u.now, ref) }))
}

// tellWants sends the wants of at least some class.
func (u *Uplinks) tellWants(l *link, d *draft, least Class) {
	l.asks.unsent = slices.DeleteFunc(l.asks.unsent, func(a *ask) bool {
		if a.stands(u.now) && (a.class < least || d.room() <= 0) {
			return false
		}
		if a.unsent = false; a.stands(u.now) {
			u.tellWant(d, a)
		}
		return true
	})
}

func (u *Uplinks) tellWant(d *draft, a *ask) {
	var w wire.Writer
	writeRef(&w, a.Ref)
	w.Byte(byte(a.class))
	w.Fixed(uint64(math.Float32bits(a.reads)>>16), 2)
	w.Age(a.until-u.now, timeUnit)
	w.Age(a.deadline-u.now, timeUnit)
	u.writeChunk(&w, a.claim)
	w.Fixed(uint64(u.Transfers.BaseFor(a.Ref)), 2)
	if p := u.partialOf(a.Ref); p != nil {
		w.Fixed(uint64(p.sum), 4)
		w.Uint(uint64(len(p.data)))
	}
	d.add(kindWant, w)
	u.Count("link_wants", 1)
}

const timeUnit = 100 * time.Millisecond

func writeRef(w *wire.Writer, ref transfer.Ref) {
	w.Fixed(uint64(ref.Key), 8)
	w.Version(uint64(ref.Version))
}

func readRef(r *wire.Reader) transfer.Ref {
	return transfer.Ref{Key: item.Key(r.Fixed(8)), Version: item.Version(r.Version())}
}
