package outbox

import (
	"slices"

	"example.com/cairn/internal/item"
)

// Count is how many writes are in each state.
type Count struct{ Waiting, Refused int }

// Count counts the queued writes. It does not wait for a change that the disk holds up.
func (o *Outbox) Count() Count { return *o.count.Load() }

// Spelling returns the name under which a write waits whose name looks like this one. It does not wait for the disk either.
func (o *Outbox) Spelling(name string) (_ string, found bool) {
	names, look := *o.names.Load(), item.Look(name)
	if slices.Contains(names, name) {
		return name, true
	}
	for _, queued := range slices.Backward(names) {
		if item.Look(queued) == look {
			return queued, true
		}
	}
	return name, false
}

// List returns the queued writes, oldest first. It does not wait for the disk either.
func (o *Outbox) List() []Entry { return slices.Clone(*o.listed.Load()) }

func (o *Outbox) recount() {
	var count Count
	var names []string
	entries := make([]Entry, 0, len(o.queue))
	for _, q := range o.queue {
		entries = append(entries, q.Entry)
		if q.Refused() {
			count.Refused++
		} else {
			count.Waiting, names = count.Waiting+1, append(names, q.Write.Name)
		}
	}
	o.count.Store(&count)
	o.names.Store(&names)
	o.listed.Store(&entries)
}
