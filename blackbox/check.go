package blackbox

import (
	"fmt"
	"maps"
	"net/http"
	"slices"
	"strings"
)

// Verdict is the outcome of every rule, by name. README.md says what each rule holds.
type Verdict map[string]*Outcome

// Outcome tells how often a rule applied, and the evidence of each breach.
type Outcome struct {
	Cases           int
	Broken, Excused []string
	Longest         Millis // of a rule with a time limit, the case that came closest to it or went furthest over
	LongestCase     string
	Shares          []string // of a rule with a floor, what each class reached
}

type checker struct {
	*Record
	*world
	stories  []*story
	polls    [][]*Exchange // by device
	catalogs []*Exchange   // the audit's
	verdict  Verdict
}

// Check holds a record, with its exchanges in order of sending, against every promise.
func Check(r *Record) Verdict {
	c := &checker{Record: r, world: newWorld(r), verdict: Verdict{}}
	c.gatherStories()
	for _, x := range r.Exchanges {
		c.checkForm(x)
		c.checkPresence(x)
		c.checkDoubt(x)
		c.checkHeldReads(x)
		c.checkLevelling(x)
		c.checkEarlyMiss(x)
	}
	for _, s := range c.stories {
		for _, check := range []func(*story){
			c.checkRefusals, c.checkLoneWrites, c.checkBackups, c.checkRepeats, c.checkToldKeys, c.checkOrder, c.checkConditions,
			c.checkDatedRepeats, c.checkSuperseded, c.checkRestoring, c.checkUndoing, c.checkDisplaced,
			c.checkStatuses, c.checkBodies, c.checkAges, c.checkFloors, c.checkConvergence, c.checkDeletions,
			c.checkReleases, c.checkRepairs, c.checkEnding, c.checkHaste,
			c.checkRanges, c.checkChunks, c.checkErasure, c.checkHandOver, c.checkMeetings, c.checkSettling,
		} {
			check(s)
		}
	}
	c.checkSavedShares()
	c.checkDeviceMemory()
	c.checkDoubtedItems()
	c.checkAnnouncements()
	c.checkOffers()
	c.checkDescriptions()
	c.checkListedBytes()
	c.checkWatches()
	c.checkCatalogs()
	c.checkForks()
	c.checkFiles()
	return c.verdict
}

// hold counts one case of a rule, and keeps the evidence if it is broken.
func (c *checker) hold(rule string, kept bool, evidence ...any) {
	c.holdUnless(rule, kept, false, evidence...)
}

// holdUnless is hold for a rule with a documented excuse.
func (c *checker) holdUnless(rule string, kept, excused bool, evidence ...any) {
	if c.verdict[rule] == nil {
		c.verdict[rule] = new(Outcome)
	}
	o := c.verdict[rule]
	o.Cases++
	switch {
	case kept:
	case excused:
		o.Excused = append(o.Excused, sentence(evidence))
	default:
		o.Broken = append(o.Broken, sentence(evidence))
	}
}

// measure notes the time that a case of a rule took, after hold.
func (c *checker) measure(rule string, took Millis, evidence ...any) {
	if o := c.verdict[rule]; took > o.Longest {
		o.Longest, o.LongestCase = took, sentence(evidence)
	}
}

func sentence(evidence []any) string { return strings.TrimSpace(fmt.Sprintln(evidence...)) }

// Broken names the rules that were broken.
func (v Verdict) Broken() []string {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(v)), func(rule string) bool { return len(v[rule].Broken) == 0 })
}

// String is a table of the rules, with the first few breaches and excuses of each.
func (v Verdict) String() string {
	const shown = 5
	var text strings.Builder
	for _, rule := range slices.Sorted(maps.Keys(v)) {
		o := v[rule]
		fmt.Fprintf(&text, "%-22s %8d cases %5d broken %4d excused\n", rule, o.Cases, len(o.Broken), len(o.Excused))
		if o.Longest > 0 {
			fmt.Fprintf(&text, "    longest: %d s: %s\n", o.Longest/second, o.LongestCase)
		}
		for _, share := range o.Shares {
			fmt.Fprintf(&text, "    %s\n", share)
		}
		for _, evidence := range o.Broken[:min(shown, len(o.Broken))] {
			fmt.Fprintf(&text, "    broken: %s\n", evidence)
		}
		for _, evidence := range o.Excused[:min(shown, len(o.Excused))] {
			fmt.Fprintf(&text, "    excused: %s\n", evidence)
		}
	}
	return text.String()
}

// Summary counts the reads' and writes' answers, and the faults. It also times the polls, which need no air, and so show a machine that has stalled.
func (r *Record) Summary() string {
	counts := map[string]int{}
	var polls []Millis
	for _, x := range r.Exchanges {
		if x.Kind == kindCopies && x.Status == http.StatusOK {
			polls = append(polls, x.End-x.Sent)
		}
		if x.Kind == kindRead || x.Kind == kindWrite {
			counts[strings.TrimSpace(fmt.Sprintln(x.Kind, x.Status, x.Reason))]++
		}
	}
	for _, f := range r.Faults {
		counts["fault "+f.Kind]++
	}
	var parts []string
	for _, name := range slices.Sorted(maps.Keys(counts)) {
		parts = append(parts, fmt.Sprintf("%s: %d", name, counts[name]))
	}
	if slices.Sort(polls); len(polls) > 0 {
		parts = append(parts, fmt.Sprintf("99%% of polls took up to %d ms", polls[len(polls)*99/100]))
	}
	return strings.Join(parts, "; ")
}

func (v *version) String() string { return v.first.String() }

func (w *write) String() string { return fmt.Sprint(w.tries) }

func (h *holding) String() string {
	return fmt.Sprintf("device %d listed item %d v%d from %d to %d ms", h.device, h.Item, h.Version, h.from, h.to)
}
