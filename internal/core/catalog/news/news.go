// Package news keeps every device's catalog level with its neighbours'. Fresh
// notices are flooded; beacons show who may have missed some; and that device
// asks one neighbour, whose answer anybody may overhear.
package news

import (
	"math/rand/v2"
	"slices"
	"sort"
	"time"

	"example.com/cairn/internal/core/catalog/claims"
	"example.com/cairn/internal/core/peers/link"
	"example.com/cairn/internal/model/identity"
	"example.com/cairn/internal/model/item"
	"example.com/cairn/internal/model/wire"
	"example.com/cairn/internal/storage/store"
)

// rememberedChanges bounds how far back a watcher or a lagging neighbour can be given exactly what it missed.
const rememberedChanges = 4096

// Air is the rhythm of the channel.
type Air interface {
	// NextHush returns a moment in the next pause that all senders of bulk make, and HushEvery how often they do.
	NextHush(after time.Duration) time.Duration
	HushEvery() time.Duration
	// Hushed reports whether they have lately kept those pauses, as far as they are heard.
	Hushed(now time.Duration) bool
	// Jam is how far talk jams the channel, from 0 to 1. Then each topic has a share.
	Jam(now time.Duration) float64
	MaySayAt(now time.Duration, t wire.Topic) time.Duration
	Said(now time.Duration, t wire.Topic, frames, bytes int)
}

// Config joins the news to the rest of a device.
type Config struct {
	Store    *store.Store
	Identity *identity.Identity
	Links    *link.Table
	Air      Air
	Items    Items
	Rand     *rand.Rand
	Out      *wire.Outbox
	// BitsPerSecond is the channel's rate.
	BitsPerSecond int
	// Run tells this run of the device from its others, as its frames do.
	Run uint32
	// NoRadio says that the device has only links over IP.
	NoRadio bool
	// FindsWithin is how long a virtual radio may take to find the rest of its island. A real one hears its neighbours at once.
	FindsWithin time.Duration
	// Apart says that it has long failed to, since the network is jammed. The news of any owner may then be missing.
	Apart bool
	// Connecting, unless nil, reports whether a link that has been dialled since a time may be about to work.
	Connecting func(now, since time.Duration) bool
	// Proven reports whether a neighbour is known not to be a recording.
	Proven func(item.DeviceID) bool
	// Twinned, unless nil, reports whether word has come of two live devices with a name.
	Twinned func(now time.Duration, id item.DeviceID) (maybe, surely bool)
	// Learned is called after the catalog's version of an item has risen, to one that has been in the island since a time.
	Learned func(now, since time.Duration, i store.Index)
	// Telling is called for each notice that this device is about to send first, or in answer, unless it is part of a backlog.
	Telling func(i store.Index)
	// Retirement, unless nil, says which versions are no news.
	Retirement Retirement
	// Stating, unless nil, adds what must cross wherever this device's state does. That follows it.
	Stating func(now time.Duration)
	// Sites, unless nil, adds to each state what home sites need.
	Sites Sites
}

// change is one rise of the catalog.
type change struct {
	at, savedAt time.Duration
	from, to    item.Version
	index       store.Index
}

func (c change) effect(key item.Key) (d digest) {
	d.toggle(key, c.from)
	d.toggle(key, c.to)
	return d
}

func (c change) mass() uint64 {
	return uint64(c.to>>item.VersionRandomBits - c.from>>item.VersionRandomBits)
}

// News is one device's part in spreading the catalog.
type News struct {
	Config
	self      item.DeviceID
	order     *order
	changes   []change       // a ring
	count     uint64         // of all changes since the start
	bases     map[int]*basis // by their words
	gaps      gaps
	farEnds   []*FarEnd
	renamed   map[claimKey]renaming // see share.go
	parted    []*FarEnd             // whose last connection has lately ended
	lifelines map[item.DeviceID]*lifeline
	claims    claims.Table
	lateness  lateness
	calls     calls
	tallies   tallies
	probes    probes
	encores   encores
	ages      ages
	answers   []answer
	sketches  []sketchRequest // that neighbours have asked for
	flood     flood
	reminders reminders
	insisting []insistence
	compare   comparison
	start     start
	pedigree  pedigree
	greeters  greeters
	filling   filling
	pages     pages
	lookups   lookups
	scratch   wire.Writer

	labels []labelHistory // by item

	levelDue       time.Duration // when the state is told ahead of the next beacon
	mendedAt       time.Duration // when a version last came that was long overdue
	feedingAt      time.Duration // when a level neighbour last asked for part of a backlog
	linkedUntil    time.Duration // see link_word.go
	recital        recital
	jam            float64       // as of the last Tick
	tellings       int           // the same
	verdict        verdict       // the same
	doubted        claims.Owners // the same
	doubtsAllUntil time.Duration
	fullUntil      time.Duration // see full.go
	retellings     int           // of the state, that are owed ahead of the next beacon
	wantsProof     bool          // of the sender of the last state
	twinGaps       map[run]twinGap
	homes          map[item.DeviceID]item.DeviceID // the sites of owners, as far as doubt has needed them
	beyondAsking   []claims.Claim                  // that cast doubt, on a subject that hears no question
}

