package store

import (
	"bytes"
	"fmt"
	"syscall"
	"testing"

	"example.com/cairn/internal/model/item"
	"example.com/cairn/internal/storage/disk"
)

func TestADeletionErasesBytesInABundleThatWasSetAside(t *testing.T) { // bug 686
	d := newDisk(1)
	s := must(openWith(d, self, noon, 7, eagerRules))
	gone := putNotes(t, s, 0, 20, Pinned)[3]
	pass(s, flushEvery)
	flipByte(t, d, bundleFiles(d)[0], 10)
	s = open(t, d)
	must(s.Learn(ListingOf(other.Seal(item.Commit{Name: gone.Name, Version: 2, Deleted: true}, nil), 0)))
	ok(t, s.Remove(3, 1)) // as custody does with a backup, be it held or lost
	ok(t, s.Sync())
	pass(s, 3*flushEvery)
	if isAnywhere(d, gone) {
		t.Error("its bytes are still there")
	}
}

func TestADeletionErasesADamagedFile(t *testing.T) { // bug 686
	for _, restarts := range []bool{false, true} {
		d := newDisk(1)
		s := open(t, d)
		notes := putNotes(t, s, 0, 2, Pinned)
		for _, file := range must(BodyFiles(d)) {
			flipByte(t, d, file.Name, 10)
		}
		if pass(s, flushEvery); restarts {
			s = open(t, d)
		}
		must(s.Learn(ListingOf(other.Seal(item.Commit{Name: notes[0].Name, Version: 2, Deleted: true}, nil), 0)))
		if pass(s, 3*flushEvery); isAnywhere(d, notes[0]) || !isAnywhere(d, notes[1]) {
			t.Errorf("restarted %v: the deleted note is there: %v; the other: %v", restarts, isAnywhere(d, notes[0]), isAnywhere(d, notes[1]))
		}
	}
}

type takesNoFile struct{ disk.FS }

func (takesNoFile) WriteFile(string, []byte) error { return syscall.ENOSPC }

func TestPinnedBodiesOutliveTheirBundlesTable(t *testing.T) {
	for _, mishap := range []string{"none", "lost log", "full disk", "removal"} {
		t.Run(mishap, func(t *testing.T) {
			d := newDisk(1)
			s := must(openWith(d, self, noon, 7, eagerRules))
			notes := putNotes(t, s, 0, 3, Pinned)
			for n := range 3 { // one is empty, and two are packed
				notes = append(notes, other.Seal(item.Commit{Name: fmt.Sprint("texts/", n), Version: 1}, bytes.Repeat([]byte("gas "), n*5000)))
				put(t, s, notes[len(notes)-1], Pinned)
			}
			if pass(s, flushEvery); mishap == "removal" {
				ok(t, s.Remove(0, 1))
				ok(t, s.Sync())
				notes = notes[1:]
			}
			switch flipByte(t, d, bundleFiles(d)[0], 10); mishap {
			case "lost log":
				ok(t, d.Remove(logName))
			case "full disk":
				wantProblem(t, open(t, takesNoFile{d}), "until a start can copy them out")
			}
			open(t, d)
			d.Crash()
			s = open(t, d)
			for _, sealed := range notes {
				wantRole(t, s, sealed, Pinned)
			}
			if files := must(BodyFiles(d)); len(files) != len(notes) || len(bundleFiles(d)) > 0 {
				t.Errorf("for %d notes it has %v and %v", len(notes), files, bundleFiles(d))
			}
		})
	}
}
