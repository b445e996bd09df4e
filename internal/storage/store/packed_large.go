package store

import "example.com/cairn/internal/model/item"

// The packed size of a large version is that of its list, plus that of its chunks rounded up to packedUnit. So one number in
// the log and the news tells both. An earlier release's has only the list, as has one whose chunks do not pack.

// packedUnit is more than any list.
const packedUnit = 1 << 15

// PackedLarge returns the packed size of a large version, from what its list and its chunks take of the disk.
func PackedLarge(s *item.Sealed, chunkBytes int) int {
	if packed := (chunkBytes+packedUnit-1)/packedUnit*packedUnit + s.PackedBytes(); packed < s.Size {
		return packed
	}
	return s.PackedBytes()
}

// PackedFile returns the packed size of the version's own body, which is the list of a large one, or 0 if that is not known.
func (e *Entry) PackedFile() int {
	if e.Size > item.MaxBodyBytes {
		return int(e.Packed % packedUnit)
	}
	return int(e.Packed)
}

// ChunkBytes returns about what the version's chunks take of the disk, or 0 if it has none.
func (e *Entry) ChunkBytes() int {
	switch {
	case e.Size <= item.MaxBodyBytes:
		return 0
	case e.Packed < packedUnit:
		return int(e.Size)
	}
	return int(e.Packed) - e.PackedFile()
}
