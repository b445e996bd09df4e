package holding

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"time"

	"example.com/cairn/internal/core/replica/chunks"
	"example.com/cairn/internal/model/history"
	"example.com/cairn/internal/model/identity"
	"example.com/cairn/internal/model/item"
	"example.com/cairn/internal/model/wire"
	"example.com/cairn/internal/storage/store"
)

// Device is what all parts of holding and writing share: the node around them, and the time.
type Device struct {
	Store           *store.Store
	Chunks          *chunks.Ledger
	Identity        *identity.Identity
	Host            Host
	owner           Owner
	Rand            *rand.Rand
	budget, reserve int64
	provident       bool
	Self            item.DeviceID
	session         uint32
	inMemory        bool
	tableRows       int
	// Far, if set, reports whether a device is reached by a link over IP.
	Far func(item.DeviceID) bool

	Now, StartedAt time.Duration
	Wall           time.Time
	wake, reviewAt time.Duration
	running        running
	strainedUntil  time.Duration
	greetedAt      time.Duration // when a neighbour was last heard to start, or 0
	flushes        []flush       // oldest first
	effects        []Effect
	hops           []*hop
	bookings       *bookings
	Counters       map[string]uint64
}

// A card on which a flush has taken over slowFlush takes no thirds for strainedFor times as long, since writes would queue behind them.
const slowFlush, strainedFor = 500 * time.Millisecond, 10

// flush is something that waits for the disk.
type flush struct {
	since  time.Duration
	ticket store.Ticket
	then   func(error)
}

// AfterFlush has a later step go on, once all changes so far are durable or have failed.
func (d *Device) AfterFlush(then func(error)) {
	d.flushes = append(d.flushes, flush{d.Now, d.Store.Flush(), then})
}

// EndFlushes reports whether any had ended.
func (d *Device) EndFlushes() (ended bool) {
	for len(d.flushes) > 0 {
		first := d.flushes[0]
		done, err := d.Store.Flushed(first.ticket)
		if !done {
			break
		}
		d.flushes, ended = d.flushes[1:], true
		if took := d.Now - first.since; took > slowFlush {
			d.strainedUntil = d.Now + min(strainedFor*took, time.Minute)
		}
		first.then(d.counted(err))
		d.WakeBy(d.Now)
	}
	return ended
}

func (d *Device) counted(err error) error {
	if err != nil {
		d.Counters["disk_errors"]++
	}
	return err
}

// Rows returns the bound of a table that usually has so many.
func (d *Device) Rows(usual int) int { return min(usual, cmp.Or(d.tableRows, usual)) }

func (d *Device) WakeBy(t time.Duration) { d.wake = min(d.wake, t) }

func (d *Device) reviewBy(t time.Duration) {
	d.reviewAt = min(d.reviewAt, t)
	d.WakeBy(t)
}

// aDayHasPassed waits for an hour of running too, since a wall clock that was wrong at the start makes days pass at once.
func (d *Device) aDayHasPassed(since time.Duration) bool {
	if since > d.Now { // device time has started again
		since = d.StartedAt
	}
	return d.Now > max(d.StartedAt+time.Hour, since+history.RepeatFor)
}

// airtime is how long the radio needs for this many bytes, with the air to itself.
func (d *Device) airtime(bytes int) time.Duration {
	return time.Duration(bytes) * 8 * time.Second / time.Duration(d.Host.BitsPerSecond())
}

// MayHearOfRoom reports whether this device or a neighbour has only just started, so that one with room may have yet to answer.
func (d *Device) MayHearOfRoom() bool {
	const answersWithin = 3 * time.Second
	return d.Now < d.StartedAt+2*answersWithin || d.greetedAt != 0 && d.Now < d.greetedAt+answersWithin
}

// After spreads retries, so that devices that collided once do not again.
func (d *Device) After(about time.Duration) time.Duration {
	return d.Now + wire.Between(d.Rand, about*3/4, about*5/4)
}

func (d *Device) NewToken() uint64 { return max(d.Rand.Uint64(), 1) }

func (d *Device) Owns(i store.Index) bool { return d.Store.Entry(i).OwnerID == d.Self }

func (d *Device) KeyOf(i store.Index) item.Key { return d.Store.Entry(i).Key }

// Highest returns the highest version known of an item, or 0.
func (d *Device) Highest(key item.Key) item.Version {
	if i, ok := d.Store.Find(key); ok {
		return d.Store.Entry(i).Version
	}
	return 0
}

// HeldOf returns an item's Copy or Pinned body, or the zero Body.
func (d *Device) HeldOf(key item.Key) (held store.Body) {
	if i, ok := d.Store.Find(key); ok {
		held, _ = d.Store.Held(i)
	}
	return d.weighed(held)
}

// LacksHighest reports whether an item's highest version is absent, or here only in part.
func (d *Device) LacksHighest(key item.Key) bool {
	held := d.HeldOf(key)
	return held.Version < d.Highest(key) || d.Chunks.Lacks(held)
}

// Enter returns an item's place in the catalog, and enters its name if that is new.
func (d *Device) Enter(c *item.Commit) (store.Index, error) {
	if i, ok := d.Store.Find(c.Key()); ok {
		return i, nil
	}
	return d.Store.Learn(store.Listing{Owner: c.Owner, Name: c.Name, Type: c.Type, Place: c.Place})
}

// Peer returns a device in direct reach, or the zero Peer.
func (d *Device) Peer(id item.DeviceID) Peer { return findPeer(d.Host.Peers(), id) }

func (d *Device) isFar(id item.DeviceID) bool { return d.Far != nil && d.Far(id) }

func findPeer(peers []Peer, id item.DeviceID) Peer {
	if n := slices.IndexFunc(peers, func(p Peer) bool { return p.ID == id }); n >= 0 {
		return peers[n]
	}
	return Peer{}
}

// VersionID names one version of one item.
type VersionID struct {
	Key     item.Key
	Version item.Version
}

func (d *Device) idOf(b store.Body) VersionID { return VersionID{d.KeyOf(b.Index), b.Version} }

// Without returns a new slice, so that a loop over the old one can go on.
func Without[T comparable](list []T, gone T) []T {
	return slices.DeleteFunc(slices.Clone(list), func(v T) bool { return v == gone })
}

func First[T any](list []*T, suits func(*T) bool) *T {
	if n := slices.IndexFunc(list, suits); n >= 0 {
		return list[n]
	}
	return nil
}

const maxHints = 4096

// SetBounded sets an entry of a table of hints, which is forgotten whole once it is full.
func SetBounded[K comparable, V any](table map[K]V, key K, value V) {
	if len(table) >= maxHints {
		clear(table)
	}
	table[key] = value
}
