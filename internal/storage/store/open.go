package store

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"example.com/cairn/internal/model/identity"
	"example.com/cairn/internal/storage/disk"
	"example.com/cairn/internal/storage/disk/bundle"
)

// Open reads a device's folder, or starts one. It repairs what a crash left and
// salvages what it can from damage, which Problems then describes. It reads only
// those bodies that are ahead of the log. A full or failing disk does not stop
// it, unless the folder is new. random makes the DiskID of a new folder.
func Open(folder disk.FS, id *identity.Identity, wall time.Time, random uint64) (*Store, error) {
	return openWith(folder, id, wall, random, bundleRules)
}

func openWith(folder disk.FS, id *identity.Identity, wall time.Time, random uint64, rules bundle.Rules) (*Store, error) {
	return openSharing(nil, folder, id, wall, random, rules)
}

func openSharing(t *Template, folder disk.FS, id *identity.Identity, wall time.Time, random uint64, rules bundle.Rules) (*Store, error) {
	wall = wall.Round(0)
	names := disk.LoadNames(folder)
	bundles, err := bundle.Load(folder, names, rules)
	if err != nil {
		return nil, err
	}
	s := &Store{
		fs: bundles.Over(names.Watch(folder)), unsynced: names, tidying: tidying{bundles: bundles}, id: id, catalog: newCatalog(), shelf: shelf{slotOf: map[bodyID]slotNumber{}},
		notebook: newNotebook(),
	}
	s.hasty, _ = folder.(*disk.Hasty)
	files, err := s.fs.List()
	if err != nil {
		return nil, err
	}
	format, _, err := salvage(folder, formatName)
	if err != nil {
		return nil, err
	}
	if err := checkFormat(format); err != nil {
		return nil, err
	}
	found, err := s.replayLog(folder, s.share(t, folder))
	var log []byte // only a bad one is needed whole
	if err == nil && !found.isSound() {
		log, _, err = salvage(folder, logName)
	}
	if err != nil {
		return nil, err
	}
	if format == nil && isProse(log) && !slices.ContainsFunc(files, isBody) {
		return nil, errOtherProgram
	}
	created := wall
	if c := found.checkpoint; c != nil {
		created = c.wall.Add(-c.now) // in case the header is lost: the bodies' names count from it
	}
	if err := s.identify(format, found.header, files, newHeader(id, created, random)); err != nil {
		return nil, err
	}

	guess := s.resumeClock(*cmp.Or(found.checkpoint, &checkpoint{0, s.header.created}), wall)
	s.inspectedAt = s.epoch
	s.flushes.due = s.epoch + flushEvery - time.Duration(s.header.diskID)%flushEvery // devices that start together flush apart

	isNew := format == nil && found.missing && !slices.ContainsFunc(files, isBody)
	s.reportUnreadable(files)
	s.mayErase = true
	s.loadWitness(files)
	s.judgeLog(log, &found, isNew)
	s.loadSpare()
	if files, err = s.salvageBundles(files, found.bodies); err != nil {
		return nil, err
	}
	if err := s.recoverBodies(s.withoutGhosts(files, found.bodies), found.bodies); err != nil {
		return nil, err
	}
	s.resumeVouchers(found.vouched)
	s.resumeAges(guess)
	s.leavingBound = s.noteBound
	names.Changed(logName) // a killed process may have just replaced it
	if err := s.repair(format, files); err != nil && isNew {
		return nil, fmt.Errorf("starting the data folder: %w", err)
	} else if disk.IsReadOnly(err) {
		s.takeAsFound()
	}
	return s, nil
}

// identify sets the header from the format file, or else from its spare in the
// log. With neither, the bodies' signatures must at least be of this incident.
// One alone that is not may be damaged, which must not keep a device from starting.
func (s *Store) identify(format, spare []byte, files []disk.File, fresh header) error {
	for _, text := range [][]byte{format, spare} {
		if h, ok := parseHeader(text); ok {
			if s.header = h; s.madeByOldReplacement(text, files) {
				s.header.device = s.id.FullName()
			}
			return s.header.checkOwner(s.id)
		}
	}
	s.header = fresh
	foreign := 0
	for _, file := range files {
		if name, ok := parseBodyName(file.Name); ok {
			_, err := s.read(&slot{Body: Body{Version: name.Version}, file: name.Name}, name.Key)
			if err == nil {
				return nil
			}
			if errors.Is(err, identity.ErrNotEnrolled) {
				foreign++
			}
		}
	}
	if foreign > 1 {
		return fmt.Errorf("%w: its bodies belong to another incident", ErrForeign)
	}
	return nil
}

func (s *Store) reportUnreadable(files []disk.File) {
	var names []string
	for _, file := range files {
		if file.Size == disk.Unreadable {
			names = append(names, file.Name)
		}
	}
	if len(names) > 0 {
		s.report("the file system is damaged, and needs fsck: it cannot open %d of the data folder's files, such as %q", len(names), names[len(names)-1])
	}
}

// LogWasHarmed reports whether Open found the log missing or damaged, so that a body's lack of a partner shows nothing.
func (s *Store) LogWasHarmed() bool { return s.logWasHarmed }

// judgeLog tells a torn tail, which any crash may leave, from damage.
func (s *Store) judgeLog(log []byte, found *replay, isNew bool) {
	s.log = logFile{bytes: found.end, raggedTail: found.end < found.bytes}
	s.log.mustRewrite = !found.isSound()
	switch s.logWasHarmed = !isNew && s.log.mustRewrite; {
	case !s.logWasHarmed:
	case found.cutShort:
		s.log.unreadable = true
		s.report("the disk could not read the log beyond %d bytes: later notes and partners are forgotten", found.bytes)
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
func (s *Store) repair(format []byte, files []disk.File) error {
	for _, file := range files {
		if strings.HasSuffix(file.Name, tempName) || strings.HasSuffix(file.Name, bundle.DraftSuffix) {
			_ = s.fs.Remove(file.Name) // a later write replaces it otherwise
		}
	}
	_, sound := parseHeader(format)
	if sound && !bytes.Equal(format, s.header.encode()) {
		s.newFormat = s.header.encode()
	}
	err := s.Sync()
	if sound {
		return err
	}
	if format != nil || s.count > 0 {
		s.report("the format file was damaged or missing, and was written again")
	}
	if s.newFormat = s.header.encode(); err == nil {
		if err = writeFormat(s.fs, s.newFormat); err == nil {
			s.newFormat = nil
		}
	}
	return err
}

func writeFormat(folder disk.FS, text []byte) error {
	if err := writeAtomically(folder, formatName, text); err != nil {
		return err
	}
	return folder.SyncDir()
}

// takeAsFound lets a read-only folder serve what a crash left in it. The next Open will find the same.
func (s *Store) takeAsFound() {
	s.settled = true
	s.forgetUnlinked()
	for n := range s.slots {
		body := &s.slots[n]
		body.listed = body.file != "" && body.Version <= s.Entry(body.Index).Version
	}
}
