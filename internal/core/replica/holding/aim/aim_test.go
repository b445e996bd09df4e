package aim

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"
)

var (
	sound   = Holder{}
	silent  = Holder{Standing: Silent}
	missing = Holder{Standing: Missing}
	low     = Holder{Standing: Fading, Left: 10 * time.Minute}
)

func own(air int, holders ...Holder) Version {
	return Version{Holders: holders, Air: air, Leads: true, TopsUp: true}
}

func old(v Version) Version {
	v.Backlog = true
	return v
}

func TestOf(t *testing.T) {
	for name, c := range map[string]struct {
		Version
		step Step
		pace Pace
	}{
		"pinned nowhere":             {own(1), Pin, Ahead},
		"alone":                      {own(1, sound), Second, Due},
		"alone on a leaver":          {own(1, Holder{Standing: Leaving}), Second, Due},
		"a leaver's copy":            {Version{Holders: []Holder{{Standing: Leaving}}, Extra: true}, HandOver, Ahead},
		"a crowded partner":          {own(1, sound, Holder{Standing: Crowded}, sound), Move, Ahead},
		"two":                        {own(1, sound, sound), Third, Fair},
		"three":                      {own(1, sound, silent, sound), Third, Fair},
		"four":                       {own(1, sound, silent, sound, sound), Rest, Idle},
		"two of a backlog":           {old(own(1, sound, sound)), Third, Idle},
		"two, and another leads":     {Version{Holders: []Holder{sound, sound}, TopsUp: true}, Rest, Idle},
		"two, and its owner is near": {Version{Holders: []Holder{sound, sound}, Leads: true}, Rest, Idle},
		"four, and three silent":     {own(1, sound, silent, silent, silent), Third, Idle},
		"its owner is missing":       {Version{Holders: []Holder{sound, missing}, Air: 1, Leads: true}, Third, Soon},
		"four, and one missing":      {own(1, sound, sound, sound, missing), Third, Fair},
		"one low":                    {own(1, sound, low), Third, Ahead},
		"one about to end":           {own(1, sound, Holder{Standing: Fading}), Third, Soon},
		"all low":                    {own(1, low, low, low), Third, Soon},
		"one of three low":           {own(1, sound, low, sound), Third, Fair},
		"its crew is long gone":      {Version{Holders: []Holder{sound, {Standing: Unheard}, {Standing: Unheard}}, Air: 1, Leads: true}, Third, Fair},
		"a backlog in a split":       {old(own(1, sound, silent)), Third, Idle},
	} {
		if n := Of(c.Version); n.Step != c.step || n.Pace != c.pace {
			t.Errorf("%s: step %d at pace %d, want %d at %d", name, n.Step, n.Pace, c.step, c.pace)
		}
	}
}

func TestCompare(t *testing.T) {
	lost := func(air int, at time.Duration) Version { return Version{Holders: []Holder{sound}, Air: air, Since: at} }
	var needs []Need
	for _, v := range []Version{
		lost(0, time.Minute), lost(10, 0), lost(9000, 0), lost(1, time.Minute),
		own(9000, sound, missing), own(9000, sound, low),
		own(0, sound, sound), own(9000, sound, silent), own(1000, sound, sound), own(9000, sound, sound), own(9000, sound, sound, sound),
		old(own(0, sound, sound)),
	} {
		needs = append(needs, Of(v))
	}
	for n := range needs[1:] {
		if Compare(needs[n], needs[n+1]) >= 0 {
			t.Errorf("need %d does not come before the next", n)
		}
	}
}

// Whatever the holders, steps end with two that can be counted on, and never go round.
func TestStepsComeToRest(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	for range 2000 {
		v := own(random.IntN(2))
		for range random.IntN(4) {
			v.Holders = append(v.Holders, Holder{Standing: Standing(random.IntN(int(Leaving) + 1))})
		}
		began := slices.Clone(v.Holders)
		for range 2 * Safe {
			if step := Of(v).Step; step == HandOver || step == Move {
				v.Holders[slices.IndexFunc(v.Holders, func(h Holder) bool { return h.Standing >= Crowded })] = sound
			} else if step != Rest {
				v.Holders = append(v.Holders, sound)
			}
		}
		if Of(v).Step != Rest || v.count(Sound) < saved || len(v.Holders) < Safe {
			t.Fatalf("%v became %v", began, v.Holders)
		}
	}
}
