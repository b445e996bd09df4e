package api

import (
	"strings"
	"testing"

	"example.com/cairn/internal/core"
)

func TestListingsTheBoardAndTheMapSayWhenTheyMayLackOtherSites(t *testing.T) {
	r, d := newScripted(t, Access{})
	for reach, why := range map[core.Reach]string{core.ReachWhole: "", core.ReachUnreached: "unreached", core.ReachTooMany: "too-many"} {
		d.reach = reach
		for _, path := range []string{"/v1/items", "/v1/layers", "/v1/board", "/v1/features"} {
			got := r.want(200, "GET "+path, "").Body.String()
			if strings.Contains(got, `behind":true`) != (why != "") || strings.Contains(got, `other_sites":"`+why) != (why != "") {
				t.Errorf("with the reach %d, %s gave %s", reach, path, got)
			}
		}
	}
}

// Bug 1923.
func TestAListingOfUrgentOrHeldItemsNeedsALinkButNoAnswer(t *testing.T) {
	r, d := newScripted(t, Access{})
	d.reach = core.ReachUnreached
	for reach, behind := range map[core.Reach]bool{core.ReachWhole: false, core.ReachUnreached: true} {
		d.unasked = reach
		for _, path := range []string{"/v1/items?held=true", "/v1/items?urgent=true"} {
			got := r.want(200, "GET "+path, "").Body.String()
			if strings.Contains(got, `behind":true`) != behind || strings.Contains(got, `other_sites":"unreached`) != behind {
				t.Errorf("with the reach %d, %s gave %s", reach, path, got)
			}
		}
	}
}

// Bug 2342.
func TestALookAtTooManyOfAllKindsAlsoAsksForMarkersAndRecords(t *testing.T) {
	for _, reach := range []core.Reach{core.ReachWhole, core.ReachTooMany} {
		for _, path := range []string{"/v1/items", "/v1/layers", "/v1/features"} {
			r, d := newScripted(t, Access{})
			d.reach = reach
			r.want(200, "GET "+path, "")
			for _, narrower := range [][2]string{{"tak/", ""}, {"", "record"}} {
				if _, asked := d.abroad.Load(narrower); asked != (reach == core.ReachTooMany) {
					t.Errorf("with the reach %d, %s asked for %q: %t", reach, path, narrower, asked)
				}
			}
		}
	}
}
