// Package core is a device's logic: a state machine with no sockets, files,
// clock or goroutines of its own. A driver feeds it frames, requests and the
// time, and carries out what each Step returns. A Node is not safe for concurrent use.
package core

import (
	"cmp"
	"math/rand/v2"
	"time"

	"example.com/cairn/internal/core/cache"
	"example.com/cairn/internal/core/cache/camp"
	"example.com/cairn/internal/core/cache/demand"
	"example.com/cairn/internal/core/cache/inventory"
	"example.com/cairn/internal/core/cache/policy"
	"example.com/cairn/internal/core/catalog/news"
	"example.com/cairn/internal/core/peers/group"
	"example.com/cairn/internal/core/peers/link"
	"example.com/cairn/internal/core/peers/presence"
	"example.com/cairn/internal/core/replica/chunks"
	"example.com/cairn/internal/core/replica/custody"
	"example.com/cairn/internal/core/replica/holding"
	"example.com/cairn/internal/core/transport/air"
	"example.com/cairn/internal/core/transport/exchange"
	"example.com/cairn/internal/core/transport/transfer"
	"example.com/cairn/internal/model/identity"
	"example.com/cairn/internal/model/item"
	"example.com/cairn/internal/model/sparse"
	"example.com/cairn/internal/model/wire"
	"example.com/cairn/internal/storage/disk"
	"example.com/cairn/internal/storage/store"
)

// The settings of a device that is given none.
const (
	DefaultBudgetBytes   = 50_000_000
	DefaultBitsPerSecond = 2_000_000

	tickEvery = time.Second
	// pausedAfter is a gap between calls that only a pause of the process explains.
	pausedAfter = 3 * tickEvery
	// Unfinished transfers and deltas get a share of the budget, within these limits.
	scratchShare    = 20
	minScratchBytes = 400_000
	maxScratchBytes = 4_000_000
)

// Config is what a device starts with.
type Config struct {
	// Template, unless nil, is a catalog that the log may begin with. The nodes of one process then share its memory.
	Template *store.Template

	Identity      *identity.Identity
	Disk          disk.FS
	Seed          [32]byte // fresh at every start
	BudgetBytes   int64
	BitsPerSecond int
	ClockStops    bool   // the wall clock may not run while the device is off
	InMemory      bool   // the disk goes with the power, so the device takes no backups
	NoOutbox      bool   // the queued writes are not loaded, so any own chunk may be of one
	Unwatched     bool   // nobody takes Output.Holdings, which would cost memory for every deleted name
	TableRows     int    // as in holding.Config
	Boot          string // names the machine's present boot, or is empty
	// Stamp returns the times of a file, which tell it from a copy. It is nil if the disk has none.
	Stamp func(name string) disk.Stamp

	// Policy names a rival to the default choice of what to hold. With Plain it runs as published: only the asker keeps a transfer, and nobody yields.
	// They show what Cairn's choice and its transport are each worth. Both miss more reads, so set them only to compare. See journal/rivals.md.
	Policy string
	Plain  bool
	// NoRadio lets a device save over its links alone, with a far end as the second device. Set it on a base that has no radio.
	// It is off so that a forgotten interface stays an error. See journal/links.md.
	NoRadio bool
	// FindsWithin is as in news.Config.
	FindsWithin time.Duration
	// Links are waited for at each start, since a far end may have what an old disk has forgotten.
	Links ExpectedLinks
	// WithholdPosition keeps the device's position off the air. Set it where a found device must not show where this one is. It is off since
	// maps show crews by positions, and on waypoint groups change 3.6 times as often with no fix. See journal/tak.md and journal/groups.md.
	WithholdPosition bool
}

// Node is one device.
type Node struct {
	config Config
	self   item.DeviceID
	rand   *rand.Rand
	offset time.Duration // device time less Clock.Running
	now    time.Duration // device time, which goes on across restarts
	wall   time.Time

	store                *store.Store
	links                *link.Table
	group                *group.Group
	presence             *presence.Table
	demand               *demand.Model
	news                 *news.News
	keeper               *custody.Keeper
	transfers            *transfer.Transfers
	air                  *air.Scheduler
	exchange             *exchange.Exchange
	cache                *cache.Cache
	camp                 *camp.Camp
	chunks               *chunks.Ledger
	inventory            *inventory.Table
	view                 *policy.View
	observer             policy.Observer // nil for most policies
	ungrouped, provident bool
	overheardUntil       sparse.Table[time.Duration]   // see overheard.go
	doubted              *verdicts                     // nil while the news raises no doubt
	signedAt             map[store.Index]time.Duration // in doubt, the times of the versions that are signed but not known to be saved
	remounts             int                           // of the disk, as of the last tick

	power        power
	vitals       vitals
	memoryWrites []memoryWrite
	radio        radio
	uplinks      uplinks
	sites        abroad
	beacons      beacons
	reads        reads
	freedForLog  int64 // bytes, since a full disk first refused it
	fetching     fetching
	meters       map[meterKey]meter
	undos        []undo
	holdings     holdings
	index        nameIndex
	indexed      int // entries that it has looked at
	threads      followUpIndex
	plans        planning
	arrivals     arrivals
	memory       memory

	revocations revocations
	retirements retirements

	startedAt, tickDue, dutiesDue time.Duration
	items                         int // that demand and keeps have been told of
	regroups                      int
	counters                      map[string]uint64
	output, delivered             Output
}

