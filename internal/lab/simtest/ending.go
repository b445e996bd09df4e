package simtest

import (
	"math"
	"slices"
	"time"

	"example.com/cairn/internal/lab/check"
)

// Breach is a rule that a script may break: on some devices, or on any if it names none.
type Breach struct {
	rule, why   string
	devices     []int
	least, most int // times
}

// MayBreak names a rule, as PROMISE/RULE, that the script puts out of force by a fault outside the promises, or by an
// exception to them that the records do not show. With devices, it is so only for those. It is not for bugs: see knownbug.
func (s Script) MayBreak(rule, why string, devices ...int) *Breach {
	b := &Breach{rule: rule, why: why, devices: devices, most: math.MaxInt}
	*s.breaches = append(*s.breaches, b)
	return b
}

// Exactly fails the script if the rule is broken more or less often, so that a breach neither hides another nor outlasts its cause.
func (b *Breach) Exactly(times int) { b.least, b.most = times, times }

// AtMost is for a breach that some seeds do not have.
func (b *Breach) AtMost(times int) { b.most = times }

// AtLeast is for a breach that counts once for each of the reads which a seed happens to make.
func (b *Breach) AtLeast(times int) { b.least = times }

// covers reports whether a breach accounts for every violation of a rule. One that the details leave out may be on any device.
func (b *Breach) covers(r *check.Result, rule string) bool {
	left := r.ByRule[rule]
	for _, f := range r.Details {
		if string(f.Promise)+"/"+f.Rule == rule && slices.Contains(b.devices, int(f.Device)) {
			left--
		}
	}
	return b.rule == rule && r.ByRule[rule] <= b.most && (len(b.devices) == 0 || left == 0)
}

// End has the checker judge the whole script.
func (s Script) End() {
	s.T.Helper()
	s.check(false)
}

// EndTogether lets the devices, which must be in one island, rest. Then every
// item must also have converged, and lie on two of them.
func (s Script) EndTogether() {
	s.T.Helper()
	s.RunFor(70 * time.Second)
	s.check(true)
}

// Close stops the simulation. It first ends the script, unless that has ended or its test is decided.
func (s Script) Close() {
	s.T.Helper()
	defer s.Sim.Close()
	if !s.Finished() && !s.T.Failed() && !s.T.Skipped() {
		s.End()
	}
}

func (s Script) check(calm bool) {
	s.T.Helper()
	r, err := s.Finish(calm)
	if err != nil {
		s.T.Fatal(err)
	}
	left := r.Violations
	for rule, times := range r.ByRule {
		if n := slices.IndexFunc(*s.breaches, func(b *Breach) bool { return b.covers(&r.Result, rule) }); n >= 0 {
			left -= times
			s.T.Logf("as expected, %s %d: %s", rule, times, (*s.breaches)[n].why)
		}
	}
	if left > 0 || r.Void {
		s.T.Fatal(r.Verdict(10))
	}
	for _, b := range *s.breaches {
		if times := r.ByRule[b.rule]; times < b.least {
			s.T.Fatalf("%s is broken %d times, but the script expects %d: %s", b.rule, times, b.least, b.why)
		}
	}
}
