package store

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"strings"
	"syscall"
	"testing"
	"time"

	"example.com/cairn/internal/model/item"
	"example.com/cairn/internal/storage/disk"
	"example.com/cairn/internal/storage/disk/bundle"
)

var eagerRules = bundle.Rules{Kinds: []*bundle.Kind{{Suffix: ".copy", Loose: 2, Waits: true}, {Suffix: ".pinned", Loose: 2, Erase: true}}, Small: bundleRules.Small}

// note is a small version whose body no other has.
func note(n int, v item.Version) *item.Sealed {
	body := make([]byte, 700)
	rand.NewChaCha8([32]byte{byte(n), byte(n >> 8), byte(v)}).Read(body)
	return other.Seal(item.Commit{Name: fmt.Sprint("notes/", n), Version: v}, body)
}

func putNotes(t *testing.T, s *Store, from, to int, role Role) (notes []*item.Sealed) {
	for n := from; n < to; n++ {
		notes = append(notes, note(n, 1))
		put(t, s, notes[len(notes)-1], role)
	}
	return notes
}

func pass(s *Store, d time.Duration) {
	for end := s.clock.now + d; s.clock.now < end; {
		s.Tick(s.clock.now+time.Second, s.clock.wall.Add(time.Second))
	}
}

func blocksTaken(folder disk.FS) (bytes int64) {
	for _, file := range must(folder.List()) {
		if file.Name != logName {
			bytes += int64(file.Size+4095) / 4096 * 4096
		}
	}
	return bytes
}

func bundleFiles(folder disk.FS) (names []string) {
	for _, file := range must(folder.List()) {
		if strings.HasSuffix(file.Name, ".bundle") {
			names = append(names, file.Name)
		}
	}
	return names
}

func isAnywhere(folder disk.FS, s *item.Sealed) bool {
	for _, file := range must(folder.List()) {
		if bytes.Contains(must(folder.ReadFile(file.Name)), s.Stored) {
			return true
		}
	}
	return false
}

// Earlier releases gave every body a file.
func TestAFolderOfSmallFilesIsBundledAndOpensWhole(t *testing.T) {
	t.Parallel()
	onBothDisks(t, func(t *testing.T, folder disk.FS) {
		s := must(openWith(folder, self, noon, 7, bundle.Rules{}))
		copies := putNotes(t, s, 0, 100, Copy)
		ok(t, s.Close())
		if s = open(t, folder); len(bundleFiles(folder)) > 0 {
			t.Error("a start has waited for the bundling")
		}
		if pass(s, flushEvery); blocksTaken(folder) > s.UsedBytes()*5/4 {
			t.Errorf("%d bytes take %d", s.UsedBytes(), blocksTaken(folder))
		}
		ok(t, s.Close())
		s = open(t, folder)
		for _, sealed := range copies {
			wantRole(t, s, sealed, Copy)
		}
	})
}

func TestBackupsOutliveEveryCrashOfTheirBundling(t *testing.T) {
	t.Parallel()
	d := newDisk(1)
	pins := putNotes(t, open(t, d), 0, 260, Pinned)
	d.Snapshot()
	for ops, finished := 0, false; !finished; ops += 1 + ops/20 {
		d.Rollback()
		s := open(t, d)
		d.CrashAfter(ops)
		finished = survives(func() { pass(s, flushEvery) })
		d.Crash()
		s = open(t, d)
		if len(s.Lost())+len(s.Problems()) > 0 || len(must(BodyFiles(d))) != len(pins) {
			t.Fatalf("after %d operations: %q, and %d files", ops, s.Problems(), len(must(BodyFiles(d))))
		}
		for n := ops % 20; n < len(pins); n += 20 {
			if b := wantRole(t, s, pins[n], Pinned); b.Partner != 9 {
				t.Errorf("%+v has lost its partner", b)
			}
		}
	}
	if len(bundleFiles(d)) == 0 {
		t.Error("nothing was bundled")
	}
}

