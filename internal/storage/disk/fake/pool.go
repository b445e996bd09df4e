package fake

import (
	"bytes"
	"hash/maphash"
	"math/rand/v2"
	"runtime"
	"sync"
	"weak"
)

// hashedBytes is how much of a file picks its place in the pool. A body starts
// with its signed commit, so hashing more would only cost time.
const hashedBytes = 1024

// Pool keeps equal file contents once, however many disks have them, and lets
// go of those that no disk has. It is safe for concurrent use.
type Pool struct {
	mu    sync.Mutex
	blobs map[blobKey]weak.Pointer[blob]
}

type blob struct{ data []byte }

type blobKey struct {
	size int
	hash uint64
}

var poolSeed = maphash.MakeSeed()

// NewPool returns an empty pool.
func NewPool() *Pool { return &Pool{blobs: map[blobKey]weak.Pointer[blob]{}} }

// NewDisk returns an empty disk. The seed decides what its crashes lose.
func (p *Pool) NewDisk(seed uint64) *Disk {
	d := &Disk{pool: p, rand: rand.New(rand.NewPCG(seed, 0)), opsLeft: -1}
	d.Wipe()
	return d
}

// Bytes returns the size of the distinct contents that the pool still keeps.
func (p *Pool) Bytes() (total int64) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for key, ref := range p.blobs {
		if ref.Value() != nil {
			total += int64(key.size)
		}
	}
	return total
}

func (p *Pool) share(data []byte) *blob {
	key := blobKey{len(data), maphash.Bytes(poolSeed, data[:min(len(data), hashedBytes)])}
	b := p.findOrAdd(key, data)
	if !bytes.Equal(b.data, data) {
		return &blob{data}
	}
	return b
}

func (p *Pool) findOrAdd(key blobKey, data []byte) *blob {
	p.mu.Lock()
	defer p.mu.Unlock()
	if b := p.blobs[key].Value(); b != nil {
		return b
	}
	b := &blob{data}
	p.blobs[key] = weak.Make(b)
	runtime.AddCleanup(b, p.forget, key)
	return b
}

func (p *Pool) forget(key blobKey) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.blobs[key].Value() == nil {
		delete(p.blobs, key)
	}
}
