package news

import (
	"math"
	"slices"
	"time"

	"example.com/cairn/internal/model/item"
	"example.com/cairn/internal/model/wire"
	"example.com/cairn/internal/storage/store"
)

// A large catalog takes half a minute to bring level. Meanwhile a device gets level in each item that is read, by the
// rules of the whole levelling: the neighbours that have echoed its greeting say which version they have. A question's token is
// the greeting's plus the time since the start, so an answer shows how old it is.
const (
	// maxLookups is how many items are asked about at a time, or answered for. They fit one message.
	maxLookups = 48
	// Reads of more items than keptLookups wait their turn.
	keptLookups = 512
	// lookupLife is how long after its last read an item stays looked up.
	lookupLife = 5 * time.Second
	// confirmedFor is how long after the question a neighbour's word outweighs this device's doubt. It is about what an alarm takes over a hop.
	confirmedFor = 2 * time.Second
	tokenStep    = 100 * time.Millisecond
)

// What an answer says besides the version.
const (
	isSure      = 1 << iota // its sender is level, and would itself serve that version
	isDisplaced             // readers must be told of a displaced version
	isHeld
	foundBits = iota
)

// Items is what the rest of a device knows of its items, and a starting device must learn too.
type Items interface {
	// DisplacedSum stands for all that readers are told of displaced versions, or is 0. It goes in every state, so that none can
	// vouch for a start without it. AwaitsDisplaced reports whether this device still lacks some of what such a sum stood for.
	DisplacedSum() uint32
	HearDisplacedSum(from item.DeviceID, sum uint32, vouches bool)
	AwaitsDisplaced() bool
	// ForgoDisplaced ends the wait for some devices, provided that this one has all of another's.
	ForgoDisplaced(of func(item.DeviceID) bool)
	// Displaced reports whether an item's readers are told of a displaced version, and FollowUps returns the other items that they are told of.
	Displaced(store.Index) bool
	FollowUps(store.Index) []store.Index
	// Holds reports whether this device would send its current version, and HeldBy notes that a neighbour would.
	// Inventories cannot say so, since only an equal catalog can read them.
	Holds(store.Index) bool
	HeldBy(item.DeviceID, store.Index)
}

// lookup is the levelling of one item.
type lookup struct {
	key         item.Key
	usedAt, due time.Duration
	sureAt      time.Duration // of the first sure answer, or wire.Never
	answered    []item.DeviceID
	highest     item.Version
	displaced   bool
	holders     []item.DeviceID // of the highest version
	level       bool
	confirmer   item.DeviceID
	confirmedAt time.Duration
}

// lookups are this device's, and those of its neighbours that it has yet to answer.
type lookups struct {
	own       []*lookup
	sentAt    time.Duration
	owed      []owedLookup
	answerDue time.Duration
}

type owedLookup struct {
	token uint32
	key   item.Key
	asked bool
}

// LevelIn reports whether this catalog has, since the start, been brought level with the neighbours' in one item. If not, it sees to that.
// An item that nobody has never is: only the whole catalog can tell whether another spelling is meant.
func (n *News) LevelIn(now time.Duration, key item.Key) bool {
	if n.start.level || n.awaitsFarEnds(now, nil) { // a link has no lookups
		return n.Level()
	}
	l := n.lookups.find(key)
	if l == nil {
		l = &lookup{key: key, due: now, sureAt: wire.Never, confirmedAt: wire.LongAgo}
		if len(n.lookups.own) < keptLookups {
			n.lookups.own = append(n.lookups.own, l)
		}
	}
	l.usedAt = now
	return l.level
}

// Confirmed reports whether a device that is still levelling may serve an item in spite of its doubt: a neighbour
// that has been in its island for as long, and so is under the same promise, has just said that it would serve the same.
func (n *News) Confirmed(now time.Duration, i store.Index) bool {
	e := n.Store.Entry(i)
	l := n.lookups.find(e.Key)
	return l != nil && l.level && now < l.confirmedAt+confirmedFor && e.Version >= l.highest && !n.mayBeBeyondAsking(e.OwnerID, 0)
}

func (ls *lookups) find(key item.Key) *lookup {
	if at := slices.IndexFunc(ls.own, func(l *lookup) bool { return l.key == key }); at >= 0 {
		return ls.own[at]
	}
	return nil
}

