package history

import (
	"math/rand/v2"
	"testing"

	"example.com/cairn/internal/model/item"
	"example.com/cairn/internal/testing/knownbug"
)

func TestACommitTellsItsAncestorsByTheirNumbers(t *testing.T) {
	random := rand.New(rand.NewPCG(1990, 0))
	const histories = 100_000
	for _, parity := range []item.Version{0, 1} {
		mistaken := 0
		for range histories {
			var c item.Commit
			var past []item.Version
			for range 1 + random.IntN(item.MaxAncestors+1) {
				if len(past) > 0 {
					c.Ancestry = append([]item.Ancestor{{Line: c.Line, Last: c.Version}}, c.Ancestry...)
				}
				c.Version = (c.Version+2*WideStep+item.Version(random.Uint32()))&^1 | parity
				c.Line, past = LineFrom(c.Version, random.Uint32()), append(past, c.Version)
				for range random.IntN(4) {
					from := (c.Version+2*WideStep+item.Version(random.Uint32()))&^1 | parity
					c.Version = from + item.Version(OffsetOn(c.Line, from))
					if c.Version >= from+StepAbove(from) || c.Version%2 != parity {
						t.Fatalf("%d is not in the step above %d", c.Version, from)
					}
					past = append(past, c.Version)
				}
			}
			for _, v := range past {
				if DescendsFrom(&c, v) != (v != c.Version) {
					t.Fatalf("%+v is wrong about %d", c, v)
				}
			}
			if DescendsFrom(&c, item.Version(random.Uint64N(uint64(c.Version)))&^1|parity) {
				mistaken++
			}
		}
		if ties := histories * 2 / int(StepAbove(parity)); mistaken > 2*ties+3 {
			t.Errorf("%d of %d others' numbers pass for ancestors, where %d would be ties", mistaken, histories, ties)
		}
	}
}

// Those drew each number afresh.
func TestACommitTellsAnAncestorInTheMiddleOfAnEarlierReleasesLine(t *testing.T) {
	const line, ancestor = 12344, 1<<50 + 5678
	if judge := knownbug.Always(t, 1990, "^it cannot tell$"); !DescendsFrom(&item.Commit{Line: line, Version: ancestor + 1<<30}, ancestor) {
		judge.Error("it cannot tell")
	}
}
