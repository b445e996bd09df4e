// Package transfer moves versions over one hop. A version travels whole, as it is
// stored, or as deltas, in erasure-coded pieces that anyone in range may
// keep and any holder can continue. What is sent, and when, is decided elsewhere.
package transfer

import (
	"math/rand/v2"
	"slices"
	"time"

	"example.com/cairn/internal/core/transport/air"
	"example.com/cairn/internal/model/identity"
	"example.com/cairn/internal/model/item"
	"example.com/cairn/internal/model/wire"
	"example.com/cairn/internal/storage/store"
)

// Ref names one version of one item.
type Ref struct {
	Key     item.Key
	Version item.Version
}

// Base names the older version that a device can apply deltas to, or none if 0.
// It is short, since the signature catches a wrong one.
type Base uint16

// BaseOf returns the Base for a version.
func BaseOf(v item.Version) Base { return Base(max(uint64(v)*0x9e3779b97f4a7c15>>48, 2)) }

// Previous stands for whichever version came just before the current one.
const Previous Base = 1

// Host is what transfers need from the rest of the device.
type Host interface {
	// Aired tells of a piece that a neighbour has sent, once this device has taken it if it could.
	Aired(now time.Duration, a Airing)
	// Wants reports whether to gather a version. forMe says that its sender has this device in mind.
	Wants(ref Ref, forMe bool, grade air.Grade) bool
	// Welcomes reports whether a version that is not held would be stored now.
	Welcomes(ref Ref) bool
	// FixedBytes is the part of the budget that cannot be evicted.
	FixedBytes() int64
	// Awaited reports whether a client here waits for an item.
	Awaited(key item.Key) bool
	// Arrived hands over a verified version. It returns false if the version is
	// not yet known to be saved; it is then handed over again with the news.
	Arrived(now time.Duration, s *item.Sealed) bool
	// DeltaArrived says that deltas to this version can now be passed on.
	DeltaArrived(now time.Duration, ref Ref)
	// AllUnpackText reports whether all who may be listening can unpack the text form of bodies.
	AllUnpackText(now time.Duration) bool
	// Unsolved says that a sum meant for this device relied on an item that it does not hold.
	Unsolved(rider store.Index)
}

// Airing describes one piece on the air.
type Airing struct {
	Ref
	air.Label
	From         item.DeviceID
	Delta, Rider bool
	Relayed      bool // its sender passes on what another is sending it
	Index        int
	to           address
}

// For reports whether the piece's sender has this device in mind.
func (a Airing) For(id item.DeviceID) bool { return !a.Rider && a.to == addressOf(id) }

// Config joins transfers to the rest of a device.
type Config struct {
	Store    *store.Store
	Identity *identity.Identity
	Rand     *rand.Rand
	Out      *wire.Outbox
	Host     Host
	// ScratchBytes bounds deltas, unfinished transfers and versions in passing together.
	ScratchBytes int
	// Plain makes the device gather only what is meant for it.
	Plain bool
	Count func(name string, n int)
}

// Transfers is one device's sending and receiving.
type Transfers struct {
	Config

	self       address
	partials   partials
	deltas     deltas
	misapplied []Ref
	staged     map[item.Key]*item.Sealed
	passing    passing
	loaded     []loaded
	sum        sum
	message    wire.Writer
}

// New returns idle transfers.
func New(c Config) *Transfers {
	return &Transfers{
		Config: c, self: addressOf(item.IDOf(c.Identity.Device)), staged: map[item.Key]*item.Sealed{},
		partials: partials{limit: c.ScratchBytes * 2 / 3},
		deltas:   deltas{limit: c.ScratchBytes / 3, chains: map[item.Key]*chain{}},
	}
}

// Tick frees what has not been used lately, and hands over again what has become welcome since it came by. It is called about once a second.
func (t *Transfers) Tick(now time.Duration) {
	t.unload(now)
	t.passing.expire(now)
	for _, p := range slices.Clone(t.passing) {
		if t.Host.Welcomes(p.Ref) {
			t.handOver(now, p.sealed)
		}
	}
}

