package api

import (
	"slices"
	"testing"

	"example.com/cairn/internal/core"
	"example.com/cairn/internal/device/api/schema"
	"example.com/cairn/internal/model/item"
)

func TestTheCrewAndItsReadinessAnswerAsDescribed(t *testing.T) {
	t.Parallel()
	adaEnd, boEnd := newCable()
	ada, _ := runDevice(t, "ada", adaEnd)
	bo, _ := runDevice(t, "b\u00f6", boEnd)
	adaEnd.plugged.Store(true)
	bo.want(201, "PUT /v1/items/me/note?wait=1m", "gas")
	for _, query := range []string{"", "member=bo", "member=me&member=", "member=me&member=a/b"} {
		ada.want(400, "PUT /v1/crew?"+query, "")
	}
	ada.want(404, "DELETE /v1/crew", "")

	crew := decode[schema.Crew](ada.want(200, "PUT /v1/crew?member=cy&member=bo%CC%88&member=me&member=ada", ""))
	want := []schema.Member{{Name: "ada", State: schema.MemberHere}, {Name: "b\u00f6", State: schema.MemberHere}, {Name: "cy", State: schema.MemberUnknown}}
	if !slices.Equal(crew.Members, want) || decode[schema.Crew](bo.want(200, "GET /v1/crew", "")).By != "ada" {
		t.Errorf("the crew is %+v", crew)
	}
	if ready := decode[schema.Readiness](ada.want(200, "GET /v1/ready", "")); len(ready.Crew) != 3 || ready.Crew[1].HeldItems != 1 || ready.GroupItems != 1 {
		t.Errorf("%+v", ready)
	}
	for owner, unknown := range map[string]bool{"cy": true, "bo%CC%88": false, "me": false} {
		if decode[schema.Listing](ada.want(200, "GET /v1/items?prefix=none&owner="+owner, "")).UnknownOwner != unknown {
			t.Errorf("%s is not unknown: %v", owner, unknown)
		}
	}
	for _, request := range []string{"/v1/keep?owner=cy", "/v1/keep?group=true&near=1,1", "/v1/next?prefix=maps/"} {
		if refusal := decode[schema.Error](ada.want(404, "PUT "+request, "")); refusal.Reason != schema.NoMatch {
			t.Errorf("%s: %+v", request, refusal)
		}
		if given := decode[schema.Plan](ada.want(200, "PUT "+request+"&empty=ok", "")); given.Ready {
			t.Errorf("%s: %+v", request, given)
		}
	}
	ada.want(204, "DELETE /v1/crew", "")
	if keeps := decode[schema.Keeps](ada.want(200, "GET /v1/keep?wait=0", "")).Keeps; len(keeps) != 1 || keeps[0].Group {
		t.Errorf("after the crew's end it keeps %+v", keeps)
	}
}

func TestAListingTellsFalseFromAbsentAndMarksLowerBounds(t *testing.T) {
	r, d := newScripted(t, Access{})
	d.page.Items = []core.Listed{{Owner: "bo", Name: "map", Version: 3, Place: item.PlaceAt(1, 2), Caveats: core.Caveats{AgeAtLeast: true}}}
	for _, query := range []string{"", "held=no", "urgent=no", "held=true&urgent=true"} {
		if it := decode[schema.Listing](r.want(200, "GET /v1/items?"+query, "")).Items[0]; !it.AgeAtLeast || it.CheckedAtLeast || it.Extent != nil {
			t.Errorf("listed %+v", it)
		}
	}
	const limit = schema.DefaultPageItems
	want := []core.Query{{Limit: limit}, {Limit: limit, NotHeld: true}, {Limit: limit, NotUrgent: true}, {Limit: limit, HeldOnly: true, UrgentOnly: true}}
	if !slices.Equal(d.queries, want) {
		t.Errorf("the device was asked %+v", d.queries)
	}
}
