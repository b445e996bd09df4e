package store

import (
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
	for _, name := range s.bundles.Unreadable {
		s.report("the disk could not read %s, so its small bodies count as lost; the next start tries again", name)
	}
	if len(s.bundles.Damaged) == 0 {
		return files, nil
	}
	for _, b := range s.bundles.Damaged {
		if saved, err := s.salvageBundle(b, logged); err != nil {
			s.report("%s is damaged, and its small bodies count as lost until a start can copy them out: %v", b.File, err)
		} else {
			s.report("a bundle of small bodies was damaged; %d pinned ones were saved from it", saved)
			s.litter = append(s.litter, b.File)
		}
	}
	return s.fs.List()
}

func (s *Store) salvageBundle(b bundle.Damaged, logged map[versionID]Body) (saved int, err error) {
	if b.Kind.Suffix != "."+Pinned.String() {
		return 0, nil
	}
	data, err := s.fs.ReadFile(b.File)
	if err != nil {
		return 0, err
	}
	for len(data) > 0 {
		sealed := s.versionAt(data)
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
func (s *Store) versionAt(data []byte) *item.Sealed {
	commit, rest, err := item.ParseHead(data)
	if err != nil || s.id.VerifyCommit(commit) != nil {
		return nil
	}
	for end := len(data) - len(rest); end <= min(len(data), smallBytes); end++ {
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
