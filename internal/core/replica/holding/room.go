package holding

import (
	"example.com/cairn/internal/model/item"
	"example.com/cairn/internal/storage/disk"
)

// backupShare of the copy budget may go to backups. The rest keeps reads working. A write that finds no such room in reach may
// fill lastShare, while that leaves the crew enough to repair the loss of a member. A note or a version that is already signed may have more.
const backupShare, lastShare = 0.75, 0.9

// copyShare of the budget is as far as thirds, and copies that are handed over or adopted, may fill the backups' room, so that the crew can still save.
const copyShare = 0.5

// Other crews' versions get one part in abroadPart of the budget, or a crew that many pass would hold little that it reads.
const abroadPart = 5

func (s *Shelf) roomForCopies() int64 {
	return max(int64(copyShare*float64(s.budget))-s.backupBytes(), 0)
}

func (s *Shelf) backupAllowance() int64 { return int64(backupShare * float64(s.budget)) }

// uncrowdedBytes is how much backups may take, and still let the largest item arrive for a read.
func (s *Shelf) uncrowdedBytes() int64 {
	return s.budget - min(int64(s.Store.LargestSize()+item.MaxHeadBytes), s.reserve)
}

func (s *Shelf) backupBytes() int64 {
	backups, _ := s.pinnedBytes()
	return backups
}

// firmBytes is the backups, with the thirds that could not give way just now. It spares that search while all fit within a limit.
func (s *Shelf) firmBytes(limit int64) int64 {
	backups, thirds := s.pinnedBytes()
	if backups+thirds <= limit {
		return backups
	}
	for _, b := range s.Bodies() {
		if s.isThird(b) && s.isFirm(b) {
			backups += int64(b.Bytes)
		}
	}
	return backups
}

// roomForThirds leaves writes so much that thirds seldom have to give way. Those of the own crew take none from another's, which has no pin abroad yet.
func (s *Shelf) roomForThirds(abroad bool) int64 {
	_, thirds := s.pinnedBytes()
	share := s.roomForCopies()
	if abroad {
		share, thirds = min(share, s.budget/abroadPart), 0
		for _, b := range s.Bodies() {
			if s.isThird(b) && s.isAbroad(b.Partner) {
				thirds += int64(b.Bytes)
			}
		}
	}
	return min(share-thirds, s.Host.SpareRoom(), s.Store.Room())
}

// FreeDisk reports whether a body is worth another try after an error, since the disk was full and is less so now.
func (s *Shelf) FreeDisk(err error, bytes int) bool { return disk.IsFull(err) && s.Host.Evict(bytes) }
