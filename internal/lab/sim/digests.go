package sim

import (
	"bytes"
	"sync/atomic"

	"example.com/cairn/internal/lab/record"
	"example.com/cairn/internal/model/item"
)

// digests remembers, by item, the last two bodies that were hashed. The disks
// share equal bodies, and comparing a slice with itself is free, so millions of
// reads cost thousands of hashes. It is safe for concurrent use.
type digests [][2]atomic.Pointer[hashed]

type hashed struct {
	stored []byte
	size   int
	digest record.Digest
}

func (d digests) of(number int, s *item.Sealed) record.Digest {
	recent := &d[number]
	for i := range recent {
		if h := recent[i].Load(); h != nil && h.size == s.Size && bytes.Equal(h.stored, s.Stored) {
			return h.digest
		}
	}
	h := &hashed{s.Stored, s.Size, record.DigestOf(s.Body())}
	recent[1].Store(recent[0].Swap(h))
	return h.digest
}
