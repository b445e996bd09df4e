package check

import (
	"cmp"
	"fmt"
	"slices"

	"example.com/cairn/internal/lab/record"
	"example.com/cairn/internal/lab/timeline"
)

// detailsPerRule is how many findings of one rule a result spells out.
const detailsPerRule = 20

// Run checks a run.
func Run(run *record.Run) Result {
	t := timeline.New(run)
	c := New(t)
	t.EachItem(c.Visitor)
	return c.Result()
}

// Checker checks a run item by item, so that it can share a pass with the report.
type Checker struct {
	t      *timeline.Timeline
	usage  usage
	bends  []bend
	judges []*judge
}

// New returns a checker that has seen no item yet.
func New(t *timeline.Timeline) *Checker {
	return &Checker{t: t, usage: newUsage(t), bends: findBends(t)}
}

// Visitor returns a visitor for Timeline.EachItem.
func (c *Checker) Visitor() func(*timeline.Item) {
	j := &judge{t: c.t, bends: c.bends, attempts: map[record.Digest]*attempts{}, deletions: map[sending]*attempts{}, bodyOf: map[uint64]record.Digest{},
		byDevice: map[int32][]answer{}, byClient: map[int32][]answer{}, pins: map[int32][]pin{}, bound: map[int32]int64{}}
	c.judges = append(c.judges, j)
	return func(it *timeline.Item) {
		j.it = it
		j.checkWhole()
		j.checkSaved()
		j.checkAges()
		j.checkBackwards()
		j.checkOvertaken()
		j.checkAnswers()
		j.checkConverged()
		j.checkArrivals()
		j.checkErased()
		j.checkStarving()
		j.checkBackups()
		j.noteRepairs()
		j.checkDisplaced()
		j.checkNeedlessConflicts()
		j.checkUnnamed()
		j.checkDisks()
		if survived := j.checkSurvival(); survived && c.t.Calm {
			j.checkCalm()
		}
		c.usage.add(it)
	}
}

// Result returns the verdict once every item has been visited. It does not depend on who visited which.
func (c *Checker) Result() Result {
	broken, excused := c.usage.overruns(), findings{}
	for _, j := range c.judges {
		broken.merge(j.broken)
		excused.merge(j.excused)
	}
	c.judgeRoom(&broken, &excused)
	c.judgeRepairs(&broken, &excused)
	r := Result{ByPromise: map[Promise]int{}, ByRule: map[string]int{}, ExcusedByRule: map[string]int{}, Details: broken.earliest(), ExcusedDetails: excused.earliest()}
	for _, p := range Promises {
		r.ByPromise[p] = 0
	}
	for rule, n := range broken.count {
		r.count(rule, n)
	}
	for rule, n := range excused.count {
		r.Excused += n
		r.ExcusedByRule[rule.String()] = n
	}
	return r
}

// judge checks one item at a time.
type judge struct {
	t               *timeline.Timeline
	bends           []bend
	it              *timeline.Item
	broken, excused findings
	lone            []loneVersion
	missed          []missedRead
	needed          []neededBackup
	repairs         []repair
	pins            map[int32][]pin // by device
	bound           map[int32]int64 // by device: bytes that it may not give up after a calm

	attempts           map[record.Digest]*attempts
	deletions          map[sending]*attempts    // each by itself
	bodyOf             map[uint64]record.Digest // by version, where known
	byDevice, byClient map[int32][]answer
}

// rule is one way to break a promise.
type rule struct {
	promise Promise
	name    string
}

func (r rule) String() string { return string(r.promise) + "/" + r.name }

func (j *judge) finding(r rule, at record.Ms, device int32, format string, args ...any) Finding {
	return Finding{r.promise, r.name, at, device, j.it.Number, fmt.Sprintf(format, args...)}
}

func (j *judge) flag(r rule, at record.Ms, device int32, format string, args ...any) {
	j.broken.add(j.finding(r, at, device, format, args...))
}

func (j *judge) excuse(r rule, at record.Ms, device int32, format string, args ...any) {
	j.excused.add(j.finding(r, at, device, format, args...))
}

// findings counts all findings and keeps the earliest.
type findings struct {
	count map[rule]int
	kept  []Finding
}

func (f *findings) add(finding Finding) {
	f.tally(finding.rule(), 1)
	if f.kept = append(f.kept, finding); len(f.kept) > 100*detailsPerRule {
		f.kept = f.earliest()
	}
}

func (f *findings) tally(r rule, n int) {
	if f.count == nil {
		f.count = map[rule]int{}
	}
	f.count[r] += n
}

func (f *findings) merge(other findings) {
	for r, n := range other.count {
		f.tally(r, n)
	}
	f.kept = append(f.kept, other.kept...)
}

func (f *findings) earliest() []Finding {
	slices.SortFunc(f.kept, func(a, b Finding) int {
		return cmp.Or(cmp.Compare(a.At, b.At), cmp.Compare(a.Item, b.Item), cmp.Compare(a.Device, b.Device), cmp.Compare(a.Detail, b.Detail))
	})
	earliest, taken := []Finding{}, map[string]int{}
	for _, finding := range f.kept {
		if taken[finding.Rule]++; taken[finding.Rule] <= detailsPerRule {
			earliest = append(earliest, finding)
		}
	}
	return earliest
}
