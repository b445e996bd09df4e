package store

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/cairn/internal/model/item"
	"example.com/cairn/internal/storage/disk"
	"example.com/cairn/internal/testing/noise"
)

func TestEverythingOutlivesARestart(t *testing.T) {
	onBothDisks(t, func(t *testing.T, folder disk.FS) {
		s := open(t, folder)
		var want []Body
		for n, role := range []Role{Copy, Pinned, Pending, Displaced} {
			want = append(want, put(t, s, version(n, 5), role))
		}
		want[0].Partner, want[0].PartnerDisk, want[0].Since = 0, 0, 0
		gone := must(s.Learn(ListingOf(deletion(4, 6), time.Second)))
		for key, value := range map[string][]byte{"keep/b": {1}, "keep/a": {}, "keep/c": {2}, "other": {3}} {
			ok(t, s.SetNote(key, value))
		}
		ok(t, s.Sync())
		ok(t, s.SetNote("keep/c", nil))
		ok(t, s.Close())

		again := must(Open(folder, self, noon, 99))
		for n, b := range want {
			if got := wantRole(t, again, version(n, 5), b.Role); got != b {
				t.Errorf("got %+v, want %+v", got, b)
			}
		}
		for i := range Index(s.Len()) {
			was, is := *s.Entry(i), *again.Entry(i)
			if was.held, is.held = 0, 0; was != is || again.describe(i) != s.describe(i) || again.Type(i) != s.Type(i) {
				t.Errorf("entry %d is %+v, was %+v", i, is, was)
			}
		}
		if got := again.Tombstone(gone); got == nil || self.Verify(got) != nil {
			t.Error("the tombstone is lost")
		}
		if keys := slices.Sorted(maps.Keys(maps.Collect(again.Notes("keep/")))); !slices.Equal(keys, []string{"keep/a", "keep/b"}) {
			t.Errorf("the notes are %q", keys)
		}
		if again.DiskID() != s.DiskID() || again.UsedBytes() != s.UsedBytes() || len(again.Problems()) > 0 {
			t.Errorf("disk %d, %d bytes, problems %q", again.DiskID(), again.UsedBytes(), again.Problems())
		}
	})
}

func TestAnItemHasOneServableBody(t *testing.T) {
	onBothDisks(t, func(t *testing.T, folder disk.FS) {
		s := open(t, folder)
		var seen []string
		s.OnChange = func(i Index) {
			b, _ := s.Held(i)
			seen = append(seen, fmt.Sprint(b.Role, b.Version))
		}
		first := put(t, s, version(0, 1), Copy)
		next := put(t, s, version(0, 2), Pending)
		if s.Entry(next.Index).Version != 1 {
			t.Error("a pending body raised the catalog")
		}
		next.Role = Pinned
		ok(t, s.Update(next))
		if err := s.Put(first, version(0, 1)); !errors.Is(err, ErrOlder) {
			t.Errorf("putting an older version: %v", err)
		}
		if s.Put(next, version(1, 2)) == nil {
			t.Error("another item's body was taken")
		}
		next.Role = Copy
		ok(t, s.Update(next))
		put(t, s, self.Seal(item.Commit{Name: "own", Version: 3}, []byte("free")), Pinned)
		if files := must(BodyFiles(folder)); len(files) != 2 || s.UsedBytes() != int64(next.Bytes) {
			t.Errorf("%d bytes are used by %+v", s.UsedBytes(), files)
		}
		ok(t, s.Remove(next.Index, 2))
		if want := []string{"copy 1", "pinned 2", "copy 2", "pinned 3", "copy 0"}; !slices.Equal(seen, want) {
			t.Errorf("OnChange saw %q, want %q", seen, want)
		}
	})
}

