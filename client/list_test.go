package client_test

import (
	"encoding/json"
	"net/http"
	"slices"
	"testing"

	"example.com/cairn/client"
	"example.com/cairn/internal/device/api/schema"
)

func page(name, next string) http.HandlerFunc {
	return func(w http.ResponseWriter, _ *http.Request) {
		json.NewEncoder(w).Encode(schema.Listing{Items: []schema.Item{{Name: name}}, Next: next})
	}
}

func TestPagesThatAreFetchedAheadComeInOrderAndEndWithTheFirstFailure(t *testing.T) {
	const tricky = `"next":"astray"`
	fails := func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(http.StatusInternalServerError) }
	s := script(t, nil, page(tricky, "2"), page("next", "3"), page("c", "4"), page("d", "5"), fails, page("never", ""))
	var got []string
	for listing, err := range s.List(t.Context(), client.Query{}) {
		if err != nil {
			got = append(got, "failed")
		} else {
			got = append(got, listing.Items[0].Name)
		}
	}
	asked := s.sent(func(r *http.Request) string { return r.URL.Query().Get("page") })
	if !slices.Equal(got, []string{tricky, "next", "c", "d", "failed"}) || !slices.Equal(asked, []string{"", "2", "3", "4", "5"}) {
		t.Errorf("it asked for %q, and gave %q", asked, got)
	}
}

func TestAListingThatIsLeftStopsAsking(t *testing.T) {
	s := script(t, nil, page("endless", "more"))
	for range s.List(t.Context(), client.Query{}) {
		break
	}
	if asked := len(s.sent(floorOf)); asked > 5 {
		t.Errorf("it asked for %d pages", asked)
	}
}

func TestKeptKnowsWhichItemsHaveFloors(t *testing.T) {
	floors := client.FolderFloors(t.TempDir())
	if must(floors.Kept("flood"))("ada", "a") {
		t.Error("an empty folder has a floor")
	}
	for _, name := range []string{"a", "b", "c"} {
		must(floors.Raise(client.ItemID{Incident: "flood", Owner: "ada", Name: name}, 7))
	}
	if kept := must(floors.Kept("flood")); !kept("ada", "a") || !kept("ada", "b") || !kept("ada", "c") || kept("ada", "d") || kept("bo", "a") {
		t.Error("it takes other items to have floors than were raised")
	}
}
