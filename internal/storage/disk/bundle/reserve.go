package bundle

import "slices"

// A bundle's room comes free only once its last members have moved, and on a full disk they have nowhere to go.
// So a folder with bundles that cannot simply be dropped keeps the room for one more.
const (
	reserveName  = "reserve"
	reserveBytes = maxBytes + maxTableBytes
)

// wantsReserve is false once a try has failed, until the next Tidy that has other work.
func (s *Set) wantsReserve() bool {
	return !s.reserved && !s.reserveTried && slices.ContainsFunc(s.bundles, func(b *bundle) bool { return b.kind.Erase })
}

// keepReserve takes that room, if it leaves as much again. The file need not outlast a crash.
func (f Folder) keepReserve() {
	s := f.set
	if s.reserveTried = false; !s.wantsReserve() {
		return
	}
	if s.reserveTried = true; f.Space().Bytes < 2*reserveBytes {
		return
	}
	if s.reserved = f.FS.WriteFile(reserveName, make([]byte, reserveBytes)) == nil; !s.reserved {
		_ = f.FS.Remove(reserveName) // the next try replaces it otherwise
	}
}

// spendReserve reports whether there was one.
func (f Folder) spendReserve() bool {
	had := f.set.reserved
	f.set.reserved = false
	return had && f.FS.Remove(reserveName) == nil
}
