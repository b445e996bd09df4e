package sparse

import "math/bits"

// ByID finds a record by a 32-bit number, such as a device's. Every frame and every want looks its sender up, mostly
// in memory that has left the processor's caches. Go's map then waits for five loads in a row, and this for one.
// The zero value is empty.
type ByID[ID ~uint32, T any] struct {
	cells []cell[ID, T] // open addressing, at most two thirds full
	count int
}

type cell[ID ~uint32, T any] struct {
	id    ID
	value *T // nil if the cell is free
}

const leastCells = 8

func (t *ByID[ID, T]) home(id ID) int {
	return int(uint64(id) * 0x9e3779b97f4a7c15 >> bits.LeadingZeros64(uint64(len(t.cells)-1)))
}

// find returns the cell that has a number, or the free one that it would get.
func (t *ByID[ID, T]) find(id ID) int {
	at := t.home(id)
	for t.cells[at].id != id && t.cells[at].value != nil {
		at = (at + 1) & (len(t.cells) - 1)
	}
	return at
}

// Len returns how many records there are.
func (t *ByID[ID, T]) Len() int { return t.count }

// Get returns nil for a number that is absent.
func (t *ByID[ID, T]) Get(id ID) *T {
	if t.count == 0 {
		return nil
	}
	return t.cells[t.find(id)].value
}

// Put adds or replaces a record, which must not be nil.
func (t *ByID[ID, T]) Put(id ID, value *T) {
	if old := t.cells; 3*t.count >= 2*len(old) {
		t.cells = make([]cell[ID, T], max(2*len(old), leastCells))
		for _, c := range old {
			if c.value != nil {
				t.cells[t.find(c.id)] = c
			}
		}
	}
	c := &t.cells[t.find(id)]
	if c.value == nil {
		t.count++
	}
	*c = cell[ID, T]{id, value}
}

// Delete makes a number absent.
func (t *ByID[ID, T]) Delete(id ID) {
	if t.Get(id) == nil {
		return
	}
	at, mask := t.find(id), len(t.cells)-1
	t.cells[at], t.count = cell[ID, T]{}, t.count-1
	// Those that follow may have been pushed past it.
	for at = (at + 1) & mask; t.cells[at].value != nil; at = (at + 1) & mask {
		moved := t.cells[at]
		t.cells[at] = cell[ID, T]{}
		t.cells[t.find(moved.id)] = moved
	}
}

// Clear makes all absent, and keeps the room.
func (t *ByID[ID, T]) Clear() {
	clear(t.cells)
	t.count = 0
}
