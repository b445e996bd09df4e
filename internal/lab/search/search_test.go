package search

import (
	"fmt"
	"reflect"
	"runtime"
	"slices"
	"testing"

	"example.com/cairn/internal/knownbug"
	"example.com/cairn/internal/longtest"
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
			judge(t, NewPlan(f.Seed), finding).Errorf("cairn lab search --first %d --seeds 1\n%s", f.Seed, finding)
		}
	}
	if totals.Seeds != seeds || totals.Reads == 0 || totals.Writes == 0 {
		t.Errorf("too little was played: %+v", totals)
	}
}

// judge lets the symptoms of open bugs pass.
func judge(t *testing.T, p *Plan, finding string) testing.TB {
	if waitedForACard(p, finding) {
		return knownbug.Expect(t, 286, "survives/late-repair")
	}
	return t
}

// waitedForACard reports whether a late repair was made, and no later than one slow card explains.
func waitedForACard(p *Plan, finding string) bool {
	var due, made float64
	var device, item int
	_, err := fmt.Sscanf(finding, "survives/late-repair at %f s, device %d, item %d: was until %f s", &due, &device, &item, &made)
	oneCardTakes := float64(len(p.Items)*p.SyncMs) / 1000
	return err == nil && oneCardTakes > 30 && made <= due+oneCardTakes && made < p.Duration().Seconds()
}

func TestASlowCardExplainsOnlySoMuch(t *testing.T) {
	p := NewPlan(1)
	p.Items = slices.Repeat(p.Items[:1], 160)
	end := p.Duration().Seconds()
	for _, c := range []struct {
		syncMs    int
		due, made float64
		want      bool
	}{{250, 10, 45, true}, {250, 10, 55, false}, {250, end - 10, end, false}, {100, 10, 11, false}} {
		p.SyncMs = c.syncMs
		finding := fmt.Sprintf("survives/late-repair at %.3f s, device 1, item 7: was until %.3f s the only holder", c.due, c.made)
		if waitedForACard(p, finding) != c.want {
			t.Errorf("%+v is misjudged", c)
		}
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