func TestADeletionErasesBundledBytes(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		role                                Role
		evicted, writtenAgain, killed, full bool
	}{
		"a copy": {}, "a backup": {role: Pinned}, "evicted long before": {evicted: true}, "written again": {evicted: true, writtenAgain: true},
		"killed first": {killed: true}, "on a full disk": {full: true},
	} {
		t.Run(name, func(t *testing.T) {
			d := newDisk(1)
			s := must(openWith(d, self, noon, 7, eagerRules))
			notes := putNotes(t, s, 0, 20, c.role)
			pass(s, flushEvery)
			gone, i := notes[3], Index(3)
			if c.evicted {
				ok(t, s.Remove(i, 1))
				pass(s, time.Minute)
			}
			if !isAnywhere(d, gone) || len(bundleFiles(d)) != 1 {
				t.Fatal("it is in no bundle")
			}
			news := ListingOf(other.Seal(item.Commit{Name: gone.Name, Version: 2, Deleted: true}, nil), 0)
			if c.writtenAgain {
				news = Listing{Owner: gone.Owner, Name: gone.Name, Type: item.MarkRecord("", 2), Version: 3}
			}
			must(s.Learn(news))
			ok(t, s.Remove(i, 1))
			if ok(t, s.Sync()); c.killed {
				s = open(t, d)
			}
			d.SetFull(c.full)
			pass(s, 3*flushEvery)
			if d.Crash(); isAnywhere(d, gone) && !c.full {
				t.Error("its bytes are still there")
			}
			d.SetFull(false)
			if s = open(t, d); !c.full {
				wantRole(t, s, notes[4], c.role)
			} else if isAnywhere(d, gone) {
				t.Error("its bytes are still there")
			}
		})
	}
}

func TestEvictionsKeepTheDiskNearTheBudget(t *testing.T) {
	t.Parallel()
	const held, turns = 1000, 2000
	d, random := newDisk(1), rand.New(rand.NewPCG(1, 0))
	s := open(t, d)
	notes := putNotes(t, s, 0, held, Copy)
	pass(s, flushEvery)
	before := d.BytesWritten()
	for n := range turns {
		at := random.IntN(held)
		i, _ := s.Find(notes[at].Key())
		ok(t, s.Remove(i, 1))
		if notes[at] = putNotes(t, s, held+n, held+n+1, Copy)[0]; n%20 == 19 {
			if pass(s, flushEvery); blocksTaken(d) > s.UsedBytes()*3/2+600_000 {
				t.Fatalf("%d bytes take %d", s.UsedBytes(), blocksTaken(d))
			}
		}
	}
	if written, taken := d.BytesWritten()-before, int64(turns*len(notes[0].Bytes)); written > 4*taken {
		t.Errorf("%d bytes were written for %d", written, taken)
	}
	ok(t, s.Close())
	s = open(t, d)
	for _, sealed := range notes {
		wantRole(t, s, sealed, Copy)
	}
	if got := len(must(BodyFiles(d))); got != held {
		t.Errorf("%d are on the disk", got)
	}
}

func TestDamageInABundleCostsOneBodyAtMost(t *testing.T) {
	for at, lost := range map[int]int{10: 0, 10_000: 1} {
		d := newDisk(1)
		s := must(openWith(d, self, noon, 7, eagerRules))
		notes := putNotes(t, s, 0, 20, Pinned)
		pass(s, flushEvery)
		flipByte(t, d, bundleFiles(d)[0], at)
		s = open(t, d)
		for i := range notes {
			_, _ = s.Get(Index(i), 1)
		}
		if got := len(s.Lost()); got != lost {
			t.Errorf("damage at %d: %d are reported lost, want %d", at, got, lost)
		}
		for _, sealed := range notes {
			put(t, s, sealed, Pinned)
		}
		d.Crash()
		s = open(t, d)
		for _, sealed := range notes {
			wantRole(t, s, sealed, Pinned)
		}
	}
}

type badBundles struct{ disk.FS }

func (badBundles) ReadPart(string, int, int) ([]byte, error) { return nil, syscall.EIO }

func TestABundleThatWasUnreadableBringsNothingOutdatedBack(t *testing.T) {
	d := newDisk(1)
	s := must(openWith(d, self, noon, 7, eagerRules))
	notes := putNotes(t, s, 0, 5, Copy)
	pass(s, flushEvery)
	s = open(t, badBundles{d})
	wantProblem(t, s, "could not read")
	newer := put(t, s, note(0, 2), Copy)
	ok(t, beforeServing(s, newer.Index))
	ok(t, s.Remove(newer.Index, 2))
	ok(t, s.Close())
	s = open(t, d)
	if b, held := s.Held(newer.Index); held {
		t.Errorf("%+v is back after version 2 was served", b)
	}
	wantRole(t, s, notes[1], Copy)
}

