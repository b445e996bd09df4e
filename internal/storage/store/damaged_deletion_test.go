package store

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
	"syscall"
	"testing"

	"example.com/cairn/internal/model/item"
	"example.com/cairn/internal/storage/disk"
	"example.com/cairn/internal/storage/disk/fake"
	"example.com/cairn/internal/testing/noise"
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

// bundledOnASlowCard returns a folder whose one bundle has pinned members of every size that may share one, packed and not.
func bundledOnASlowCard(t *testing.T) (*fake.Disk, []*item.Sealed) {
	d, rules := newDisk(1), eagerRules
	rules.Small = func(name string) bool { return true }
	s := must(openWith(d, self, noon, 7, rules))
	var members []*item.Sealed
	for n, body := range [][]byte{noise.Bytes(6000), slices.Concat(make([]byte, 50_000), noise.Bytes(9000)), noise.Bytes(5000), noise.Bytes(31_000)} {
		members = append(members, other.Seal(item.Commit{Name: fmt.Sprint("victims/", n), Version: 1}, body))
		put(t, s, members[n], Pinned)
	}
	if pass(s, flushEvery); len(bundleFiles(d)) != 1 || len(must(Unbundled(d)).Locate(must(BodyFiles(d))[0].Name).File) == 0 {
		t.Fatalf("the bundles are %v", bundleFiles(d))
	}
	ok(t, s.Close())
	return d, members
}

func TestMembersOfEverySizeOutliveTheirBundlesTable(t *testing.T) { // bug 3024
	for _, losesLog := range []bool{false, true} {
		d, members := bundledOnASlowCard(t)
		if flipByte(t, d, bundleFiles(d)[0], 10); losesLog {
			ok(t, d.Remove(logName))
		}
		s := open(t, d)
		for _, sealed := range members {
			wantRole(t, s, sealed, Pinned)
		}
	}
}

// badFirstSectors cannot read the first block of any bundle.
type badFirstSectors struct{ disk.FS }

func (d badFirstSectors) ReadPart(name string, at, size int) ([]byte, error) {
	if at < smallBytes && strings.HasSuffix(name, ".bundle") {
		return nil, syscall.EIO
	}
	return d.FS.ReadPart(name, at, size)
}

func TestABadSectorInABundlesTableCostsOnlyTheMemberInIt(t *testing.T) { // bug 1237
	d, members := bundledOnASlowCard(t)
	s := open(t, badFirstSectors{d})
	lost := s.Lost()
	if len(lost) != 1 || len(bundleFiles(d)) != 1 {
		t.Fatalf("it has lost %v, and has the bundles %v", lost, bundleFiles(d))
	}
	put(t, s, members[lost[0].Index], Pinned)
	ok(t, s.Close())
	s = open(t, badFirstSectors{d})
	for _, sealed := range members {
		wantRole(t, s, sealed, Pinned)
	}
	if pass(s, flushEvery); len(bundleFiles(d)) > 0 {
		t.Error("the bundle stays though all its members are elsewhere, so a deletion would not erase them")
	}
}
