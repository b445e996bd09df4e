package search

import (
	"reflect"
	"runtime"
	"strings"
	"testing"
	"time"

	"example.com/cairn/internal/knownbug"
	"example.com/cairn/internal/longtest"
)

func TestSeedsBreakNoPromise(t *testing.T) {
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
	if oneCardTakes := time.Duration(len(p.Items)*p.SyncMs) * time.Millisecond; oneCardTakes > 30*time.Second && strings.Contains(finding, "late-repair") {
		return knownbug.Expect(t, 286, "survives/late-repair")
	}
	if strings.Contains(finding, "set aside take over half of its budget") {
		return knownbug.Expect(t, 270, "converged/unreadable-at-end")
	}
	return t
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
