package news

import (
	"example.com/cairn/internal/model/item"
	"example.com/cairn/internal/model/wire"
)

const (
	sketchRows = 4
	// A wide sketch fills a frame, and shows about 110 marks. A narrow one shows about 20.
	wideSketch, narrowSketch = 40, 10 // cells in a row
	markBytes, markCheckBits = 8, 16
)

// mark stands for one version in a sketch: the top of its key, its hash, and a check of those.
type mark uint64

func markOf(key item.Key, hash uint32) mark { return checked(uint64(key)>>48<<32 | uint64(hash)) }

func checked(fields uint64) mark {
	return mark(fields<<markCheckBits | item.Scramble(fields+1)>>(64-markCheckBits))
}

func (m mark) hash() uint32   { return uint32(m >> markCheckBits) }
func (m mark) keyTop() uint16 { return uint16(m >> 48) }

// cell returns where the mark lies in a row of the given width.
func (m mark) cell(row, width int) int {
	return int(uint16(item.Scramble(uint64(m))>>(16*row))) % width
}

// sketch is an invertible Bloom table of a catalog. The difference of two sketches gives
// the versions that only one of the catalogs has, wherever they lie, if they are few.
type sketch struct {
	cells [sketchRows][wideSketch]mark // sums
	width int
	// ids is the XOR of its versions' IDs. Marks that are alike cancel, so only this proves that all differences were found.
	ids uint64
}

// count adds a version or takes it out.
func (s *sketch) count(key item.Key, version item.Version, sign mark) {
	s.add(markOf(key, hashOf(key, version)), sign)
	s.ids ^= item.VersionHash(key, version)
}

func (s *sketch) add(m, sign mark) {
	for row := range s.cells {
		s.cells[row][m.cell(row, s.width)] += sign * m
	}
}

const plus, minus mark = 1, 1<<64 - 1

// merge adds a sketch that is at least as wide.
func (s *sketch) merge(other *sketch) {
	s.ids ^= other.ids
	for row := range s.cells {
		for at, sum := range other.cells[row] {
			s.cells[row][at%s.width] += sum
		}
	}
}

func (s sketch) write(w *wire.Writer) {
	w.Fixed(s.ids, 8)
	for row := range s.cells {
		for _, sum := range s.cells[row][:s.width] {
			w.Fixed(uint64(sum), markBytes)
		}
	}
}

// readSketch takes the rest of a message.
func readSketch(r *wire.Reader) (s sketch) {
	s.ids = r.Fixed(8)
	if s.width = r.Len() / (markBytes * sketchRows); s.width != wideSketch && s.width != narrowSketch {
		r.Fail()
		return sketch{}
	}
	for row := range s.cells {
		for at := range s.width {
			s.cells[row][at] = mark(r.Fixed(markBytes))
		}
	}
	return s
}

// swamps reports whether two wide sketches differ in every cell, which takes about twice as many marks as they can show.
func (s *sketch) swamps(other *sketch) bool {
	for row := range s.cells {
		for at, sum := range s.cells[row] {
			if sum == other.cells[row][at] {
				return false
			}
		}
	}
	return true
}

// compare returns the marks that only this sketch has, and those that only the other has. It fails if there are too many.
func (s sketch) compare(other *sketch) (ours, theirs []mark, ok bool) {
	rest := sketch{cells: s.cells, width: s.width}
	for row := range rest.cells {
		for at := range rest.width {
			rest.cells[row][at] -= other.cells[row][at]
		}
	}
	for found := -1; found < len(ours)+len(theirs) && found < sketchRows*wideSketch; {
		found = len(ours) + len(theirs)
		for row := range rest.cells {
			for at := range rest.width {
				alone := func(m mark) bool { return m == checked(uint64(m)>>markCheckBits) && m.cell(row, rest.width) == at }
				if sum := rest.cells[row][at]; alone(sum) {
					ours = append(ours, sum)
					rest.add(sum, minus)
				} else if alone(-sum) {
					theirs = append(theirs, -sum)
					rest.add(-sum, plus)
				}
			}
		}
	}
	return ours, theirs, rest == sketch{width: rest.width}
}
