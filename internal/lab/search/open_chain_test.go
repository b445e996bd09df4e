package search

import (
	"fmt"
	"testing"

	"example.com/cairn/internal/knownbug"
	"example.com/cairn/internal/longtest"
)

// A change to the node may redraw these, so a pass proves no fix.
func TestChainedSeedsOfOpenBugs(t *testing.T) {
	longtest.Slow(t)
	for _, c := range []struct {
		seed uint64
		bug  int
		rule string
	}{
		{54202008, 1133, "converged/not-erased"},
	} {
		t.Run(fmt.Sprint(c.seed), func(t *testing.T) {
			judge := knownbug.Expect(t, c.bug, "^"+c.rule+" ")
			for _, f := range (Search{First: c.seed, Seeds: 1, Workers: 1, Chain: true}).Run(t.Context()).Failures {
				for _, finding := range f.Findings {
					judge.Errorf("%s", finding)
				}
			}
		})
	}
}
