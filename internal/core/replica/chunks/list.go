package chunks

import (
	"example.com/cairn/internal/model/item"
	"example.com/cairn/internal/storage/store"
)

// checkBytes is how much is read back in one call, so that the device goes on working meanwhile.
const checkBytes = 1_000_000

// Part is one chunk of a body.
type Part struct {
	item.Chunk
	Key item.Key // under which it is stored and sent
}

// PartsOf returns the parts of an owner's item that hold the bytes from one offset up to another.
func PartsOf(owner string, of item.Key, list item.List, from, to int) (parts []Part) {
	at := 0
	for _, c := range list.Chunks {
		if max(at, from) < min(at+c.Size(), to) {
			parts = append(parts, Part{c, item.KeyOf(owner, c.Name(of))})
		}
		at += c.Size()
	}
	return parts
}

// Parts returns all the parts of a version, or none if it is not large.
func Parts(s *item.Sealed) []Part {
	if !s.IsLarge() {
		return nil
	}
	return PartsOf(s.Owner, s.Key(), s.List(), 0, s.Size)
}

// Held returns a chunk's body, if it is here.
func (l *Ledger) Held(p Part) (store.Body, bool) {
	if i, known := l.Store.Find(p.Key); known {
		return l.Store.Held(i)
	}
	return store.Body{}, false
}

// Tally is how much of some parts is here.
type Tally struct {
	Here, Lacking int // true bytes
	Stored        int // what those that are here take of the disk
}

// ToCome guesses what the rest will take of the disk, from how the first have packed.
func (t Tally) ToCome() int {
	if t.Here == 0 {
		return min(t.Lacking, item.MaxBodyBytes)
	}
	return int(int64(t.Lacking) * int64(t.Stored) / int64(t.Here))
}

// Count adds up some parts.
func (l *Ledger) Count(parts []Part) (t Tally) {
	for _, p := range parts {
		if b, here := l.Held(p); here {
			t.Here, t.Stored = t.Here+p.Size(), t.Stored+b.Bytes
		} else {
			t.Lacking += p.Size()
		}
	}
	return t
}

// Packed returns a version's packed size for the catalog. That of a large one is known only once it is all here.
func (l *Ledger) Packed(s *item.Sealed) int {
	if t := l.Count(Parts(s)); t.Lacking == 0 {
		return store.PackedLarge(s, t.Stored)
	}
	return s.PackedBytes()
}

// Synced reports whether all the parts are pinned, and no crash can take one.
func (l *Ledger) Synced(parts []Part) bool {
	for _, p := range parts {
		b, _ := l.Held(p)
		if b.Role != store.Pinned {
			return false
		}
		if onDisk, _ := l.Store.OnDisk(b.Index, b.Version); onDisk.Role != store.Pinned {
			return false
		}
	}
	return true
}

// SyncedBody is Synced for a body's chunks, if it has any.
func (l *Ledger) SyncedBody(b store.Body) bool {
	return !l.Store.HasChunks(l.Store.Entry(b.Index).Key) || l.Synced(l.PartsOfBody(b))
}

// listed is what a body's file has turned out to be.
type listed struct {
	parts []Part // none if it is not large
	bytes int    // see Bytes; as of the last mark
}

type bodyID struct {
	index   store.Index
	version item.Version
}

// saysLarge reports whether the catalog calls a body large.
func (l *Ledger) saysLarge(b store.Body) bool {
	e := l.Store.Entry(b.Index)
	return e.Size > item.MaxBodyBytes && e.Version == b.Version
}

// read returns nil if a body cannot be read just now.
func (l *Ledger) read(b store.Body) *listed {
	id := bodyID{b.Index, b.Version}
	if l.lists[id] == nil {
		if s, err := l.Store.Get(b.Index, b.Version); err == nil {
			l.lists[id] = &listed{parts: Parts(s)}
		}
	}
	return l.lists[id]
}

// PartsOfBody is Parts for a body that is here. It returns none if that cannot be read.
func (l *Ledger) PartsOfBody(b store.Body) []Part {
	if list := l.read(b); list != nil {
		return list.parts
	}
	return nil
}

// Bytes returns about what a body's chunks take of the disk once all are here, or 0 if it has none. It reads nothing.
func (l *Ledger) Bytes(b store.Body) int {
	if b.Version == 0 {
		return 0
	} else if list := l.lists[bodyID{b.Index, b.Version}]; list != nil && list.bytes > 0 {
		return list.bytes
	} else if l.saysLarge(b) {
		return l.Store.Entry(b.Index).ChunkBytes()
	}
	return 0
}

// BytesOf returns what all the chunks of an item that are here take of the disk, whichever versions they are of.
func (l *Ledger) BytesOf(key item.Key) (bytes int) {
	if !l.Store.HasChunks(key) {
		return 0
	}
	for _, i := range l.Store.Chunks() {
		if b, here := l.Store.Held(i); here && l.Store.ItemKey(i) == key {
			bytes += b.Bytes
		}
	}
	return bytes
}
