package search

import (
	"runtime"
	"testing"

	"example.com/cairn/internal/testing/longtest"
)

func TestSeedsOfOrderBreakNoPromise(t *testing.T) {
	longtest.Slow(t)
	s := Search{First: 1, Seeds: 20, Order: true, Workers: runtime.GOMAXPROCS(0)}
	if longtest.Wanted() {
		s.Seeds = 200
	}
	for _, f := range s.Run(t.Context()).Failures {
		for _, finding := range f.Findings {
			t.Errorf("%s\n%s", s.Replay(f.Seed), finding)
		}
	}
}