// stepLookups asks and answers what is due, and returns when more will be.
func (n *News) stepLookups(now time.Duration) time.Duration {
	ls, due := &n.lookups, n.answerLookups(now)
	ls.own = slices.DeleteFunc(ls.own, func(l *lookup) bool { return n.start.level || now > l.usedAt+lookupLife })
	if len(ls.own) == 0 || !n.start.hasGathered(now, n.order.copied) {
		return due
	}
	var open []*lookup
	for _, l := range ls.own {
		l.level = l.level || n.isSettled(now, l)
		n.passOnHolders(l)
		lapsing := n.InDoubt() && now < l.usedAt+confirmedFor/2 && now > l.confirmedAt+confirmedFor/2
		if (!l.level || lapsing) && len(open) < maxLookups {
			if due = min(due, now+n.hop()); now >= l.due {
				open = append(open, l)
			}
		}
	}
	if len(open) > 0 && now >= ls.sentAt+helloInterval && n.Air.MaySayAt(now, wire.OfStates) == now {
		n.sendLookups(now, open)
	}
	return due
}

// isSettled also leaves time for a notice from a neighbour that was not asked, but has a higher version.
func (n *News) isSettled(now time.Duration, l *lookup) bool {
	i, mine := n.find(l.key)
	return now-n.round()/4 >= l.sureAt && mine >= max(l.highest, 1) && (!l.displaced || n.Items.Displaced(i)) &&
		!slices.ContainsFunc(n.start.echoers, func(id item.DeviceID) bool { return n.awaitsAnswer(now, l, id) })
}

func (n *News) followUps(key item.Key) []store.Index {
	if i, mine := n.find(key); mine > 0 {
		return n.Items.FollowUps(i)
	}
	return nil
}

// followUpsSum stands for an item's follow-ups and their versions. It is 0 if there are none.
func (n *News) followUpsSum(key item.Key) (sum uint64) {
	for _, i := range n.followUps(key) {
		e := n.Store.Entry(i)
		sum += item.Scramble(uint64(e.Key) ^ item.Scramble(uint64(e.Version)))
	}
	return sum
}

// passOnHolders waits for the version's notice, which may come after an answer.
func (n *News) passOnHolders(l *lookup) {
	if len(l.holders) == 0 {
		return
	}
	if i, mine := n.find(l.key); mine == l.highest && mine > 0 {
		for _, id := range l.holders {
			n.Items.HeldBy(id, i)
		}
		l.holders = nil
	}
}

func (n *News) awaitsAnswer(now time.Duration, l *lookup, echoer item.DeviceID) bool {
	g := n.gaps.byPeer[echoer]
	return g != nil && (l.sureAt == wire.Never || !slices.Contains(l.answered, echoer) && now < l.sureAt+n.awaitedFor(now, g))
}

func (n *News) asks(now time.Duration, l *lookup, echoer item.DeviceID) bool {
	switch {
	case !l.level:
		return n.awaitsAnswer(now, l, echoer)
	case now < l.confirmedAt+confirmedFor:
		return echoer == l.confirmer
	}
	return n.gaps.byPeer[echoer] != nil && n.mayConfirm(now, echoer)
}

// mayConfirm reports whether a neighbour has been in this device's island since the greetings, or for the promised minute.
func (n *News) mayConfirm(now time.Duration, id item.DeviceID) bool {
	l := n.Links.Link(id)
	return l != nil && !l.OneWay() && n.sound(l) && n.start.joinedAt != wire.Never && n.metAt(now, id) <= max(n.start.joinedAt+gatherFor, now-time.Minute)
}

func (n *News) sendLookups(now time.Duration, open []*lookup) {
	asked := slices.DeleteFunc(slices.Clone(n.start.echoers), func(id item.DeviceID) bool {
		return !slices.ContainsFunc(open, func(l *lookup) bool { return n.asks(now, l, id) })
	})
	w := n.beginLookup(n.start.token+uint32((now-n.start.at)/tokenStep), asked...)
	for _, l := range open {
		_, mine := n.find(l.key)
		w.Fixed(uint64(l.key), 8)
		w.Uint(uint64(mine))
		w.Uint(n.followUpsSum(l.key))
		l.due = now + n.round()/4
	}
	n.sendLookup(now, w)
}

func (n *News) beginLookup(token uint32, asked ...item.DeviceID) *wire.Writer {
	w := n.writer()
	w.Fixed(uint64(token), 4)
	w.Uint(uint64(len(asked)))
	for _, id := range asked {
		w.Fixed(uint64(id), 4)
	}
	return w
}

