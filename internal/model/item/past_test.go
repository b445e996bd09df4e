package item

import (
	"math/rand/v2"
	"strings"
	"testing"
)

func TestNoCommitDeniesAWriteOfItsPastOrOutgrowsItsRoom(t *testing.T) {
	for seed := range uint64(100) {
		random := rand.New(rand.NewPCG(seed, 0))
		name := strings.Repeat("n", 1+random.IntN(MaxNameBytes))
		var deletions, refused []Mark
		var last *Commit
		for version := range Version(60) {
			c, past := &Commit{Owner: "ada", Name: name, Version: version + 1, Parent: version, Mark: Mark(random.Uint64()), Deleted: random.IntN(3) == 0}, NoPast()
			for range random.IntN(1 + int(seed)/4) {
				mark := Mark(random.Uint64())
				c.Overtake(mark)
				refused, past.Refused = append(refused, mark), past.Refused.With(mark)
			}
			if last != nil {
				for _, mark := range last.Overtaken() {
					c.Overtake(mark)
				}
				past = past.Through(last)
			}
			c.SetPast(past)
			c.SetHallmark(1)
			for _, tag := range []Tag{TagAfterUnmarked, TagListed, TagFromMemory, TagDrawn, TagUndated}[:4+min(version, 1)] {
				c.Extra = c.Extra.With(tag, "")
			}
			var err error
			if last, _, err = ParseHead(c.Append(nil)); err != nil || len(c.Name)+len(c.Extra) > MaxNameBytes+maxExtraBytes {
				t.Fatalf("seed %d: %d bytes of further fields: %v", seed, len(c.Extra), err)
			}
			past = last.Past()
			for filter, marks := range map[*Filter][]Mark{&past.Deletions: deletions, &past.Refused: refused} {
				for _, mark := range marks {
					if !filter.MayHave(mark) {
						t.Fatalf("seed %d: version %d denies a write", seed, c.Version)
					}
				}
			}
			if c.Deleted {
				deletions = append(deletions, c.Mark)
			}
		}
	}
}

func TestASharpFilterSeldomErrs(t *testing.T) {
	random, f := rand.New(rand.NewPCG(1, 0)), NoPast().Refused
	for next := f; next.IsSharp(); next = f.With(Mark(random.Uint64())) {
		f = next
	}
	errs := 0
	for range 100_000 {
		if f.MayHave(Mark(random.Uint64())) {
			errs++
		}
	}
	if errs > 130 {
		t.Errorf("it errs %d times in 100,000", errs)
	}
}
