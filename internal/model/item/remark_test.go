package item

import (
	"slices"
	"strings"
	"testing"
	"time"

	"pgregory.net/rapid"
)

func TestARemarkLeavesTheOtherMarksAsTheyWere(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		given := "a/" + strings.Repeat("b", rapid.IntRange(0, MaxGivenTypeBytes-2).Draw(t, "length"))
		bare := WithByHand(WithBounds(MarkRecord(given, 1<<50), Bounds{1 << 50}), ByHand{Point: true})
		formers := rapid.SliceOfN(rapid.Custom(func(t *rapid.T) Former {
			return Former{Version(rapid.Uint64Max(1<<52).Draw(t, "after")), PlaceAt(rapid.Float64Range(-90, 90).Draw(t, "lat"), rapid.Float64Range(-180, 180).Draw(t, "lon"))}
		}), 1, 6).Draw(t, "formers")
		with := WithFormers(bare, formers)
		if got := FormersOf(with); !slices.Equal(got, formers[:len(got)]) || len(got) == 0 && len(given) < 80 {
			t.Fatalf("%q has %v", with, got)
		}
		if MediaType(with) != given || WithoutRemark(with) != bare || ByHandOf(with) != ByHandOf(bare) || !slices.Equal(BoundsOf(with), BoundsOf(bare)) || with != bare && !fitsWithMarks(with) {
			t.Fatalf("%q has become %q", bare, with)
		}
	})
}

func FuzzRemark(f *testing.F) {
	f.Add(WithSinceAbout("text/plain; saw=0; about=7", time.Hour))
	f.Add(WithFormers("application/json;^=p;~=5", []Former{{3, PlaceAt(-53.5, 9.9)}, {0, PlaceAt(1, 2)}}))
	f.Fuzz(func(t *testing.T, storedType string) {
		if since, measured := SinceAbout(storedType); measured {
			if again, _ := SinceAbout(WithSinceAbout("a/b", since)); again != since {
				t.Errorf("%v has become %v", since, again)
			}
		}
		formers := FormersOf(storedType)
		if again := FormersOf(WithFormers("a/b", formers)); !slices.Equal(again, formers[:len(again)]) {
			t.Errorf("%v have become %v", formers, again)
		}
	})
}
