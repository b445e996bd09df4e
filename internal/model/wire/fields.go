package wire

import (
	"math"
	"time"
)

// Never is the time of something that is not scheduled.
const Never = time.Duration(math.MaxInt64)

// LongAgo is the time of something that has not happened. Any interval can be added to it or taken from it.
const LongAgo = -Never / 4

const (
	versionBytes = 7
	maxAge       = 50 * 365 * 24 * time.Hour
)

// Version appends a version number.
func (w *Writer) Version(v uint64) { w.Fixed(v, versionBytes) }

// Version takes a version number, which is below 2^53.
func (r *Reader) Version() uint64 {
	v := r.Fixed(versionBytes)
	if v >= 1<<53 {
		r.Fail()
		return 0
	}
	return v
}

// Age appends an elapsed time to the nearest unit.
func (w *Writer) Age(age, unit time.Duration) {
	w.Uint(uint64((min(max(age, 0), maxAge) + unit/2) / unit))
}

// Age takes an elapsed time.
func (r *Reader) Age(unit time.Duration) time.Duration {
	return time.Duration(r.Uint(uint64(maxAge/unit))) * unit
}
