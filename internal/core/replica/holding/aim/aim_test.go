package aim

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"
)

var (
	sound       = Holder{}
	silent      = Holder{Standing: Silent}
	missing     = Holder{Standing: Missing}
	heavy       = Holder{Burden: 30 * time.Second}
	heavySilent = Holder{Standing: Silent, Burden: 30 * time.Second}
	low         = Holder{Standing: Fading, Left: 10 * time.Minute}
	wary        = Scene{Wary: true}
)

func own(air int, holders ...Holder) Version {
	return Version{Holders: holders, Air: air, Leads: true, Own: true}
}

func TestOf(t *testing.T) {
	for name, c := range map[string]struct {
		Version
		Scene
		step Step
		pace Pace
	}{
		"pinned nowhere":           {own(1), Scene{}, Pin, Ahead},
		"alone":                    {own(1, sound), Scene{}, Second, Due},
		"alone on a leaver":        {own(1, Holder{Standing: Leaving}), Scene{}, Second, Due},
		"a leaver's copy":          {Version{Holders: []Holder{{Standing: Leaving}}, Extra: true}, Scene{}, HandOver, Ahead},
		"a crowded partner":        {own(1, sound, Holder{Standing: Crowded}, sound), Scene{}, Move, Ahead},
		"two":                      {own(1, sound, sound), wary, Third, Idle},
		"two, and another leads":   {Version{Holders: []Holder{sound, heavy}}, wary, Rest, Idle},
		"three":                    {own(1, sound, heavySilent, sound), wary, Rest, Idle},
		"three, and two silent":    {own(1, sound, silent, silent), Scene{}, Third, Idle},
		"two, and a backup leads":  {Version{Holders: []Holder{sound, sound}, Leads: true}, wary, Rest, Idle},
		"its owner is missing":     {Version{Holders: []Holder{sound, missing}, Air: 1, Leads: true}, Scene{}, Third, Soon},
		"three, and one missing":   {own(1, sound, heavy, missing), wary, Third, Idle},
		"one low":                  {own(1, sound, low), Scene{}, Third, Ahead},
		"one about to end":         {own(1, sound, Holder{Standing: Fading}), Scene{}, Third, Soon},
		"all low":                  {own(1, low, low, low), Scene{}, Third, Soon},
		"one of three low":         {own(1, sound, low, sound), Scene{}, Third, Idle},
		"its crew is long gone":    {Version{Holders: []Holder{sound, {Standing: Unheard}, {Standing: Unheard}}, Air: 1, Leads: true}, Scene{}, Third, Fair},
		"a split with no loss":     {own(1, heavy, heavySilent), Scene{}, Third, Idle},
		"heavy after a loss":       {own(1, sound, heavy), wary, Third, Ahead},
		"another is heavier":       {own(1, sound, heavy), Scene{Wary: true, Heaviest: time.Minute}, Third, Idle},
		"heavy, with a copy near":  {own(0, sound, heavy), wary, Third, Idle},
		"heavy, silent after loss": {own(1, heavy, heavySilent), Scene{Wary: true, Heaviest: time.Minute}, Third, Soon},
	} {
		if n := Of(c.Version, c.Scene); n.Step != c.step || n.Pace != c.pace {
			t.Errorf("%s: step %d at pace %d, want %d at %d", name, n.Step, n.Pace, c.step, c.pace)
		}
	}
}

func TestCompare(t *testing.T) {
	lost := func(air int, at time.Duration) Version { return Version{Holders: []Holder{sound}, Air: air, Since: at} }
	var needs []Need
	for _, v := range []Version{
		lost(0, time.Minute), lost(10, 0), lost(9000, 0), lost(1, time.Minute),
		own(9000, sound, heavySilent), own(9000, heavy, heavy), own(1000, sound, heavy),
		own(0, sound, sound), own(9000, sound, silent), own(1000, sound, sound), own(9000, sound, sound),
	} {
		needs = append(needs, Of(v, wary))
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
		v, scene := own(random.IntN(2)), Scene{Wary: random.IntN(2) == 0}
		for range random.IntN(4) {
			v.Holders = append(v.Holders, Holder{Standing: Standing(random.IntN(int(Leaving) + 1)), Burden: time.Duration(random.Int64N(int64(time.Minute)))})
		}
		began := slices.Clone(v.Holders)
		for range 4 {
			if step := Of(v, scene).Step; step == HandOver || step == Move {
				v.Holders[slices.IndexFunc(v.Holders, func(h Holder) bool { return h.Standing >= Crowded })] = sound
			} else if step != Rest {
				v.Holders = append(v.Holders, sound)
			}
		}
		if Of(v, scene).Step != Rest || v.count(Sound) < saved || len(v.Holders) < safe {
			t.Fatalf("%v became %v", began, v.Holders)
		}
	}
}
