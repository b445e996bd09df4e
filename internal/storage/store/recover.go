package store

import (
	"cmp"
	"errors"
	"io/fs"
	"maps"
	"slices"
	"strings"
	"time"

	"example.com/cairn/internal/model/item"
	"example.com/cairn/internal/storage/disk"
)

// recoverBodies shelves the bodies in the folder. Their names decide their
// roles; the log adds their partners, and tells which are missing.
func (s *Store) recoverBodies(files []disk.File, logged map[versionID]Body) error {
	var bodies, unreadable []BodyFile
	for _, file := range files {
		if body, ok := parseBodyName(file.Name); ok && body.Bytes == file.Size {
			bodies = append(bodies, body)
		} else if ok && file.Size == disk.Unreadable {
			bodies, unreadable = append(bodies, body), append(unreadable, body)
		} else if ok && file.Size == 0 {
			_ = s.fs.Remove(file.Name) // it has nothing to keep
		} else if ok {
			s.setAside(body.Name, body.Role)
		}
	}
	// The first file of an item wins: the highest version, the role that the log has, and a durable role over a copy.
	confirmed := func(file BodyFile) int {
		if record, ok := logged[versionID{file.Key, file.Version}]; ok && record.Role.filed() == file.Role && file.Role != Copy {
			return 1
		}
		return 0
	}
	slices.SortStableFunc(bodies, func(a, b BodyFile) int {
		return cmp.Or(cmp.Compare(b.Version, a.Version), confirmed(b)-confirmed(a), cmp.Compare(b.Role, a.Role))
	})
	for _, body := range bodies {
		if err := s.recoverBody(body, logged); err != nil {
			return err
		}
	}
	for _, file := range files {
		if body, ok := s.takeBack(file); ok {
			if err := s.recoverBody(body, logged); err != nil {
				return err
			}
		} else {
			s.noteAside(file.Name)
		}
	}
	for _, body := range unreadable {
		if i, known := s.Find(body.Key); known && s.slotOf[bodyID{i, body.Version}] != 0 {
			_, _ = s.examine(s.slotOf[bodyID{i, body.Version}], nil, fs.ErrNotExist)
		}
	}
	for _, id := range slices.SortedFunc(maps.Keys(logged), func(a, b versionID) int {
		return cmp.Or(cmp.Compare(a.key, b.key), cmp.Compare(a.version, b.version))
	}) {
		s.accountFor(id.key, logged[id])
	}
	for _, note := range slices.Sorted(maps.Keys(maps.Collect(s.Notes(outrankedNotes)))) {
		if !slices.ContainsFunc(files, func(file disk.File) bool { return outrankedNotes+file.Name == note }) {
			s.SetNote(note, nil)
		}
	}
	return nil
}

// takeBack gives a file that was set aside its name again, if it is sound after all, and a pinned body that is still lacking.
// One that has been outranked is left to be tried again.
func (s *Store) takeBack(file disk.File) (BodyFile, bool) {
	name, isAside := strings.CutSuffix(file.Name, damagedSuffix)
	body, ok := parseBodyName(name)
	if !isAside || !ok || body.Role != Pinned || body.Bytes != file.Size {
		return body, false
	}
	if i, known := s.Find(body.Key); known {
		if e := s.Entry(i); s.slotOf[bodyID{i, body.Version}] != 0 || e.Version <= body.Version && e.held != 0 {
			return body, false
		} else if e.Version > body.Version {
			s.recoverOutranked(slot{Body: Body{Index: i, Version: body.Version, Bytes: body.Bytes, AtLeast: body.AtLeast, SavedAt: s.savedAtOf(body)}, file: name})
			return body, false
		}
	}
	_, err := s.read(&slot{Body: Body{Version: body.Version}, file: file.Name}, body.Key)
	return body, err == nil && s.fs.Rename(file.Name, name) == nil
}

func (s *Store) savedAtOf(file BodyFile) time.Duration {
	return time.Duration(file.SavedMs-s.header.created.UnixMilli()) * time.Millisecond
}

func (s *Store) slotFor(file BodyFile) slot {
	return slot{Body: Body{Version: file.Version, Bytes: file.Bytes, Role: file.Role, AtLeast: file.AtLeast, SavedAt: s.savedAtOf(file)}, file: file.Name}
}

