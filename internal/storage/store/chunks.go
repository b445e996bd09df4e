package store

import (
	"iter"
	"strings"

	"example.com/cairn/internal/model/item"
)

// A chunk has an entry and a body like an item, so that it is stored, sent and cached by the same code.
// But its entry is only on the devices that have had to do with it, and is no part of the catalog that they compare.

// IsChunk reports whether an entry is a chunk's.
func (c *catalog) IsChunk(i Index) bool {
	e := c.Entry(i)
	return e.Version <= item.ChunkVersion && c.isChunksName(e)
}

func (c *catalog) isChunksName(e *Entry) bool {
	return strings.HasPrefix(c.names.of(e), item.ChunkMark)
}

// Chunks returns the entries that are chunks'. The caller must not change the slice.
func (c *catalog) Chunks() []Index { return c.chunks }

// LearnChunk enters a chunk of an owner's item.
func (c *catalog) LearnChunk(owner string, of item.Key, chunk item.Chunk) (Index, error) {
	return c.Learn(Listing{Owner: owner, Name: chunk.Name(of), Version: item.ChunkVersion, Size: chunk.Size()})
}

// LearnWantedChunk enters a chunk that another device asks for, if its item is known to be large.
func (c *catalog) LearnWantedChunk(of item.Key, chunk item.Chunk) (_ Index, known bool) {
	large, known := c.Find(of)
	if !known || c.Entry(large).Size <= item.MaxBodyBytes {
		return 0, false
	}
	i, err := c.LearnChunk(c.Owner(large), of, chunk)
	return i, err == nil
}

// ChunkAt describes the chunk that an entry is of.
func (c *catalog) ChunkAt(i Index) (of item.Key, chunk item.Chunk) {
	of, chunk, _ = item.ParseChunkName(c.Name(i))
	return of, chunk
}

// ItemKey returns an entry's own key, or that of the item whose chunk it is.
func (c *catalog) ItemKey(i Index) item.Key {
	if c.IsChunk(i) {
		return c.chunkOf[i]
	}
	return c.Entry(i).Key
}

// ItemOf returns the item whose chunk an entry is, if that is known, and otherwise the entry itself.
func (c *catalog) ItemOf(i Index) Index {
	if len(c.chunks) > 0 && c.IsChunk(i) {
		if of, known := c.Find(c.chunkOf[i]); known {
			return of
		}
	}
	return i
}

// HasChunks reports whether any chunk of an item has an entry.
func (c *catalog) HasChunks(of item.Key) bool { return c.chunked[of] }

func (c *catalog) noteChunk(i Index) {
	if c.IsChunk(i) {
		of, _ := c.ChunkAt(i)
		c.chunks, c.chunkOf[i], c.chunked[of] = append(c.chunks, i), of, true
	}
}

// Bodies is BodiesAndChunks without the chunks.
func (s *Store) Bodies() iter.Seq[Body] {
	return func(yield func(Body) bool) {
		for b := range s.BodiesAndChunks() {
			if (len(s.chunks) == 0 || !s.IsChunk(b.Index)) && !yield(b) {
				return
			}
		}
	}
}

// Backlogged reports that as much waits for the disk as copies may have waiting.
func (s *Store) Backlogged() bool { return !s.takesCopy(item.MaxSealedBytes) }

// isSpentChunk reports whether an entry is that of a chunk of which no file is left. The log leaves those out, so a start forgets them.
func (s *Store) isSpentChunk(i Index) bool {
	return s.IsChunk(i) && s.Entry(i).held == 0 && !s.Writing(i) && !s.Misses(i, item.ChunkVersion) && !s.Entry(i).is(unlinked)
}
