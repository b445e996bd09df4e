package news

import (
	"slices"
	"time"

	"example.com/cairn/internal/model/item"
	"example.com/cairn/internal/model/wire"
	"example.com/cairn/internal/storage/store"
)

// A large catalog takes half a minute or more to bring level. Meanwhile a device gets level in each item that is read or written.
// One neighbour, the checker, gives the version of a level device. The others that have echoed the greeting give theirs: see
// awaited.go. A question's token is the greeting's plus the time since the start, so an answer shows how old it is.
const (
	// maxLookups is how many items are asked about at a time, or answered for. They fit one message.
	maxLookups = 32
	// Lookups of more items than keptLookups wait their turn.
	keptLookups = 512
	// lookupLife is how long after its last use an item stays looked up.
	lookupLife = 5 * time.Second
	// confirmedFor is how long after the question a neighbour's word outweighs this device's doubt. It is about what an alarm takes over a hop.
	confirmedFor = 2 * time.Second
	tokenStep    = 100 * time.Millisecond
	// After each patientAfter questions in vain, the next ones come more slowly.
	patientAfter = 6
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
	// Checked follows a change in what LevelIn or Confirmed say of an item.
	Checked(store.Index)
}

// lookup is the levelling of one item.
type lookup struct {
	key               item.Key
	usedAt, due       time.Duration
	readAt, writtenAt time.Duration
	tries             int // questions since a level device last answered as was needed
	passedOn          []passedOn

	answers   map[item.DeviceID]item.Version
	backers   []backer
	highest   item.Version
	displaced bool
	holders   []item.DeviceID // of the highest version
	foundAt   time.Duration   // when this catalog first had what a level device has told, or wire.Never
	// When the first answer came that rests on a level device's word, and the first by one that would serve the item; or wire.Never.
	firstBacked, firstSure time.Duration
	// When the latest such answers were asked for. The last counts only those of a neighbour that may confirm.
	backedAt, sureAt, confirmedAt time.Duration

	writable, readable bool // no doubt stops a write
}

// lookups are this device's, and those of its neighbours that it has yet to answer.
type lookups struct {
	own         []*lookup
	sentAt      time.Duration
	checker     item.DeviceID // that last answered as was needed
	backer      source        // of the last answer
	owed        owedLookups
	uncoveredAt time.Duration // when this device, or one whose questions it passes on, last had to ask others than the checker
}

// LevelIn reports whether this catalog has, since the start, been brought level with the neighbours' in an item that is read. If not, it sees to that.
// An item that nobody has never is: only the whole catalog can tell whether another spelling is meant.
func (n *News) LevelIn(now time.Duration, key item.Key) bool {
	if n.start.level || n.awaitsFarEnds(now, nil) { // a link has no lookups
		return n.Level()
	}
	l := n.lookUp(now, key)
	l.readAt = now
	return l.readable
}

// LevelToWrite is LevelIn for an own item that is to be written, which may be new.
func (n *News) LevelToWrite(now time.Duration, key item.Key) bool {
	if n.start.level || n.awaitsFarEnds(now, nil) {
		return n.Level() && !n.mayLackOwn(now)
	}
	l := n.lookUp(now, key)
	l.writtenAt = now
	return l.writable && n.hasFound(l) && !n.Items.AwaitsDisplaced()
}

// Backed reports whether this catalog has the version of an item that a level device has told. Others may yet tell a higher one.
func (n *News) Backed(key item.Key) bool {
	l := n.lookups.find(key)
	return l != nil && l.firstSure != wire.Never && n.hasFound(l)
}

// Confirmed reports whether a device that is still levelling may serve an item in spite of its doubt: a neighbour
// that has been in its island for as long, and so is under the same promise, has just said that it would serve the same.
func (n *News) Confirmed(now time.Duration, i store.Index) bool {
	e := n.Store.Entry(i)
	l := n.lookups.find(e.Key)
	return l != nil && l.readable && now < l.confirmedAt+confirmedFor && e.Version >= l.highest && !n.mayBeBeyondBackers(l, e)
}

func (n *News) lookUp(now time.Duration, key item.Key) *lookup {
	l := n.lookups.find(key)
	if l == nil {
		l = &lookup{key: key, answers: map[item.DeviceID]item.Version{}, due: now, readAt: wire.LongAgo, writtenAt: wire.LongAgo, foundAt: wire.Never, firstBacked: wire.Never, firstSure: wire.Never, backedAt: wire.LongAgo, sureAt: wire.LongAgo, confirmedAt: wire.LongAgo}
		if len(n.lookups.own) < keptLookups {
			n.lookups.own = append(n.lookups.own, l)
		}
	}
	l.usedAt = now
	return l
}

func (ls *lookups) find(key item.Key) *lookup {
	if at := slices.IndexFunc(ls.own, func(l *lookup) bool { return l.key == key }); at >= 0 {
		return ls.own[at]
	}
	return nil
}

