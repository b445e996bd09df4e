package main

import (
	"encoding/json"
	"errors"
	"net/http"
	"net/http/httptest"
	"testing"

	"example.com/cairn/client"
	"example.com/cairn/internal/device/api/schema"
	"example.com/cairn/internal/storage/archive"
)

// busyAir is a device that refuses every read as channel-busy.
type busyAir struct{}

func (busyAir) RoundTrip(r *http.Request) (*http.Response, error) {
	w := httptest.NewRecorder()
	w.Header().Set(schema.HeaderIncident, "flood")
	if r.URL.Path == "/v1/status" {
		err := json.NewEncoder(w).Encode(client.Status{Device: "ada", IncidentID: "flood"})
		return w.Result(), err
	}
	w.WriteHeader(http.StatusServiceUnavailable)
	err := json.NewEncoder(w).Encode(schema.Error{Error: schema.Unreachable, Reason: "channel-busy"})
	return w.Result(), err
}

func TestAnItemThatCannotBeFetchedOnBusyAirIsNotCalledUnchanged(t *testing.T) {
	device, err := client.New(client.Config{HTTP: &http.Client{Transport: busyAir{}}})
	if err != nil {
		t.Fatal(err)
	}
	listed := client.Item{Name: "victims", Version: 7, Reach: "group"}
	r := restorer{restoreOptions: new(restoreOptions), session: &session{Client: device, unseen: device, ctx: t.Context()}, catalog: map[string]client.Item{"victims": listed}}
	var it restored
	var exported archive.Entry
	it.Name, exported.Name, exported.Version = "victims", "victims", 7
	if outcome, err := r.save(&it, exported, nil); outcome != restoreFails || !errors.Is(err, client.ErrUnreachable) {
		t.Errorf("it is %s, with %v", outcome, err)
	}
}