// Start opens the device's disk and begins to look for neighbours.
func Start(c Config, clock Clock) (*Node, error) {
	c.BudgetBytes, c.Policy = cmp.Or(c.BudgetBytes, DefaultBudgetBytes), cmp.Or(c.Policy, policy.Default)
	c.BitsPerSecond = cmp.Or(c.BitsPerSecond, DefaultBitsPerSecond)
	n := &Node{config: c, self: c.Identity.DeviceID, rand: rand.New(rand.NewChaCha8(c.Seed)), counters: map[string]uint64{}, power: noPower()}
	origin := store.OriginOf(c.Stamp)
	var err error
	if n.store, err = c.Template.Reopen(c.Disk, c.Identity, clock.Wall, n.rand.Uint64()); err != nil {
		return nil, err
	}
	n.store.NoteOrigin(origin)
	n.store.NoteBoot(c.Boot, c.ClockStops)
	if c.BudgetBytes == LastBudget {
		n.config.BudgetBytes = n.lastBudget()
	}
	n.offset = n.store.Epoch() - clock.Running
	n.now, n.wall = n.store.Epoch(), clock.Wall
	n.startedAt, n.tickDue = n.now, n.now+n.within(tickEvery)
	if err := n.assemble(); err != nil {
		return nil, err
	}
	n.loadPlans()
	n.noteNewItems()
	n.startCamp()
	n.watchHoldings()
	n.keeper.PinPending(n.now) // a read or an export may come before the first step
	n.recallLastCopies()
	return n, nil
}

// assemble joins the mechanisms to one another.
func (n *Node) assemble() error {
	c := n.config
	scratch := scratchFor(c.BudgetBytes)
	n.startRadio()
	n.links = link.New(n.self, n.rand)
	n.links.WithholdPosition = c.WithholdPosition
	n.startRevocations()
	n.startRetirements()
	n.group = group.New(n.self, n.links)
	n.presence = presence.New(c.Identity.Device, n.countStart(), n.rand)
	n.recallDisks()
	n.recall()
	n.demand = demand.New()
	n.view = &policy.View{
		Now: n.now, Self: n.self, BudgetBytes: c.BudgetBytes - scratch, BitsPerSecond: c.BitsPerSecond, Plain: c.Plain,
		Catalog: n.store, Demand: n.demand, Links: n.links, Members: []item.DeviceID{n.self},
		Inventory: func(id item.DeviceID) policy.Holdings { return n.inventory.Of(id) },
	}
	chosen, err := policy.New(c.Policy, n.view)
	if err != nil {
		return err
	}
	n.observer, _ = chosen.(policy.Observer)
	_, n.ungrouped = chosen.(policy.Loner)
	_, n.provident = chosen.(policy.Provident)
	n.provident = n.provident && !c.Plain
	n.cache = cache.New(n.view, chosen)
	// A keep that outgrows its room borrows that of transfers, but leaves half of it, and enough for the largest item to arrive.
	n.cache.Loan = max(min(scratch/2, scratch-int64(transfer.MaxWholeBytes)), 0)
	n.startChunks()
	n.assembleSites()
	n.news = news.New(news.Config{
		Store: n.store, Identity: c.Identity, Links: n.links, Air: n.air, Rand: n.rand, Out: &n.radio.out, Learned: n.learned,
		BitsPerSecond: c.BitsPerSecond, NoRadio: c.NoRadio, FindsWithin: c.FindsWithin, Proven: n.presence.Proven, Twinned: n.presence.Twinned, Telling: n.telling, Items: lookedUp{n},
		Retirement: retireHost{n}, Stating: n.stating, Sites: n.sites.Sites, Run: n.radio.cipher.Session(),
		Connecting: func(now, since time.Duration) bool { return n.uplinks.Connecting(now, since) },
	}, n.now)
	n.assembleExchange(int(scratch))
	n.keeper = custody.New(holding.Config{
		Store: n.store, Chunks: n.chunks, Identity: c.Identity, Host: custodyHost{n}, Rand: n.rand,
		Budget: c.BudgetBytes, Reserve: scratch, Provident: n.provident, Session: n.radio.cipher.Session(), InMemory: c.InMemory, TableRows: c.TableRows,
	}, n.now)
	n.assembleUplinks()
	n.assembleBases()
	n.beacons.due = n.now + n.within(firstBeaconInterval)
	n.reads = reads{waiting: map[item.Key][]*waiter{}, due: wire.Never}
	return nil
}