// ScratchUsed returns the bytes in unfinished transfers and deltas.
func (t *Transfers) ScratchUsed() int { return t.partials.counted() + t.deltas.bytes }

// Stage offers a version that is not saved yet to a device that asks for exactly it.
func (t *Transfers) Stage(s, previous *item.Sealed) {
	t.staged[s.Key()] = s
	if previous != nil && !previous.Deleted && !s.Deleted {
		t.deltas.extend(previous, s)
	}
}

// Unstage ends Stage.
func (t *Transfers) Unstage(key item.Key) { delete(t.staged, key) }

// known returns the catalog's index and version of an item.
func (t *Transfers) known(key item.Key) (store.Index, item.Version) {
	i, ok := t.Store.Find(key)
	if !ok {
		return i, 0
	}
	return i, t.Store.Entry(i).Version
}

// DeltaBytes returns the size of the deltas from base to a version that this device may send, or 0 if it has none.
func (t *Transfers) DeltaBytes(ref Ref, base Base) int {
	if bytes := t.deltas.size(ref, base); bytes > 0 && t.sendable(ref) {
		return bytes
	}
	return 0
}

// HasDeltas reports whether any deltas to a version are here.
func (t *Transfers) HasDeltas(ref Ref) bool { return t.deltas.find(ref) != nil }

// Newest returns the highest version under a key that is staged or in the catalog.
func (t *Transfers) Newest(key item.Key) Ref {
	_, version := t.known(key)
	if s := t.staged[key]; s != nil {
		version = max(version, s.Version)
	}
	return Ref{Key: key, Version: version}
}

// sendable reports whether a version is the catalog's, or is staged and not superseded.
func (t *Transfers) sendable(ref Ref) bool {
	_, version := t.known(ref.Key)
	s := t.staged[ref.Key]
	return ref.Version != 0 && (version == ref.Version || version < ref.Version && s != nil && s.Version == ref.Version)
}

// Has reports whether this device may send a version whole.
func (t *Transfers) Has(ref Ref) bool {
	if !t.sendable(ref) {
		return false
	}
	i, version := t.known(ref.Key)
	if held, _ := t.Store.Held(i); version == ref.Version && held.Version == version {
		return true
	}
	return t.inMemory(ref) != nil
}

// Size returns about how many bytes a version that Has reports takes whole.
func (t *Transfers) Size(ref Ref) int {
	if s := t.inMemory(ref); s != nil {
		return len(s.Bytes)
	}
	i, _ := t.known(ref.Key)
	return WholeBytes(t.Store.Entry(i))
}

// Passing reports whether a version has lately come by whole, whether or not it was stored.
func (t *Transfers) Passing(ref Ref) bool { return t.Passer(ref) != nil }

// Passer returns such a version, which has been verified, or nil.
func (t *Transfers) Passer(ref Ref) *item.Sealed { return t.passing.find(ref).sealed }

func (t *Transfers) inMemory(ref Ref) *item.Sealed {
	if s := t.staged[ref.Key]; s != nil && s.Version == ref.Version {
		return s
	}
	return t.passing.find(ref).sealed
}

// commitBytes is the usual size of a commit.
const commitBytes = 300

// MaxWholeBytes is the most that WholeBytes returns.
const MaxWholeBytes = item.MaxBodyBytes + commitBytes

// WholeBytes is about what an item's version takes, on the air and of the budget.
func WholeBytes(e *store.Entry) int { return e.Stored() + commitBytes }

// load returns a version that this device may send whole, or nil.
func (t *Transfers) load(ref Ref) *item.Sealed {
	if !t.Has(ref) {
		return nil
	}
	if s := t.inMemory(ref); s != nil {
		return s
	}
	i, _ := t.known(ref.Key)
	s, _ := t.Store.Get(i, ref.Version) // the store drops and reports a damaged body
	return s
}
