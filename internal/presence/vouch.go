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
)

// check is a moment at which this device had all of another's news. That
// one may have forgotten the successors of its versions from before a bound.
type check struct{ from, at time.Duration }

var noCheck = check{wire.Never, wire.LongAgo}

func (c check) vouchedAt(savedAt time.Duration) time.Duration {
	if savedAt < c.from {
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
	switch c.from = max(c.from, d.lostAt); {
	case (c.from - last.from).Abs() <= sameBound:
		c.from = last.from
	case last.from < min(c.from, last.at):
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
func (t *Table) VouchedAt(id item.DeviceID, savedAt time.Duration) time.Duration {
	d := t.byID[id]
	if d == nil {
		return wire.LongAgo
	}
	at := d.check.vouchedAt(savedAt)
	for _, c := range d.earlier {
		at = max(at, c.vouchedAt(savedAt))
	}
	return at
}