func TestCopiesOutliveAPowerCutOnceTheyHaveSettled(t *testing.T) {
	t.Parallel()
	d := newDisk(1)
	s := open(t, d)
	copies := putNotes(t, s, 0, looseCopies+20, Copy) // the last are too few for a bundle
	for n := range 5 {
		copies = append(copies, large(n))
		put(t, s, large(n), Copy)
	}
	pass(s, copySettles+2*flushEvery+time.Second)
	d.Crash()
	s = open(t, d)
	for _, sealed := range copies {
		wantRole(t, s, sealed, Copy)
	}
}

func TestSmallCopiesWaitForTheirBundleButNotForEver(t *testing.T) {
	t.Parallel()
	d := newDisk(1)
	s := open(t, d)
	putNotes(t, s, 0, looseCopies, Copy)
	before := d.BytesWritten()
	waiting := putNotes(t, s, 100, 110, Copy)
	if wantRole(t, s, waiting[0], Copy); d.BytesWritten() > before {
		t.Error("each has got a file")
	}
	ok(t, s.Close())
	s = open(t, d)
	wantRole(t, s, waiting[0], Copy)

	last := put(t, s, note(200, 1), Copy)
	d.SetFull(true)
	pass(s, 2*time.Minute)
	if _, held := s.Held(last.Index); held {
		t.Error("a copy that the disk has refused is still held")
	}
}

func TestALostBundleIsFoundOutWhenItIsToBeRewritten(t *testing.T) {
	d := newDisk(1)
	s := must(openWith(d, self, noon, 7, eagerRules))
	notes := putNotes(t, s, 0, 50, Pinned)
	pass(s, flushEvery)
	d.Lose(bundleFiles(d)[0])
	ok(t, errors.Join(s.Remove(0, 1), s.Sync()))
	if pass(s, 2*flushEvery); len(s.Lost()) != len(notes)-1 {
		t.Error("its members are not all reported lost")
	}
}

func TestARemovedChunkIsErasedFromItsBundle(t *testing.T) {
	d := newDisk(1)
	s := must(openWith(d, self, noon, 7, eagerRules))
	putNotes(t, s, 0, 20, Copy)
	body := note(20, 1).Body()
	last := other.Seal(item.Commit{Name: item.ChunkOf(body).Name(1), Version: item.ChunkVersion}, body)
	b := put(t, s, last, Copy)
	if pass(s, flushEvery); s.fs.Locate(fileOf(t, d, last)).File == "" {
		t.Fatal("it is in no bundle")
	}
	ok(t, s.Remove(b.Index, b.Version))
	if pass(s, 2*flushEvery); isAnywhere(d, last) {
		t.Error("its bytes are still there")
	}
}

// Bug 830: the disk's thread can bundle a waiting copy just after Get has handed out its bytes, which earlier readers share.
func TestTheMemoryOfACopyThatHasWaitedIsNotReused(t *testing.T) {
	t.Parallel()
	s := open(t, newDisk(1))
	putNotes(t, s, 0, looseCopies, Copy)
	waiting := put(t, s, note(100, 1), Copy)
	sealed, err := s.Get(waiting.Index, 1)
	ok(t, err)
	if s.WriteOut(); s.Recycler(waiting.Index, sealed) != nil {
		t.Error("a later read may write over it")
	}
}

// Bug 1458.
func TestReleasingBundledBackupsTakesNoSyncForEach(t *testing.T) {
	t.Parallel()
	d := newDisk(1)
	s := open(t, d)
	notes := putNotes(t, s, 0, 300, Pinned)
	pass(s, time.Minute)
	s.Drive(true)
	for _, n := range notes {
		i, _ := s.Find(n.Key())
		ok(t, s.Update(Body{Index: i, Version: n.Version}))
	}
	syncs := 0
	for b := s.Work(); b != nil; b = s.Work() {
		syncs += b.fileSyncs
		b.Run(d)
		s.Finish(b)
	}
	ok(t, s.Close())
	if s = open(t, d); syncs > 0 || len(s.Problems()) > 0 {
		t.Errorf("it took %d syncs of bodies, and left the problems %q", syncs, s.Problems())
	}
	for _, n := range notes {
		i, _ := s.Find(n.Key())
		if b, _ := s.Held(i); b.Role != Copy || !bytes.Equal(must(s.Get(i, n.Version)).Bytes, n.Bytes) {
			t.Fatalf("%s is held as %+v", n.Name, b)
		}
	}
}
