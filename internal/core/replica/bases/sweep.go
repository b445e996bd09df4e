package bases

import (
	"slices"
	"time"

	"example.com/cairn/internal/model/item"
	"example.com/cairn/internal/model/sparse"
	"example.com/cairn/internal/model/wire"
	"example.com/cairn/internal/storage/store"
)

// No audit looks at what is at rest, and nobody may read it for weeks. So a base has its disk read all of that back, first after a start
// and then again and again, and fetches from its mate what has gone bad.

const (
	// A sweep begins no sooner than sweepEvery after the last began, which is how often other holders compare.
	sweepEvery = 5 * time.Minute
	// It reads so many bodies and bytes a second at most, which leaves most of a core and of a hard disk to the rest.
	sweptBodies, sweptBytes = 1000, 16_000_000
	// It takes a share of those at each of its steps, and passes over at most so many entries.
	sweepStep, entriesPerStep = 100 * time.Millisecond, 10_000
	// askLostEvery paces the asking for damaged bodies.
	askLostEvery = 2 * time.Second
)

type sweep struct {
	next            store.Index
	reading         []reading
	beganAt, stepAt time.Duration
	readSince       time.Duration // when the last whole sweep began, or wire.LongAgo

	lost  sparse.Set // items whose pin at rest was damaged, and is not back
	askAt time.Duration
}

type reading struct {
	index store.Index
	since time.Duration
}

func newSweep(now time.Duration) sweep {
	return sweep{beganAt: now, stepAt: now, readSince: wire.LongAgo, askAt: now}
}

func (b *Bases) lose(i store.Index) { b.sweep.lost.Put(int(i), b.isBase) }

func (b *Bases) stepSweep() time.Duration {
	s := &b.sweep
	if b.now >= s.askAt {
		s.askAt = b.now + askLostEvery
		b.mend()
	}
	if b.now < s.stepAt {
		return s.stepAt
	}
	s.reading = slices.DeleteFunc(s.reading, b.hasRead)
	if int(s.next) == b.Store.Len() && len(s.reading) == 0 {
		s.readSince, s.beganAt = s.beganAt, max(b.now, s.beganAt+sweepEvery)
		s.next, s.stepAt = 0, s.beganAt
		return s.stepAt
	}
	const steps = int(time.Second / sweepStep)
	bytes, end := 0, store.Index(min(int(s.next)+entriesPerStep, b.Store.Len()))
	for taken := len(s.reading); s.next < end && taken < sweptBodies/steps && bytes < sweptBytes/steps; s.next++ {
		if held, _ := b.Store.Held(s.next); b.Holder.Shelf.AtBases(held) {
			taken, bytes = taken+1, bytes+held.Bytes+b.Holder.Chunks.Bytes(held)
			if r := (reading{s.next, b.now}); !b.hasRead(r) {
				s.reading = append(s.reading, r)
			}
		}
	}
	s.stepAt = b.now + max(sweepStep, time.Duration(bytes)*time.Second/sweptBytes)
	return s.stepAt
}

// hasRead reports whether a body has been found sound or damaged, or is no longer at rest. Otherwise it has the disk read it.
func (b *Bases) hasRead(r reading) bool {
	held, _ := b.Store.Held(r.index)
	if !b.Holder.Shelf.AtBases(held) {
		return true
	} else if b.lacks(r.index) { // a chunk
		b.lose(r.index)
		return true
	}
	return b.Holder.ReadBack(r.index, r.since)
}

// mend asks the mates for the damaged bodies, and pins those that have come.
func (b *Bases) mend() {
	for _, at := range slices.Collect(b.sweep.lost.All) {
		i := store.Index(at)
		held, _ := b.Store.Held(i)
		if !b.lacks(i) {
			b.sweep.lost.Put(at, held.Role == store.Copy && !b.rest(i))
		}
		for mate := range b.Host.Mates {
			if b.lacks(i) {
				b.Host.WantRetired(i, item.IDOf(mate))
			} else { // it may have lost its own since
				b.mirrorOf(item.IDOf(mate)).askSoon(b.now, i)
			}
		}
	}
}
