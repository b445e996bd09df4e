package emu

import (
	"testing"

	"example.com/cairn/internal/lab/scenario"
)

func TestABaseHasAPartOfItsOwnAndManyPartsKeepToOneSite(t *testing.T) {
	crews, seconds, items := 24, 10, 2000
	s := must(scenario.Overrides{Crews: &crews, Seconds: &seconds, Items: &items}.Load("region"))(t)
	for parts := 3; parts <= 60; parts++ {
		shares, next := (&Config{Scenario: s, Parts: parts, BareHub: true}).shares(), 0
		for _, own := range shares[1:] {
			if own.first != next || own.end <= own.first || parts > 12 && s.SiteOf(own.first) != s.SiteOf(own.end-1) {
				t.Fatalf("%d parts have %v", parts, shares)
			}
			next = own.end
		}
		if len(shares) != parts || shares[0] != (share{}) || shares[parts-1] != (share{s.Devices() - 1, s.Devices()}) {
			t.Fatalf("%d parts have %v", parts, shares)
		}
	}
}
