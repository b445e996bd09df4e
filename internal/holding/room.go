package holding

import (
	"example.com/cairn/internal/disk"
	"example.com/cairn/internal/item"
)

// backupShare of the copy budget may go to backups. The rest keeps reads working,
// but a version that is already signed may have that too, as a last resort.
const backupShare = 0.75

// copyShare of the budget is as far as copies that are handed over or adopted may fill the backups' room, so that the crew can still save.
const copyShare = 0.5

func (s *Shelf) roomForCopies() int64 {
	return max(int64(copyShare*float64(s.budget))-s.backupBytes(), 0)
}

func (s *Shelf) backupAllowance() int64 { return int64(backupShare * float64(s.budget)) }

// uncrowdedBytes is how much backups may take, and still let the largest item arrive for a read.
func (s *Shelf) uncrowdedBytes() int64 {
	return s.budget - min(int64(s.Store.LargestSize()+item.MaxHeadBytes), s.reserve)
}

func (s *Shelf) backupBytes() (bytes int64) {
	for _, b := range s.Bodies() {
		if !s.Owns(b.Index) {
			bytes += int64(b.Bytes)
		}
	}
	return bytes
}

// FreeDisk reports whether a body is worth another try after an error, since the disk was full and is less so now.
func (s *Shelf) FreeDisk(err error, bytes int) bool { return disk.IsFull(err) && s.Host.Evict(bytes) }
