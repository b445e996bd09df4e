package check

import (
	"strings"
	"testing"

	"example.com/cairn/internal/lab/record"
)

func TestAFrequentRuleBuriesNoOther(t *testing.T) {
	r := newScript().check()
	for n := range 15 {
		r.Add(Finding{Promise: Converged, Rule: notErased.name, At: record.Ms(n)})
	}
	r.Add(Finding{Promise: Converged, Rule: stillServing.name, At: 99_000})
	for _, want := range []string{"violations: 16, converged/not-erased 15, converged/still-serving 1\n", "still-serving at 99.000 s", "and 13 more"} {
		if verdict := r.Verdict(3); !strings.Contains(verdict, want) {
			t.Errorf("no %q in\n%s", want, verdict)
		}
	}
}
