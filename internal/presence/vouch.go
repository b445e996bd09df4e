package presence

import (
	"slices"
	"time"

	"example.com/cairn/internal/item"
	"example.com/cairn/internal/wire"
)

const (
	vouchUnit = 100 * time.Millisecond
	// Bounds this close together are taken for one, since word that goes round grows later at every hop.
	sameBound = time.Second
	// Earlier checks are kept for as long as doubt may spare a version by them. The number only bounds false word.
	earlierFor, maxEarlier = time.Minute, 64
	maxVouchedSecond       = uint64(item.MaxVersion >> item.VersionRandomBits)
)

// Vouching says of which of its versions an owner knows every successor: those that pass both bounds.
// A clock that changes while a device is off bends times, but no number that has been signed.
type Vouching struct {
	From   time.Duration // saved then or later
	Lowest item.Version  // and numbered so or higher; it travels without its random bits, rounded up
}

func (v Vouching) write(now time.Duration, w *wire.Writer) {
	w.Age(now-v.From, vouchUnit)
	w.Uint(min(uint64((v.Lowest+1<<item.VersionRandomBits-1)>>item.VersionRandomBits), maxVouchedSecond))
}

func readVouching(now time.Duration, r *wire.Reader) Vouching {
	return Vouching{now - r.Age(vouchUnit), item.Version(r.Uint(maxVouchedSecond)) << item.VersionRandomBits}
}

// check is a moment at which this device had all of another's news.
type check struct {
	Vouching
	at time.Duration
}

var noCheck = check{Vouching{From: wire.Never}, wire.LongAgo}

func (c check) vouchedAt(version item.Version, savedAt time.Duration) time.Duration {
	if savedAt < c.From || version < c.Lowest {
		return wire.LongAgo
	}
	return c.at
}

// noteCheck keeps the check before it too, if that covers more: what a disk vouched for stays true when it is lost.
func (d *device) noteCheck(c check) {
	last := d.check
	if c.at <= last.at {
		return
	}
	switch c.From = max(c.From, d.lostAt); {
	case (c.From - last.From).Abs() <= sameBound:
		c.From = last.From
	case last.From < min(c.From, last.at):
		d.earlier = slices.DeleteFunc(d.earlier, func(old check) bool { return old.at < last.at-earlierFor })
		d.earlier = append(d.earlier[max(len(d.earlier)+1-maxEarlier, 0):], last)
	}
	d.check = c
}

// CheckedAt returns when this device last had all the news of another, or wire.LongAgo.
func (t *Table) CheckedAt(id item.DeviceID) time.Duration {
	if d := t.byID[id]; d != nil {
		return d.check.at
	}
	return wire.LongAgo
}

// VouchedAt is CheckedAt for one version of that device's, which was saved at a time. It counts only the checks that cover it.
func (t *Table) VouchedAt(id item.DeviceID, version item.Version, savedAt time.Duration) time.Duration {
	d := t.byID[id]
	if d == nil {
		return wire.LongAgo
	}
	at := d.check.vouchedAt(version, savedAt)
	for _, c := range d.earlier {
		at = max(at, c.vouchedAt(version, savedAt))
	}
	return at
}
