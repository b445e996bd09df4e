//go:build linux

package disk

import (
	"math/bits"
	"sync"
)

// buffers spares reads the clearing and collecting of fresh memory. Each pool has those within a factor of two,
// since most readers keep theirs. The collector empties an idle one.
type buffers [bits.UintSize]sync.Pool

// take returns an empty buffer with room for so many bytes.
func (b *buffers) take(bytes int) []byte {
	if spare, ok := b[bits.Len(uint(bytes))].Get().(*[]byte); ok && cap(*spare) >= bytes {
		return (*spare)[:0]
	}
	return make([]byte, 0, bytes)
}

// Recycle implements FS.
func (d *Dir) Recycle(data []byte) { d.buffers[bits.Len(uint(cap(data)))].Put(&data) }
