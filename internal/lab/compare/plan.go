package compare

import (
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"strings"

	"example.com/cairn/internal/core/cache/policy"
	"example.com/cairn/internal/lab/scenario"
)

// plainSuffix after a policy's name runs it without overhearing or yielding.
const plainSuffix = "+plain"

// maxRuns bounds one comparison.
const maxRuns = 10_000

// Request says what to compare: every policy, on every seed, at every combination of the sweeps' values.
type Request struct {
	Scenario  string // a folder or a built-in name
	Overrides scenario.Overrides
	Policies  []string // each may end in "+plain"
	Plain     bool     // as if all did
	Seeds     int      // counted up from the scenario's own
	Sweeps    []string // such as "range=100,150,200"
	Dir       string
}

// Trial is one run of a comparison.
type Trial struct {
	Setting  string // such as "range=100 loss=0.1"; empty without sweeps
	Policy   string
	Plain    bool
	Scenario *scenario.Scenario
	Dir      string
}

// Label names the policy and its transport.
func (t Trial) Label() string {
	if t.Plain {
		return t.Policy + plainSuffix
	}
	return t.Policy
}

type setting struct {
	parts     []string
	overrides scenario.Overrides
}

// Plan loads the scenarios and lists the runs, so that any mistake shows before the first one starts.
func Plan(r Request) ([]Trial, error) {
	policies, err := r.policies()
	if err != nil {
		return nil, err
	}
	settings, err := r.settings()
	if err != nil {
		return nil, err
	}
	if r.Seeds < 1 || len(policies) == 0 || r.Seeds > maxRuns/len(settings)/len(policies) {
		return nil, fmt.Errorf("a comparison needs a policy and a seed, and has at most %d runs", maxRuns)
	}
	var trials []Trial
	for _, s := range settings {
		for range r.Seeds {
			sc, err := s.overrides.Load(r.Scenario)
			if err != nil {
				return nil, err
			}
			for _, t := range policies {
				t.Setting, t.Scenario = strings.Join(s.parts, " "), sc
				t.Dir = filepath.Join(r.Dir, filepath.Join(s.parts...), fmt.Sprintf("%s-seed%d", t.Label(), sc.Seed))
				trials = append(trials, t)
			}
			s.overrides.Seed = new(sc.Seed + 1)
		}
	}
	return trials, nil
}

func (r Request) policies() (trials []Trial, err error) {
	for _, label := range r.Policies {
		name, plain := strings.CutSuffix(label, plainSuffix)
		if err := policy.Check(name); err != nil {
			return nil, err
		}
		t := Trial{Policy: name, Plain: plain || r.Plain}
		if slices.Contains(trials, t) {
			return nil, fmt.Errorf("policy %s is listed twice", t.Label())
		}
		trials = append(trials, t)
	}
	return trials, nil
}

func (r Request) settings() ([]setting, error) {
	settings := []setting{{overrides: r.Overrides}}
	var swept []string
	for _, sweep := range r.Sweeps {
		name, list, ok := strings.Cut(sweep, "=")
		values := strings.Split(list, ",")
		switch {
		case !ok:
			return nil, fmt.Errorf("sweep %q: want a setting and its values, such as range=100,150", sweep)
		case name == "seed":
			return nil, errors.New("use --seeds to try several seeds")
		case slices.Contains(swept, name) || len(slices.Compact(slices.Sorted(slices.Values(values)))) < len(values):
			return nil, fmt.Errorf("sweep %q repeats a setting or a value", sweep)
		case len(settings)*len(values) > maxRuns:
			return nil, fmt.Errorf("a comparison has at most %d runs", maxRuns)
		}
		swept = append(swept, name)
		var combined []setting
		for _, s := range settings {
			for _, value := range values {
				next := setting{append(slices.Clone(s.parts), name+"="+value), s.overrides}
				if err := next.overrides.Set(name, value); err != nil {
					return nil, err
				}
				combined = append(combined, next)
			}
		}
		settings = combined
	}
	return settings, nil
}
