package basemap

import (
	"encoding/binary"
	"errors"
	"sort"
)

// maxDirectories is the longest way from the root to a tile. A damaged file's may go round in a circle.
const maxDirectories = 4

var errDirectory = errors.New("its directory is damaged")

// entry gives a run of equal tiles, or with a run of 0 a further directory.
type entry struct {
	id, run uint64
	section
}

// tileID counts all tiles of lower zooms, and then along a Hilbert curve.
func tileID(z, x, y uint32) uint64 {
	id := (uint64(1)<<(2*z) - 1) / 3
	for side := uint32(1) << z >> 1; side > 0; side >>= 1 {
		right, down := min(x&side, 1), min(y&side, 1)
		id += uint64(side) * uint64(side) * uint64(3*right^down)
		if down == 0 && right == 1 {
			x, y = ^y, ^x
		} else if down == 0 {
			x, y = y, x
		}
	}
	return id
}

// find returns where a tile lies among the tiles, or no bytes.
func (m *Map) find(id uint64) (section, error) {
	from, at := m.file, m.header.Root
	for range maxDirectories {
		text, err := unpacked(from, at, m.header.Compression)
		if err != nil {
			return section{}, err
		}
		entries, err := parseDirectory(text)
		i := sort.Search(len(entries), func(i int) bool { return entries[i].id > id }) - 1
		switch {
		case i < 0:
			return section{}, err
		case id-entries[i].id < entries[i].run:
			return entries[i].section, nil
		case entries[i].run > 0:
			return section{}, nil
		}
		from, _ = cut(m.file, m.header.Leaves) // Open has checked it
		at = entries[i].section
	}
	return section{}, errDirectory
}

// parseDirectory takes a count, and then all steps between ids, all runs, all lengths and all offsets.
func parseDirectory(text []byte) (_ []entry, err error) {
	next := func() uint64 {
		number, size := binary.Uvarint(text)
		if size <= 0 {
			err = errDirectory
			return 0
		}
		text = text[size:]
		return number
	}
	count := next()
	if count > uint64(len(text)/4) {
		return nil, errDirectory
	}
	entries := make([]entry, count)
	var id, end uint64
	for i := range entries {
		id += next()
		entries[i].id = id
	}
	for i := range entries {
		entries[i].run = next()
	}
	for i := range entries {
		entries[i].Bytes = next()
	}
	for i := range entries {
		if offset := next(); offset > 0 { // 0 is straight after the one before
			end = offset - 1
		}
		entries[i].Offset, end = end, end+entries[i].Bytes
	}
	if err != nil {
		return nil, err
	}
	return entries, nil
}
