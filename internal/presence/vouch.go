package presence

import (
	"slices"
	"time"

	"example.com/cairn/internal/item"
	"example.com/cairn/internal/wire"
)

const (
	// maxStates lets word count that an owner's next few writes have overtaken on its way.
	maxStates = 4
	// maxChecks only bounds false word: a check goes as soon as a later one covers as much.
	maxChecks        = 16
	maxVouchedSecond = uint64(item.MaxVersion>>item.VersionRandomBits) + 1
)

// Vouching is an owner's word on its own items. It counts only for a device whose catalog has had the very same
// versions of them, so it never covers one that the owner does not know, and it rests on no clock.
type Vouching struct {
	Sum  uint32       // of those versions
	Disk item.Version // those from this number up are new writes of its present disk
	Run  item.Version // and these of its present run. Only they can have no successor that an image of the disk has forgotten
}

// The numbers travel without their random bits, rounded up.
func (v Vouching) write(w *wire.Writer) {
	second := func(v item.Version) uint64 { return uint64(v+1<<item.VersionRandomBits-1) >> item.VersionRandomBits }
	w.Fixed(uint64(v.Sum), 4)
	w.Uint(second(v.Disk))
	w.Uint(second(max(v.Run, v.Disk)) - second(v.Disk))
}

func readVouching(r *wire.Reader) Vouching {
	sum, disk := uint32(r.Fixed(4)), r.Uint(maxVouchedSecond)
	run := disk + r.Uint(maxVouchedSecond-disk)
	return Vouching{sum, item.Version(disk) << item.VersionRandomBits, item.Version(run) << item.VersionRandomBits}
}

// check is a moment at which this device had all of another's news, and that one's word then.
type check struct {
	Vouching
	at time.Duration
}

var noCheck = check{at: wire.LongAgo}

// ledger is what this device's catalog has had of one owner's items, and what that owner has said of it. Both are oldest first.
type ledger struct {
	states []state
	checks []matched
}

// state is a sum that the catalog has had. Each version below a number that is listed now was listed then.
type state struct {
	sum   uint32
	below item.Version
}

// matched is a check whose sum was that of a state.
type matched struct {
	check
	below item.Version
}

// Listed takes a version that has entered the catalog, and the sum of all of its owner's with it.
func (t *Table) Listed(owner item.DeviceID, version item.Version, sum uint32) {
	l := t.ledgers[owner]
	if l == nil {
		l = new(ledger)
		t.ledgers[owner] = l
	} else if l.states[len(l.states)-1].sum == sum {
		return
	}
	for at := range l.states {
		l.states[at].below = min(l.states[at].below, version)
	}
	for at := range l.checks {
		l.checks[at].below = min(l.checks[at].below, version)
	}
	l.states = appendLatest(l.states, state{sum, item.MaxVersion + 1}, maxStates)
	if d := t.byID[owner]; d != nil {
		t.match(d)
	}
}

func appendLatest[T any](list []T, latest T, limit int) []T {
	return append(slices.Delete(list, 0, max(len(list)+1-limit, 0)), latest)
}

func (t *Table) noteCheck(d *device, c check) {
	if c.at > d.check.at {
		d.check = c
		t.match(d)
	}
}

// match counts a device's latest word, if it is of a state that the catalog has had.
// Earlier checks stay if they cover more: what a disk vouched for stays true when it is lost.
func (t *Table) match(d *device) {
	l := t.ledgers[d.id]
	if l == nil {
		return
	}
	at := slices.IndexFunc(l.states, func(s state) bool { return s.sum == d.check.Sum })
	if at < 0 {
		return
	}
	m := matched{d.check, l.states[at].below}
	if d.lostAt > wire.LongAgo { // the owner itself may not know
		m.Disk = m.Run
	}
	l.checks = slices.DeleteFunc(l.checks, func(old matched) bool { return old.Disk >= m.Disk && old.below <= m.below })
	l.checks = appendLatest(l.checks, m, maxChecks)
}

// CheckedAt returns when this device last had all the news of another, or wire.LongAgo.
func (t *Table) CheckedAt(id item.DeviceID) time.Duration {
	if d := t.byID[id]; d != nil {
		return d.check.at
	}
	return wire.LongAgo
}

// VouchedAt returns when its owner last vouched for a version in the catalog, or wire.LongAgo, and whether the run that wrote it did.
func (t *Table) VouchedAt(owner item.DeviceID, version item.Version) (at time.Duration, byItsRun bool) {
	if l := t.ledgers[owner]; l != nil {
		for _, c := range slices.Backward(l.checks) {
			if c.Disk <= version && version < c.below {
				return c.at, version >= c.Run
			}
		}
	}
	return wire.LongAgo, false
}
