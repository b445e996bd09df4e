package holding

import (
	"iter"
	"math/rand/v2"
	"time"

	"example.com/cairn/internal/core/replica/chunks"
	"example.com/cairn/internal/model/identity"
	"example.com/cairn/internal/model/item"
	"example.com/cairn/internal/model/wire"
	"example.com/cairn/internal/storage/store"
)

// Host answers what custody must know at once; all else is an Effect. Only Announce,
// MakeRoom and Evict change the store, and may call back into the Holder.
type Host interface {
	// Peers lists the neighbours, best first.
	Peers() []Peer
	// FarEnds lists those of working links that are not among them.
	FarEnds() []Peer
	// Toward returns the neighbour that is most likely the next hop to a device, other than those passed.
	Toward(id item.DeviceID, passed []item.DeviceID) (next item.DeviceID, found bool)
	// Holder returns a neighbour that has lately listed the catalog's version among its copies, or 0.
	Holder(i store.Index) item.DeviceID
	// Copies yields the members that have, the best link first.
	Copies(i store.Index) iter.Seq[item.DeviceID]
	// Lists reports whether a neighbour has.
	Lists(id item.DeviceID, i store.Index) bool
	// Word gives the latest news of any device, direct or passed on.
	Word(id item.DeviceID) (last time.Duration, disk, session uint32, ok bool)
	// Starts gives the count of starts on a device's disk in the session of its Word, or 0 if that
	// is unknown, and about when it was last found with an empty or old disk.
	Starts(id item.DeviceID) (count uint16, lostAt time.Duration)
	// RevokedAt gives the time up to which a revoked device's disk counts as lost, or wire.LongAgo.
	RevokedAt(id item.DeviceID) time.Duration
	// RevokedKeys counts the keys that are known to be revoked.
	RevokedKeys() int
	// Revoked reports whether the catalog's version may have been signed under a key that is now revoked.
	Revoked(i store.Index) bool
	// Flags reports whether a version is the write of such a key.
	Flags(c *item.Commit) bool
	// RetiredUpTo returns the highest version of an own item that the office may have retired, or 0.
	RetiredUpTo(name string) item.Version
	// Recalls has a base bring back an own item that may be retired, and reports whether that is under way.
	Recalls(name string) bool
	// Level reports whether the catalog has been levelled since the start.
	Level() bool
	// LevelIn reports whether it has in one own item, which may then be written. If not, it sees to that.
	LevelIn(key item.Key) bool
	// Doubts reports whether a newer version of an item may long have been in the island.
	Doubts(i store.Index) bool
	// Alone reports whether nobody was heard soon after the start, or lately.
	Alone() bool
	// SiteIsLinked reports whether a link over IP joins the island to others, of whose devices only a known loss is told.
	SiteIsLinked() bool
	// Twin reports whether another live device has this one's name.
	Twin() bool
	// Pulled reports whether a device that is to keep an item has a request for it here.
	Pulled(key item.Key) bool
	// PulledByRadio leaves out the requests of far ends.
	PulledByRadio(key item.Key) bool
	// Overheard reports whether most of a version that is not stored has been heard.
	Overheard(key item.Key, version item.Version) bool
	// Passing returns such a version if all of it has been heard and verified, or nil.
	Passing(key item.Key, version item.Version) *item.Sealed
	// Announce learns a saved version, calls Holder.Learned and spreads the news.
	Announce(store.Listing, store.Guess)
	// BitsPerSecond is the channel's present rate.
	BitsPerSecond() int
	// Channel says what has lately had the air.
	Channel() Channel
	// Patience is the least time between repeats of a message that the channel can bear at present.
	Patience() time.Duration
	// TriesFor returns how many messages to a neighbour draw one answer. It is 1 unless the air has room for them.
	TriesFor(id item.DeviceID) int
	// MaySayAt returns now, unless a jam has used up a topic's share. Said counts talk against that.
	MaySayAt(t wire.Topic) time.Duration
	Said(t wire.Topic, frames, bytes int)
	// Carries reports whether a new write that sends so many bytes could end while its client waits.
	Carries(now time.Duration, bytes int, wait time.Duration) bool
	// SpareRoom is what pinned bodies and the items that are to be kept leave of the budget.
	SpareRoom() int64
	// MakeRoom evicts copies so that a backup of this size fits the budget.
	MakeRoom(bytes int) bool
	// Evict frees at least so much of a full disk, if it has that in copies. It reports whether room is on its way.
	Evict(bytes int) bool
}

// Channel is a state of the air.
type Channel uint8

// The states.
const (
	Spare  Channel = iota // nothing of much worth waits for it
	Busy                  // copies do, or the policy sends nothing unasked
	Taken                 // by repairs, or by a crowd's waiting reads
	Jammed                // by talk
)

// Peer is a device in direct reach.
type Peer struct {
	ID      item.DeviceID
	Quality float64 // the chance that a frame gets across, as a share of that on the closest links
	Member  bool    // of this device's group
	Shaky   bool    // its link may fail for seconds at any time
	Faint   bool    // it loses over half of the frames, even if no other does better
	// RoundTrip is that of a far end, which may take longer to answer than any neighbour.
	RoundTrip time.Duration
	// BytesPerSecond is what its link carries, if a limit is known, and WaitingBytes what would go before another version.
	BytesPerSecond, WaitingBytes int
}

// Config is what a Holder works with.
type Config struct {
	Store     *store.Store
	Chunks    *chunks.Ledger
	Identity  *identity.Identity
	Host      Host
	Rand      *rand.Rand // seeded afresh at every start
	Budget    int64      // bytes for copies and backups together
	Reserve   int64      // of those, for transfers: backups take it only as a last resort
	Session   uint32     // this device's, as its peers see it
	Provident bool       // versions are to be held in another crew too
	InMemory  bool       // the store goes with the power, so no other device may count on it
	// TableRows, unless 0, is the most that a table of the past holds. It lets the search overflow those within a minute,
	// and costs a real device its memory of writes, so set it only to test. See journal/search-of-order.md.
	TableRows int
}

// Displaced is a saved version that its owner wrote over without having seen it, or that an earlier release has kept.
type Displaced struct {
	Index store.Index
	*item.Commit
	At       time.Duration // when it was handed over
	Conflict bool          // it may be later than the highest version
}

// Status describes what is in this device's custody.
type Status struct {
	Backups     int    // of other owners' items
	OnlyHere    Amount // that no other device which will last is known to keep
	OnlyInGroup Amount // of its members' own, that no other crew is known to keep
	Displaced   []Displaced
	Risks       []string // sentences, one for each thing that puts a promise at risk
	Counters    map[string]uint64
}
