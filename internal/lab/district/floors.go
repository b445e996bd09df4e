package district

import "example.com/cairn/internal/item"

// Floors remembers the highest version of each item that each client has seen.
// Floor only reads; Raise needs the caller to exclude all other calls.
type Floors struct {
	items []itemFloors
}

// itemFloors is by item rather than by client, so that a table stays small and pointer-free.
type itemFloors map[int]item.Version

// NewFloors returns the floors of clients that have seen nothing.
func (d *District) NewFloors() *Floors { return &Floors{make([]itemFloors, len(d.Items))} }

// Floor returns what the client must send with a read of the item.
func (f *Floors) Floor(client, item int) item.Version { return f.items[item][client] }

// Raise notes that the client has read or saved a version.
func (f *Floors) Raise(client, item int, version item.Version) {
	if version <= f.items[item][client] {
		return
	}
	if f.items[item] == nil {
		f.items[item] = itemFloors{}
	}
	f.items[item][client] = version
}
