package bundle

import (
	"bytes"
	"errors"
	"fmt"
	"hash/crc32"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"

	"example.com/cairn/internal/storage/disk"
	"example.com/cairn/internal/storage/disk/fake"
	"example.com/cairn/internal/testing/longtest"
)

var rules = Rules{Kinds: []*Kind{{Suffix: ".a", Loose: 3, Waits: true}, {Suffix: ".b", Loose: 2, Erase: true}}, Small: func(string) bool { return true }}

func load(t testing.TB, d disk.FS) Folder {
	t.Helper()
	names := disk.LoadNames(d)
	s, err := Load(d, names, rules)
	if err != nil || len(s.Damaged) > 0 {
		t.Fatal(err, s.Damaged)
	}
	return s.Over(names.Watch(d))
}

func ok(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// contentOf depends only on the stem, so a file is the same under any suffix.
func contentOf(name string) []byte { return bytes.Repeat([]byte(stem(name)+";"), 50) }

func stem(name string) string { return name[:strings.IndexByte(name, '.')] }

func put(f Folder, name string) error { return disk.Replace(f, "x.tmp", name, contentOf(name)) }

func files(t testing.TB, f Folder, mayBeTorn ...string) (names []string) {
	t.Helper()
	list, err := f.List()
	ok(t, err)
	for _, file := range list {
		if file.Size == 0 || !strings.HasSuffix(file.Name, ".a") && !strings.HasSuffix(file.Name, ".b") {
			continue // a removal that is being made again, or scratch
		}
		if data, err := f.ReadFile(file.Name); err != nil || !bytes.Equal(data, contentOf(file.Name)) && !slices.Contains(mayBeTorn, stem(file.Name)) {
			t.Errorf("%s has %q: %v", file.Name, data, err)
		}
		names = append(names, file.Name)
	}
	return names
}

// script is random work on a folder, and what that has promised.
type script struct {
	t    *testing.T
	rng  *rand.Rand
	disk *fake.Disk
	is   map[string]string // the name of each stem now
	sure map[string]string // and after any crash: "" if it is gone, and "*" if it has either suffix

	unsynced  map[string]bool // now
	mayBeTorn []string        // has been unsynced at some time
}

func (s *script) run(faulty bool) {
	f := load(s.t, s.disk)
	for range 80 {
		at, suffix := fmt.Sprint("file", s.rng.IntN(8)), []string{".a", ".b"}[s.rng.IntN(2)]
		switch name, choice := s.is[at], s.rng.IntN(14); {
		case choice < 5 && (name == "" || name == at+suffix):
			if name == "" {
				delete(s.sure, at)
			}
			if name == "" && f.set.mayWait(at+suffix) && f.Space().Bytes > 0 {
				ok(s.t, f.WriteFile(at+suffix, contentOf(at+suffix)))
				s.is[at], s.unsynced[at], s.mayBeTorn = at+suffix, true, append(s.mayBeTorn, at)
			} else if put(f, at+suffix) == nil {
				s.is[at], s.unsynced[at] = at+suffix, false
			}
		case choice < 5:
			if s.sure[at] != "" {
				s.sure[at] = "*"
			}
			if f.Rename(name, at+suffix) == nil {
				s.is[at] = at + suffix
			}
		case choice < 7 && name != "":
			if delete(s.sure, at); f.Remove(name) == nil {
				s.is[at] = ""
			}
		case choice < 9:
			if f.SyncDir() == nil {
				maps.Copy(s.sure, s.is)
				maps.DeleteFunc(s.sure, func(at, name string) bool { return name != "" && s.unsynced[at] })
			}
		case choice < 12:
			f.set.Condemn(func(string) bool { return choice == 11 })
			_, _ = f.Tidy(Crowds | Outworn)
		case faulty:
			fault := s.rng.IntN(6)
			s.disk.SetFull(fault == 0)
			s.disk.FailSyncs(fault == 1)
			s.disk.DropNames(fault == 2)
		}
		want := slices.DeleteFunc(slices.Sorted(maps.Values(s.is)), func(name string) bool { return name == "" })
		if got := files(s.t, f); !slices.Equal(got, want) {
			s.t.Fatalf("the folder has %q, want %q", got, want)
		}
	}
}

func survives(f func()) (finished bool) {
	defer func() {
		if r := recover(); r != nil && r != (fake.PowerLoss{}) {
			panic(r)
		}
	}()
	f()
	return true
}

func TestWhatWasSyncedOutlivesACrashAtEveryOperation(t *testing.T) {
	seeds := uint64(20)
	if longtest.Wanted() {
		seeds = 300
	}
	for seed := range seeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			for ops, finished := 0, false; !finished; ops++ {
				d := fake.NewPool().NewDisk(seed<<16 + uint64(ops))
				s := &script{t, rand.New(rand.NewPCG(seed, 0)), d, map[string]string{}, map[string]string{}, map[string]bool{}, nil}
				d.CrashAfter(ops)
				finished = survives(func() { s.run(seed%2 == 1) })
				d.SetFull(false)
				d.FailSyncs(false)
				d.DropNames(false)
				d.Crash()
				d.CrashAfter(ops % 5) // and once more during the recovery
				survives(func() { _ = load(t, d).SyncDir() })
				d.Crash()
				found := files(t, load(t, d), s.mayBeTorn...)
				for at, want := range s.sure {
					got := slices.DeleteFunc(slices.Clone(found), func(name string) bool { return stem(name) != at })
					if want == "*" && len(got) == 0 || want != "*" && strings.Join(got, " ") != want {
						t.Fatalf("after %d operations %s is %q, want %q", ops, at, got, want)
					}
				}
			}
		})
	}
}

