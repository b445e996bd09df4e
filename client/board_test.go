package client_test

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"
	"time"

	"example.com/cairn/client"
	"example.com/cairn/internal/testing/crewtest"
)

// pairOf starts two devices that hear each other, and gives a client of the first.
func pairOf(t *testing.T, floors client.Floors) (crew *crewtest.Crew, ada, bo *crewtest.Device, c *client.Client) {
	t.Parallel()
	crew = crewtest.New()
	t.Cleanup(crew.Close)
	ada, bo = crew.Add("ada", 0), crew.Add("bo", 0)
	crewtest.AwaitNeighbour(ada, bo)
	return crew, ada, bo, must(client.New(client.Config{URL: ada.URL, Floors: floors}))
}

func TestTheBoardHasTheOutboxAndTheFeaturesOnlyTellOfIt(t *testing.T) {
	_, ada, bo, c := pairOf(t, nil)
	saved := client.WriteOptions{Wait: time.Minute, Place: &client.Place{Lat: 53.5, Lon: 9.9}}
	for _, name := range []string{"1", "2", "2/@ada/cleared"} {
		must(c.Put(t.Context(), "records/hazard/"+name, []byte("{}"), saved))
	}
	bo.Stop()
	queued := client.WriteOptions{Queue: true, Wait: client.NoWait}
	must(c.Put(t.Context(), "records/hazard/1/@ada/cleared", nil, queued))
	must(c.Delete(t.Context(), "records/hazard/2/@ada/cleared", queued))
	for name, want := range map[string][2]string{"1": {"cleared", "active"}, "2": {"active", "cleared"}} {
		if r := must(c.Record(t.Context(), "ada", "records/hazard/"+name, 0)); r.Present.Status != want[0] || !r.Waiting {
			t.Errorf("the board has %+v", r)
		}
		answer := must(http.Get(ada.URL + "/v1/features?owner=ada&name=records/hazard/" + name))
		layer := string(must(io.ReadAll(answer.Body)))
		if answer.Body.Close(); !strings.Contains(layer, `"cairn_status":"`+want[1]+`"`) || !strings.Contains(layer, `"cairn_waiting":true`) {
			t.Errorf("the layer is %s", layer)
		}
	}
}

func TestWatchAndListGiveNothingBelowAFloor(t *testing.T) {
	floors := new(client.MemoryFloors)
	_, ada, _, c := pairOf(t, floors)
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	defer cancel()
	var cursor string
	for page := range c.List(ctx, client.Query{}) {
		cursor = page.Cursor
	}
	writer := must(client.New(client.Config{URL: ada.URL}))
	old := must(writer.Put(ctx, "note", []byte("two"), client.WriteOptions{Wait: time.Minute}))
	must(writer.Put(ctx, "other", nil, client.WriteOptions{Wait: time.Minute}))
	must(floors.Raise(client.ItemID{Incident: must(c.Status(ctx)).IncidentID, Owner: "ada", Name: "note"}, old.Version+1)) // as if read elsewhere

	var first client.Event
	for first = range c.Watch(ctx, client.Filter{}, cursor) {
		break
	}
	if first.Item == nil || first.Name != "other" {
		t.Errorf("the watch begins with %+v", first.Item)
	}
	for page, err := range c.List(ctx, client.Query{}) {
		if err != nil || len(page.Items) != 1 || !page.Behind || len(page.Outdated) != 1 {
			t.Errorf("the list is %+v: %v", page, err)
		}
	}
}

func TestABoardThatIsFarBelowTheFloorsStillHasTheRest(t *testing.T) {
	floors := new(client.MemoryFloors)
	_, ada, _, c := pairOf(t, floors)
	must(c.Put(t.Context(), "records/victim/current", []byte(`{"status": "found"}`), client.WriteOptions{Wait: time.Minute}))
	writer, incident := must(client.New(client.Config{URL: ada.URL})), must(c.Status(t.Context())).IncidentID
	const behind = 30
	for i := range behind {
		name := fmt.Sprint("records/victim/", strings.Repeat("ö", 110), i)
		old := must(writer.Put(t.Context(), name, []byte(`{"status": "evacuated"}`), client.WriteOptions{Wait: time.Minute}))
		must(floors.Raise(client.ItemID{Incident: incident, Owner: "ada", Name: name}, old.Version+1))
	}
	b, err := c.Board(t.Context(), client.Selection{}, client.NoWait)
	if err != nil || b.Missing != behind || len(b.Counts) != 2 || b.Counts[0].Status != "unknown" || b.Counts[1].Status != "found" {
		t.Errorf("%d are missing, and the counts are %+v: %v", b.Missing, b.Counts, err)
	}
}

