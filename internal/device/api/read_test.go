package api

import (
	"net/http"
	"testing"

	"example.com/cairn/internal/core"
	"example.com/cairn/internal/device/api/schema"
)

func TestAReadMarksATimeThatIsOnlyALowerBound(t *testing.T) {
	r, d := newScripted(t, Access{})
	for mark, want := range map[bool]string{false: "", true: "true"} {
		d.read.AgeAtLeast, d.read.CheckedAtLeast = mark, mark
		if got := r.want(200, "GET /v1/items/me/map", "").Header(); got.Get("Cairn-Age-At-Least") != want || got.Get("Cairn-Checked-At-Least") != want {
			t.Errorf("the headers are %v, want both marks %q", got, want)
		}
	}
}

func TestAGuessedAgeIsMarkedInAReadAndAListing(t *testing.T) {
	r, d := newScripted(t, Access{})
	for _, mark := range []bool{false, true} {
		d.read.AgeGuessed = mark
		d.page.Items = []core.Listed{{Owner: "bo", Name: "map", Version: 3, Caveats: d.read.Caveats}}
		read := r.want(200, "GET /v1/items/me/map", "").Header().Get("Cairn-Age-Guessed") == "true"
		if listed := decode[schema.Listing](r.want(200, "GET /v1/items", "")).Items[0].AgeGuessed; read != mark || listed != mark {
			t.Errorf("the read's mark is %v and the listing's %v, want %v", read, listed, mark)
		}
	}
}

func TestAReadGivesOnlyAVersionThatIfMatchNames(t *testing.T) {
	r, _ := newScripted(t, Access{})
	for tags, status := range map[string]int{`"7"`: 200, `"6", "7"`: 200, "*": 200, `"6"`: 412, `"8"`: 412, `W/"7"`: 412, "seven": 400} {
		r.want(status, "GET /v1/items/me/map", "", "If-Match: "+tags)
		r.want(status, "HEAD /v1/items/me/map", "", "If-Match: "+tags)
	}
	r.want(412, "GET /v1/items/me/map", "", `If-Match: "6"`, `If-None-Match: "7"`)
}

func TestEveryPathThatTakesGETTakesHEAD(t *testing.T) {
	r, _ := newScripted(t, Access{})
	for route, allowed := range r.server.routes {
		if (allowed[http.MethodGet].handle == nil) != (allowed[http.MethodHead].handle == nil) {
			t.Errorf("%s takes only one of GET and HEAD", route)
		}
	}
	for _, path := range []string{"/v1/status", "/v1/items", "/v1/watch"} { // the last must end, too
		r.want(200, "HEAD "+path, "")
	}
}

func TestAFilterIsOffIfFalseAndTurnedRoundByNo(t *testing.T) {
	r, d := newScripted(t, Access{})
	for query, want := range map[string][4]bool{
		"": {}, "held=false&urgent=0": {}, "held=true&urgent=no": {true, false, false, true}, "held=no&urgent=true": {false, true, true, false},
	} {
		r.want(200, "GET /v1/items?"+query, "")
		if q := d.queries[len(d.queries)-1]; [4]bool{q.HeldOnly, q.NotHeld, q.UrgentOnly, q.NotUrgent} != want {
			t.Errorf("%q asks for %+v", query, q)
		}
	}
}

func TestAWatchAsksProxiesNotToHoldItBack(t *testing.T) {
	r, _ := newScripted(t, Access{})
	if got := r.want(200, "HEAD /v1/watch", "").Header(); got.Get("X-Accel-Buffering") != "no" {
		t.Errorf("the headers are %v", got)
	}
}
