package item

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"strings"
)

// A version of over MaxBodyBytes is large. Its commit has its true size, but signs and comes with only a List.
// Each chunk in that is sealed like a version of its own, under a name that says whose it is and what it holds.

const (
	// MaxLargeBytes is the most that a client may write.
	MaxLargeBytes = 16 << 20
	// MinChunkBytes is the least that any chunk but a body's last has. The most is MaxBodyBytes.
	MinChunkBytes = 32 << 10
	// MaxPreviewBytes bounds a list's preview, so that it fits a request's headers and costs a few frames.
	MaxPreviewBytes = 8000
	// MaxListBytes is the most that a list takes.
	MaxListBytes = 2 + (MaxLargeBytes/MinChunkBytes+1)*len(Chunk{}) + MaxPreviewBytes
	// ChunkVersion is the version of every chunk, since its name fixes its bytes.
	ChunkVersion Version = 1
	// ChunkMark starts the name of a chunk. It can start no item's.
	ChunkMark = "\x00"

	chunkSizeBytes = 3
)

// Chunk describes a part of a large body: its size, and the first half of its SHA-256.
type Chunk [chunkSizeBytes + sha256.Size/2]byte

// ChunkOf describes these bytes.
func ChunkOf(part []byte) Chunk { return chunkOf(len(part), sha256.Sum256(part)) }

func chunkOf(size int, digest [sha256.Size]byte) Chunk {
	c := Chunk{byte(size >> 16), byte(size >> 8), byte(size)}
	copy(c[chunkSizeBytes:], digest[:])
	return c
}

// Size returns how many bytes the chunk has.
func (c Chunk) Size() int { return int(c[0])<<16 | int(c[1])<<8 | int(c[2]) }

// Name returns the chunk's name within an item. Versions of one item share chunks, and no two items do.
func (c Chunk) Name(of Key) string {
	return ChunkMark + hex.EncodeToString(append(binary.BigEndian.AppendUint64(nil, uint64(of)), c[:]...))
}

// Commit returns what is to be sealed with the chunk's bytes.
func (c Chunk) Commit(of Key) Commit { return Commit{Name: c.Name(of), Version: ChunkVersion} }

// ParseChunkName undoes Chunk.Name.
func ParseChunkName(name string) (of Key, c Chunk, ok bool) {
	text, marked := strings.CutPrefix(name, ChunkMark)
	if !marked {
		return 0, c, false
	}
	b, _ := hex.DecodeString(text)
	if len(b) != 8+len(c) {
		return 0, c, false
	}
	of, c = Key(binary.BigEndian.Uint64(b)), Chunk(b[8:])
	return of, c, c.Size() > 0 && c.Size() <= MaxBodyBytes && c.Name(of) == name
}

// CheckStoredName is CheckName for what may also be a chunk, of this version and size.
func CheckStoredName(name string, version Version, size int) error {
	if _, c, isChunk := ParseChunkName(name); isChunk && version == ChunkVersion && size == c.Size() {
		return nil
	}
	return CheckName(name)
}

// IsLarge reports whether the commit comes with a List in place of its body.
func (c *Commit) IsLarge() bool { return c.Size > MaxBodyBytes }

// IsChunk reports whether the commit is a chunk's, and no item's.
func (c *Commit) IsChunk() bool { return strings.HasPrefix(c.Name, ChunkMark) }

func (c *Commit) checkName() error {
	if _, chunk, isChunk := ParseChunkName(c.Name); isChunk && chunk != chunkOf(c.Size, c.Digest) {
		return errors.New("the chunk is not the one that it names")
	}
	return CheckStoredName(c.Name, c.Version, c.Size)
}

// List stands for a large body.
type List struct {
	Chunks  []Chunk // in order. One may occur more than once
	Preview []byte  // a small JPEG of it, if its writer gave one
}

// Size returns how many bytes the body has.
func (l List) Size() (size int) {
	for _, c := range l.Chunks {
		size += c.Size()
	}
	return size
}

// Encode returns the count of the chunks in two bytes, then each, and then the preview.
func (l List) Encode() []byte {
	b := binary.BigEndian.AppendUint16(nil, uint16(len(l.Chunks)))
	for _, c := range l.Chunks {
		b = append(b, c[:]...)
	}
	return append(b, l.Preview...)
}

// ParseList undoes Encode for a body of this size.
func ParseList(b []byte, size int) (l List, ok bool) {
	f := fields{rest: b}
	for left := f.number(2); left > 0; left-- {
		var c Chunk
		if copy(c[:], f.take(len(c))); c.Size() == 0 || c.Size() > MaxBodyBytes || c.Size() < MinChunkBytes && left > 1 {
			return List{}, false
		}
		l.Chunks = append(l.Chunks, c)
	}
	if len(f.rest) > 0 {
		l.Preview = f.rest
	}
	return l, l.Size() == size && len(l.Preview) <= MaxPreviewBytes && bytes.Equal(l.Encode(), b)
}

// List returns the list of a large version. That of any other is empty.
func (s *Sealed) List() List {
	if !s.IsLarge() {
		return List{}
	}
	l, _ := ParseList(s.Stored, s.Size) // Parse has checked it
	return l
}
