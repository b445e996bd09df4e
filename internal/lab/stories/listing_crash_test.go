package stories

import (
	"testing"
	"time"

	"example.com/cairn/internal/core"
	"example.com/cairn/internal/lab/scenario"
)

// News is not synced as it comes, so a power cut can take back what was only listed.
func TestAfterAPowerCutAListingHasWhatWasReadAndSaysThatItMayLackTheRest(t *testing.T) {
	t.Parallel()
	const read, onlyListed, rounds = 0, 1, 20
	wentBack := 0
	for round := range uint64(rounds) {
		sc, after := crew(4, 3000, 3000), time.Duration(round)*time.Second/2
		sc.Seed = seed*rounds + round
		s := begin(t, sc)
		list := func() (versions [2]uint64, behind bool) {
			for number := range versions {
				page := s.Node(colleague).List(s.Clock(colleague), core.Query{Prefix: s.Items[number].Name})
				versions[number], behind = uint64(page.Items[0].Version), page.Behind()
			}
			return versions, behind
		}
		edit := s.Save(owner, read)
		s.awaitNews(10*time.Second, colleague, edit)
		s.expectToRead(edit, colleague)
		s.RunFor(after)
		s.awaitNews(10*time.Second, colleague, s.Save(owner, onlyListed))
		before, _ := list()
		s.Play(colleague, scenario.Kill, scenario.Start)
		if now, _ := list(); now != before {
			wentBack++
		}
		s.Within(10*time.Second, "the listing is no longer behind", func() bool {
			now, behind := list()
			if now[read] != before[read] || now != before && !behind {
				t.Fatalf("%v after the read, %v became %v, with behind %v", after, before, now, behind)
			}
			return !behind
		})
		s.End()
	}
	if wentBack == 0 {
		t.Error("no power cut took any news back, so nothing was tested")
	}
}
