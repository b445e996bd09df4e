package core_test

import (
	"slices"
	"testing"

	"example.com/cairn/internal/core"
	"example.com/cairn/internal/lab/scenario"
	"example.com/cairn/internal/lab/sim"
	"example.com/cairn/internal/lab/simtest"
	"example.com/cairn/internal/model/item"
)

func TestNamesThatLookTheSameAreFoundButNeverMerge(t *testing.T) {
	const typed, fromMac, greek = "maps/M\u00fchle", "maps/Mu\u0308hle", "Οδός/ﬁre"
	s := simtest.Start(t, simtest.Row(3, simtest.Together), sim.Options{Workers: 1})
	node, writer := s.Node(reader), s.Identities[owner].Device
	finds := func(q core.Query, want ...string) {
		t.Helper()
		var got []string
		for _, l := range node.List(s.Clock(reader), q).Items {
			got = append(got, l.Name)
		}
		if !slices.Equal(got, want) {
			t.Errorf("prefix %+q and search %+q find %+q", q.Prefix, q.Contains, got)
		}
	}
	means := func(name, want string) {
		t.Helper()
		if _, got := node.StoredName(writer, name); got != want {
			t.Errorf("%+q means %+q", name, got)
		}
	}
	for _, name := range []string{fromMac, greek, "maps/Mz", typed + "/2"} {
		importVersion(s, reader, owner, item.Commit{Name: name, Version: 1})
	}
	importVersion(s, reader, backup, item.Commit{Name: "other/" + typed, Version: 1})
	means(typed, fromMac)
	means("other/"+fromMac, "other/"+fromMac)
	finds(core.Query{Prefix: "maps/M\u00fc"}, fromMac, typed+"/2")
	finds(core.Query{Prefix: "maps/Mu\u0308"}, fromMac, typed+"/2")
	finds(core.Query{Contains: "M\u00dcHLE  " + writer + " maps"}, fromMac, typed+"/2")
	finds(core.Query{Contains: "ΟΔΌΣ fire"}, greek)
	finds(core.Query{Contains: writer + "/maps/mz"}, "maps/Mz")

	importVersion(s, reader, owner, item.Commit{Name: typed, Version: 2})
	means(typed, typed)
	means(fromMac, fromMac)
	finds(core.Query{Prefix: typed}, fromMac, typed, typed+"/2")
	finds(core.Query{Prefix: typed, AfterOwner: writer, AfterName: fromMac}, typed, typed+"/2")
}

func TestPagesByDistanceGiveEveryItemOnce(t *testing.T) {
	s := simtest.Start(t, simtest.Row(3, simtest.Together), sim.Options{Workers: 1})
	for name, east := range map[string]float64{"a": 90, "b": 30, "c": 0, "d": 30, "e": 30, "f": 200} {
		importVersion(s, reader, owner, item.Commit{Name: name, Version: 1, Place: scenario.Place(east, 0)})
	}
	importVersion(s, reader, owner, item.Commit{Name: "nowhere", Version: 1})
	q, got := core.Query{Near: scenario.Place(0, 0), WithinM: 100, NearestFirst: true, Limit: 1}, ""
	for more := true; more; {
		page := s.Node(reader).List(s.Clock(reader), q)
		last := page.Items[0]
		got, more = got+last.Name, page.More
		q.AfterOwner, q.AfterName, q.AfterM = last.Owner, last.Name, core.Selection{Near: q.Near}.Distance(last.Place)
	}
	if got != "cbdea" {
		t.Errorf("listed %s", got)
	}
}
