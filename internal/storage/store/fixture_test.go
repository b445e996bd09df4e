package store

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"strings"
	"sync"
	"testing"
	"time"

	"example.com/cairn/internal/model/identity"
	"example.com/cairn/internal/model/item"
	"example.com/cairn/internal/storage/disk"
	"example.com/cairn/internal/storage/disk/fake"
	"example.com/cairn/internal/testing/noise"
)

var (
	noon     = time.Date(2030, 1, 1, 12, 0, 0, 0, time.UTC)
	incident = must(identity.NewIncident("flood", rand.NewChaCha8([32]byte{1})))
	self     = must(incident.Enroll("self", rand.NewChaCha8([32]byte{2})))
	other    = must(incident.Enroll("other", rand.NewChaCha8([32]byte{3})))
	sealings sync.Map
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func ok(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// version returns version v of the other device's item number n.
func version(n int, v item.Version) *item.Sealed {
	id := versionID{item.Key(n), v}
	s, known := sealings.Load(id)
	if !known {
		c := item.Commit{Name: fmt.Sprintf("../map/%d", n), Type: "text/plain", Version: v, Place: item.PlaceAt(-1, float64(n))}
		s = other.Seal(c, append(noise.Bytes(598), byte(n), byte(v)))
		sealings.Store(id, s)
	}
	return s.(*item.Sealed)
}

func deletion(n int, v item.Version) *item.Sealed {
	return other.Seal(item.Commit{Name: version(n, 1).Name, Version: v, Deleted: true}, nil)
}

func newDisk(seed uint64) *fake.Disk { return fake.NewPool().NewDisk(seed) }

func open(t testing.TB, folder disk.FS) *Store {
	t.Helper()
	s, err := Open(folder, self, noon, 7)
	ok(t, err)
	return s
}

// onBothDisks runs a test on a real folder and on a fake one.
func onBothDisks(t *testing.T, test func(*testing.T, disk.FS)) {
	t.Run("fake", func(t *testing.T) { test(t, newDisk(1)) })
	t.Run("real", func(t *testing.T) {
		dir, err := disk.Open(t.TempDir())
		ok(t, err)
		defer dir.Close()
		test(t, dir)
	})
}

// learnFor tells the catalog what its caller would before putting a body in this role.
func learnFor(s *Store, sealed *item.Sealed, role Role) Index {
	l := ListingOf(sealed, -time.Minute)
	if role == Pending {
		l = Listing{Owner: sealed.Owner, Name: sealed.Name}
	}
	return must(s.Learn(l))
}

func put(t testing.TB, s *Store, sealed *item.Sealed, role Role) Body {
	t.Helper()
	i := learnFor(s, sealed, role)
	ok(t, s.Put(Body{Index: i, Version: sealed.Version, Role: role, Partner: 9, PartnerDisk: 8, Since: 7}, sealed))
	b, _ := s.Body(i, sealed.Version)
	return b
}

func fileOf(t testing.TB, folder disk.FS, sealed *item.Sealed) string {
	t.Helper()
	for _, file := range must(BodyFiles(folder)) {
		if file.Key == sealed.Key() && file.Version == sealed.Version {
			return file.Name
		}
	}
	t.Fatalf("version %d of %s has no file", sealed.Version, sealed.Name)
	return ""
}

func flipByte(t testing.TB, folder disk.FS, name string, at int) {
	t.Helper()
	data := bytes.Clone(must(folder.ReadFile(name)))
	data[at] ^= 0xff
	ok(t, folder.WriteFile(name, data))
}

func wantProblem(t testing.TB, s *Store, words string) {
	t.Helper()
	if all := strings.Join(s.Problems(), "\n"); !strings.Contains(all, words) {
		t.Errorf("no problem says %q: %q", words, all)
	}
}

// wantRole checks that a version is held in a role, with the right bytes.
func wantRole(t testing.TB, s *Store, sealed *item.Sealed, role Role) Body {
	t.Helper()
	i, known := s.Find(sealed.Key())
	b, held := s.Body(i, sealed.Version)
	if !known || !held || b.Role != role {
		t.Fatalf("version %d of %s: held %v as %s, want %s", sealed.Version, sealed.Name, known && held, b.Role, role)
	}
	if got, err := s.Get(i, sealed.Version); err != nil || !bytes.Equal(got.Bytes, sealed.Bytes) {
		t.Fatalf("version %d of %s does not read back: %v", sealed.Version, sealed.Name, err)
	}
	return b
}

func beforeServing(s *Store, i Index) error {
	_, err := s.Flushed(s.BeforeServing(i))
	return err
}

func rewriteLog(s *Store) error {
	s.compactDue = true
	return s.catchUp()
}