// hearOfStart takes a Hello, Lookup or Found, and leaves any other message.
func (n *News) hearOfStart(now time.Duration, from item.DeviceID, m wire.Message, r *wire.Reader) {
	switch m.Kind {
	case wire.Hello:
		n.hearWay(now, from, m.Fields)
		n.hearHello(now, from, r)
	case wire.Lookup:
		n.hearWay(now, from, m.Fields)
		n.hearLookup(now, from, m.Fields, r)
	case wire.Found:
		n.hearWay(now, from, m.Fields)
		n.hearFound(now, from, m.Fields, r)
	}
}

// stepLookups asks and answers what is due, and returns when more will be.
func (n *News) stepLookups(now time.Duration) time.Duration {
	ls, due := &n.lookups, wire.Never
	if n.start.level {
		ls.own = nil
	}
	ls.own = slices.DeleteFunc(ls.own, func(l *lookup) bool { return now > l.usedAt+lookupLife })
	if len(ls.own) > 0 && n.start.hasGathered(now, n.order.wasEmpty) {
		due = n.stepOwnLookups(now)
	}
	return min(due, n.answerLookups(now))
}

func (n *News) stepOwnLookups(now time.Duration) time.Duration {
	var asks []*lookup
	ls, due := &n.lookups, wire.Never
	for _, l := range ls.own {
		n.passOnHolders(l)
		if !n.isOpen(now, l) {
			continue
		}
		n.settle(now, l)
		n.answerPassedOn(now, l)
		if due = now + n.hop()/2; len(asks) < maxLookups-1 && now >= l.due && n.lacksAnswer(now, l) { // which leaves room for a second head
			asks = append(asks, l)
		}
	}
	pause := max(helloInterval, n.round()/16)
	if slices.ContainsFunc(asks, func(l *lookup) bool { return len(l.passedOn) > 0 && l.tries == 0 }) {
		pause = tokenStep // its asker has gathered its questions already
	}
	if now >= ls.sentAt+pause {
		n.askAbout(now, asks)
	}
	return due
}

// hasFound reports whether this catalog has all that a level device's answer has named.
func (n *News) hasFound(l *lookup) bool {
	i, mine := n.find(l.key)
	return l.firstBacked != wire.Never && mine >= l.highest && (!l.displaced || mine > 0 && n.Items.Displaced(i))
}

// settle also leaves time for a notice from a neighbour that was not asked, but has a higher version.
func (n *News) settle(now time.Duration, l *lookup) {
	if l.readable || !n.hasFound(l) || l.foundAt == wire.Never && n.awaitsProofs(now, l) {
		return
	}
	if l.foundAt == wire.Never && n.inCrowd() {
		l.due = now
	}
	l.foundAt = min(l.foundAt, now)
	l.writable = l.writable || (now >= l.firstBacked+n.round()/4 || n.allHaveSpoken(l)) && !n.awaitsAnswers(now, l)
	if i, mine := n.find(l.key); l.writable && mine > 0 && l.firstSure != wire.Never {
		l.readable = true
		n.Items.Checked(i)
	}
}

// isOpen reports whether anything still waits for a lookup.
func (n *News) isOpen(now time.Duration, l *lookup) bool {
	if len(l.passedOn) > 0 {
		return true
	}
	if now < l.readAt+confirmedFor/2 {
		return !l.readable || n.lapses(now, l) || n.Overlooked(now, l.key)
	}
	return now < l.writtenAt+lookupLife && (!l.writable || !n.hasFound(l))
}

func (n *News) lapses(now time.Duration, l *lookup) bool {
	i, mine := n.find(l.key)
	return now < l.readAt+confirmedFor/2 && mine > 0 && n.Doubts(n.Store.Entry(i).OwnerID) && now > l.confirmedAt+confirmedFor/2
}

// lacksAnswer is false while a lookup only waits for time to pass.
func (n *News) lacksAnswer(now time.Duration, l *lookup) bool {
	return n.needsChecker(now, l) || n.needsOthers(l)
}

func (n *News) needsOthers(l *lookup) bool {
	wanted := max(l.readAt, l.writtenAt) > wire.LongAgo || slices.ContainsFunc(l.passedOn, func(p passedOn) bool { return !p.forSource })
	return wanted && len(n.unanswered(l)) > 0
}

func (n *News) needsChecker(now time.Duration, l *lookup) bool {
	return !n.hasFound(l) || l.firstSure == wire.Never && l.readAt > wire.LongAgo || n.lapses(now, l) ||
		slices.ContainsFunc(l.passedOn, func(p passedOn) bool { return l.backedAt < p.heardAt })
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

// mayConfirm reports whether a neighbour has been in this device's island since the greetings, or for the promised minute.
func (n *News) mayConfirm(now time.Duration, id item.DeviceID) bool {
	l := n.Links.Link(id)
	return l != nil && !l.OneWay() && n.sound(l) && n.start.joinedAt != wire.Never && n.metAt(now, id) <= max(n.start.joinedAt+gatherFor, now-time.Minute)
}
