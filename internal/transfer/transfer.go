// Package transfer moves versions over one hop. A version travels whole,
// compressed or as deltas, in erasure-coded pieces that anyone in range may
// keep and any holder can continue. Senders yield to worthier transfers.
package transfer

import (
	"math/rand/v2"
	"time"

	"example.com/cairn/internal/delta"
	"example.com/cairn/internal/identity"
	"example.com/cairn/internal/item"
	"example.com/cairn/internal/store"
	"example.com/cairn/internal/wire"
)

// Ref names one version of one item.
type Ref struct {
	Key     item.Key
	Version item.Version
}

// Base names the older version that a device can apply deltas to, or none if 0.
// It is short, since the signature catches a wrong one.
type Base uint32

// BaseOf returns the Base for a version.
func BaseOf(v item.Version) Base { return Base(max(uint32(v), 1)) }

// Host is what transfers need from the rest of the device.
type Host interface {
	// Wants reports whether to gather a version that is on its way to some device.
	Wants(ref Ref, from, to item.DeviceID) bool
	// WantsSpare reports whether to gather the catalog's version of an item, which is being repaired, for KeepSpare.
	WantsSpare(i store.Index, bytes int, from, to item.DeviceID) bool
	// KeepSpare takes such a version, verified, before Arrived does.
	KeepSpare(s *item.Sealed)
	// Arrived hands over a verified version. It returns false if the version is
	// not yet known to be saved; it is then handed over again with the news.
	Arrived(now time.Duration, s *item.Sealed, from item.DeviceID) bool
	// DeltaArrived says that deltas to this version can now be passed on.
	DeltaArrived(now time.Duration, ref Ref)
	// Stalled says that a sender has stopped before this version was complete.
	Stalled(now time.Duration, ref Ref, from item.DeviceID)
	// RepairSlack is how much longer the versions that only this device holds could wait for the air.
	RepairSlack() time.Duration
	// Precaution says how badly a spare of an item is needed to forestall a late repair, or 0 if it is not.
	Precaution(key item.Key) time.Duration
}

// Config joins transfers to the rest of a device.
type Config struct {
	Store     *store.Store
	Identity  *identity.Identity
	Rand      *rand.Rand
	Out       *wire.Outbox
	Host      Host
	Inventory Inventory
	// SpareBytes bounds deltas and overheard partial transfers together.
	SpareBytes int
	// PieceTime is how long a piece takes on an idle channel.
	PieceTime time.Duration
	// Plain makes the device send without yielding.
	Plain bool
	Count func(name string, n int)
}

// Transfers is one device's sending and receiving.
type Transfers struct {
	Config
	// Doubts, if set, names the items that are sent only for writes and new backups.
	Doubts func(store.Index) bool

	self            item.DeviceID
	air             air
	sending         sending
	partials        partials
	deltas          deltas
	staged          map[item.Key]*item.Sealed
	early           []early
	compressor      delta.Compressor
	compressorSince time.Duration
	riding          riding
	loaded          []loaded
	sum             sum
}

// New returns idle transfers.
func New(c Config) *Transfers {
	return &Transfers{
		Config: c, self: item.IDOf(c.Identity.Device), staged: map[item.Key]*item.Sealed{},
		air:      air{pieceTime: c.PieceTime},
		sending:  sending{due: wire.Never, luck: c.Rand.Float64()},
		riding:   riding{airedAt: wire.LongAgo},
		partials: partials{limit: c.SpareBytes * 2 / 3},
		deltas:   deltas{limit: c.SpareBytes / 3, chains: map[item.Key]*chain{}},
	}
}

// Step queues pieces behind the frames that are still in the radio, of which
// some have left since the last step. It returns when to step again.
func (t *Transfers) Step(now time.Duration, queued, left int) time.Duration {
	t.send(now, queued, left)
	t.unload(now)
	return t.sending.due
}

// SetJammed says whether devices nearby cannot get the air, and the price there. Repairs then take turns
// and do not send side by side to win more of it, and what is worth far less than that price waits.
func (t *Transfers) SetJammed(jammed bool, price Grade) {
	t.air.jammed, t.air.floor = jammed, min(price-min(price, jamDiscount), repairGrade)
}

// HeardPrice is the price of the air by what this device has heard itself.
func (t *Transfers) HeardPrice(now time.Duration) Grade { return t.air.heardPrice(now) }

// Price is about the lowest grade that gets the air here now, or 0 if it is idle.
func (t *Transfers) Price(now time.Duration) Grade { return t.air.price(now) }

// SpareUsed returns the bytes in partial transfers and deltas.
func (t *Transfers) SpareUsed() int { return t.partials.bytes + t.deltas.bytes }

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

// Offer returns how many bytes this device would send to a holder of base, or 0 if it has nothing to send.
func (t *Transfers) Offer(ref Ref, base Base) int {
	i, version := t.known(ref.Key)
	s := t.staged[ref.Key]
	staged := s != nil && s.Version == ref.Version
	if ref.Version == 0 || version > ref.Version || version < ref.Version && !staged {
		return 0
	}
	if bytes := t.deltas.size(ref, base); bytes > 0 {
		return bytes
	}
	if staged {
		return len(s.Bytes)
	}
	if held, ok := t.Store.Held(i); ok && held.Version == version {
		return WholeBytes(t.Store.Entry(i).Size)
	}
	return 0
}

// commitBytes is the usual size of a commit.
const commitBytes = 300

// WholeBytes is about what a body of this size takes on the air.
func WholeBytes(size int32) int { return int(size) + commitBytes }

// load returns a version that Offer has offered whole.
func (t *Transfers) load(ref Ref) *item.Sealed {
	if s := t.staged[ref.Key]; s != nil && s.Version == ref.Version {
		return s
	}
	if t.Offer(ref, 0) == 0 {
		return nil
	}
	i, _ := t.known(ref.Key)
	s, _ := t.Store.Get(i, ref.Version) // the store drops and reports a damaged body
	return s
}
