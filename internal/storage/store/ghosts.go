package store

import (
	"slices"

	"example.com/cairn/internal/storage/disk"
)

// withoutGhosts gives up the outdated bodies of a haunted folder, unless the log says that they are kept for another's sake.
// One may be back from a removal, and below a version that has been served since.
func (s *Store) withoutGhosts(files []disk.File, logged map[versionID]Body) []disk.File {
	if !slices.ContainsFunc(files, func(file disk.File) bool { return file.Name == disk.HauntedFile }) {
		return files
	}
	return slices.DeleteFunc(slices.Clone(files), func(file disk.File) bool {
		body, ok := parseBodyName(file.Name)
		if !ok || !body.Role.servable() {
			return false
		}
		i, known := s.Find(body.Key)
		record, isLogged := logged[versionID{body.Key, body.Version}]
		if !known || body.Version >= s.Entry(i).Version || body.Role == Pinned && isLogged && record.Role != Copy {
			return false
		}
		s.litter = append(s.litter, file.Name)
		s.edit(i).set(exposed, true)
		s.markUnlinked(i)
		return true
	})
}
