package policy

import (
	"math"
	"time"

	"example.com/cairn/internal/model/item"
	"example.com/cairn/internal/storage/store"
)

// The rivals' settings are the best of those in journal/rivals.md.
const (
	// readMemory is the time over which the weight of a read falls to 1/e.
	readMemory = 5 * time.Minute
	// unreadShare is the part of one read that an unread item counts for, so that overheard copies fill spare room.
	unreadShare = 0.05
	// A fetch is credited with so many seconds of the device's reads. On a plain
	// transport nobody else gains by it, and the less is fetched ahead the better.
	sharedHorizon = 2000
	plainHorizon  = 3
	// In a full cache much of what is fetched ahead is soon evicted again.
	fullHorizon = 500
)

// column holds a value for each item, which is zero until it is set.
type column[T any] []T

func (c column[T]) get(i store.Index) (value T) {
	if int(i) < len(c) {
		value = c[i]
	}
	return value
}

func (c *column[T]) set(i store.Index, value T) {
	if missing := int(i) + 1 - len(*c); missing > 0 {
		*c = append(*c, make([]T, missing)...)
	}
	(*c)[i] = value
}

// frequencies measures how often this device reads each item.
type frequencies struct {
	*View
	counts  column[float32]
	seconds float32 // of counting, faded like the counts
	fadedAt time.Duration
}

func newFrequencies(v *View) frequencies { return frequencies{View: v, seconds: 1, fadedAt: v.Now} }

func (f *frequencies) Observe(i store.Index, reader item.DeviceID) {
	if reader == f.Self {
		f.counts.set(i, f.counts.get(i)+1)
	}
}

func (f *frequencies) Plan() {
	kept := fade(f.Now-f.fadedAt, readMemory)
	for i := range f.counts {
		f.counts[i] *= kept
	}
	f.seconds, f.fadedAt = f.seconds*kept+(1-kept)*float32(readMemory.Seconds()), f.Now
}

func fade(age, memory time.Duration) float32 {
	return float32(math.Exp(-float64(age) / float64(memory)))
}

// perByte ranks an item by its reads per byte. It is never 0.
func (f *frequencies) perByte(i store.Index) float32 {
	return (f.counts.get(i) + unreadShare) / f.seconds / f.Bytes(i)
}

// worth turns a count of reads into the reads that a fetch is expected to save.
func (f *frequencies) worth(count float32) float32 {
	if f.Plain {
		return count / f.seconds * plainHorizon
	}
	if f.Displaced > 0 {
		return count / f.seconds * fullHorizon
	}
	return count / f.seconds * sharedHorizon
}