func TestCatalogMergesByMaximum(t *testing.T) {
	s := open(t, newDisk(1))
	i := must(s.Learn(Listing{Owner: "other", Name: "../map/0", Version: 5, Size: 50, SavedAt: 5}))
	must(s.Learn(Listing{Owner: "other", Name: "../map/0", Version: 5, Size: 1, SavedAt: 1, Type: "a/b"}))
	must(s.Learn(Listing{Owner: "other", Name: "../map/0", Version: 4, Type: "old"}))
	if e := s.Entry(i); e.Version != 5 || e.Size != 50 || e.SavedAt != 5 || s.Type(i) != "a/b" || s.Raise(i, 5, 0, 1, 1) {
		t.Errorf("the entry is %+v of type %q", e, s.Type(i))
	}
	s.Raise(i, 6, 0, 0, 6)
	if must(s.Learn(ListingOf(deletion(0, 6), 0))); !s.Entry(i).Deleted {
		t.Error("a tombstone that followed its notice was ignored")
	}
	if s.Raise(i, 7, 0, 70, 7); s.Entry(i).Deleted || s.Tombstone(i) != nil {
		t.Error("a higher version left the item deleted")
	}
	for _, bad := range []Listing{
		{Owner: "a/b", Name: "c"}, {Owner: "a", Name: "c\n"}, {Owner: "a", Name: "c", Size: -1},
		{Owner: "a", Name: "c", Version: 6, Proof: &deletion(0, 6).Commit},
		{Owner: "a", Name: "c", Version: item.MaxUnsignedVersion + 1},
	} {
		if _, err := s.Learn(bad); err == nil {
			t.Errorf("%+v was learned", bad)
		}
	}
}

func listings(count int) []Listing {
	all := make([]Listing, count)
	for n := range all {
		all[n] = Listing{Owner: fmt.Sprint("device-", n%640), Name: fmt.Sprint("map/tile/", n), Type: "image/png",
			Version: 1 << 50, Size: 50_000, Place: item.PlaceAt(1, 2)}
	}
	return all
}

func TestFindInALargeCatalog(t *testing.T) {
	all := listings(200_000)
	s := must(must(NewTemplate(all)).Open(newDisk(1), self, noon, 1))
	sharing := map[item.Key]int{}
	for i := range Index(s.Len()) {
		sharing[s.Entry(i).Key>>40]++
	}
	for n, l := range all {
		key := item.KeyOf(l.Owner, l.Name)
		if i, found := s.Find(key); !found || int(i) != n || s.Name(i) != l.Name {
			t.Fatalf("item %d was found at %d", n, i)
		}
		if i, found := s.FindPrefix(uint32(key>>40), 24); found != (sharing[key>>40] == 1) || found && int(i) != n {
			t.Fatalf("item %d was found by prefix at %d (%v), among %d", n, i, found, sharing[key>>40])
		}
	}
	if _, found := s.Find(1); found || len(s.Problems()) > 0 {
		t.Errorf("found an unknown key (%v), or problems %q", found, s.Problems())
	}
}

func TestLimits(t *testing.T) {
	s := open(t, newDisk(1))
	for n := range MaxOwners {
		must(s.Learn(Listing{Owner: fmt.Sprint(n), Name: "x", Type: fmt.Sprint(n)}))
	}
	if _, err := s.Learn(Listing{Owner: "one more", Name: "x"}); !errors.Is(err, ErrCatalogFull) || s.Type(MaxOwners-1) != fmt.Sprint(MaxOwners-1) {
		t.Errorf("one owner too many: %v; the last type: %q", err, s.Type(MaxOwners-1))
	}
	if problems := s.Problems(); len(problems) != 1 || !strings.Contains(problems[0], ErrCatalogFull.Error()) {
		t.Errorf("a full catalog is reported as %q", problems)
	}
	if s.SetNote("big", make([]byte, MaxNoteValueBytes+1)) == nil {
		t.Error("an oversized note was taken")
	}
}

func TestDeviceTimeSurvivesWrongClocks(t *testing.T) {
	d := newDisk(1)
	restartAt := func(wall time.Duration) *Store {
		d.Crash()
		return must(Open(d, self, noon.Add(wall), 1))
	}
	want := func(s *Store, epoch time.Duration) {
		t.Helper()
		if s.Epoch() != epoch {
			t.Errorf("the epoch is %v, want %v", s.Epoch(), epoch)
		}
	}
	want(restartAt(0), 0)
	s := restartAt(time.Hour)
	want(s, time.Hour)
	s.Tick(time.Hour+time.Second, noon.Add(5*time.Hour)) // the clock jumps while the device runs
	want(restartAt(5*time.Hour+time.Second), time.Hour+2*time.Second)
	want(restartAt(-time.Hour), time.Hour+2*time.Second) // and is set back while it is off
	want(restartAt(0), 2*time.Hour+2*time.Second)
}

