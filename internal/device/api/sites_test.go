package api

import (
	"context"
	"net/http/httptest"
	"strings"
	"testing"
	"testing/synctest"

	"example.com/cairn/internal/core"
	"example.com/cairn/internal/device/api/schema"
	"example.com/cairn/internal/device/node"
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

// asking is a device whose base gives one reach after the other. What it was asked for is in its catalog from the second on.
type asking struct {
	*scripted
	reaches []core.Reach
	asked   int
}

func (d *asking) AskSites(core.Query) core.Reach {
	d.asked++
	return d.reaches[min(d.asked, len(d.reaches))-1]
}

func (d *asking) Changes(since core.Cursor, _, _ string, _ int) node.Changes {
	return node.Changes{Next: since}
}

func (d *asking) Readiness(core.Selection) core.Readiness {
	return core.Readiness{All: core.Tally{Items: min(d.asked-1, 1)}}
}

func (d *asking) StoredName(owner, name string) (string, string) {
	if d.asked > 1 {
		name = "caf\u00e9"
	}
	return owner, name
}

func (d *asking) CallRoll(context.Context, ...core.Selection) {}

func newAsking(t *testing.T, reaches ...core.Reach) (rig, *asking) {
	r, script := newScripted(t, Access{})
	d := &asking{scripted: script, reaches: reaches}
	r.server.device = d
	return r, d
}

func TestAWatchThatFallsBehindOtherSitesIsResetOnce(t *testing.T) { // bug 3045
	synctest.Test(t, func(t *testing.T) {
		r, _ := newAsking(t, core.ReachAsking, core.ReachWhole, core.ReachTooMany)
		ctx, cancel := context.WithTimeout(t.Context(), 6*schema.WatchHeartbeat)
		defer cancel()
		stream := httptest.NewRecorder()
		r.server.ServeHTTP(stream, httptest.NewRequestWithContext(ctx, "GET", "http://"+schema.DefaultAddress+"/v1/watch", nil))
		if strings.Count(stream.Body.String(), "event: reset") != 1 {
			t.Errorf("the stream is %q", stream.Body)
		}
	})
}

func TestNothingIsCalledUnknownBeforeTheBaseHasAnswered(t *testing.T) { // bug 3050
	r, _ := newAsking(t, core.ReachAsking, core.ReachWhole)
	if got := r.call("PUT /v1/next?near=53.7,9.9", ""); got.Code != 200 {
		t.Errorf("a forecast gave %s", got.Body)
	}
	r, d := newAsking(t, core.ReachAsking, core.ReachWhole)
	if r.call("GET /v1/items/bo/cafe%CC%81", ""); d.reads[0].Name != "caf\u00e9" {
		t.Errorf("it read %q", d.reads[0].Name)
	}
}