func (s *Store) recoverBody(file BodyFile, logged map[versionID]Body) error {
	body := s.slotFor(file)
	i, err := s.listBody(&body, file.Key)
	if disk.IsGone(err) && file.Role != Copy {
		s.strays, s.hopeSince = append(s.strays, stray{BodyFile: file}), s.epoch
		return nil
	} else if errors.Is(err, ErrDamaged) {
		s.setAside(file.Name, file.Role)
		return nil
	} else if errors.Is(err, ErrCatalogFull) {
		s.report("%s is left unused: %v", file.Name, err)
		return nil
	} else if err != nil {
		return err
	}
	body.Index = i
	e := s.edit(i)
	if body.Role == Pinned && e.held != 0 && s.slotOf[body.id()] == 0 && s.Note(outrankedNotes+file.Name) != nil {
		s.recoverOutranked(body)
		return nil
	}
	if s.slotOf[body.id()] != 0 || body.Role.servable() && e.held != 0 || body.Role == Copy && s.WasDeleted(i, body.Version) {
		s.litter = append(s.litter, file.Name)
		e.set(exposed, true)
		s.markUnlinked(i)
		return nil
	}
	id := versionID{file.Key, file.Version}
	// A crash cut its displacement short. Undoing that here needs no room on the disk.
	if body.Role == Displaced && logged[id].Role == Pinned && body.Version == e.Version && e.held == 0 {
		body.Role = Pinned
		body.file = s.bodyName(file.Key, &body.Body)
		s.misnamed = append(s.misnamed, renaming{body.id(), file.Name, body.file})
	}
	if record, ok := logged[id]; ok && record.Role.filed() == body.Role {
		if record.Role == Displaced && record.Partner == s.id.DeviceID { // as format 2 had it
			record.Role, record.Partner = Replaced, 0
		}
		body.Role, body.Partner, body.PartnerDisk, body.Since = record.Role, record.Partner, record.PartnerDisk, record.Since
	} else if ok || body.Role != Copy {
		s.markBodyUnlogged(body.id())
		s.unsynced.Changed(file.Name)
	}
	delete(logged, id)
	body.listed = !e.is(unlogged) && body.Version <= e.Version // a pending one is ahead of the catalog
	s.shelve(body)
	return nil
}

// recoverOutranked has a pinned body that lies beside a higher one come back as displaced, once it has been read. Only its commit
// can tell whether its owner had seen it.
func (s *Store) recoverOutranked(body slot) {
	body.Role, body.outranked = Displaced, true
	s.unreadBodies = append(s.unreadBodies, body)
}

// listBody finds a body's item. If the body is ahead of the catalog, the catalog
// learns from it: only the name if it is pending, as that supersedes nothing.
func (s *Store) listBody(body *slot, key item.Key) (Index, error) {
	if i, ok := s.Find(key); ok && (body.Role == Pending || body.Version <= s.Entry(i).Version) {
		return i, nil
	}
	sealed, err := s.read(body, key)
	if err != nil {
		return 0, err
	}
	listing, guess := s.listingOf(body, sealed)
	i, err := s.LearnSaved(listing)
	if err == nil && body.Role != Pending {
		s.SetGuess(i, guess)
	}
	return i, err
}

func (s *Store) listingOf(body *slot, sealed *item.Sealed) (Listing, Guess) {
	if body.Role == Pending {
		return Listing{Owner: sealed.Owner, Name: sealed.Name, Type: sealed.Type, Place: sealed.Place}, 0
	}
	// The log cannot say through which starts its age has come, so it may be wrong by another amount than any other.
	guess := 1 + Guess(uint16(sealed.Key()))
	if body.AtLeast || body.SavedAt > s.epoch+clockJump || s.logWasHarmed { // only the log knew of the starts that no clock could date
		guess = blindGuess + Guess(uint32(sealed.Key()))
	}
	return ListingOf(sealed, min(body.SavedAt, s.epoch)), guess
}

// accountFor deals with a body that is in the log but not on the shelf.
func (s *Store) accountFor(key item.Key, b Body) {
	var ok bool
	if b.Index, ok = s.Find(key); !ok {
		s.report("a %s body is lost, and so is its item's name", b.Role)
		return
	}
	e := s.Entry(b.Index)
	if held, _ := s.Held(b.Index); b.Role == Pinned && (held.Version > b.Version || e.Deleted && e.Version > b.Version) {
		s.markBodyUnlogged(b.id())
		return
	}
	s.lose(b)
}

// setAside takes a bad file out of use. One that may be the last of its kind is
// kept. If this fails, the file is found to be bad again at the next Open.
func (s *Store) setAside(name string, role Role) {
	if role == Copy {
		_ = s.fs.Remove(name)
	} else if s.fs.Rename(name, name+damagedSuffix) == nil {
		s.reportAside(name, role)
	}
}

func (s *Store) reportAside(name string, role Role) {
	s.noteAside(name + damagedSuffix)
	s.report("a %s body was damaged, and is kept as %s", role, name+damagedSuffix)
}
