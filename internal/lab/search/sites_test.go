package search

import (
	"testing"

	"example.com/cairn/internal/testing/longtest"
)

func TestSeedsWithSitesBreakNoPromise(t *testing.T) {
	longtest.Slow(t)
	search := Search{First: 1, Seeds: 20, Sites: true}
	if longtest.Wanted() {
		search.Seeds = 300
	}
	expectNoFailure(t, search)
	expectNoFailure(t, Search{First: 1063, Seeds: 1, Sites: true, Wide: true}) // a base passes on a body that it does not keep
	expectNoFailure(t, Search{First: 2225, Seeds: 1, Sites: true})             // a deleted item is written again
	expectNoFailure(t, Search{First: 2396, Seeds: 1, Sites: true})             // bug 1840
}
