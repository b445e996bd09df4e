package uplink

import (
	"math"
	"time"

	"example.com/cairn/internal/core/transport/transfer"
	"example.com/cairn/internal/model/item"
	"example.com/cairn/internal/model/wire"
)

// A chunk is asked for and sent as a version is. But its want names it in full, since the far end may have no entry for it.

// whole is the large version for which a chunk is collected.
type whole struct {
	key     item.Key // under which its list was
	lacking int      // bytes
}

// CollectChunk is Collect for a chunk.
func (u *Uplinks) CollectChunk(now time.Duration, key item.Key, from item.DeviceID, of item.Key, lacking int) {
	if l := u.to(from); l != nil {
		u.now = now
		u.askOn(l, claim{Ref: transfer.Ref{Key: key, Version: item.ChunkVersion}, of: whole{of, lacking}, class: Written, until: now + askLife})
	}
}

// Lacking returns how much of a large version the far end that is to keep it has last said that it lacks.
func (u *Uplinks) Lacking(key item.Key) (bytes int, pulled bool) {
	for _, l := range u.open {
		for q := range l.requests.all {
			if q.of.key == key && (!pulled || q.of.lacking < bytes) {
				bytes, pulled = q.of.lacking, true
			}
		}
	}
	return bytes, pulled
}

func (u *Uplinks) writeChunk(w *wire.Writer, c claim) {
	if c.Version != item.ChunkVersion {
		return
	}
	var name string
	if i, known := u.Store.Find(c.Key); known && u.Store.IsChunk(i) {
		name = u.Store.Name(i)
	}
	w.String(name)
	w.Fixed(uint64(c.of.key), 8)
	w.Uint(uint64(c.of.lacking))
}

func (u *Uplinks) readChunk(r *wire.Reader, q *request) {
	if q.Version != item.ChunkVersion {
		return
	}
	of, chunk, named := item.ParseChunkName(string(r.Bytes(item.MaxNameBytes)))
	q.of = whole{item.Key(r.Fixed(8)), int(r.Uint(item.MaxLargeBytes))}
	if q.isChunk = named || q.of.key != 0; named && r.OK() {
		u.Store.LearnWantedChunk(of, chunk)
	}
}

// yield puts a chunk behind all that somebody waits for, and ahead of the rest. A large version takes minutes of a link.
func (q *request) yield() {
	if q.isChunk && q.class > Wanted {
		q.perByte = math.MaxFloat32
	}
}

// turns keeps reads that never end from starving the chunks of a write, a repair or another read.
// Those yield for as long as one read waits, and from then on get every other byte.
type turns struct {
	freeAt time.Duration // when no read last had anything to send
	owed   int           // bytes
}

const yieldFor = 5 * time.Second

// sent follows a piece.
func (t *turns) sent(now time.Duration, q *request, bytes int) {
	if q.isChunk {
		t.owed = max(t.owed-bytes, 0)
	} else if q.rank(now) == Awaited && now > t.freeAt+yieldFor {
		t.owed = min(t.owed+bytes, maxFill)
	}
}

// order is a request's class as it is served.
func (t *turns) order(now time.Duration, q *request) Class {
	switch {
	case !q.isChunk:
		return q.rank(now)
	case t.owed > 0:
		return min(q.rank(now), Awaited)
	}
	return min(q.rank(now), Wanted)
}
