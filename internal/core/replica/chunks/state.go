package chunks

import (
	"slices"
	"time"

	"example.com/cairn/internal/model/item"
	"example.com/cairn/internal/model/wire"
	"example.com/cairn/internal/storage/store"
)

// State says how much of a version is here. A large one is its list and all its chunks.
type State byte

// The states, from the least.
const (
	Absent   State = iota
	Partial        // its list is here, but it cannot be read. Its commit tells of order, and that is all
	Present        // every file is here, so it may be served and built on
	Verified       // and every chunk has been found sound, so another device or a person may count on it
)

// ThisRun asks for no later proof than the start of the device, before which a power cut may have torn anything.
const ThisRun = wire.LongAgo

// State returns that of a body, which may be the zero Body. A chunk is sound if it was written or read since a time.
// The body's own file is for the caller to read.
func (l *Ledger) State(b store.Body, since time.Duration) State {
	if b.Version == 0 {
		return Absent
	}
	list, hasChunks := l.lists[bodyID{b.Index, b.Version}], l.Store.HasChunks(l.Store.Entry(b.Index).Key)
	// The catalog has the size of the highest version only.
	if hasChunks || b.Version != l.Store.Entry(b.Index).Version && b.Bytes <= item.MaxHeadBytes+item.MaxListBytes && !l.Idle() {
		list = l.read(b)
	}
	switch {
	case list != nil:
		return l.stateOf(list.parts, since)
	case hasChunks || l.saysLarge(b):
		return Partial
	}
	return Verified
}

func (l *Ledger) stateOf(parts []Part, since time.Duration) State {
	state := Verified
	for _, p := range parts {
		if chunk, here := l.Held(p); !here {
			return Partial
		} else if !l.Store.SoundSince(chunk.Index, since) {
			state = Present
		}
	}
	return state
}

// Lacks reports whether a body is here, but only in part.
func (l *Ledger) Lacks(b store.Body) bool { return l.State(b, ThisRun) == Partial }

// Verify is State, and has the disk read back what keeps a present body from being verified. Ask again until it is that, or partial.
func (l *Ledger) Verify(b store.Body, since time.Duration, haste store.Haste) State {
	if state := l.State(b, since); state != Present {
		return state
	}
	return l.VerifyParts(l.PartsOfBody(b), since, haste)
}

// VerifyParts is Verify for chunks whose list need not be stored. It reads those that are here, whatever is lacking.
func (l *Ledger) VerifyParts(parts []Part, since time.Duration, haste store.Haste) State {
	for _, p := range parts {
		if chunk, here := l.Held(p); here && !l.Store.SoundSince(chunk.Index, since) {
			l.Store.ReadBack(chunk.Index, haste)
		}
	}
	return l.stateOf(parts, since)
}

// VerifyAll has every chunk read back that has not been in this run. So damage from before is repaired though nobody asks.
func (l *Ledger) VerifyAll() {
	for _, i := range l.Store.Chunks() {
		if _, here := l.Store.Held(i); here && !l.Store.SoundSince(i, ThisRun) {
			l.Store.ReadBack(i, store.AtLeisure)
		}
	}
}

// Check is VerifyParts for a read, which must not wait behind a disk's writes. So it reads a few chunks itself,
// and reports whether all are now verified.
func (l *Ledger) Check(parts []Part, get func(store.Index, item.Version) (*item.Sealed, error)) bool {
	bytes := 0
	for _, p := range parts {
		b, here := l.Held(p)
		if here && l.Store.SoundSince(b.Index, ThisRun) {
			continue
		}
		if !here || bytes >= checkBytes {
			return false
		}
		if _, err := get(b.Index, b.Version); err != nil {
			return false
		}
		bytes += p.Size()
	}
	return true
}

// MayReturn reports whether the disk has failed to read a body, or one of its chunks, that may yet turn out to be sound.
func (l *Ledger) MayReturn(b store.Body) bool {
	return l.read(b) == nil || l.MayRegain(l.PartsOfBody(b))
}

// MayRegain is MayReturn for chunks whose list need not be stored.
func (l *Ledger) MayRegain(parts []Part) bool {
	return slices.ContainsFunc(parts, func(p Part) bool {
		i, known := l.Store.Find(p.Key)
		return known && slices.ContainsFunc(l.Store.Unread(), func(chunk store.Body) bool { return chunk.Index == i })
	})
}
