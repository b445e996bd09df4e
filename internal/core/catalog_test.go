package core_test

import (
	"cmp"
	"slices"
	"strings"
	"testing"
	"time"

	"pgregory.net/rapid"

	"example.com/cairn/internal/core"
	"example.com/cairn/internal/lab/mobility"
	"example.com/cairn/internal/lab/record"
	"example.com/cairn/internal/lab/scenario"
	"example.com/cairn/internal/lab/sim"
	"example.com/cairn/internal/lab/simtest"
	"example.com/cairn/internal/model/item"
)

func fullNames(items []core.Listed) (names []string) {
	for _, l := range items {
		names = append(names, l.Owner+"/"+l.Name)
	}
	return names
}

// importVersion gives a device a version that another has signed.
func importVersion(s simtest.Script, device, signer int, c item.Commit) {
	s.T.Helper()
	if _, err := s.Node(device).Import(s.Clock(device), s.Identities[signer].Seal(c, nil).Bytes, 0); err != nil {
		s.T.Fatal(err)
	}
}

func TestPagesAddUpToTheSortedCatalog(t *testing.T) {
	text := func(least int) *rapid.Generator[string] {
		return rapid.StringOfN(rapid.RuneFrom([]rune("aAb/é")), least, 3, -1)
	}
	rapid.Check(t, func(rt *rapid.T) {
		s := simtest.Start(t, simtest.Row(3, simtest.Together), sim.Options{Workers: 1})
		node, known := s.Node(reader), map[[2]string]core.Listed{}
		for version := range item.Version(rapid.IntRange(0, 15).Draw(rt, "versions")) {
			signer := rapid.IntRange(owner, backup).Draw(rt, "owner")
			c := item.Commit{Name: text(1).Draw(rt, "name"), Version: version + 1, Deleted: rapid.IntRange(0, 3).Draw(rt, "deleted") == 3}
			importVersion(s, reader, signer, c)
			l := core.Listed{Owner: s.Identities[signer].Device, Name: c.Name, Deleted: c.Deleted}
			if known[[2]string{l.Owner, l.Name}] = l; version%4 == 0 {
				node.List(s.Clock(reader), core.Query{}) // later names must be merged into the index
			}
		}
		q := core.Query{
			Prefix:      rapid.SampledFrom([]string{"", "", "a", "é", "a/"}).Draw(rt, "prefix"),
			Contains:    rapid.SampledFrom([]string{"", "", "A", "b/"}).Draw(rt, "contains"),
			Owner:       rapid.SampledFrom([]string{"", s.Identities[owner].Device}).Draw(rt, "only owner"),
			WithDeleted: rapid.Bool().Draw(rt, "with deleted"), Limit: rapid.IntRange(1, 5).Draw(rt, "limit"),
		}
		var want, got []core.Listed
		for _, l := range known {
			if strings.HasPrefix(l.Name, q.Prefix) && strings.Contains(strings.ToLower(l.Owner+" "+l.Name), strings.ToLower(q.Contains)) &&
				cmp.Or(q.Owner, l.Owner) == l.Owner && (q.WithDeleted || !l.Deleted) {
				want = append(want, l)
			}
		}
		slices.SortFunc(want, func(a, b core.Listed) int { return cmp.Or(cmp.Compare(a.Name, b.Name), cmp.Compare(a.Owner, b.Owner)) })
		for {
			page := node.List(s.Clock(reader), q)
			if got = append(got, page.Items...); len(page.Items) > q.Limit || page.More != (len(got) < len(want)) {
				rt.Fatalf("after %d of %d items, a page of %d has More %v", len(got), len(want), len(page.Items), page.More)
			}
			if !page.More {
				break
			}
			q.AfterName, q.AfterOwner = got[len(got)-1].Name, got[len(got)-1].Owner
		}
		if !slices.Equal(fullNames(got), fullNames(want)) {
			rt.Fatalf("listed %q, want %q", fullNames(got), fullNames(want))
		}
	})
}

func TestListingsSayWhatIsHereAndNearby(t *testing.T) {
	sc := simtest.Row(3, simtest.Hop, 100, 200, 300)
	sc.Items[0].At, sc.Items[0].Placed = mobility.Point{X: 90}, true
	sc.Items[1].At, sc.Items[1].Placed = mobility.Point{X: 110}, true
	s := simtest.BeginOnDemand(t, sc)
	list := func(device int, q core.Query) []core.Listed { return s.Node(device).List(s.Clock(device), q).Items }

	if near := list(reader, core.Query{Near: scenario.Place(0, 0), WithinM: 100}); len(near) != 1 || near[0].Bytes != 100 {
		t.Errorf("within 100 m: %+v", near)
	}
	version := item.Version(s.Get(reader, 2).Version)
	if held := list(reader, core.Query{HeldOnly: true}); len(held) != 1 || held[0].Held != version || held[0].Backup {
		t.Errorf("held by a reader: %+v", held)
	}
	if used, copies := s.Node(backup).Copies(s.Clock(backup)); len(copies) != 3 || !copies[0].Backup || used < 600 {
		t.Errorf("the backups take %d bytes: %+v", used, copies)
	}
	if used, copies := s.Node(owner).Copies(s.Clock(owner)); len(copies) != 3 || copies[0].Backup || used > 0 {
		t.Errorf("its own items take %d bytes of the owner's budget: %+v", used, copies)
	}
}

