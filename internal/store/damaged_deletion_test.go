package store

import (
	"testing"

	"example.com/cairn/internal/item"
	"example.com/cairn/internal/knownbug"
)

func TestADeletionErasesBytesInABundleThatWasSetAside(t *testing.T) {
	d := newDisk(1)
	s := must(openWith(d, self, noon, 7, eagerRules))
	gone := putNotes(t, s, 0, 20, Pinned)[3]
	pass(s, flushEvery)
	flipByte(t, d, bundleFiles(d)[0], 10)
	s = open(t, d)
	must(s.Learn(ListingOf(other.Seal(item.Commit{Name: gone.Name, Version: 2, Deleted: true}, nil), 0)))
	ok(t, s.Sync())
	pass(s, 3*flushEvery)
	if t := knownbug.Expect(t, 686, "still there"); isAnywhere(d, gone) {
		t.Error("its bytes are still there")
	}
}
