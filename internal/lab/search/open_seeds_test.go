package search

import (
	"fmt"
	"testing"

	"example.com/cairn/internal/testing/knownbug"
	"example.com/cairn/internal/testing/longtest"
)

// A change to the node may redraw these, so a pass proves no fix.
func TestSeedsOfOpenBugs(t *testing.T) {
	longtest.Slow(t)
	for _, c := range []struct {
		Search
		seed uint64
		bug  int
		rule string
	}{
		{Search{Order: true}, 94001064, 1631, "survives/needless-conflict"},
		{Search{Order: true}, 94001468, 1631, "(survives/needless-conflict|converged/not-erased)"},
		{Search{Order: true}, 94001301, 1631, "converged/not-erased"},
		{Search{Order: true}, 1595, 1631, "survives/needless-conflict"},
		{Search{Order: true}, 69017769, 1394, "survives/latest-not-on-top"},
		{Search{Order: true}, 70010705, 1394, "survives/latest-not-on-top"},
		{Search{Order: true}, 70004809, 1048, "converged/unreadable-at-end .*: answered no-room"},
		{Search{Order: true}, 70013470, 1048, "converged/unreadable-at-end .*: answered no-room"},
		{Search{Wide: true, Holders: true}, 74200341, 1506, "survives/unsafe-handover"},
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
