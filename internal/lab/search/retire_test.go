package search

import (
	"strings"
	"testing"

	"example.com/cairn/internal/testing/longtest"
)

func TestSeedsWithRetirementsBreakNoPromise(t *testing.T) {
	longtest.Slow(t)
	if totals := (Search{First: 1, Seeds: 3, Retire: true, Workers: 1}).Run(t.Context()); totals.Retired == 0 {
		t.Error("nothing was retired")
	}
	expectNoFailure(t, Search{First: 1, Seeds: 12, Retire: true})
	expectNoFailure(t, Search{First: 1, Seeds: 6, Retire: true, Holders: true})
	expectNoFailure(t, Search{First: 1088, Seeds: 1, Retire: true})               // an owner's old disk
	expectNoFailure(t, Search{First: 1177, Seeds: 1, Retire: true})               // a displaced version that the bases had not heard of
	expectNoFailure(t, Search{First: 4122, Seeds: 1, Retire: true, Order: true})  // a recall crosses a link before its order
	expectNoFailure(t, Search{First: 6031, Seeds: 1, Retire: true, Sites: true})  // a recall uses up no promise to a site
	expectNoFailure(t, Search{First: 22011, Seeds: 1, Retire: true, Sites: true}) // a mate withholds a body at the first ask
	expectNoFailure(t, Search{First: 31167, Seeds: 1, Retire: true, Sites: true}) // a base lacks a body that has been recalled
	expectNoFailure(t, Search{First: 32470, Seeds: 1, Retire: true})              // a repair comes as a delta over a torn body
	expectNoFailure(t, Search{First: 32766, Seeds: 1, Retire: true, Sites: true}) // a rival order makes a base whole
}

// These plans are so large that each answers only for the rule which it once broke.
func TestSeedsOfBugsOfTheBasesKeepTheirRules(t *testing.T) {
	longtest.Slow(t)
	for rule, s := range map[string]Search{
		"order-not-obeyed": {First: 8120},                  // bug 3006: an old disk has its own deletion
		"on-one-base":      {First: 750157, Holders: true}, // bug 3343
	} {
		s.Seeds, s.Workers, s.Retire, s.Order, s.Sites = 1, 1, true, true, true
		for _, f := range s.Run(t.Context()).Failures {
			for _, finding := range f.Findings {
				if strings.Contains(finding, rule) {
					t.Errorf("%s\n%s", s.Replay(f.Seed), finding)
				}
			}
		}
	}
}
