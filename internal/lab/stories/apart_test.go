package stories

import (
	"testing"
	"time"

	"example.com/cairn/internal/lab/scenario"
)

// beginPairApart has a version's only two holders part, each with one device that lacks it.
func beginPairApart(t *testing.T) story {
	sc := crew(2, 30_000)
	addCrew(sc, 1, harbour)
	addCrew(sc, 1, hill)
	s := beginUnder(t, "lru", sc)
	s.walk(harbour, owner)
	s.walk(hill, backup)
	return s
}

// Bug 1443. The survivor cannot tell this from a split.
func TestAVersionWhoseOtherHolderIsLostOutOfReachGetsAnother(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct{ lost, mate int }{"owner": {owner, newcomer}, "backup": {backup, colleague}} {
		t.Run(name, func(t *testing.T) {
			s := beginPairApart(t)
			s.Play(c.lost, scenario.Kill, scenario.Wipe)
			t.Cleanup(s.Close)
			s.Within(3*time.Minute, "the survivor's mate keeps it", func() bool { return s.backupsOn(c.mate) == 1 })
		})
	}
}
