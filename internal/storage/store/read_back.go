package store

import (
	"slices"
	"time"
)

// A small body is read whenever somebody vouches for it. A large one would hold up the device, so the disk's
// thread reads its chunks back a few at a time, and each remembers when it was last found sound.

// maxBatchReadBacks keeps a batch short, since writes wait behind it.
const maxBatchReadBacks = 4

// Haste says which bodies are read back first.
type Haste byte

// The kinds of haste.
const (
	AtLeisure Haste = iota + 1
	Awaited
)

type readBacks struct {
	stacks [Awaited + 1][]Index // the latest goes first, so that no long survey holds up a write
	asked  map[Index]Haste
}

// SoundSince reports whether an item's held body has been written or read whole since a time, and on this mounting of the disk.
func (s *Store) SoundSince(i Index, since time.Duration) bool {
	n := s.Entry(i).held
	return n != 0 && s.slot(n).sound && s.slot(n).soundAt >= min(since, s.clock.now)
}

// ReadBack has an item's held body read from the medium. It is then sound, or no longer held.
func (s *Store) ReadBack(i Index, haste Haste) {
	r := &s.readBacks
	if r.asked == nil {
		r.asked = map[Index]Haste{}
	}
	if r.asked[i] < haste {
		r.stacks[haste], r.asked[i] = append(r.stacks[haste], i), haste
	}
	_ = s.catchUp() // SoundSince tells how it went
}

// takeReadBacks leaves out a body whose file is about to change. Whoever waits for it asks again.
func (s *Store) takeReadBacks() (scrubs []reread) {
	r := &s.readBacks
	for haste := range slices.Backward(r.stacks[:]) {
		for stack := &r.stacks[haste]; len(*stack) > 0 && len(scrubs) < maxBatchReadBacks; *stack = (*stack)[:len(*stack)-1] {
			i := (*stack)[len(*stack)-1]
			if n := s.Entry(i).held; n != 0 && r.asked[i] != 0 && !s.Writing(i) {
				scrubs = append(scrubs, reread{slot: *s.slot(n)})
			}
			delete(r.asked, i)
		}
	}
	return scrubs
}

// doubtAll follows a remount, which loses what a power cut would.
func (s *Store) doubtAll() {
	for n := range s.slots {
		s.slots[n].sound = false
	}
}
