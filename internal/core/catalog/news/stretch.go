package news

import (
	"slices"

	"example.com/cairn/internal/model/wire"
)

// stretch is the part of the order from low up to, but without, high.
type stretch struct{ low, high bound }

func (s stretch) write(w *wire.Writer) {
	s.high.write(w)
	s.low.write(w)
}

func readStretch(r *wire.Reader, highest bound) (s stretch) {
	s.high = readBound(r, highest)
	s.low = readBound(r, s.high)
	return s
}

// stretches are apart from each other, and the highest is first.
type stretches []stretch

// without returns a new list.
func (ss stretches) without(cuts ...stretch) stretches {
	ss = slices.Clone(ss)
	for _, cut := range cuts {
		var rest stretches
		for _, s := range ss {
			above := stretch{slices.MaxFunc([]bound{s.low, cut.high}, bound.compare), s.high}
			below := stretch{s.low, slices.MinFunc([]bound{s.high, cut.low}, bound.compare)}
			for _, part := range [...]stretch{above, below} {
				if part.low.compare(part.high) < 0 {
					rest = append(rest, part)
				}
			}
		}
		ss = rest
	}
	return ss
}
