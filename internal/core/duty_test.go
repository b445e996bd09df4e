package core_test

import (
	"slices"
	"testing"
	"time"

	"example.com/cairn/internal/lab/mobility"
	"example.com/cairn/internal/lab/scenario"
	"example.com/cairn/internal/lab/simtest"
)

func TestAnotherSitesNotesFollowTheirNoticesOnlyWhileWritesAreFew(t *testing.T) {
	const notes, farVan, farReader = 100, 4, 5
	sc := simtest.Row(4, simtest.Together, slices.Repeat([]int{200}, notes)...)
	sc.Movement = slices.Concat(sc.Movement, mobility.Still(mobility.Point{X: 9000}), mobility.Still(mobility.Point{X: 9010}))
	sc.Links = []scenario.Link{{A: other, B: farVan, BitsPerS: 256_000, RoundTrip: 100 * time.Millisecond}}
	s := simtest.Begin(t, sc)
	followers := func(edits int) (devices []int) {
		s.RunFor(15 * time.Second)
		for number := range edits {
			s.Edit(owner, number)
			s.RunFor(40 * time.Millisecond)
		}
		s.RunFor(3 * time.Second)
		for _, device := range []int{reader, farVan, farReader} {
			if s.Node(device).FollowsItsNotice(s.Owner(0), sc.Items[0].Name) {
				devices = append(devices, device)
			}
		}
		return devices
	}
	if got := followers(1); len(got) != 3 {
		t.Errorf("a single note is to follow its notice only to devices %v", got)
	}
	if got := followers(notes); !slices.Equal(got, []int{reader}) {
		t.Errorf("one of many is to follow its notice to devices %v", got)
	}
}
