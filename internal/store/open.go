package store

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"slices"
	"time"

	"example.com/cairn/internal/disk"
	"example.com/cairn/internal/identity"
	"example.com/cairn/internal/item"
)

// Open reads a device's folder, or starts one. It repairs what a crash left and
// salvages what it can from damage, which Problems then describes. It reads only
// those bodies that are ahead of the log. A full or failing disk does not stop
// it, unless the folder is new. random makes the DiskID of a new folder.
func Open(folder disk.FS, id *identity.Identity, wall time.Time, random uint64) (*Store, error) {
	wall = wall.Round(0)
	s := &Store{
		fs: folder, id: id, catalog: newCatalog(), shelf: shelf{slotOf: map[bodyID]slotNumber{}},
		notebook: notebook{notes: map[string][]byte{}, unloggedNotes: map[string]bool{}},
	}
	files, err := folder.List()
	if err != nil {
		return nil, err
	}
	format, err := readIfPresent(folder, formatName)
	if err != nil {
		return nil, err
	}
	if err := checkFormat(format); err != nil {
		return nil, err
	}
	log, err := readIfPresent(folder, logName)
	if err != nil {
		return nil, err
	}
	found := s.replay(log)
	created := wall
	if c := found.checkpoint; c != nil {
		created = c.wall.Add(-c.now) // in case the header is lost: the bodies' names count from it
	}
	if err := s.identify(format, found.header, files, newHeader(id, created, random)); err != nil {
		return nil, err
	}

	s.resumeClock(*cmp.Or(found.checkpoint, &checkpoint{0, s.header.created}), wall)
	s.scrubbedAt = s.epoch
	s.flushedAt = s.epoch - time.Duration(s.header.diskID)%flushEvery // devices that start together flush apart

	isNew := format == nil && log == nil && !slices.ContainsFunc(files, isBody)
	s.judgeLog(log, &found, isNew)
	if err := s.recoverBodies(files, found.bodies); err != nil {
		return nil, err
	}
	if err := s.repair(format); err != nil && isNew {
		return nil, fmt.Errorf("starting the data folder: %w", err)
	}
	return s, nil
}

func readIfPresent(folder disk.FS, name string) ([]byte, error) {
	data, err := folder.ReadFile(name)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	return data, err
}

func isBody(file disk.File) bool {
	_, ok := parseBodyName(file.Name)
	return ok
}

// identify sets the header from the format file, or else from its spare in the
// log. With neither, the bodies' signatures must at least be of this incident.
func (s *Store) identify(format, spare []byte, files []disk.File, fresh header) error {
	for _, text := range [][]byte{format, spare} {
		if h, ok := parseHeader(text); ok {
			s.header = h
			return h.checkOwner(s.id)
		}
	}
	s.header = fresh
	var foreign error
	for _, file := range files {
		if name, ok := parseBodyName(file.Name); ok {
			_, err := s.read(&slot{Body: Body{Version: name.Version}, file: name.Name}, name.Key)
			if err == nil {
				return nil
			}
			if errors.Is(err, identity.ErrNotEnrolled) {
				foreign = fmt.Errorf("%w: its bodies belong to another incident", ErrForeign)
			}
		}
	}
	return foreign
}

// judgeLog tells a torn tail, which any crash may leave, from damage.
func (s *Store) judgeLog(log []byte, found *replay, isNew bool) {
	s.log = logState{bytes: found.end, raggedTail: found.end < len(log)}
	s.log.mustRewrite = found.damagedBytes > 0 || found.header == nil
	switch {
	case isNew || !s.log.mustRewrite:
	case len(log) == 0:
		s.report("the log was missing: the catalog was rebuilt from the bodies, and notes and partners are forgotten")
	default:
		s.log.damaged = log
		s.report("%d bytes of the log were damaged; the rest was read, and the file is kept as %s",
			found.damagedBytes+len(log)-found.end, damagedLogName(log))
	}
}

// repair makes what Open found and mended durable. The log comes before the
// format file, so a folder with a format file and no log is damaged, not new.
func (s *Store) repair(format []byte) error {
	_ = s.fs.Remove(tempName) // the next write replaces it otherwise
	if err := s.Sync(); err != nil {
		return err
	}
	if _, ok := parseHeader(format); ok {
		return nil
	}
	if format != nil || s.count > 0 {
		s.report("the format file was damaged or missing, and was written again")
	}
	if err := writeAtomically(s.fs, formatName, s.header.encode()); err != nil {
		return s.noteWrite(err)
	}
	return s.syncDir()
}

// recoverBodies shelves the bodies in the folder. Their names decide their
// roles; the log adds their partners, and tells which are missing.
func (s *Store) recoverBodies(files []disk.File, logged map[versionID]Body) error {
	var bodies []BodyFile
	for _, file := range files {
		if body, ok := parseBodyName(file.Name); ok && body.Bytes == file.Size {
			bodies = append(bodies, body)
		} else if ok {
			s.setAside(body.Name, body.Role)
		}
	}
	// The first file of an item wins: the highest version, and a durable role over a copy.
	slices.SortStableFunc(bodies, func(a, b BodyFile) int {
		return cmp.Or(cmp.Compare(b.Version, a.Version), cmp.Compare(b.Role, a.Role))
	})
	for _, body := range bodies {
		if err := s.recoverBody(body, logged); err != nil {
			return err
		}
	}
	for _, id := range slices.SortedFunc(maps.Keys(logged), func(a, b versionID) int {
		return cmp.Or(cmp.Compare(a.key, b.key), cmp.Compare(a.version, b.version))
	}) {
		s.accountFor(id.key, logged[id])
	}
	return nil
}

func (s *Store) recoverBody(file BodyFile, logged map[versionID]Body) error {
	savedAt := time.Duration(file.SavedMs-s.header.created.UnixMilli()) * time.Millisecond
	body := slot{Body: Body{Version: file.Version, Bytes: file.Bytes, Role: file.Role, SavedAt: savedAt}, file: file.Name}
	i, err := s.listBody(&body, file.Key)
	if errors.Is(err, ErrDamaged) {
		s.setAside(file.Name, file.Role)
		return nil
	} else if errors.Is(err, ErrCatalogFull) {
		s.report("%s is left unused: %v", file.Name, err)
		return nil
	} else if err != nil {
		return err
	}
	body.Index = i
	e := s.Entry(i)
	if s.slotOf[body.id()] != 0 || body.Role.servable() && e.held != 0 || body.Role == Copy && e.Deleted && body.Version < e.Version {
		s.unlink(i, file.Name)
		return nil
	}
	id := versionID{file.Key, file.Version}
	if record, ok := logged[id]; ok && record.Role == body.Role {
		body.Partner, body.PartnerDisk, body.Since = record.Partner, record.PartnerDisk, record.Since
	} else if ok || body.Role != Copy {
		s.markBodyUnlogged(body.id())
	}
	delete(logged, id)
	body.listed = !e.unlogged
	s.shelve(body)
	return nil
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
	if body.Role == Pending {
		return s.Learn(Listing{Owner: sealed.Owner, Name: sealed.Name, Type: sealed.Type, Place: sealed.Place})
	}
	return s.Learn(ListingOf(sealed, min(body.SavedAt, s.epoch)))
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
