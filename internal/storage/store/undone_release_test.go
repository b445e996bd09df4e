package store

import "testing"

func TestAnUndoneReleaseIsNoPinUntilItsNameIsSynced(t *testing.T) { // bug 1506
	folder := newDisk(1)
	s := open(t, folder)
	b := put(t, s, version(1, 1), Pinned)
	ok(t, s.Sync())
	s.Drive(true)
	ok(t, s.Update(Body{Index: b.Index, Version: b.Version}))
	s.Flush()
	folder.FailSyncs(true)
	s.Drive(false)
	if s.Sync() == nil {
		t.Fatal("the disk has not failed")
	}
	wantRole(t, s, version(1, 1), Pinned)
	if onDisk, _ := s.OnDisk(b.Index, b.Version); onDisk.Role == Pinned {
		t.Error("it counts as pinned, though its file has been renamed")
	}
	folder.FailSyncs(false)
	ok(t, s.Sync())
	if onDisk, _ := s.OnDisk(b.Index, b.Version); onDisk.Role != Pinned {
		t.Error("it does not count once the disk works")
	}
}
