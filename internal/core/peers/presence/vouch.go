package presence

import (
	"slices"
	"time"

	"example.com/cairn/internal/model/item"
	"example.com/cairn/internal/model/wire"
)

const (
	// maxStates lets word count that an owner's next few writes have overtaken on its way.
	maxStates = 4
	// maxChecks only bounds false word: a check goes as soon as a later one covers as much.
	maxChecks = 16
	// maxStragglers is how many versions can come out of order before a check loses those above them too.
	maxStragglers    = 16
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
	// A straggler has come after a version with a higher number, as a repeat does that stands where it was first sent.
	highest    item.Version
	stragglers []item.Version // the latest
	straggled  uint32         // all that there have been
}

// state is a sum that the catalog has had.
type state struct {
	sum uint32
	extent
}

// extent tells the versions that were listed at some time, of those that are now: all below a number, but for later stragglers.
type extent struct {
	straggled uint32
	below     item.Version
}

func (l *ledger) had(e extent, version item.Version) bool {
	later := int(min(uint64(l.straggled-e.straggled), uint64(len(l.stragglers))))
	return version < e.below && !slices.Contains(l.stragglers[len(l.stragglers)-later:], version)
}

// cap takes a number and all above it out of the extents that have had no more than so many stragglers.
func (l *ledger) cap(version item.Version, straggled uint32) {
	lower := func(e *extent) {
		if e.straggled <= straggled {
			e.below = min(e.below, version)
		}
	}
	for at := range l.states {
		lower(&l.states[at].extent)
	}
	for at := range l.checks {
		lower(&l.checks[at].extent)
	}
}

// matched is a check whose sum was that of a state.
type matched struct {
	check
	extent
}

// Listed takes a version that has entered the catalog, and the sum of all of its owner's with it.
func (t *Table) Listed(owner item.DeviceID, version item.Version, sum uint32) {
	l := t.ledgers[owner]
	if l == nil {
		l = &ledger{}
		t.ledgers[owner] = l
	} else if l.states[len(l.states)-1].sum == sum {
		l.highest = max(l.highest, version) // a start lists them all with one sum
		return
	}
	if version > l.highest {
		l.highest = version
		l.cap(version, l.straggled)
	} else {
		if len(l.stragglers) == maxStragglers {
			l.cap(l.stragglers[0], l.straggled-maxStragglers)
		}
		l.stragglers, l.straggled = appendLatest(l.stragglers, version, maxStragglers), l.straggled+1
	}
	l.states = appendLatest(l.states, state{sum, extent{l.straggled, item.MaxVersion + 1}}, maxStates)
	if d := t.byID.Get(owner); d != nil {
		t.match(d)
	}
}

func appendLatest[T any](list []T, latest T, limit int) []T {
	return append(slices.Delete(list, 0, max(len(list)+1-limit, 0)), latest)
}

func (l *ledger) stateOf(sum uint32) int {
	return slices.IndexFunc(l.states, func(s state) bool { return s.sum == sum })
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
	at := l.stateOf(d.check.Sum)
	if at < 0 {
		return
	}
	m := matched{d.check, l.states[at].extent}
	if d.lostAt > wire.LongAgo { // the owner itself may not know
		m.Disk = m.Run
	}
	l.checks = slices.DeleteFunc(l.checks, func(old matched) bool {
		return old.Disk >= m.Disk && old.Run >= m.Run && old.below <= m.below && old.straggled <= m.straggled
	})
	l.checks = appendLatest(l.checks, m, maxChecks)
}

// CheckedAt returns when this device last had all the news of another, or wire.LongAgo.
func (t *Table) CheckedAt(id item.DeviceID) time.Duration {
	if d := t.byID.Get(id); d != nil {
		return d.check.at
	}
	return wire.LongAgo
}

// VouchedAt returns when its owner last vouched for a version in the catalog, or wire.LongAgo, and whether the run that wrote it did.
func (t *Table) VouchedAt(owner item.DeviceID, version item.Version) (at time.Duration, byItsRun bool) {
	c := t.lastCheck(owner, version, func(v Vouching) item.Version { return v.Disk })
	return c.at, c != noCheck && version >= c.Run
}

// VouchedByItsRunAt is VouchedAt for the word of that run alone.
func (t *Table) VouchedByItsRunAt(owner item.DeviceID, version item.Version) time.Duration {
	return t.lastCheck(owner, version, func(v Vouching) item.Version { return v.Run }).at
}

// lastCheck returns the latest that has had a version, and covers it by the lowest number that from gives.
func (t *Table) lastCheck(owner item.DeviceID, version item.Version, from func(Vouching) item.Version) check {
	if l := t.ledgers[owner]; l != nil {
		for _, c := range slices.Backward(l.checks) {
			if from(c.Vouching) <= version && l.had(c.extent, version) {
				return c.check
			}
		}
	}
	return noCheck
}
