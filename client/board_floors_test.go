package client_test

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"testing"

	"example.com/cairn/client"
	"example.com/cairn/internal/device/api/schema"
)

// boardOf serves one victim who is evacuated, with or without a follow-up at a version, and gives a reader of its status.
func boardOf(t *testing.T, floors client.Floors) func(version uint64, listsHeard bool) string {
	records := make(chan client.Record, 1)
	device := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set(schema.HeaderIncident, "flood")
		w.Header().Set("Content-Type", "application/json")
		_ = json.NewEncoder(w).Encode(client.Board{Records: []client.Record{<-records}})
	}))
	t.Cleanup(device.Close)
	c := must(client.New(client.Config{URL: device.URL, Floors: floors}))
	return func(version uint64, listsHeard bool) string {
		r := client.Record{Owner: "ada", Name: "records/victim/7", Item: &client.Item{Version: 1}, Fields: &client.RecordFields{}, Present: client.Claim{Status: "evacuated"}}
		heard := []client.Heard{}
		if version != 0 {
			heard = append(heard, client.Heard{Owner: "bo", Name: bosWord, Version: version})
			r.Item.FollowUps = schema.FollowUpsOf([]client.FollowUp{{Label: "evacuated", Item: &client.Item{Owner: "bo", Name: bosWord, Version: version}}})
		}
		if listsHeard {
			r.Heard = heard
		}
		records <- r
		return must(c.Record(t.Context(), r.Owner, r.Name, 0)).Present.Status
	}
}

const bosWord = "records/victim/7/@ada/evacuated"

func TestAFollowUpThatHadAFloorAlreadyIsMissedOnceItHasBeenSeenOnTheBoard(t *testing.T) {
	floors := new(client.MemoryFloors)
	must(floors.Raise(client.ItemID{Incident: "flood", Owner: "bo", Name: bosWord}, 5))
	status := boardOf(t, floors)
	if with, without := status(5, true), status(0, true); with != "evacuated" || without != "unknown" {
		t.Errorf("it is %s with the follow-up, and %s without", with, without)
	}
}

func TestADeviceThatListsNothingAsHeardIsJudgedByItsThreads(t *testing.T) {
	status := boardOf(t, new(client.MemoryFloors))
	status(5, true)
	if same, older := status(5, false), status(4, false); same != "evacuated" || older != "unknown" {
		t.Errorf("it is %s with the follow-up, and %s with an older version", same, older)
	}
}

// Bug 1257.
func TestAnEarlierFloorInAProgramsOwnFloorsGuardsTheBoardUnderANumberedLabelToo(t *testing.T) {
	for label, want := range map[string]string{"found": "unknown", "found (2)": "unknown", "photo": "evacuated"} {
		floors := new(client.MemoryFloors)
		must(floors.Raise(client.ItemID{Incident: "flood", Owner: "bo", Name: "records/victim/7/@ada/" + label}, 6))
		if got := boardOf(t, floors)(5, true); got != want {
			t.Errorf("without %q it is %s", label, got)
		}
	}
}