// New starts with the catalog in the store.
func New(c Config, now time.Duration) *News {
	n := &News{Config: c, self: item.IDOf(c.Identity.Device), order: newOrder(c.Store), bases: map[int]*basis{}}
	n.flood, n.gaps, n.claims = newFlood(), newGaps(), claims.Table{Beyond: n.beyond, Rand: c.Rand}
	n.order.copied, n.order.wasEmpty, n.pages = n.order.items() == 0, n.order.items() == 0, newPages()
	n.compare, n.levelDue = comparison{due: wire.Never, fedAt: wire.LongAgo, farAt: wire.LongAgo}, wire.Never
	n.start, n.pedigree, n.calls.due = newStart(now, c.Rand), newPedigree(now, &n.order.state), wire.Never
	n.lateness = lateness{arrivals: map[store.Index]arrival{}, copy: arrival{wire.LongAgo, wire.Never}, last: arrival{wire.LongAgo, wire.LongAgo}}
	n.tallies = tallies{askedAt: wire.LongAgo, sentAt: wire.LongAgo}
	n.lifelines, n.tellings = map[item.DeviceID]*lifeline{}, 1
	n.filling = filling{askedAt: wire.LongAgo, mergingAt: wire.LongAgo}
	n.feedingAt, n.twinGaps, n.homes = wire.LongAgo, map[run]twinGap{}, map[item.DeviceID]item.DeviceID{}
	n.noteGuesses()
	return n
}

// Announce learns a version that has been saved here, and tells the neighbours. What its age has from before the start is a guess.
func (n *News) Announce(now time.Duration, l store.Listing) error {
	if before := n.Store.Epoch() - l.SavedAt; before > 0 {
		return n.AnnounceGuessed(now, l, store.GuessFor(before))
	}
	return n.AnnounceGuessed(now, l, store.Measured)
}

// AnnounceGuessed is Announce for a version whose age is known to rest on wall clocks so far.
func (n *News) AnnounceGuessed(now time.Duration, l store.Listing, guess store.Guess) error {
	i, fresh, err := n.learn(now, now, l, guess, 0)
	if fresh {
		q := n.flood.add(i, now, false)
		q.forced, q.tellings = true, max(firstTellings, n.tellings)
		n.recital.noteSaved(now, i)
		n.pages.proof.await(n.order.slot(i), now)
	} else if err == nil && guess == store.Measured && n.isGuessed(i) && n.order.version(i) == l.Version {
		n.Store.SetMeasured(i, l.SavedAt)
		n.ages.note(i, false)
	}
	return err
}

// learn merges a full listing into the catalog.
func (n *News) learn(now, since time.Duration, l store.Listing, guess store.Guess, with labelHistory) (i store.Index, fresh bool, err error) {
	key := item.KeyOf(l.Owner, l.Name)
	i, old := n.find(key)
	if l.Version <= old {
		return i, false, nil
	}
	if n.stowsAtLeast(i, key, l.Version) {
		n.unstow(now, since, i)
		return i, true, nil
	}
	if old == 0 {
		with |= named
	} else if n.Store.Type(i) != l.Type || n.Store.Place(i) != l.Place {
		with |= relabelled
	}
	retiredAt := n.retiredVersion(l)
	if i, err = n.Store.LearnSaved(l); err != nil || n.Store.IsChunk(i) { // which is no news
		n.noteRefusal(now, err)
		return i, false, err
	}
	if l.Version <= retiredAt {
		guess = n.Store.Guess(i)
	}
	if n.staysRetired(now, i, retiredAt, guess) {
		return i, false, nil
	}
	n.rose(now, since, i, old, guess, with)
	return i, true, nil
}

func (n *News) rose(now, since time.Duration, i store.Index, old item.Version, guess store.Guess, with labelHistory) {
	n.Store.SetGuess(i, guess)
	n.noteLabels(i, with)
	delete(n.lateness.arrivals, i)
	n.ages.note(i, guess != store.Measured)
	e := n.Store.Entry(i)
	c := change{now, e.SavedAt, old, e.Version, i}
	if len(n.changes) < rememberedChanges {
		n.changes = append(n.changes, c)
	} else {
		n.changes[n.count%rememberedChanges] = c
	}
	n.count++
	if now > e.SavedAt+lateAfter {
		n.mendedAt = now
	}
	n.order.raise(i, old)
	n.pages.noteRise(i, old)
	n.pedigree.doubt(i, now)
	n.insist(now, i)
	n.Learned(now, since, i)
}

