package api

import (
	"slices"
	"strings"
	"testing"

	"example.com/cairn/internal/device/api/schema"
	"example.com/cairn/internal/device/nap"
)

func TestARepeatIsNotToldThatOtherLabelsAreSaved(t *testing.T) {
	t.Parallel()
	adaEnd, boEnd := newCable()
	ada, _ := runDevice(t, "ada", adaEnd)
	runDevice(t, "bo", boEnd)
	key := []string{"Idempotency-Key: k", "Cairn-Repeat-After-Ms: 0"}
	first := slices.Concat(key, []string{"Content-Type: text/plain; about=7", "Cairn-Place: 1.5,2.5", "Cairn-Extent: 1,2,3,4"})
	repeats := func(status int, put string) {
		ada.want(status, put, "gas", first...)
		for other, named := range map[string]string{
			"Cairn-Urgent: true": "urgency", `Content-Type: text/plain; caption="gate 3"`: "type",
			"Cairn-Place: 2.5,1.5": "place", "Cairn-Place: none": "place", "Cairn-Extent: 1,2,3,5": "extent", "Cairn-Extent: none": "extent",
		} {
			if got := decode[schema.Error](ada.want(422, put, "gas", append(key, other)...)); got.Reason != schema.ReasonOtherLabels || !strings.Contains(got.Detail, "another "+named+".") {
				t.Errorf("%s gets %+v", other, got)
			}
			if got := ada.want(status, put, "gas", key[0], "Cairn-Repeat-After-Ms: 1", other).Header().Get(schema.HeaderOtherLabels); got != named {
				t.Errorf("a repeat with %s is told of %q", other, got)
			}
		}
		ada.want(status, put, "gas", key...)
		ada.want(status, put, "gas", append(key, "Content-Type: text/plain; about=8")...)
	}
	repeats(202, "PUT /v1/items/me/gate3?queue=ok&wait=0")
	adaEnd.plugged.Store(true)
	for ada.call("PUT /v1/items/me/gate3?queue=ok", "gas", first...).Code == 202 {
		nap.For(t.Context(), lastLook/10)
	}
	repeats(201, "PUT /v1/items/me/gate3")
	ada.want(200, "PUT /v1/items/me/gate3?wait=2m", "clear")
	repeats(201, "PUT /v1/items/me/gate3")
}
