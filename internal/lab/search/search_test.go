package search

import (
	"reflect"
	"runtime"
	"testing"

	"example.com/cairn/internal/testing/longtest"
)

func TestSeedsBreakNoPromise(t *testing.T) {
	longtest.Slow(t)
	seeds := 20
	if longtest.Wanted() {
		seeds = 2000
	}
	totals := Search{First: 1, Seeds: seeds, Workers: runtime.GOMAXPROCS(0)}.Run(t.Context())
	for _, f := range totals.Failures {
		for _, finding := range f.Findings {
			t.Errorf("cairn lab search --first %d --seeds 1\n%s", f.Seed, finding)
		}
	}
	if totals.Seeds != seeds || totals.Reads == 0 || totals.Writes == 0 {
		t.Errorf("too little was played: %+v", totals)
	}
}

func TestWideSeedsBreakNoPromise(t *testing.T) {
	longtest.Slow(t)
	search := Search{First: 1, Seeds: 10}
	if longtest.Wanted() {
		search.Seeds = 300
	}
	searchWidely(t, search)
}

// These once showed bugs 800 to 802, and may be redrawn.
func TestWideSeedsOfFixedBugs(t *testing.T) {
	longtest.Slow(t)
	searchWidely(t, Search{First: 330, Seeds: 1}, Search{First: 338, Seeds: 1}, Search{First: 352, Seeds: 1}, Search{First: 520, Seeds: 1}, Search{First: 1167, Seeds: 1})
}

// The single seeds once showed bugs 1316 and 1318, and may be redrawn.
func TestChainedSeedsBreakNoPromise(t *testing.T) {
	longtest.Slow(t)
	for first, seeds := range map[uint64]int{1: 20, 54000565: 1, 54001701: 1, 54002303: 1, 54100389: 1, 54200236: 1, 54202176: 1} {
		expectNoFailure(t, Search{First: first, Seeds: seeds, Chain: true})
	}
}

func expectNoFailure(t testing.TB, s Search) {
	s.Workers = runtime.GOMAXPROCS(0)
	for _, f := range s.Run(t.Context()).Failures {
		for _, finding := range f.Findings {
			t.Errorf("%s\n%s", s.Replay(f.Seed), finding)
		}
	}
}

func searchWidely(t testing.TB, searches ...Search) {
	for _, s := range searches {
		s.Wide = true
		expectNoFailure(t, s)
	}
}

func TestASeedReplaysExactly(t *testing.T) {
	for seed := range uint64(3) {
		first, err := NewPlan(seed).Play("")
		if err != nil {
			t.Fatal(err)
		}
		if again, err := NewPlan(seed).Play(""); err != nil || !reflect.DeepEqual(first, again) {
			t.Errorf("seed %d gave\n%+v\nand then\n%+v (%v)", seed, first, again, err)
		}
	}
}

// A change to the node may redraw the seed, so a pass proves no fix.
func TestUndatedRepeatsLeaveRoomForARead(t *testing.T) {
	for _, f := range (Search{First: 721244, Seeds: 1, Workers: 1}).Run(t.Context()).Failures {
		for _, finding := range f.Findings {
			t.Error(finding)
		}
	}
}

// This too may be redrawn.
func TestTheLatestWriteEndsOnTopAfterThreeLostDisksAndWrongClocks(t *testing.T) {
	for _, f := range (Search{First: 8805723, Seeds: 1, Workers: 1}).Run(t.Context()).Failures {
		for _, finding := range f.Findings {
			t.Error(finding)
		}
	}
}

// And these, which once showed bugs 462 to 466.
func TestSeedsOfFixedBugs(t *testing.T) {
	longtest.Slow(t)
	for _, seed := range []uint64{43010544, 44011600, 44010100, 44013344, 44013333, 44018655, 80815152} {
		for _, f := range (Search{First: seed, Seeds: 1, Workers: 1}).Run(t.Context()).Failures {
			for _, finding := range f.Findings {
				t.Errorf("seed %d: %s", seed, finding)
			}
		}
	}
}

func TestSeedsOfShiftsBreakNoPromise(t *testing.T) {
	longtest.Slow(t)
	search := Search{First: 1, Seeds: 10, Shift: true}
	if longtest.Wanted() {
		search.Seeds = 100
	}
	searchWidely(t, search)
}

func TestSeedsOfShiftsThatGetAStreamBreakNoPromise(t *testing.T) {
	longtest.Slow(t)
	search := Search{First: 1, Seeds: 1, Stream: true}
	if longtest.Wanted() {
		search.Seeds = 12
	}
	searchWidely(t, search)
}

func TestSeedsOverAMeshBreakNoPromise(t *testing.T) {
	longtest.Slow(t)
	search := Search{First: 1, Seeds: 10, Mesh: true}
	if longtest.Wanted() {
		search.Seeds = 50
	}
	searchWidely(t, search)
}

func TestSeedsOfHoldersBreakNoPromise(t *testing.T) {
	longtest.Slow(t)
	search := Search{First: 1, Seeds: 10, Holders: true}
	if longtest.Wanted() {
		search.Seeds = 100
	}
	searchWidely(t, search)
}

func TestSeedsWithAppendsAndPackedBodiesBreakNoPromise(t *testing.T) {
	longtest.Slow(t)
	searchWidely(t, Search{First: 1, Seeds: 10, Wide: true, Growth: true})
}
