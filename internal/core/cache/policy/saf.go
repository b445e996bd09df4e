package policy

import "example.com/cairn/internal/storage/store"

// saf is Hara's static access frequency: a device fills its budget with what it
// reads most, and fetches each such item whenever a holder is in reach.
type saf struct{ frequencies }

func newSAF(v *View) Policy { return &saf{newFrequencies(v)} }

func (s *saf) Hold(i store.Index) float32 { return s.perByte(i) }

func (s *saf) Gain(i store.Index, _ bool) float32 { return s.worth(s.counts.get(i)) }
