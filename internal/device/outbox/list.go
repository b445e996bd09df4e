package outbox

import (
	"slices"

	"example.com/cairn/internal/model/item"
)

// None of these waits for a change that the disk holds up.

// List returns the queued writes, oldest first.
func (o *Outbox) List() []Entry { return slices.Clone(*o.listed.Load()) }

// Count is how many writes are in each state.
type Count struct{ Waiting, Refused int }

// Count counts the queued writes.
func (o *Outbox) Count() (count Count) {
	for _, e := range *o.listed.Load() {
		if e.Refused() {
			count.Refused++
		} else {
			count.Waiting++
		}
	}
	return count
}

// Spelling returns the name under which a write waits whose name looks like this one.
func (o *Outbox) Spelling(name string) (spelling string, found bool) {
	spelling, look := name, item.Look(name)
	for _, e := range *o.listed.Load() {
		switch {
		case e.Refused():
		case e.Write.Name == name:
			return name, true
		case item.Look(e.Write.Name) == look:
			spelling, found = e.Write.Name, true
		}
	}
	return spelling, found
}

func (o *Outbox) relist() {
	entries := make([]Entry, 0, len(o.queue))
	for _, q := range o.queue {
		if !q.Done() {
			entries = append(entries, q.Entry)
		}
	}
	o.listed.Store(&entries)
}
