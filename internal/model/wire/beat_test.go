package wire

import (
	"math/rand/v2"
	"testing"
	"time"
)

func TestRepeatsThatAreDueAtAboutOneTimeShareAMoment(t *testing.T) {
	const pause = 2 * time.Second
	var b Beat
	random, moments := rand.New(rand.NewPCG(1, 2)), map[time.Duration]bool{}
	for now := time.Duration(0); now < 10*pause; now += pause / 20 {
		at := b.After(now, pause, random)
		if moments[at] = true; at < now+pause/2 || at > now+pause*5/4 {
			t.Fatalf("at %v, a pause of %v ends at %v", now, pause, at)
		}
	}
	if len(moments) > 40 {
		t.Errorf("200 repeats fell on %d moments", len(moments))
	}
}
