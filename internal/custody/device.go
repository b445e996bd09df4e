package custody

import (
	"math/rand/v2"
	"slices"
	"time"

	"example.com/cairn/internal/history"
	"example.com/cairn/internal/identity"
	"example.com/cairn/internal/item"
	"example.com/cairn/internal/store"
	"example.com/cairn/internal/wire"
)

// device is what all parts of a Keeper share: the node around them, and the time.
type device struct {
	store           *store.Store
	identity        *identity.Identity
	host            Host
	rand            *rand.Rand
	budget, reserve int64
	self            item.DeviceID
	session         uint32

	now, startedAt time.Duration
	wall           time.Time
	wake, reviewAt time.Duration
	flushes        []flush // oldest first
	hops           []*hop
	counters       map[string]uint64
}

// flush is something that waits for the disk.
type flush struct {
	ticket store.Ticket
	then   func(error)
}

// afterFlush has a later step go on, once all changes so far are durable or have failed.
func (d *device) afterFlush(then func(error)) {
	d.flushes = append(d.flushes, flush{d.store.Flush(), then})
}

// endFlushes reports whether any had ended.
func (d *device) endFlushes() (ended bool) {
	for len(d.flushes) > 0 {
		first := d.flushes[0]
		done, err := d.store.Flushed(first.ticket)
		if !done {
			break
		}
		d.flushes, ended = d.flushes[1:], true
		first.then(d.counted(err))
		d.wakeBy(d.now)
	}
	return ended
}

func (d *device) counted(err error) error {
	if err != nil {
		d.counters["disk_errors"]++
	}
	return err
}

func (d *device) wakeBy(t time.Duration) { d.wake = min(d.wake, t) }

func (d *device) reviewBy(t time.Duration) {
	d.reviewAt = min(d.reviewAt, t)
	d.wakeBy(t)
}

// aDayHasPassed waits for an hour of running too, since a wall clock that was wrong at the start makes days pass at once.
func (d *device) aDayHasPassed(since time.Duration) bool {
	if since > d.now { // device time has started again
		since = d.startedAt
	}
	return d.now > max(d.startedAt+time.Hour, since+history.RepeatFor)
}

// airtime is how long the radio needs for this many bytes, with the air to itself.
func (d *device) airtime(bytes int) time.Duration {
	return time.Duration(bytes) * 8 * time.Second / time.Duration(d.host.BitsPerSecond())
}

// after spreads retries, so that devices that collided once do not again.
func (d *device) after(about time.Duration) time.Duration {
	return d.now + wire.Between(d.rand, about*3/4, about*5/4)
}

func (d *device) newToken() uint64 { return max(d.rand.Uint64(), 1) }

func (d *device) owns(i store.Index) bool { return d.store.Entry(i).OwnerID == d.self }

func (d *device) keyOf(i store.Index) item.Key { return d.store.Entry(i).Key }

// highest returns the highest version known of an item, or 0.
func (d *device) highest(key item.Key) item.Version {
	if i, ok := d.store.Find(key); ok {
		return d.store.Entry(i).Version
	}
	return 0
}

// heldOf returns an item's Copy or Pinned body, or the zero Body.
func (d *device) heldOf(key item.Key) (held store.Body) {
	if i, ok := d.store.Find(key); ok {
		held, _ = d.store.Held(i)
	}
	return held
}

func (d *device) lacksHighest(key item.Key) bool { return d.heldOf(key).Version < d.highest(key) }

// index returns an item's place in the catalog, and enters its name if that is new.
func (d *device) index(c *item.Commit) (store.Index, error) {
	if i, ok := d.store.Find(c.Key()); ok {
		return i, nil
	}
	return d.store.Learn(store.Listing{Owner: c.Owner, Name: c.Name, Type: c.Type, Place: c.Place})
}

// peer returns a device in direct reach, or the zero Peer.
func (d *device) peer(id item.DeviceID) Peer { return findPeer(d.host.Peers(), id) }

func findPeer(peers []Peer, id item.DeviceID) Peer {
	if n := slices.IndexFunc(peers, func(p Peer) bool { return p.ID == id }); n >= 0 {
		return peers[n]
	}
	return Peer{}
}

// versionID names one version of one item.
type versionID struct {
	key     item.Key
	version item.Version
}

func (d *device) idOf(b store.Body) versionID { return versionID{d.keyOf(b.Index), b.Version} }

// without returns a new slice, so that a loop over the old one can go on.
func without[T comparable](list []T, gone T) []T {
	return slices.DeleteFunc(slices.Clone(list), func(v T) bool { return v == gone })
}

func first[T any](list []*T, suits func(*T) bool) *T {
	if n := slices.IndexFunc(list, suits); n >= 0 {
		return list[n]
	}
	return nil
}

const maxHints = 4096

// setBounded sets an entry of a table of hints, which is forgotten whole once it is full.
func setBounded[K comparable, V any](table map[K]V, key K, value V) {
	if len(table) >= maxHints {
		clear(table)
	}
	table[key] = value
}