// Count is the number of changes learned since the start.
func (n *News) Count() uint64 { return n.count }

// Change returns the item of the change with this number, counted from 0, if it is still remembered.
func (n *News) Change(number uint64) (store.Index, bool) {
	if number >= n.count || n.count-number > rememberedChanges {
		return 0, false
	}
	return n.changes[number%rememberedChanges].index, true
}

// changesSince returns how many of the remembered changes came after a time.
func (n *News) changesSince(at time.Duration) int {
	return sort.Search(len(n.changes), func(back int) bool { return n.changeBack(back).at <= at })
}

// changeBack returns the remembered change that so many others have followed.
func (n *News) changeBack(back int) change {
	return n.changes[(n.count-1-uint64(back))%rememberedChanges]
}

// Hear takes one of the messages that this package sends, other than notices and levels.
func (n *News) Hear(now time.Duration, from item.DeviceID, m wire.Message, r *wire.Reader) {
	n.noteQuestion(from, m.Kind, *r)
	n.noteEncore(now, from, m.Kind, *r)
	n.hearOfStart(now, from, m, r)
	n.take(now, from, m.Kind, r)
}

func (n *News) take(now time.Duration, from item.DeviceID, kind wire.Kind, r *wire.Reader) {
	switch kind {
	case wire.Ask:
		n.hearAsk(now, from, r)
	case wire.Sketch:
		n.hearSketch(now, from, r)
	case wire.Want:
		n.hearWant(now, from, r)
	case wire.Filter:
		n.hearFilter(now, from, r)
	case wire.Answered:
		n.hearAnswered(now, from, r)
	}
}

// Step sends what is due, in about so many full frames at most, and returns when more will be.
// Idle says that the radio's queue is empty. Nothing else in this package sends, but for SendLevel.
func (n *News) Step(now time.Duration, frames int, idle bool) time.Duration {
	repeatDue := n.stepGreeters(now)
	n.stepStart(now)
	if n.stepFarEnds(now); now >= n.levelDue {
		n.tellState(now)
	}
	if now == n.calls.sentAt || now == n.tallies.sentAt {
		n.Out.Flush() // a beacon has had the calls, or a tally that is waited for
	}
	due := wire.Never // without room, the radio brings the next step
	if frames > 0 {
		due = n.stepNews(now, frames, idle)
	}
	if now >= n.calls.due {
		n.Out.Flush() // the shorter its frame, the likelier it is to cross
		n.SendLevel(now)
	}
	return min(due, repeatDue, n.start.helloDue, n.levelDue, n.calls.due)
}

func (n *News) stepNews(now time.Duration, frames int, idle bool) time.Duration {
	due := min(n.stepReminders(now), n.stepInsisting(now), n.stepLookups(now))
	n.askForNames(now)
	n.sendProbe(now)
	n.askForWitness(now)
	n.stepGaps(now)
	// A question is not repeated while it may still be in the radio.
	if idle || n.compare.tries == 0 || now >= n.compare.due+n.patience() {
		n.stepComparison(now)
	}
	due = min(due, n.stepEncores(now))
	frames -= n.sendSketches(frames)
	due = min(due, n.sendNotices(now, frames, idle), n.stepPages(now, frames))
	n.endAnswers()
	if c := &n.compare; c.due == wire.Never {
		return min(due, n.gaps.due)
	} else if c.due <= now {
		return min(due, c.due+n.patience())
	}
	return min(due, n.compare.due)
}

// Owed returns about how many frames this device has due but not yet sent, and since when.
func (n *News) Owed(now time.Duration) (frames int, since time.Duration) {
	frames, since = n.flood.owed(now)
	needsAir := func(g *gap) bool { // a silent neighbour that had less has mostly left
		return n.overdue(now, g) && (g.theirs.mass > n.order.mass || now < g.heardAt+silentAfter)
	}
	if at := slices.IndexFunc(n.gaps.list, needsAir); at >= 0 {
		// A question and its answer. The senders that drown the answer may hear only this device.
		frames, since = frames+2, min(since, n.gaps.list[at].since)
	}
	if began := n.backlogSince(now); began != wire.Never {
		frames, since = frames+backlogFrames, min(since, began)
	}
	return frames + len(n.sketches), since
}

// Tick brings the slow measures up to date. It is called about once a second.
func (n *News) Tick(now time.Duration) {
	n.jam = n.Air.Jam(now)
	n.measureLinks(now)
	n.reviewGaps(now)
	n.reviewTrails(now)
	n.lateness.sweep(now)
	n.judge(now)
	n.planCalls(now)
	n.recite(now)
}

func (n *News) writer() *wire.Writer {
	n.scratch = n.scratch[:0]
	return &n.scratch
}
