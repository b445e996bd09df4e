package policy

import (
	"fmt"

	"example.com/cairn/internal/storage/store"
)

// smallFirst holds the smallest items, and fetches those under 10 KB before anyone asks.
type smallFirst struct{ *View }

func (s smallFirst) Hold(i store.Index) float32 { return 1 / s.Bytes(i) }

func (s smallFirst) Gain(i store.Index, _ bool) float32 {
	if s.Bytes(i) < 10_000 {
		return 0.5
	}
	return 0
}

// A policy is a type with two methods and a line in the table of policies.
func Example() {
	policies["small-first"] = func(v *View) Policy { return smallFirst{v} }
	defer delete(policies, "small-first")

	const note, photo = 0, 1
	p, _ := New("small-first", viewOf(1_000_000, 2_000, 150_000))
	fmt.Println("the note outlasts the photo:", p.Hold(note) > p.Hold(photo))
	fmt.Println("claims on the air:", p.Gain(note, false), p.Gain(photo, false))
	// Output:
	// the note outlasts the photo: true
	// claims on the air: 0.5 0
}
