package custody

import (
	"math/rand/v2"
	"slices"
	"time"

	"example.com/cairn/internal/identity"
	"example.com/cairn/internal/item"
	"example.com/cairn/internal/store"
	"example.com/cairn/internal/wire"
)

const (
	// reviewEvery is how often the keeper looks over its partners and backups.
	reviewEvery = time.Second
	maxHints    = 4096
)

// Keeper is one device's custody. Every body that is not a mere copy enters
// and leaves the store through it.
type Keeper struct {
	store           *store.Store
	identity        *identity.Identity
	host            Host
	rand            *rand.Rand
	budget, reserve int64
	bitsPerSecond   int
	self            item.DeviceID
	session         uint32
	boot            uint32    // marks the commits of this run
	wall            time.Time // at the latest step

	writes    []*write // in order of arrival
	results   []Result
	keys      []string                     // idempotency notes, oldest first
	reissued  map[store.Index]item.Version // the last reissue of an own item in this run
	rumours   map[store.Index]rumour
	witnessed map[store.Index]testimony    // the latest heard of an own item, or given of another's
	regained  map[store.Index]item.Version // the last version of an own item that this run has had from another device
	edits     []edit                       // oldest first
	undos     []*undo
	repeaters []item.DeviceID // owners whose repeats have displaced a body here since the last review
	handBacks []handBack      // soonest to lapse first

	backups           []*placement
	resting           map[item.Key]time.Duration // items whose backup has just failed, and until when
	shunned           map[item.DeviceID]shun
	airFree           time.Duration // when backups will have used no more than their share of the air
	handover          handover
	beat, patientBeat wire.Beat
	surveys           []survey // the latest few
	findings          map[item.Key]finding
	slack             time.Duration // see Slack

	reservations []*reservation
	turnedAway   map[item.Key]time.Duration // backups refused for lack of room, and when first
	fullUntil    time.Duration              // after it has refused a backup for lack of room; then 0
	diskFailed   time.Duration              // until when this device takes no backups

	pleas       []plea
	pleadAt     time.Duration
	crowded     map[item.DeviceID]time.Duration // devices that want to be rid of backups, and until when
	crampedAfar map[item.DeviceID]time.Duration // devices out of reach that have no room for a read, and until when

	partners []*partner // by ID

	damaged []damaged
	mendAt  time.Duration

	kept      []store.Body          // see bodies
	shared    map[item.DeviceID]int // bytes among them, by partner
	keptValid bool
	learned   []store.Index // items whose news awaits the next step
	postponed []store.Index // own items that could not be got back just now

	startedAt, wake, reviewAt, recheckAt time.Duration
	counters                             map[string]uint64
}

// New takes over what the store holds, and resumes unconfirmed writes.
func New(c Config, now time.Duration) *Keeper {
	k := &Keeper{
		store: c.Store, identity: c.Identity, host: c.Host, rand: c.Rand,
		budget: c.Budget, reserve: c.Reserve, bitsPerSecond: c.BitsPerSecond,
		self: item.IDOf(c.Identity.Device), session: c.Session, boot: c.Rand.Uint32(),
		startedAt: now, wake: now, reviewAt: now, diskFailed: now, slack: repairWithin,

		reissued:    map[store.Index]item.Version{},
		rumours:     map[store.Index]rumour{},
		witnessed:   map[store.Index]testimony{},
		regained:    map[store.Index]item.Version{},
		resting:     map[item.Key]time.Duration{},
		shunned:     map[item.DeviceID]shun{},
		findings:    map[item.Key]finding{},
		turnedAway:  map[item.Key]time.Duration{},
		crowded:     map[item.DeviceID]time.Duration{},
		crampedAfar: map[item.DeviceID]time.Duration{},
		counters:    map[string]uint64{},
	}
	k.resumeWrites()
	k.loadKeys()
	k.loadPartners()
	for i := range store.Index(k.store.Len()) {
		if e := k.store.Entry(i); e.Deleted || e.OwnerID == k.self {
			k.learned = append(k.learned, i)
		}
	}
	return k
}

// Step does what is due, and returns when to step again.
func (k *Keeper) Step(now time.Duration, wall time.Time) (wake time.Duration) {
	if k.wall = wall; now < k.wake {
		return k.wake
	}
	k.wake = now + reviewEvery
	k.reconcileLearned(now)
	if now >= k.reviewAt {
		k.reviewAt = now + reviewEvery
		k.review(now)
	}
	k.wakeBy(k.reviewAt)
	k.stepUndos(now)
	k.stepWrites(now, wall)
	k.stepBackups(now)
	k.stepMending(now)
	k.stepAudits(now)
	k.expireReservations(now)
	return k.wake
}

// Idle takes the place of Step while the device must keep off the air: it acts on
// news, and answers the writes whose time is up. It returns when it is due again.
func (k *Keeper) Idle(now time.Duration, wall time.Time) (wake time.Duration) {
	k.wall, wake = wall, wire.Never
	k.reconcileLearned(now)
	for _, w := range k.writes {
		if k.expireWaiters(now, w); len(w.waiters) > 0 {
			wake = now + pollEvery
		}
	}
	return wake
}

func (k *Keeper) reconcileLearned(now time.Duration) {
	for len(k.learned) > 0 {
		learned := k.learned
		k.learned = nil
		for _, i := range learned {
			k.reconcile(now, i)
		}
	}
}

func (k *Keeper) wakeBy(t time.Duration) { k.wake = min(k.wake, t) }

func (k *Keeper) review(now time.Duration) {
	if now >= k.fullUntil {
		k.fullUntil = 0
	}
	k.noticeDamage(now)
	k.noticeStrandedBodies(now)
	k.testify(now)
	k.tellRepeaters(now)
	k.expireHandBacks(now)
	k.watchPartners(now)
	k.startBackups(now)
	k.pleadForRoom(now)
}

// airtime is how long the radio needs for this many bytes, with the air to itself.
func (k *Keeper) airtime(bytes int) time.Duration {
	return time.Duration(bytes) * 8 * time.Second / time.Duration(k.bitsPerSecond)
}

// jittered spreads retries, so that devices that collided once do not again.
func (k *Keeper) jittered(d time.Duration) time.Duration {
	return wire.Between(k.rand, d*3/4, d*5/4)
}

func (k *Keeper) newToken() uint64 { return max(k.rand.Uint64(), 1) }

// without returns a new slice, so that a loop over the old one can go on.
func without[T comparable](list []T, gone T) []T {
	return slices.DeleteFunc(slices.Clone(list), func(v T) bool { return v == gone })
}

// setBounded sets an entry of a table of hints, which is forgotten whole once it is full.
func setBounded[K comparable, V any](table map[K]V, key K, value V) {
	if len(table) >= maxHints {
		clear(table)
	}
	table[key] = value
}