// remounted fails a sync once, and puts the folder back as it was at the snapshot.
type remounted struct {
	*fake.Disk
	due *bool
}

func (r remounted) SyncDir() error {
	if !*r.due {
		return r.Disk.SyncDir()
	}
	*r.due = false
	r.Rollback()
	return syscall.EIO
}

func TestABundleIsFoundAgainAfterARemountHasLostItsName(t *testing.T) {
	d := remounted{fake.NewPool().NewDisk(1), new(bool)}
	f := load(t, d)
	for _, name := range []string{"1.a", "2.a", "3.a", "4.b", "5.b"} {
		ok(t, put(f, name))
	}
	_, err := f.Tidy(Crowds)
	ok(t, err)
	d.Snapshot()
	for _, name := range []string{"1.a", "4.b", "5.b"} {
		ok(t, f.Remove(name))
	}
	if *d.due = true; f.SyncDir() == nil {
		t.Fatal("the sync has not failed")
	}
	ok(t, f.SyncDir())
	if want := []string{"2.a", "3.a"}; !slices.Equal(files(t, f), want) || !slices.Equal(files(t, load(t, d)), want) {
		t.Errorf("it has %q, and after a start %q", files(t, f), files(t, load(t, d)))
	}
}

func TestAFileIsReadWhileItIsMoved(t *testing.T) {
	t.Parallel()
	dir, err := disk.Open(t.TempDir())
	ok(t, err)
	defer dir.Close()
	f := load(t, dir)
	ok(t, put(f, "stays.b"))
	var done atomic.Bool
	var readers sync.WaitGroup
	defer readers.Wait()
	defer done.Store(true)
	readers.Go(func() {
		for !done.Load() {
			if data, err := f.ReadFile("stays.b"); !bytes.Equal(data, contentOf("stays.b")) {
				t.Errorf("%d bytes, error %v", len(data), err)
				return
			}
		}
	})
	for range 10 {
		ok(t, put(f, "1.b"))
		ok(t, put(f, "2.b"))
		for _, name := range []string{"1.b", "2.b"} {
			_, err = f.Tidy(Crowds | Outworn)
			ok(t, errors.Join(err, f.Remove(name), f.SyncDir()))
		}
	}
}

func FuzzTable(f *testing.F) {
	f.Add([]byte("1.a 3\n2.a 0\n\nabc"))
	f.Fuzz(func(t *testing.T, data []byte) {
		d := fake.NewPool().NewDisk(1)
		table, _, _ := bytes.Cut(data, []byte("\n\n"))
		b := bundle{id: id{1, crc32.ChecksumIEEE(append(slices.Clip(table), "\n\n"...))}, kind: rules.Kinds[0]}
		ok(t, d.WriteFile(b.name(), data))
		s, err := Load(d, &disk.Names{}, rules)
		ok(t, err)
		for name := range s.members {
			if got, _ := s.Over(d).ReadFile(name); !bytes.Contains(data, got) {
				t.Errorf("%q has %q", name, got)
			}
		}
	})
}

// A crash while a rename is being made again leaves both names.
func TestABundleUnderTwoNamesHasOnlyWhatBothHave(t *testing.T) {
	d := fake.NewPool().NewDisk(1)
	b, parts := compose(1, rules.Kinds[0], []content{{"1.a", contentOf("1.a")}, {"2.a", contentOf("2.a")}})
	for b.dead = range uint64(2) {
		ok(t, d.WriteParts(b.name(), parts))
	}
	ok(t, load(t, d).SyncDir())
	if list, _ := d.List(); len(list) != 1 || !slices.Equal(files(t, load(t, d)), []string{"2.a"}) {
		t.Errorf("%v hold %q", list, files(t, load(t, d)))
	}
}

// badSector fails the reads that reach one byte of a file. They give what lies before it.
type badSector struct {
	disk.FS
	at int
}

func (b badSector) ReadPart(name string, at, size int) ([]byte, error) {
	if at <= b.at && b.at < at+size {
		data, _ := b.FS.ReadPart(name, at, b.at-at)
		return data, syscall.EIO
	}
	return b.FS.ReadPart(name, at, size)
}

func (b badSector) Reread(name string) ([]byte, error) { return b.ReadPart(name, 0, 2*maxBytes) }

// Bug 1237.
func TestABadSectorCostsOnlyItsOwnMember(t *testing.T) {
	d, names := fake.NewPool().NewDisk(1), []string{"1.b", "2.b", "3.b"}
	var members []content
	for _, name := range names {
		members = append(members, content{name, contentOf(name)})
	}
	b, parts := compose(1, rules.Kinds[1], members)
	ok(t, d.WriteParts(b.name(), parts))
	f := load(t, d)
	f.FS = badSector{d, f.Locate("2.b").At + 1}
	for _, name := range names {
		if data, err := f.Reread(name); (err == nil && bytes.Equal(data, contentOf(name))) == (name == "2.b") {
			t.Errorf("%s gives %q, %v", name, data, err)
		}
	}
}
