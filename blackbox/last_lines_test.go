package blackbox

import (
	"fmt"
	"strings"
	"sync"
	"testing"
)

// lastLines sum up the failed runs at the very end, since their verdicts are long and a log is often cut to its tail.
var lastLines struct {
	sync.Mutex
	text strings.Builder
}

func TestMain(m *testing.M) {
	m.Run()
	fmt.Print(lastLines.text.String())
}

func sayLast(t testing.TB, lines ...string) {
	lastLines.Lock()
	defer lastLines.Unlock()
	for _, line := range lines {
		fmt.Fprintf(&lastLines.text, "%s: %s\n", t.Name(), line)
	}
}

// breaches names each broken rule with one case, and says whether the machine stalled.
func breaches(r *Record, v Verdict) (lines []string) {
	for _, rule := range v.Broken() {
		lines = append(lines, fmt.Sprintf("%s broke in %d of %d cases, such as: %s", rule, len(v[rule].Broken), v[rule].Cases, v[rule].Broken[0]))
	}
	slowest, lives := Exchange{}, newWorld(r).lives
	for _, x := range r.Exchanges {
		if x.Kind == kindCopies && x.Status != noAnswer && x.End-x.Sent > slowest.End-slowest.Sent && !overlaps(lives[x.Device].paused, span{x.Sent, x.End}) {
			slowest = *x
		}
	}
	return append(lines, fmt.Sprintf("the slowest poll of a running device was %v, and the lab was behind by %v s", &slowest, r.LabBehindS))
}

func TestTheLastLinesNameEachBrokenRuleWithACase(t *testing.T) {
	s := newSample()
	refusal := s.doubt(150, ada, forked)
	refusal.OlderOK, refusal.Detail = true, "The disk is slow."
	s.named["backup"].End += 3 * second
	lines := breaches(&s.Record, s.check())
	if len(lines) != 2 || !strings.HasPrefix(lines[0], "needless-doubt broke in 1 of") || !strings.Contains(lines[0], refusal.Detail) || !strings.Contains(lines[1], "[12000..15100 ms]") {
		t.Errorf("they are:\n%s", strings.Join(lines, "\n"))
	}
}
