package store

import (
	"cmp"

	"example.com/cairn/internal/disk"
)

// SyncCopy has the next Flush cover an item's copy too, if it is written by now. One that the disk fails to sync is dropped.
func (s *Store) SyncCopy(i Index) {
	if n := s.Entry(i).held; n != 0 && s.slot(n).Role == Copy && !s.Writing(i) {
		s.toSync = append(s.toSync, reread{slot: *s.slot(n)})
	}
}

// syncCopies comes before any change of the batch can rename or remove their files.
func (b *Batch) syncCopies(folder disk.FS) (err error) {
	for n := range b.syncs {
		c := &b.syncs[n]
		if c.err = folder.Sync(c.file); disk.IsReadOnly(c.err) {
			c.err = nil // it is as durable as it will ever be
		}
		err, b.looseNames = cmp.Or(err, c.err), true
	}
	return err
}

func (s *Store) finishSyncs(b *Batch) {
	for _, c := range b.syncs {
		if n := s.slotOf[c.id()]; c.err != nil && n != 0 && s.slot(n).file == c.file {
			s.takeOff(n, false) // a second sync might succeed without saving it
		}
	}
}
