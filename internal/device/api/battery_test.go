package api

import (
	"net/http"
	"testing"

	"example.com/cairn/internal/core"
	"example.com/cairn/internal/device/api/schema"
)

func (*scripted) TellBattery(*core.Battery) {}

func TestABatteryIsToldAndForgotten(t *testing.T) {
	t.Parallel()
	r := loneDevice(t)
	battery := func() *schema.Battery {
		return decode[schema.Status](r.want(http.StatusOK, "GET /v1/status", "")).Battery
	}
	for query, low := range map[string]bool{
		"percent=11": false, "percent=10": true, "percent=3&charging=true": false, "left=10m": true, "left=0": true, "percent=5&left=3h": false,
	} {
		if r.want(http.StatusNoContent, "PUT /v1/battery?"+query, ""); battery().Low != low {
			t.Errorf("%s gives %+v", query, battery())
		}
	}
	r.want(http.StatusNoContent, "DELETE /v1/battery", "")
	for _, query := range []string{"", "charging=true", "percent=101", "percent=-1", "percent=half", "left=600", "left=-1s", "left=99999h", "left=1m&charging=maybe"} {
		r.want(http.StatusBadRequest, "PUT /v1/battery?"+query, "")
	}
	if battery() != nil {
		t.Errorf("it still has %+v", battery())
	}
}