func TestAStatusThatNamesNoVersionIsAboutTheOneThatItsDeviceLists(t *testing.T) {
	crew, _, _, c := pairOf(t, nil)
	cy, saved := crew.Add("cy", 0), client.WriteOptions{Wait: time.Minute}
	other := must(client.New(client.Config{URL: cy.URL}))
	const name = "records/victim/7"
	must(c.Put(t.Context(), name, []byte("{}"), saved))
	for must(other.Entry(t.Context(), "ada", name)).Version == 0 {
		time.Sleep(50 * time.Millisecond)
	}
	cy.MoveTo(1)
	must(c.Delete(t.Context(), name, saved))
	must(c.Put(t.Context(), name, []byte("{}"), saved))
	must(other.Put(t.Context(), name+"/@ada/evacuated", nil, client.WriteOptions{Queue: true, Wait: client.NoWait}))
	cy.MoveTo(0)
	for must(c.Entry(t.Context(), "cy", name+"/@ada/evacuated")).Version == 0 {
		time.Sleep(50 * time.Millisecond)
	}
	if r := must(c.Record(t.Context(), "ada", name, 0)); r.Present.Status != "reported" {
		t.Errorf("the new victim is %+v", r.Present)
	}
}

func TestAStatusThatIsWrittenAgainStaysWithItsRecord(t *testing.T) {
	_, ada, bo, c := pairOf(t, nil)
	other, saved := must(client.New(client.Config{URL: bo.URL})), client.WriteOptions{Wait: time.Minute}
	const name = "records/victim/7"
	listed := func(written client.Written) (about string) {
		for must(other.Entry(t.Context(), "ada", name)).Version != written.Version {
			time.Sleep(50 * time.Millisecond)
		}
		return fmt.Sprint("; about=", written.Version)
	}
	says := func(label, about string) {
		t.Helper()
		must(other.Put(t.Context(), name+"/@ada/"+label, nil, saved))
		if got := must(other.Entry(t.Context(), "bo", name+"/@ada/"+label)).Type; !strings.HasSuffix(got, about) {
			t.Errorf("%s has the type %q, not %q", label, got, about)
		}
	}
	first := listed(must(c.Put(t.Context(), name, []byte("{}"), saved)))
	says("evacuated", first)
	says("evacuated", first)
	says("found", listed(must(c.Delete(t.Context(), name, saved))))
	second := listed(must(c.Put(t.Context(), name, []byte("{}"), saved)))
	says("evacuated", first)
	says("evacuated (2)", second)

	ada.Stop()
	for _, contentType := range []string{"text/plain" + first, "text/plain"} {
		queued := must(other.Put(t.Context(), name+"/@ada/extricated", []byte(contentType), client.WriteOptions{Type: contentType, Queue: true, Wait: client.NoWait})).Queued
		if !strings.HasSuffix(queued.Type, first) {
			t.Errorf("in the outbox it has the type %q", queued.Type)
		}
	}
}

func TestADeviceWithoutAFixIsWhereItWasTold(t *testing.T) { // bug 1465
	_, ada, _, c := pairOf(t, nil)
	for ada.LoseFix(); must(c.Status(t.Context())).Place != nil; {
		time.Sleep(20 * time.Millisecond)
	}
	quay := client.Place{Lat: 53.5, Lon: 9.75}
	must(0, c.TellPlace(t.Context(), quay))
	if got := must(c.Status(t.Context())).Place; got == nil || *got != quay {
		t.Errorf("it is at %v", got)
	}
}
