package identity

import (
	"crypto/ed25519"
	"crypto/sha256"
	"sync"
)

// How many passed checks a memo keeps, at least. A lone device needs one for
// each owner's certificate; devices in one process also share their versions.
const (
	deviceMemoSize = 2048
	sharedMemoSize = 1 << 16
)

// memo remembers signature checks that passed, since one costs 50 µs. It holds
// two generations and forgets the older when the newer is full.
type memo struct {
	mu           sync.Mutex
	size         int
	newer, older map[[32]byte]struct{}
}

func newMemo(size int) *memo { return &memo{size: size, newer: map[[32]byte]struct{}{}} }

func (m *memo) verify(key [32]byte, message []byte, signature [64]byte) bool {
	check := make([]byte, 0, 1024)
	sum := sha256.Sum256(append(append(append(check, key[:]...), signature[:]...), message...))

	m.mu.Lock()
	_, recent := m.newer[sum]
	_, earlier := m.older[sum]
	m.mu.Unlock()
	if recent {
		return true
	}
	if !earlier && !ed25519.Verify(key[:], message, signature[:]) {
		return false
	}

	m.mu.Lock()
	defer m.mu.Unlock()
	if len(m.newer) >= m.size {
		m.newer, m.older = map[[32]byte]struct{}{}, m.newer
	}
	m.newer[sum] = struct{}{}
	return true
}
