// Package sparse has tables that run parallel to the catalog, but take room only for the items that have something in them.
// At a large incident a device deals with few of the items that it knows of.
package sparse

import (
	"math/bits"
	"slices"

	"example.com/cairn/internal/model/prefetch"
)

// Set takes a bit for each number up to its highest. The zero value is empty.
type Set []uint64

// Has reports whether i is in the set.
func (s Set) Has(i int) bool { return i>>6 < len(s) && s[i>>6]&bit(i) != 0 }

// Word has a bit for each of the 64 numbers from 64*w on.
func (s Set) Word(w int) uint64 {
	if w < len(s) {
		return s[w]
	}
	return 0
}

// Put adds or removes i.
func (s *Set) Put(i int, in bool) {
	if s.Has(i) != in {
		*s = reaching(*s, i>>6)
		(*s)[i>>6] ^= bit(i)
	}
}

// All yields the numbers in the set, in order.
func (s Set) All(yield func(int) bool) {
	for at, word := range s {
		for ; word != 0; word &= word - 1 {
			if !yield(64*at + bits.TrailingZeros64(word)) {
				return
			}
		}
	}
}

// Table takes half a byte for each number up to its highest, besides its values. Unlike a map, it is quick to read in order.
// The zero value is empty.
type Table[T any] struct{ runs []run[T] }

// run has the values of 64 numbers in a row, with no gaps for those that are absent.
type run[T any] struct {
	present uint64
	values  []T
}

func bit(i int) uint64 { return 1 << (i & 63) }

func (r *run[T]) place(i int) int { return bits.OnesCount64(r.present & (bit(i) - 1)) }

func reaching[S ~[]T, T any](s S, at int) S { return append(s, make(S, max(at+1-len(s), 0))...) }

// Get returns the zero value for a number that is absent.
func (t *Table[T]) Get(i int) (value T) {
	if i>>6 < len(t.runs) {
		if r := &t.runs[i>>6]; r.present&bit(i) != 0 {
			return r.values[r.place(i)]
		}
	}
	return value
}

// Word has a bit for each of the 64 numbers from 64*w on that is present.
func (t *Table[T]) Word(w int) uint64 {
	if w < len(t.runs) {
		return t.runs[w].present
	}
	return 0
}

// Find is Get without a copy, and returns nil for a number that is absent. The pointer holds until the next At or Delete.
func (t *Table[T]) Find(i int) *T {
	if i>>6 < len(t.runs) {
		if r := &t.runs[i>>6]; r.present&bit(i) != 0 {
			return &r.values[r.place(i)]
		}
	}
	return nil
}

// Prefetch asks for a number's value, if it has one.
func (t *Table[T]) Prefetch(i int) {
	if i>>6 < len(t.runs) {
		if r := &t.runs[i>>6]; r.place(i) < len(r.values) { // which unlike its presence can be foreseen
			prefetch.Value(&r.values[r.place(i)])
		}
	}
}

// At finds or adds a number's value. The pointer holds until the next At or Delete.
func (t *Table[T]) At(i int) *T {
	t.runs = reaching(t.runs, i>>6)
	r := &t.runs[i>>6]
	if r.present&bit(i) == 0 {
		r.present, r.values = r.present|bit(i), slices.Insert(r.values, r.place(i), *new(T))
	}
	return &r.values[r.place(i)]
}

// Delete makes a number absent.
func (t *Table[T]) Delete(i int) {
	if i>>6 >= len(t.runs) || t.runs[i>>6].present&bit(i) == 0 {
		return
	}
	r := &t.runs[i>>6]
	if r.present, r.values = r.present&^bit(i), slices.Delete(r.values, r.place(i), r.place(i)+1); r.present == 0 {
		r.values = nil
	}
}

// Values yields those that are present, in order.
func (t *Table[T]) Values(yield func(*T) bool) {
	for _, r := range t.runs {
		for at := range r.values {
			if !yield(&r.values[at]) {
				return
			}
		}
	}
}
