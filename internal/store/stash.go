package store

import (
	"cmp"
	"fmt"
	"hash/crc32"
	"maps"
	"slices"

	"example.com/cairn/internal/disk"
)

const stashSuffix = ".partial"

// stashes is a scratch area for the pieces of unfinished transfers. It is never
// synced, a start empties it, and UsedBytes does not count it.
type stashes struct {
	stashSums map[uint64]uint32
	unstashed map[uint64][]byte // what no batch has taken yet; nil to remove
}

// stashed is a batch's work on one stash.
type stashed struct {
	id   uint64
	data []byte
	done bool
	err  error
}

func stashName(id uint64) string { return fmt.Sprintf("%016x%s", id, stashSuffix) }

// Stash keeps data, which the caller must not change, in place of what id had.
// After ErrBusy id has what it had. If the disk fails to take the data, id has nothing.
func (s *Store) Stash(id uint64, data []byte) error {
	if !s.takesCopy(len(data) - len(s.unstashed[id])) {
		return ErrBusy
	}
	if data == nil {
		data = []byte{}
	}
	s.stashSums[id] = crc32.Checksum(data, castagnoli)
	s.setUnstashed(id, data)
	return s.catchUp()
}

// Stashed returns what id has, which the caller must not change.
func (s *Store) Stashed(id uint64) ([]byte, error) {
	sum, ok := s.stashSums[id]
	if !ok {
		return nil, ErrNotHeld
	}
	if data := s.unstashed[id]; data != nil {
		return data, nil
	}
	if b := s.running; b != nil {
		for n := range b.stashes {
			if st := &b.stashes[n]; st.id == id { // not copied, since the batch writes its other fields
				return st.data, nil
			}
		}
	}
	data, err := s.fs.ReadFile(stashName(id))
	if disk.IsGone(err) || err == nil && crc32.Checksum(data, castagnoli) != sum {
		return nil, ErrDamaged
	}
	return data, err
}

// Unstash gives up what id has, if anything.
func (s *Store) Unstash(id uint64) {
	if _, ok := s.stashSums[id]; ok {
		delete(s.stashSums, id)
		s.setUnstashed(id, nil)
		_ = s.catchUp() // a file that stays is litter
	}
}

func (s *Store) setUnstashed(id uint64, data []byte) {
	s.backlogBytes += len(data) - len(s.unstashed[id])
	s.unstashed[id] = data
}

func (s *Store) takeStashes() (taken []stashed) {
	if len(s.unstashed) == 0 {
		return nil
	}
	for _, id := range slices.Sorted(maps.Keys(s.unstashed)) {
		taken = append(taken, stashed{id: id, data: s.unstashed[id]})
	}
	clear(s.unstashed)
	return taken
}

func (b *Batch) writeStashes(folder disk.FS) {
	for n := range b.stashes {
		st := &b.stashes[n]
		if st.data == nil {
			st.err = b.remove(folder, stashName(st.id))
		} else {
			st.err = folder.WriteFile(stashName(st.id), st.data)
		}
		st.done = st.err == nil
	}
}

// finishStashes gives up those that were not written, and returns the first error.
func (s *Store) finishStashes(b *Batch) (first error) {
	for _, st := range b.stashes {
		s.backlogBytes -= len(st.data)
		if _, replaced := s.unstashed[st.id]; st.done || replaced {
			continue
		}
		if b.again {
			s.setUnstashed(st.id, st.data)
			continue
		}
		delete(s.stashSums, st.id)
		first = cmp.Or(first, st.err)
		if name := stashName(st.id); !disk.IsReadOnly(cmp.Or(st.err, b.err)) && !slices.Contains(s.litter, name) {
			s.litter, s.tidyDue = append(s.litter, name), s.tidyDue || b.tidied
		}
	}
	return first
}