func TestAClockJumpIsRecordedSoonAfterTheDiskRecovers(t *testing.T) {
	d := newDisk(1)
	s, jumped := open(t, d), noon.Add(time.Hour)
	d.SetFull(true)
	s.Tick(time.Second, jumped)
	d.SetFull(false)
	s.Tick(3*time.Second, jumped.Add(2*time.Second))
	d.Crash()
	if epoch := must(Open(d, self, jumped.Add(3*time.Second), 1)).Epoch(); epoch != 4*time.Second {
		t.Errorf("the epoch is %v, want 4s", epoch)
	}
}

func TestLogStaysBounded(t *testing.T) {
	d := newDisk(1)
	s := open(t, d)
	for round := range 1000 {
		for _, l := range listings(50) {
			l.Version += item.Version(round)
			must(s.Learn(l))
		}
		now := time.Duration(round) * flushEvery
		s.Tick(now, noon.Add(now))
	}
	d.Crash()
	if size := len(must(d.ReadFile(logName))); size > slackBytes+20_000 || d.BytesWritten() < 4*slackBytes {
		t.Errorf("the log has %d bytes after %d were written", size, d.BytesWritten())
	}
	if got := open(t, d).Entry(49).Version; got != 1<<50+999 {
		t.Errorf("the last version is %d", got)
	}
}

func TestCopiesAndRepeatedReadsNeedNoSync(t *testing.T) {
	d := newDisk(1)
	s := open(t, d)
	b := put(t, s, version(0, 1), Copy)
	ok(t, beforeServing(s, b.Index))
	s.Raise(b.Index, 2, 0, 0, 0)
	d.FailSyncs(true)
	before := d.BytesWritten()
	other := put(t, s, version(1, 1), Copy)
	ok(t, beforeServing(s, b.Index))
	if written := d.BytesWritten() - before; written != int64(other.Bytes) {
		t.Errorf("%d bytes were written for a copy of %d", written, other.Bytes)
	}
}

func TestAFullDiskStillServes(t *testing.T) {
	d := newDisk(1)
	s := open(t, d)
	b := put(t, s, version(0, 1), Pinned)
	d.SetFull(true)
	s = open(t, d)
	learnFor(s, version(0, 2), Pinned)
	if err := s.Put(Body{Index: b.Index, Version: 2, Role: Pinned}, version(0, 2)); !disk.IsFull(err) {
		t.Errorf("putting on a full disk: %v", err)
	}
	wantProblem(t, s, "no space")
	ok(t, beforeServing(s, b.Index))
	wantRole(t, s, version(0, 1), Pinned)
	d.SetFull(false)
	if ok(t, s.Sync()); len(s.Problems()) > 0 {
		t.Errorf("problems remain: %q", s.Problems())
	}
}

func TestADeletedCopyDoesNotComeBack(t *testing.T) {
	for seed := range uint64(20) {
		d := newDisk(seed)
		s := open(t, d)
		b := put(t, s, version(0, 1), Copy)
		ok(t, errors.Join(d.Sync(fileOf(t, d, version(0, 1))), d.SyncDir()))
		must(s.Learn(ListingOf(deletion(0, 2), 0)))
		ok(t, beforeServing(s, b.Index))
		d.Crash()
		if s = open(t, d); !s.Entry(b.Index).Deleted || len(must(BodyFiles(d))) > 0 {
			t.Fatalf("seed %d: the entry is %+v, the files %+v", seed, s.Entry(b.Index), must(BodyFiles(d)))
		}
	}
}

