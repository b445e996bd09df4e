package stories

import (
	"strings"
	"testing"
	"time"

	"example.com/cairn/internal/core"
	"example.com/cairn/internal/lab/scenario"
	"example.com/cairn/internal/lab/simtest"
)

// awaitRecall asks as the API does.
func (s story) awaitRecall(ask func() core.Recall) (recall core.Recall) {
	s.T.Helper()
	s.Within(10*time.Second, "a base has answered", func() bool { recall = ask(); return recall != core.RecallAsking })
	return recall
}

// Bug 3007.
func TestARetiredItemIsFoundByTheSameSpellingsAsBefore(t *testing.T) {
	t.Parallel()
	const composed, apart, reader, namesake = "caf\u00e9", "cafe\u0301", 2, 2
	sc := crewAndBases(simtest.Together, notes(3, 500)...)
	sc.Items[0].Name, sc.Items[1].Name = "one/"+composed, "two/"+composed
	sc.Items[namesake].Name, sc.Items[namesake].Exists = "two/"+apart, false
	s := beginWithBases(t, sc)
	s.RunFor(time.Minute)
	s.retire(core.Retiring{}, 2)
	s.awaitDropped(0, reader)
	s.awaitNews(10*time.Second, reader, s.Save(owner, namesake))
	find := func(name string) string {
		if s.awaitRecall(func() core.Recall { return s.Node(reader).RecallSpellings(s.Clock(reader), s.Owner(0), name) }) == core.RecallDone {
			_, name = s.Node(reader).StoredName(s.Owner(0), name)
		}
		return name
	}
	s.Play(crewVan, scenario.Unlink)
	if s.RunFor(time.Minute); find("two/"+composed) != "two/"+composed {
		t.Error("with no base in reach, an exact name finds another item")
	}
	s.Play(crewVan, scenario.Relink)
	s.RunFor(time.Minute)
	for asked, want := range [][2]string{{"two/" + composed, "two/" + composed}, {"one/" + apart, "one/" + composed}} {
		if got := find(want[0]); got != want[1] {
			t.Errorf("name %d finds %+q", asked, got)
		}
	}
	s.End()
}

// Bug 3008.
func TestARetiredPackageKeepsItsMarkAndIsFoundByItsHash(t *testing.T) {
	t.Parallel()
	const reader = 2
	sc, mark := crewAndBases(simtest.Together, notes(2, 500)...), "tak-packages/"+strings.Repeat("a7", 32)
	sc.Items[0].Name, sc.Items[1].Name = mark, mark+"/victim.zip"
	s := beginWithBases(t, sc)
	s.retire(core.Retiring{}, 1)
	s.awaitDropped(1, reader)
	s.awaitRecall(func() core.Recall { return s.Node(reader).RecallPackage(s.Clock(reader), mark) })
	if got := s.Node(reader).List(s.Clock(reader), core.Query{Prefix: mark}).Items; len(got) != 2 {
		t.Errorf("it lists %+v", got)
	}
	s.End()
}