func (n *News) sendLookup(now time.Duration, w *wire.Writer) {
	n.lookups.sentAt = now
	n.Out.Add(wire.Lookup, *w)
	n.Air.Said(now, wire.OfStates, 1, len(*w))
}

// hearLookup has every neighbour tell its higher versions, unless another does so first. Those that are asked answer besides, and so does one holder.
func (n *News) hearLookup(now time.Duration, from item.DeviceID, r *wire.Reader) {
	ls, token, asked, due := &n.lookups, uint32(r.Fixed(4)), false, now+n.turn(0, 0.125)
	for range r.Uint(maxEchoes) {
		asked = item.DeviceID(r.Fixed(4)) == n.self || asked
	}
	if asked && r.OK() && !r.More() {
		n.oweEcho(token, due) // see AskForEcho
	}
	for r.More() {
		owed := owedLookup{token, item.Key(r.Fixed(8)), asked}
		theirs, theirFollowUps := item.Version(r.Uint(uint64(item.MaxVersion))), r.Uint(math.MaxUint64)
		if !r.OK() {
			return
		}
		i, mine := n.find(owed.key)
		if mine > theirs {
			n.flood.addAsked(i, due, from, false, true)
		}
		if n.followUpsSum(owed.key) != theirFollowUps {
			for _, followUp := range n.followUps(owed.key) {
				n.flood.addAsked(followUp, due, from, false, true)
			}
		}
		if (asked || mine >= max(theirs, 1) && n.Items.Holds(i)) && len(ls.owed) < maxLookups && !slices.Contains(ls.owed, owed) {
			if ls.owed = append(ls.owed, owed); len(ls.owed) == 1 {
				ls.answerDue = due
			}
		}
	}
}

func (n *News) answerLookups(now time.Duration) time.Duration {
	ls := &n.lookups
	if len(ls.owed) == 0 {
		return wire.Never
	}
	if due := max(ls.answerDue, n.Air.MaySayAt(now, wire.OfStates)); now < due {
		return due
	}
	w, level := n.writer(), n.start.level && !n.catchingUp(now)
	for _, owed := range ls.owed {
		i, mine := n.find(owed.key)
		flags := 0
		if mine > 0 {
			sure := level && !n.Doubts(n.Store.Entry(i).OwnerID)
			flags = isSure*b2i(sure) | isDisplaced*b2i(n.Items.Displaced(i)) | isHeld*b2i(n.Items.Holds(i))
		}
		w.Fixed(uint64(owed.token), 4)
		w.Fixed(uint64(owed.key), 8)
		w.Uint(uint64(mine)<<foundBits | uint64(flags))
		w.Uint(n.followUpsSum(owed.key))
	}
	ls.owed = nil
	n.Out.Add(wire.Found, *w)
	n.Air.Said(now, wire.OfStates, 1, len(*w))
	return wire.Never
}

func (n *News) hearFound(now time.Duration, from item.DeviceID, r *wire.Reader) {
	for r.More() {
		token, key, found := uint32(r.Fixed(4)), item.Key(r.Fixed(8)), r.Uint(uint64(item.MaxVersion+1)<<foundBits-1)
		version, followUps := item.Version(found>>foundBits), r.Uint(math.MaxUint64)
		if found&isHeld != 0 {
			n.lookups.owed = slices.DeleteFunc(n.lookups.owed, func(owed owedLookup) bool { return owed == owedLookup{token, key, false} })
		}
		l, askedAt := n.lookups.find(key), n.start.at+time.Duration(token-n.start.token)*tokenStep
		if !r.OK() || askedAt > now || l == nil {
			continue
		}
		if version > l.highest {
			l.highest, l.holders = version, nil
		}
		if found&isHeld != 0 && version == l.highest && !slices.Contains(l.holders, from) {
			l.holders = append(l.holders, from)
		}
		l.displaced = l.displaced || found&isDisplaced != 0
		if followUps != 0 && followUps != n.followUpsSum(key) {
			continue // they are on their way, and it is asked again
		}
		if found&isSure != 0 {
			if l.sureAt = min(l.sureAt, now); askedAt > l.confirmedAt && n.mayConfirm(now, from) {
				l.confirmer, l.confirmedAt = from, askedAt
			}
		}
		if !slices.Contains(l.answered, from) {
			l.answered = append(l.answered, from)
		}
	}
}