func TestChangesFollowAListingWithNoGap(t *testing.T) {
	sc := simtest.Row(3, simtest.Together, 100, 100, 100)
	sc.Items[1].Exists, sc.Items[2].Name = false, "maps/quay"
	s := simtest.Begin(t, sc)
	changes := func(since core.Cursor, limit int) ([]core.Listed, []core.Cursor, core.Cursor, bool) {
		return s.Node(reader).Changes(s.Clock(reader), since, "hazards/", "", limit)
	}
	listed := s.Node(reader).List(s.Clock(reader), core.Query{}).Cursor
	created := s.Save(owner, 1)
	s.RunFor(5 * time.Second)
	s.Save(owner, 2)
	s.Expect(s.Delete(owner, owner, 0), record.Saved)
	s.RunFor(5 * time.Second)

	first, each, next, ok := changes(listed, 1)
	if !ok || len(first) != 1 || uint64(first[0].Version) != created.Version || each[0] != next {
		t.Fatalf("first: %v %+v", ok, first)
	}
	rest, _, next, ok := changes(next, 0)
	if !ok || len(rest) != 1 || !rest[0].Deleted {
		t.Fatalf("then: %v %+v", ok, rest)
	}
	if none, _, same, ok := changes(next, 0); !ok || len(none) > 0 || same != next {
		t.Errorf("at the end: %v %+v", ok, none)
	}
	restart(s, reader)
	for _, foreign := range []core.Cursor{{}, listed, s.Node(owner).List(s.Clock(owner), core.Query{}).Cursor} {
		if _, _, present, ok := changes(foreign, 0); ok || present.Session == 0 {
			t.Errorf("cursor %+v was taken, or reset to %+v", foreign, present)
		}
	}
}

func TestACursorThatIsTooOldIsReset(t *testing.T) {
	s := simtest.Start(t, simtest.Row(2, simtest.Together), sim.Options{})
	node := s.Node(backup)
	since := node.List(s.Clock(backup), core.Query{}).Cursor
	for version := range item.Version(5000) {
		importVersion(s, backup, owner, item.Commit{Name: "note", Version: version + 1})
	}
	if changes, _, next, ok := node.Changes(s.Clock(backup), since, "", "", 0); ok || next.Count != 5000 {
		t.Errorf("%d of 5000 changes were given as all, up to %+v", len(changes), next)
	}
}

func TestAnExportCarriesAVersionAcrossASplit(t *testing.T) {
	s := simtest.BeginOnDemand(t, simtest.Row(4, simtest.Together, 5000))
	s.Place(reader, simtest.Away)
	s.Place(other, simtest.Away.Add(mobility.Point{X: 10}))
	export := func(device int) (*item.Sealed, time.Duration, bool) {
		return s.Node(device).Export(s.Clock(device), s.Owner(0), s.Items[0].Name)
	}
	if _, _, ok := export(reader); ok {
		t.Fatal("a device exported what it does not hold")
	}
	old, _, _ := export(owner)
	saved := s.Save(owner, 0)
	s.RunFor(time.Minute)
	current, age, _ := export(backup)
	forged := slices.Clone(current.Bytes)
	forged[len(forged)-1]++

	for _, step := range []struct {
		what           string
		sealed         []byte
		fresh, refused bool
	}{
		{"a changed body", forged, false, true},
		{"half a version", current.Bytes[:100], false, true},
		{"the current version", current.Bytes, true, false},
		{"the same again", current.Bytes, false, false},
		{"an older version", old.Bytes, false, false},
	} {
		if fresh, err := s.Node(reader).Import(s.Clock(reader), step.sealed, age); fresh != step.fresh || (err != nil) != step.refused {
			t.Errorf("%s: fresh %v, error %v", step.what, fresh, err)
		}
	}
	s.RunFor(10 * time.Second)
	if got := s.Get(other, 0); got.Digest != saved.Digest {
		t.Errorf("the importer's neighbour read version %d, want %d", got.Version, saved.Version)
	}
	s.End()
}
