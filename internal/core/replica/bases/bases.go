// Package bases lets two linked bases take over from the handhelds.
//
// A handheld asks the nearest base about some versions (ask.go). That one pins them, has its *mate* do the same, and signs an answer
// for both (confirm.go). Only such an answer releases a backup, whether the handheld is short of room or the office has retired it.
// The mates then repair each other (mirror.go), read back what they keep (sweep.go), and draft the office's orders (plan.go). word.go finds the way to them.
package bases

import (
	"time"

	"example.com/cairn/internal/core/catalog/retire"
	"example.com/cairn/internal/core/replica/holding"
	"example.com/cairn/internal/model/identity"
	"example.com/cairn/internal/model/item"
	"example.com/cairn/internal/model/sparse"
	"example.com/cairn/internal/model/wire"
	"example.com/cairn/internal/storage/store"
)

// Host is what this package needs of the rest of a device.
type Host interface {
	// Mates yields the name of each base that a working link leads to, and the number of its run. The first confirms, and all are repaired.
	Mates(yield func(name string, session uint32) bool)
	// KeyOfMate returns the key with which one has proved its name.
	KeyOfMate(item.DeviceID) [32]byte
	// TellRetired and WantRetired bring a mate the name and the body of a version that is no news.
	TellRetired(to item.DeviceID, i store.Index)
	WantRetired(i store.Index, from item.DeviceID)
	// Restore makes news of a version that has been recalled.
	Restore(i store.Index)
	// Forgot follows the dropping of a name, and Answered a base's word on a read.
	Forgot(i store.Index)
	Answered(key item.Key)
	// WholeChanged says that this base may now serve what is retired, or no longer.
	WholeChanged()
	// Durable reports whether a pinned body would outlast a power cut, with all its chunks.
	Durable(b store.Body) bool
	// Behind reports whether news is known to be lacking.
	Behind() bool
	// Keeps reports whether a keep covers an item.
	Keeps(i store.Index) bool
	// Needs reports whether a person has asked this device to keep an item that it holds, though that is retired.
	Needs(i store.Index) bool
	// SignedOver returns the version over which this disk has signed an own one, and when that write came.
	SignedOver(item.Key, item.Version) (over item.Version, at time.Duration, known bool)
	// Like lists a few of the items that a Likeness means.
	Like(Likeness) []store.Index
	// TellMate sends a message by the link, even to a base that is in radio range too.
	TellMate(to item.DeviceID, message []byte)
	Neighbours() int
	Revokes(device string, key [32]byte) bool
}

// Config joins this package to the rest of a device.
type Config struct {
	Identity *identity.Identity
	Store    *store.Store
	Holder   *holding.Holder
	Book     *retire.Book
	Host     Host
	Count    func(name string, n int)
}

// Bases is one device's part, as a base or as any other. It sends nothing until there is an order, or two bases are linked.
type Bases struct {
	Config
	// ByLink is set while a message is heard that has come by a link.
	ByLink bool

	isBase  bool
	now     time.Duration
	way     way
	asking  asking
	reads   reads
	calls   map[uint64]call // that the mate has yet to answer
	mirrors map[item.DeviceID]*mirror
	plan    *planning
	copied  draftCopy
	sweep   sweep
	leaving leaving

	woken    sparse.Set // pins that were at rest, and have lost their mate
	lastMate lastMate
}

// New takes the Holder's messages of this package.
func New(c Config, now time.Duration) *Bases {
	b := &Bases{Config: c, isBase: item.IsBase(c.Identity.Device), now: now, calls: map[uint64]call{}, mirrors: map[item.DeviceID]*mirror{}}
	b.way.saidAt, b.reads = wire.LongAgo, reads{sought: map[item.Key]*sought{}, sendAt: wire.Never, answeredAt: wire.LongAgo}
	b.leaving.calledAt = wire.LongAgo
	b.lastMate, b.sweep = loadLastMate(c.Store, now), newSweep(now)
	c.Holder.OnBases = b.hear
	c.Holder.OnRestLost(b.lose)
	return b
}

// A message has one of these after the head of holding.OpBases.
const (
	opSettle     = iota + 1 // to a base: the asker's order, and claims
	opSettled               // a verdict for each, and the base's signature
	opRecall                // to a base: the keys of items that reads wait for
	opRecalled              // each key, and whether there is such an item
	opConfirm               // to a mate: as opSettle
	opPlan                  // its order, and a plan of which it has confirmed all, and that one's number
	opWhole                 // an order of which it lists all
	opReply                 // the mate's answer to any of those
	opRecallLike            // to a base: a Likeness. It is answered as opRecall is
	opDraft                 // to a mate: a part of the text of a plan that it has agreed to
)

func (b *Bases) message(op byte, to item.DeviceID, token uint64) wire.Writer {
	return append(holding.Message(holding.OpBases, to, token), op)
}

func (b *Bases) hear(m *holding.Heard, direct bool, reply func([]byte)) {
	b.now = b.Holder.Now
	switch op := m.Byte(); {
	case op == opSettled:
		b.hearSettled(m)
	case op == opRecalled:
		b.hearRecalled(m)
	case !b.isBase:
	case op == opSettle:
		b.hearSettle(m, reply)
	case op == opRecall:
		b.hearRecall(m, reply)
	case op == opRecallLike:
		b.hearRecallLike(m, reply)
	case direct && b.ByLink: // whose far end has proved its name
		b.hearMate(op, m)
	}
}

// Step does what is due, and returns when more will be. It is also called about once a second.
func (b *Bases) Step(now time.Duration) time.Duration {
	if b.now = now; b.isBase {
		b.forgetOldCalls()
		b.stepMates()
		b.stepPlan()
		return min(b.stepSweep(), b.stepReads())
	}
	return min(b.stepAsking(), b.stepReads())
}

// Adopted follows a new order, which has retired some entries. Planned says that this is a base which has confirmed it.
func (b *Bases) Adopted(retired []store.Index, planned bool) {
	for _, i := range retired {
		if held, _ := b.Store.Held(i); planned && !b.Holder.Shelf.AtBases(held) { // it has come since the plan
			b.recall(i)
		}
	}
	if !b.Book.IsWhole() && !b.Book.KnowsOwnPast() {
		b.recallLatestOwn()
	}
	b.LookAgain()
}

// recall makes a retired entry news again. No higher version of its item may be retired.
func (b *Bases) recall(i store.Index) {
	if e := b.Store.Entry(i); b.Store.IsRetired(i) {
		b.Book.Recall(e.Key, e.Version)
		b.Host.Restore(i)
		b.Count("versions_recalled", 1)
	}
}

// Listed follows the rise of an entry to a retired version.
func (b *Bases) Listed(i store.Index) {
	if b.Book.IsWhole() { // so the order was made without it
		b.recall(i)
	}
	b.LookAgain()
}
