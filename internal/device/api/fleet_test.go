package api

import (
	"encoding/json"
	"fmt"
	"net/http"
	"strings"
	"testing"

	"example.com/cairn/internal/core"
	"example.com/cairn/internal/device/api/schema"
)

func enrolledJSON(incidentID string, names ...string) string {
	return string(must(json.Marshal(schema.Enrolled{IncidentID: incidentID, Devices: names})))
}

func numberedNames(count int) (names []string) {
	for n := range count {
		names = append(names, fmt.Sprint("d", n))
	}
	return names
}

func TestTheFleetHasEveryEnrolledDeviceAndABadListChangesNothing(t *testing.T) {
	const asJSON = "Content-Type: application/json"
	r := loneDevice(t)
	fleet := func() schema.Fleet { return decode[schema.Fleet](r.want(http.StatusOK, "GET /v1/fleet", "")) }
	if got := fleet(); len(got.Devices) != 1 || !got.Devices[0].Self || !strings.Contains(strings.Join(got.Risks, ""), "no list") {
		t.Errorf("with no list it gives %+v", got)
	}
	r.want(http.StatusNoContent, "PUT /v1/fleet", enrolledJSON(incident.ID, numberedNames(5000)...), asJSON)
	if got := fleet(); len(got.Devices) != 5001 || !strings.Contains(strings.Join(got.Risks, ""), "lacks at least 1") {
		t.Errorf("with a list that lacks itself it gives %d devices, and %q", len(got.Devices), got.Risks)
	}
	r.want(http.StatusNoContent, "PUT /v1/fleet", enrolledJSON(incident.ID, "ada", "ben", "ben"), asJSON)
	for _, bad := range []string{
		"", "{", "[]", enrolledJSON(incident.ID), enrolledJSON("another", "cy"), enrolledJSON(incident.ID, "cy", "a/b"),
		enrolledJSON(incident.ID, numberedNames(core.MaxEnrolled+1)...), enrolledJSON(incident.ID, "cy") + strings.Repeat(" ", maxEnrolledBytes),
	} {
		r.want(http.StatusBadRequest, "PUT /v1/fleet", bad, asJSON)
	}
	got := fleet().Devices
	if ben := got[0]; len(got) != 2 || ben.Name != "ben" || ben.State != "unheard" || ben.HeardMs != nil || ben.Release != nil || ben.Vitals != nil || len(ben.Risks) != 1 {
		t.Errorf("it lists %+v", got)
	}
}
