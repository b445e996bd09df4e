package store

import (
	"maps"
	"slices"
	"strings"

	"example.com/cairn/internal/model/item"
	"example.com/cairn/internal/storage/disk"
	"example.com/cairn/internal/storage/disk/bundle"
)

// A deletion erases an item's bytes in damaged files too. So none of those is kept unless its name says whose bytes it has.

// salvageBundles takes the sound pinned bodies out of the bundles whose tables are damaged, and gives those up.
// It returns the folder's files as they are then.
func (s *Store) salvageBundles(files []disk.File, logged map[versionID]Body) ([]disk.File, error) {
	if len(s.bundles.Damaged)+len(s.bundles.Unreadable) == 0 {
		return files, nil
	}
	var holed []string
	for _, b := range slices.Concat(s.bundles.Damaged, s.bundles.Unreadable) {
		data, whole := s.readAroundBadSectors(b)
		if data == nil {
			s.report("the disk could not read %s, so its small bodies count as lost; the next start tries again", b.File)
		} else if saved, err := s.salvageBundle(b, data, logged); err != nil {
			s.report("%s is damaged, and its small bodies count as lost until a start can copy them out: %v", b.File, err)
		} else {
			s.report("a bundle of small bodies was damaged; %d pinned ones were saved from it", saved)
			if whole {
				s.litter = append(s.litter, b.File)
			} else {
				holed = append(holed, b.File)
			}
		}
	}
	files, err := s.fs.List()
	if !s.log.mustRewrite && hasAllPinned(files, logged) { // until then a later start may yet read the sector
		s.litter = append(s.litter, holed...)
	}
	return files, err
}

// readAroundBadSectors gives zeros for the blocks that the disk cannot read, and nil if that is all of them.
func (s *Store) readAroundBadSectors(b bundle.Damaged) (data []byte, whole bool) {
	all, whole := make([]byte, max(b.Size, 0)), true
	for at := 0; at < len(all); at += smallBytes {
		block, err := s.fs.ReadPart(b.File, at, smallBytes)
		if whole = whole && err == nil; copy(all[at:], block) > 0 {
			data = all
		}
	}
	return data, whole
}

func hasAllPinned(files []disk.File, logged map[versionID]Body) bool {
	lacking := maps.Clone(logged)
	maps.DeleteFunc(lacking, func(_ versionID, b Body) bool { return b.Role != Pinned })
	for _, file := range files {
		if body, ok := parseBodyName(file.Name); ok {
			delete(lacking, versionID{body.Key, body.Version})
		}
	}
	return len(lacking) == 0
}

func (s *Store) salvageBundle(b bundle.Damaged, data []byte, logged map[versionID]Body) (saved int, err error) {
	if b.Kind.Suffix != "."+Pinned.String() {
		return 0, nil
	}
	for len(data) > 0 {
		sealed := s.versionAt(data, logged)
		if sealed == nil {
			data = data[1:]
			continue
		}
		data = data[len(sealed.Bytes):]
		// A removed member must not come back, and without the table only the log can tell which those are.
		if logged[versionID{sealed.Key(), sealed.Version}].Role != Pinned && (b.HasRemoved || !s.log.mustRewrite) {
			continue
		}
		body := Body{Version: sealed.Version, Bytes: len(sealed.Bytes), Role: Pinned, AtLeast: true, SavedAt: s.epoch}
		if i, known := s.Find(sealed.Key()); known && s.Entry(i).Version >= sealed.Version {
			body.SavedAt, body.AtLeast = s.Entry(i).SavedAt, s.Guess(i).AtLeast()
		}
		if err := writeAtomically(s.fs, s.bodyName(sealed.Key(), &body), sealed.Bytes); err != nil {
			return saved, err
		}
		saved++
	}
	return saved, s.fs.SyncDir()
}

// versionAt returns the sound version that data starts with, or nil. Only its digest tells where a packed body ends.
// Each try unpacks it, so only the ends are tried that the log, its true size or the next member suggests.
func (s *Store) versionAt(data []byte, logged map[versionID]Body) *item.Sealed {
	commit, rest, err := item.ParseHead(data)
	if err != nil || s.id.VerifyCommit(commit) != nil {
		return nil
	}
	head := len(data) - len(rest)
	likely := []int{logged[versionID{commit.Key(), commit.Version}].Bytes, head + commit.Size, len(data)}
	for end := head; end <= min(len(data), bundle.MaxMemberBytes); end++ {
		if _, _, err := item.ParseHead(data[end:]); err != nil && !slices.Contains(likely, end) {
			continue
		}
		if sealed, err := item.Parse(data[:end]); err == nil && sealed.MatchesDigest() {
			return sealed
		}
	}
	return nil
}

// noteAside remembers a body's file that has been set aside as damaged. A displaced version outlives a deletion.
func (s *Store) noteAside(file string) {
	name, isAside := strings.CutSuffix(file, damagedSuffix)
	if !isAside {
		return
	}
	if body, ok := parseBodyName(name); ok && !body.Role.SetAside() && !slices.Contains(s.aside, body) {
		s.aside = append(s.aside, body)
	}
}

// eraseAside gives up the damaged files of deleted items, but for those that may yet turn out to be sound, and displaced.
func (s *Store) eraseAside() {
	s.aside = slices.DeleteFunc(s.aside, func(file BodyFile) bool {
		i, known := s.Find(file.Key)
		if !known || !s.isDeleted(i, file.Version) || s.IsChunk(i) && !s.Entry(s.ItemOf(i)).Deleted && s.Entry(i).held == 0 ||
			slices.ContainsFunc(s.unreadBodies, func(body slot) bool { return body.file == file.Name }) {
			return false
		}
		s.litter = append(s.litter, file.Name+damagedSuffix)
		return true
	})
}