// stating adds what must cross wherever this device's state does.
func (n *Node) stating(now time.Duration) {
	n.sites.TellWords(now, &n.radio.out)
	retireHost{n}.Words(0, n.radio.out.Add)
}

// at moves the node to the driver's time.
func (n *Node) at(clock Clock) time.Duration {
	now := max(n.now, clock.Running+n.offset)
	if now > n.now+pausedAfter {
		n.radio.heardAt += now - n.now // a device that was not listening has heard no silence
		n.air.Paused(now - n.now)
		n.news.Resume(now)
	}
	n.now, n.wall = now, clock.Wall
	n.view.Now = n.now
	n.timeDepartures()
	return n.now
}

func (n *Node) within(limit time.Duration) time.Duration {
	return time.Duration(n.rand.Int64N(int64(limit)))
}

func (n *Node) count(name string, by int) { n.counters[name] += uint64(by) }

func (n *Node) holdsCurrent(i store.Index) bool {
	held, ok := n.store.Held(i)
	return ok && held.Version == n.store.Entry(i).Version
}

func (n *Node) member(id item.DeviceID) bool { return !n.ungrouped && n.group.Contains(id) }

// Fix gives the device's position, about once a second. An unknown place means that there is no fix.
func (n *Node) Fix(clock Clock, place item.Place) {
	n.beacons.place, n.view.Place = place, place
	n.links.Fix(n.at(clock), place)
	n.demand.Fix(n.now, place)
	n.sharePlace(clock, place)
}

// Step does what the calls since the last one, and the time, have made due.
func (n *Node) Step(clock Clock) *Output {
	now := n.at(clock)
	n.store.Tick(now, n.wall)
	if now >= n.tickDue {
		n.tick()
	}
	n.stepFetches()
	wake := min(n.revocations.Step(now), n.stepRetirements(), n.stepRadio(), n.stepReads(), n.stepUplinks(), n.tickDue)
	if n.settleChunks(); n.fetching.due {
		wake = now
	}
	n.keepWithinBudget()
	n.followChanges(n.holdings.touched)
	n.watchAbroad(n.holdings.touched)
	n.reportHoldings()
	n.flagReads()

	wake = min(wake, n.answerWrites())
	n.output.Wake = max(wake, now+time.Millisecond) - n.offset
	last := n.delivered
	clear(last.Frames)
	clear(last.Packets)
	clear(last.Reads)
	n.delivered, n.output = n.output, Output{Frames: last.Frames[:0], Packets: last.Packets[:0], Reads: last.Reads[:0], Writes: last.Writes[:0], Holdings: last.Holdings[:0]}
	return &n.delivered
}

// tick brings the slow measures up to date.
func (n *Node) tick() {
	now := n.now
	if n.tickDue += tickEvery; n.tickDue <= now {
		n.tickDue = now + tickEvery
	}
	n.links.Tick(now)
	n.air.Measure(n.config.BitsPerSecond, len(n.links.Neighbours()))
	n.inventory.Tick()
	if n.group.Tick(now); !n.ungrouped {
		n.output.Regroups += n.group.Changes() - n.regroups
		n.regroups = n.group.Changes()
	}
	n.air.SetApart(len(n.members()) > len(n.links.Neighbours()))
	n.store.AdoptStrays(func(l store.Listing, guess store.Guess) error { return n.news.AnnounceGuessed(now, l, guess) })
	n.noteNewItems()
	n.followRemount()
	n.tickPlans()
	n.tickFetches()
	n.tickCamp()
	n.demand.SetMembers(len(n.members()))
	n.demand.Tick(now)
	n.news.Tick(now)
	n.hearOutHolders()
	n.followDoubt()
	n.tickSites()
	n.tickUplinks()
	if n.store.UsedBytes() > n.view.BudgetBytes { // which may be smaller than at the last start
		n.settleChunks()
		n.cache.MakeRoom(0, -1)
	}
	if n.news.Level() {
		n.reviewDuties()
		n.cache.Tick(now)
	}
	n.exchange.Tick(now)
	n.radio.listDue = true
}

// noteNewItems tells the tables that run parallel to the catalog of its new names.
func (n *Node) noteNewItems() {
	for ; n.items < n.store.Len(); n.items++ {
		i := store.Index(n.items)
		n.demand.Add(n.items, n.store.Name(i), n.store.Place(i))
		n.notePlanned(i)
	}
}

// Close makes what the device has learned durable. It leaves the disk open.
func (n *Node) Close(clock Clock) error {
	n.store.Tick(n.at(clock), n.wall)
	n.noteNewItems()
	n.camp.Save()
	return n.store.Close()
}
