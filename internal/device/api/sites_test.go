package api

import (
	"strings"
	"testing"

	"example.com/cairn/internal/core"
)

func TestEveryAnswerFromTheCatalogSaysHowCompleteItIs(t *testing.T) { // bugs 1923, 3047
	r, d := newScripted(t, Access{})
	for coverage, why := range map[core.Coverage]string{
		{}:                                      "unreached",
		{Level: true, Sites: core.ReachWhole}:   "",
		{Level: true, Sites: core.ReachApart}:   "unreached",
		{Level: true, Sites: core.ReachUnknown}: "unreached",
		{Level: true, Sites: core.ReachTooMany}: "too-many",
	} {
		d.page.Coverage = coverage
		for _, path := range []string{
			"/v1/items", "/v1/items?held=true", "/v1/items?urgent=true", "/v1/items?search=a&text=true", "/v1/items?owner=bo&name=a",
			"/v1/layers", "/v1/board", "/v1/features",
		} {
			got := r.want(200, "GET "+path, "").Body.String()
			if strings.Contains(got, `behind":true`) != (why != "") || strings.Contains(got, `other_sites":"`+why) != (why != "") {
				t.Errorf("with %+v, %s gave %s", coverage, path, got)
			}
		}
	}
}