func TestOpenSyncsWhatAKilledProcessLeft(t *testing.T) {
	for seed := range uint64(40) {
		d := newDisk(seed)
		s := open(t, d)
		put(t, s, version(0, 1), Copy)
		learnFor(s, version(0, 2), Copy)
		ok(t, errors.Join(s.Sync(), d.SyncDir()))
		b := put(t, s, version(0, 2), Copy)
		ok(t, beforeServing(open(t, d), b.Index))
		d.Crash()
		if got, _ := open(t, d).Held(b.Index); got.Version == 1 {
			t.Fatalf("seed %d: version 1 is back after version 2 was served", seed)
		}
	}
}

func TestAFailedPromotionCannotBeServedLater(t *testing.T) {
	d := newDisk(1)
	s := open(t, d)
	b := put(t, s, version(0, 4), Pending)
	d.FailSyncs(true)
	if b.Role = Pinned; s.Update(b) == nil {
		t.Fatal("the update outlived a failed sync")
	}
	d.FailSyncs(false)
	put(t, s, version(0, 5), Copy)
	ok(t, errors.Join(beforeServing(s, b.Index), s.Remove(b.Index, 5), s.Sync()))
	d.Crash()
	wantRole(t, open(t, d), version(0, 4), Pending)
}

func TestUsersTextStaysOutOfFileNames(t *testing.T) {
	d := newDisk(1)
	put(t, open(t, d), version(0, 1), Pinned)
	name := fileOf(t, d, version(0, 1))
	if strings.Trim(strings.TrimSuffix(name, ".pinned"), "0123456789abcdef_-") != "" || !bytes.Equal(must(d.ReadFile(name)), version(0, 1).Bytes) {
		t.Errorf("the file is %q", name)
	}
}

func BenchmarkOpen(b *testing.B) {
	for _, items := range []int{20_000, 200_000} {
		b.Run(fmt.Sprint(items), func(b *testing.B) {
			dir := must(disk.Open(b.TempDir()))
			defer dir.Close()
			s := must(must(NewTemplate(listings(items))).Open(dir, self, noon, 1))
			for n := range 1200 {
				put(b, s, version(n, 1), Copy)
			}
			ok(b, s.Close())
			b.ReportAllocs()
			for b.Loop() {
				open(b, dir)
			}
		})
	}
}

func BenchmarkPutCopyOnFakeDisk(b *testing.B) {
	s, sealed := open(b, newDisk(1)), other.Seal(item.Commit{Name: "x", Version: 1}, noise.Bytes(50_000))
	body := put(b, s, sealed, Copy)
	for b.Loop() {
		ok(b, errors.Join(s.Remove(body.Index, 1), s.Put(body, sealed), beforeServing(s, body.Index)))
	}
}

func BenchmarkGetFromFakeDisk(b *testing.B) {
	s := open(b, newDisk(1))
	body := put(b, s, other.Seal(item.Commit{Name: "x", Version: 1}, noise.Bytes(50_000)), Copy)
	for b.Loop() {
		must(s.Get(body.Index, 1))
	}
}

func TestAKeysLeadingZerosAreWrittenButNotNeeded(t *testing.T) {
	n := 0
	for version(n, 1).Key()>>60 != 0 {
		n++
	}
	folder, sealed := newDisk(1), version(n, 1)
	put(t, open(t, folder), sealed, Pinned)
	name := fileOf(t, folder, sealed)
	if want := fmt.Sprintf("%016x_", uint64(sealed.Key())); !strings.HasPrefix(name, want) {
		t.Fatalf("%s does not start with %s", name, want)
	}
	ok(t, folder.Rename(name, strings.TrimLeft(name, "0")))
	s := open(t, folder)
	b := wantRole(t, s, sealed, Pinned)
	b.Partner++
	ok(t, s.Update(b))
	wantRole(t, open(t, folder), sealed, Pinned)
}

func TestALargePartOfACatalogIsFlushedAtOnce(t *testing.T) {
	d := newDisk(1)
	s := open(t, d)
	pass(s, flushEvery)
	ok(t, s.Sync())
	s.flushes.due = s.clock.now + flushEvery
	for _, l := range listings(manyUnlogged) {
		must(s.Learn(l))
	}
	pass(s, time.Second)
	d.Crash()
	if got := open(t, d).Len(); got != manyUnlogged {
		t.Errorf("%d of %d entries have outlived the crash", got, manyUnlogged)
	}
}
