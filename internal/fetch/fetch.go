// Package fetch finds holders and brings versions from them, hop by hop.
//
// A seek spreads as far as the item's worth pays for, and stops at whoever
// knows a holder. Their answers leave a trail back to the seeker. A pull then
// runs up that trail, and each device on it receives the version and passes it on.
package fetch

import (
	"math/rand/v2"
	"time"

	"example.com/cairn/internal/inventory"
	"example.com/cairn/internal/item"
	"example.com/cairn/internal/link"
	"example.com/cairn/internal/store"
	"example.com/cairn/internal/transfer"
	"example.com/cairn/internal/wire"
)

// Valuer says what is worth fetching.
type Valuer interface {
	// Gain returns the future reads that fetching an item's current version
	// would save. near says that a member of the group holds it already.
	Gain(i store.Index, near bool) float32
	// Kept reports whether the user has asked for an item to be held.
	Kept(i store.Index) bool
	// Wishes lists items worth fetching ahead of any read, best first. round changes with the list.
	Wishes() (wishes []store.Index, round int)
}

// Config joins fetching to the rest of a device.
type Config struct {
	Self  item.DeviceID
	Store *store.Store
	Links *link.Table
	// Member reports whether a device is in this one's group, and Members how many are.
	Member    func(item.DeviceID) bool
	Members   func() int
	Transfers *transfer.Transfers
	Inventory *inventory.Table
	Valuer    Valuer
	Rand      *rand.Rand
	Out       *wire.Outbox
	Count     func(name string, n int)
}

// Fetcher is one device's part in finding and pulling versions.
type Fetcher struct {
	Config
	trails                 trails
	speaking               []*trail // those with a seek or an answer to send
	speakDue               time.Duration
	wants                  map[wantKey]*want
	wantList               []*want
	postponed              []store.Index // pursuits that wait for room among the wants
	wantDue                time.Duration
	wishRound, nextWish    int
	memories               []memory
	offers                 []*trail // to items that this device lacks
	aheadDue               time.Duration
	frontier               float64 // the quality of the best link to another group, if none is good
	collections            []*collection
	collectBeat            wire.Beat
	keeping                keeping
	awaited                []awaited
	forwarded              float32       // seeks passed on lately, decaying
	hurriedHeard           float32       // neighbours' own hurried seeks, likewise
	passDelay, passDrawnAt time.Duration // hurried seeks that came together are passed on together
	arrivals               uint32
	arrivedAt              time.Duration // when a link last became good

	seeks, haves, pulls wire.Batch
}

// New returns a Fetcher that wants nothing yet.
func New(c Config) *Fetcher {
	return &Fetcher{
		Config: c, trails: trails{whole: make([]*trail, 1), deltas: map[target]*trail{}}, wants: map[wantKey]*want{},
		speakDue: wire.Never, wantDue: wire.Never,
		seeks: wire.NewBatch(wire.Seek), haves: wire.NewBatch(wire.Have), pulls: wire.NewBatch(wire.Pull),
	}
}

// Hear takes one of the messages that this package sends.
func (f *Fetcher) Hear(now time.Duration, from item.DeviceID, kind wire.Kind, r *wire.Reader) {
	for r.More() {
		switch kind {
		case wire.Seek:
			f.hearSeek(now, from, r)
		case wire.Have:
			f.hearHave(now, from, r)
		default:
			f.hearPull(now, from, r)
		}
	}
}

// Tick forgets old trails and chooses what to fetch ahead. It is called about once a second.
func (f *Fetcher) Tick(now time.Duration) {
	f.forwarded *= seekDecay
	f.hurriedHeard *= seekDecay
	if arrivals := f.Links.Arrivals(); arrivals != f.arrivals {
		f.arrivals, f.arrivedAt = arrivals, now
	}
	f.sweep(now)
	f.takeTurns(now)
	f.survey()
	f.lookAhead(now)
	f.seekAhead(now)
	f.pullAhead(now)
}

// Step sends what is due, and returns when more will be.
func (f *Fetcher) Step(now time.Duration) time.Duration {
	due := f.stepCollections(now)
	if f.aheadDue != 0 && now >= f.aheadDue {
		f.pullAhead(now)
	}
	if now >= f.wantDue {
		f.stepWants(now)
	}
	f.pulls.Flush(f.Out)
	f.seeks.Flush(f.Out)
	if now >= f.speakDue || len(f.speaking) > 0 && f.Out.Open() {
		f.speak(now)
	}
	return min(due, f.wantDue, f.speakDue)
}

func (f *Fetcher) ref(i store.Index) transfer.Ref {
	e := f.Store.Entry(i)
	return transfer.Ref{Key: e.Key, Version: e.Version}
}

// upToDate reports whether nothing is left to fetch of an item.
func (f *Fetcher) upToDate(i store.Index) bool {
	held, _ := f.Store.Held(i)
	e := f.Store.Entry(i)
	return held.Version >= e.Version || e.Deleted
}

// idle reports whether the air has lately had room to spare.
func (f *Fetcher) idle(now time.Duration) bool { return f.Transfers.Price(now) == 0 }

// crowded reports whether there are so many neighbours that each is seldom heard, and several could do any job.
func (f *Fetcher) crowded() bool { return len(f.Links.Neighbours()) > crowdNeighbours }

// affordable reports whether a transfer of this grade stands a chance of getting the air.
func (f *Fetcher) affordable(now time.Duration, grade transfer.Grade, margin int) bool {
	return grade > 0 && (f.Transfers.Plain || int(grade)+margin >= int(f.Transfers.Price(now)))
}
