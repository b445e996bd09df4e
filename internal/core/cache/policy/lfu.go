package policy

import "example.com/cairn/internal/storage/store"

// lfu fetches on demand, and evicts the copy with the fewest reads on this device per byte.
type lfu struct{ onDemand }

func newLFU(v *View) Policy { return &lfu{onDemand{frequencies: newFrequencies(v)}} }

func (l *lfu) Hold(i store.Index) float32 { return l.perByte(i) }
