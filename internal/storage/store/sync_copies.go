package store

import (
	"cmp"
	"slices"

	"example.com/cairn/internal/storage/disk"
)

// SyncCopy has the next Flush cover an item's copy too, if it is written by now. One that the disk fails to sync is dropped.
func (s *Store) SyncCopy(i Index) {
	if n := s.Entry(i).held; n != 0 && s.slot(n).Role == Copy && !s.Writing(i) && s.fs.Locate(s.slot(n).file).File == "" { // a bundle is durable
		s.toSync = append(s.toSync, reread{slot: *s.slot(n)})
	}
}

// syncsAtOnce bounds the threads and open files that syncs take.
const syncsAtOnce = 64

// syncCopies comes before any change of the batch can rename or remove their files.
func (b *Batch) syncCopies(folder disk.FS) (failure error) {
	for copies := range slices.Chunk(b.syncs, syncsAtOnce) {
		var files []string
		for _, c := range copies {
			files = append(files, c.file)
		}
		err := folder.SyncEach(files)
		if disk.IsReadOnly(err) {
			err = nil // they are as durable as they will ever be
		}
		for n := range copies {
			copies[n].err = err
		}
		failure, b.looseNames = cmp.Or(failure, err), true
	}
	return failure
}

func (s *Store) finishSyncs(b *Batch) {
	for _, c := range b.syncs {
		if n := s.slotOf[c.id()]; c.err != nil && n != 0 && s.slot(n).file == c.file {
			s.takeOff(n, false) // a second sync might succeed without saving it
		}
	}
}
