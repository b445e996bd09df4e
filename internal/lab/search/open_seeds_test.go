package search

import (
	"fmt"
	"testing"

	"example.com/cairn/internal/knownbug"
	"example.com/cairn/internal/longtest"
)

// A change to the node may redraw these, so a pass proves no fix.
func TestSeedsOfOpenBugs(t *testing.T) {
	longtest.Slow(t)
	chain, order := Search{Chain: true}, Search{Order: true}
	for _, c := range []struct {
		Search
		seed uint64
		bug  int
		rule string
	}{
		{chain, 54402820, 1411, "converged/unreadable-at-end"},
		{chain, 54406194, 1411, "converged/unreadable-at-end"},
		{chain, 54405092, 1133, "converged/not-erased"},
		{chain, 54409125, 1411, "survives/needless-conflict"},
		{order, 65004572, 1411, "never-backwards/level-too-soon"},
		{order, 65007288, 1411, "never-backwards/level-too-soon"},
		{order, 65012572, 1411, "never-backwards/level-too-soon"},
	} {
		t.Run(fmt.Sprint(c.seed), func(t *testing.T) {
			judge := knownbug.Expect(t, c.bug, "^"+c.rule+" ")
			c.First, c.Seeds, c.Workers = c.seed, 1, 1
			for _, f := range c.Run(t.Context()).Failures {
				for _, finding := range f.Findings {
					judge.Errorf("%s", finding)
				}
			}
		})
	}
}
