package store

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"example.com/cairn/internal/model/item"
	"example.com/cairn/internal/storage/disk/fake"
)

func manyListings(count int) []Listing {
	all := make([]Listing, count)
	for n := range all {
		all[n] = Listing{Owner: "other", Name: fmt.Sprintf("../map/%d", n), Type: "text/plain", Place: item.PlaceAt(1, 2), Version: 1, Size: 100}
	}
	return all
}

// changeAtRandom edits, moves, redates, deletes or adds an item.
func changeAtRandom(s *Store, random *rand.Rand) {
	i := Index(random.IntN(s.Len()))
	next := s.Entry(i).Version + 1
	switch random.IntN(20) {
	case 0:
		must(s.Learn(ListingOf(other.Seal(item.Commit{Name: s.Name(i), Version: next, Deleted: true}, nil), 0)))
	case 1:
		must(s.Learn(Listing{Owner: "other", Name: s.Name(i), Type: "text/csv", Place: item.PlaceAt(2, random.Float64()), Version: next}))
	case 2:
		must(s.Learn(Listing{Owner: "other", Name: fmt.Sprint("new/", s.Len()), Version: 1}))
	case 3:
		s.SetGuess(i, Guess(1+random.IntN(1000)))
	default:
		s.Raise(i, next, item.Hallmark(random.IntN(1000)), 200, time.Duration(random.IntN(1e9)))
		s.NotePacked(i, random.IntN(200))
	}
}

func wantSameCatalog(t *testing.T, got, want *Store) {
	t.Helper()
	plain := func(s *Store, i Index) Entry {
		e := *s.Entry(i)
		e.state, e.nameAt, e.kind, e.measure = 0, 0, 0, 0
		return e
	}
	if got.Len() != want.Len() || got.items() != want.items() || got.Sum(other.DeviceID) != want.Sum(other.DeviceID) {
		t.Fatalf("%d entries and %d items, want %d and %d, with the same sum", got.Len(), got.items(), want.Len(), want.items())
	}
	for i := range Index(want.Len()) {
		j, known := got.Find(want.Entry(i).Key)
		if !known || plain(got, j) != plain(want, i) || got.measuredAt(j) != want.measuredAt(i) || got.Name(j) != want.Name(i) || got.LabelCheck(j) != want.LabelCheck(i) || !bytes.Equal(got.Proof(j), want.Proof(i)) {
			t.Fatalf("%s is %+v, want %+v", want.Name(i), plain(got, j), plain(want, i))
		}
	}
}

func TestALargeLogIsRewrittenInPartsWhileItChanges(t *testing.T) {
	template := must(NewTemplate(manyListings(3*partEntries + 10)))
	for crashAfter := 1; crashAfter <= 9; crashAfter += 2 {
		d, random := newDisk(uint64(crashAfter)), rand.New(rand.NewPCG(1, uint64(crashAfter)))
		s := must(template.Open(d, self, noon, 1))
		s.Drive(true)
		runBatch := func() {
			b, before := s.Work(), d.BytesWritten()
			b.Run(d)
			if s.Finish(b); d.BytesWritten()-before > 100*partEntries {
				t.Fatalf("one batch wrote %d bytes", d.BytesWritten()-before)
			}
		}
		s.Redate(func(Index) bool { return true }, time.Hour, 5)
		s.compactDue = true
		for range crashAfter {
			for range 200 {
				changeAtRandom(s, random)
			}
			for ticket := s.Flush(); !must(s.Flushed(ticket)); {
				runBatch()
			}
		}
		if finished := !s.compactDue; finished != (crashAfter > 3) {
			t.Errorf("after %d flushes, the rewrite has finished: %v", crashAfter, finished)
		}
		d.Crash()
		wantSameCatalog(t, open(t, d), s)
	}
}

func TestARewriteThatFindsTheDiskFullLosesNothing(t *testing.T) {
	d := newDisk(1)
	s := must(must(NewTemplate(manyListings(3*partEntries))).Open(d, self, noon, 1))
	s.Drive(true)
	s.compactDue = true
	for b := s.Work(); b != nil; b = s.Work() {
		b.Run(d)
		s.Finish(b)
		d.SetFull(true)
	}
	if _, err := d.ReadFile(nextLogName); err == nil {
		t.Error("the draft still takes room")
	}
	d.SetFull(false)
	s.Drive(false)
	ok(t, rewriteLog(s))
	d.Crash()
	wantSameCatalog(t, open(t, d), s)
}

func TestStoresThatShareATemplateChangeOnlyThemselves(t *testing.T) {
	template, pool := must(NewTemplate(manyListings(300))), fake.NewPool()
	untouched := pool.NewDisk(0)
	bystander := must(template.Open(untouched, self, noon, 1))
	for seed := range uint64(3) {
		d, random := pool.NewDisk(seed), rand.New(rand.NewPCG(2, seed))
		s := must(template.Open(d, self, noon, 1))
		if s.Entry(7) != bystander.Entry(7) {
			t.Fatal("an unchanged entry is not shared")
		}
		put(t, s, version(7, 1), Copy)
		for range 400 {
			changeAtRandom(s, random)
		}
		ok(t, s.Close())
		wantSameCatalog(t, must(template.Reopen(d, self, noon, 1)), open(t, d))
	}
	wantSameCatalog(t, bystander, open(t, untouched))
}

func TestAnEditIsNotTakenWithoutTheTypeThatDamageTook(t *testing.T) {
	d := newDisk(1)
	s, l := open(t, d), manyListings(1)[0]
	must(s.Learn(l))
	ok(t, s.Sync())
	l.Version, l.Type = 2, "text/csv"
	i := must(s.Learn(l))
	ok(t, s.Sync())
	retyped := s.log.bytes - 1
	s.Raise(i, 3, 0, 100, 0)
	ok(t, s.Sync())
	flipByte(t, d, logName, retyped)
	if s = open(t, d); s.Entry(i).Version != 1 {
		t.Errorf("version %d is listed as %s", s.Entry(i).Version, s.Type(i))
	}
}
