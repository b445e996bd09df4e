package sim

import (
	"bytes"
	"sync/atomic"

	"example.com/cairn/internal/lab/record"
)

// digests remembers, by item, the last two bodies that were hashed. The disks
// share equal bodies, and comparing a slice with itself is free, so millions of
// reads cost thousands of hashes. It is safe for concurrent use.
type digests [][2]atomic.Pointer[hashed]

type hashed struct {
	body   []byte
	digest record.Digest
}

func (d digests) of(item int, body []byte) record.Digest {
	recent := &d[item]
	for i := range recent {
		if h := recent[i].Load(); h != nil && bytes.Equal(h.body, body) {
			return h.digest
		}
	}
	h := &hashed{body, record.DigestOf(body)}
	recent[1].Store(recent[0].Swap(h))
	return h.digest
}
