package exchange

import (
	"time"

	"example.com/cairn/internal/core/transport/air"
	"example.com/cairn/internal/core/transport/transfer"
	"example.com/cairn/internal/model/item"
	"example.com/cairn/internal/model/wire"
	"example.com/cairn/internal/storage/store"
)

// Chunks are wanted, pulled and sent as versions are. This file has the little that differs.

const (
	// chunkWantBytes is how much more a chunk's want takes. It names the chunk in full, since no relay's catalog has that.
	chunkWantBytes = 8 + len(item.Chunk{})
	// forWhole is set in a pull's count of missing pieces, if a whole follows.
	forWhole = 1 << 10
)

// Whole is the large version for which a chunk is pulled.
type Whole struct {
	Key     item.Key // under which its list was
	Lacking int      // bytes
}

// CollectChunk is Collect for a chunk.
func (x *Exchange) CollectChunk(now time.Duration, key item.Key, from item.DeviceID, of Whole) {
	ref := transfer.Ref{Key: key, Version: item.ChunkVersion}
	x.Collect(now, ref, from, true)
	if p := x.pull(ref); p != nil {
		p.of = of
	}
}

// Lacking returns how much of a large version its next holder has last said that it lacks.
func (x *Exchange) Lacking(now time.Duration, key item.Key) (bytes int, pulled bool) {
	for _, e := range x.errands.list {
		if e.of.Key == key && now <= e.until && (!pulled || e.of.Lacking < bytes) {
			bytes, pulled = e.of.Lacking, true
		}
	}
	return bytes, pulled
}

// isFor reports whether an errand brings what is being placed under a key.
func (e *errand) isFor(key item.Key) bool {
	return e.relayed == nil && (e.Key == key || e.of.Key == key)
}

func writeWhole(w *wire.Writer, e errand) {
	if e.of.Key == 0 {
		w.Uint(uint64(e.missing))
		return
	}
	w.Uint(uint64(e.missing) | forWhole)
	w.Fixed(uint64(e.of.Key), 8)
	w.Uint(uint64(e.of.Lacking))
}

func readWhole(r *wire.Reader, e *errand) {
	missing := int(r.Uint(forWhole | 1<<9))
	if e.missing = missing &^ forWhole; missing&forWhole != 0 {
		e.of = Whole{item.Key(r.Fixed(8)), int(r.Uint(item.MaxLargeBytes))}
	}
}

// yields reports whether an errand is a chunk's, and must leave air to all else: a large version takes up to a minute
// of it. It then goes as a precaution does, behind news, urgent items, small writes and repairs, and by turns with reads.
// Only a repair that has had twice its airtime no longer yields.
func yields(now time.Duration, p Placing, e *errand) bool {
	return e != nil && e.of.Key != 0 && (p.By == wire.Never || p.Risk > 0 || now < p.Since)
}

// airedChunk is the grade of the last piece of a chunk that was heard or sent, and until when that tells of the air.
type airedChunk struct {
	grade air.Grade
	until time.Duration
}

func (x *Exchange) noteChunk(now time.Duration, a transfer.Airing) {
	if a.Version == item.ChunkVersion {
		x.chunk = airedChunk{a.Grade, now + 2*x.Air.Period()}
	}
}

// interruptsChunk reports whether the air is going to chunks that a want of this grade would break into. One large
// read gives the air a price for as long as it lasts, but such a want is not outbid: if nothing comes, it was lost.
func (x *Exchange) interruptsChunk(now time.Duration, grade air.Grade) bool {
	return x.chunk.grade > 0 && now < x.chunk.until && air.Interrupts(grade, x.chunk.grade)
}

// AwaitChunk fetches a chunk that counts for this share of a read. The shares of all that a read lacks add up to 1, unless it starves.
func (x *Exchange) AwaitChunk(now time.Duration, i store.Index, share float32, deadline time.Duration) {
	if e := x.table.entry(i); e.deadline < deadline-(deadline-now)/4 {
		x.await(now, e, min(waitReads*share, mostReads), deadline)
	}
}

// writeChunk names a chunk in a want: a long key of 0, its item's key, and the chunk.
func (x *Exchange) writeChunk(out *wire.Writer, i store.Index) {
	of, chunk := x.Store.ChunkAt(i)
	out.Byte(longKey | versionCheck(item.ChunkVersion))
	out.Fixed(0, 8)
	out.Fixed(uint64(of), 8)
	out.Raw(chunk[:])
}

// readChunk enters a wanted chunk, so that this device can pass the want on, and the chunk back.
func (x *Exchange) readChunk(r *wire.Reader) (i store.Index, known bool) {
	var chunk item.Chunk
	key := item.Key(r.Fixed(8))
	copy(chunk[:], r.Raw(len(chunk)))
	return x.Store.LearnWantedChunk(key, chunk) // which refuses one that is cut short
}
