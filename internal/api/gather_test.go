package api

import (
	"strings"
	"testing"

	"github.com/getkin/kin-openapi/openapi3filter"

	"example.com/cairn/internal/core"
	"example.com/cairn/internal/item"
)

func init() {
	openapi3filter.RegisterBodyDecoder("application/geo+json", openapi3filter.JSONBodyDecoder)
}

func TestAnItemOutOfReachIsAPointThatSaysSo(t *testing.T) {
	r, d := newScripted(t, Access{})
	place := item.PlaceAt(1, 2)
	place.Extent = item.ExtentOf(0.5, 1.5, 1.5, 2.5)
	d.page.Items, d.read = []core.Listed{{Owner: "bo", Name: "tile", Version: 3, Place: place}}, core.ReadResult{Reason: core.NoHolder}
	got := r.want(200, "GET /v1/features", "").Body.String()
	for _, want := range []string{`"coordinates":[2,1]`, `"cairn_problem":"no-holder"`, `"cairn_extent":"0.5,1.5,1.5,2.5"`, `"cairn_missing":1`} {
		if !strings.Contains(got, want) {
			t.Errorf("%s is not in %s", want, got)
		}
	}
	for _, query := range []string{"min=3", "min=x,bo/tile", "name=tile", "older=yes", "near=here"} {
		r.want(400, "GET /v1/features?"+query, "")
	}
}
