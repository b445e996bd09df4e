package bundle

import (
	"maps"
	"slices"
)

// MaxMemberBytes is the size up to which a file can share a bundle.
const MaxMemberBytes = maxBytes / 2

// Create makes new files durable, with their names, for a sync a bundle. After an error any of them may exist.
// All have the suffix, which must be that of a Kind.
func (f Folder) Create(suffix string, files map[string][]byte) error {
	var contents []content
	for _, name := range slices.Sorted(maps.Keys(files)) {
		contents = append(contents, content{name, files[name]})
	}
	kinds := f.set.rules.Kinds
	return f.move(kinds[slices.IndexFunc(kinds, func(k *Kind) bool { return k.Suffix == suffix })], contents)
}

// Count returns about how many bundles so many files fill.
func Count(files, bytes int) int {
	return max((files+maxMembers-1)/maxMembers, (bytes+maxBytes-1)/maxBytes)
}
