package api

import (
	"fmt"
	"net/url"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/cairn/internal/core"
	"example.com/cairn/internal/core/write/writing"
	"example.com/cairn/internal/device/api/schema"
	"example.com/cairn/internal/model/item"
)

func TestAReadCarriesItsVersionAndCannotRunAsAPage(t *testing.T) {
	r, d := newScripted(t, Access{})
	d.read.Age, d.read.Checked, d.read.SupersededBy = 90*time.Second, time.Second, 9
	got := r.want(200, "GET /v1/items/me/map?min=3&older=ok&wait=2s", "")
	for name, want := range map[string]string{
		"Cairn-Owner": "ada", "Cairn-Version": "7", "ETag": `"7"`, "Cairn-Age-Ms": "90000", "Cairn-Checked-Ms": "1000",
		"Cairn-Superseded-By": "9", "Content-Type": "text/html", "X-Content-Type-Options": "nosniff",
	} {
		if got.Header().Get(name) != want {
			t.Errorf("%s is %q", name, got.Header().Get(name))
		}
	}
	if !strings.HasPrefix(got.Header().Get("Content-Security-Policy"), "sandbox;") || got.Body.String() != "<script>" {
		t.Errorf("%v %q", got.Header(), got.Body)
	}
	if want := (core.ReadRequest{Owner: "ada", Name: "map", Min: 3, HasFloor: true, OlderOK: true, Wait: 2 * time.Second}); d.reads[0] != want {
		t.Errorf("the device was asked %+v", d.reads[0])
	}
	r.want(200, "GET /v1/displaced/ada/map?version=7", "")
	r.want(404, "GET /v1/displaced/ada/map?version=6", "")
	r.want(204, "DELETE /v1/displaced/ada/map?version=7", "")
	r.want(404, "DELETE /v1/displaced/ada/map?version=6", "")
	r.want(400, "DELETE /v1/displaced/ada/map", "")
}

func TestFloors(t *testing.T) {
	for _, c := range []struct {
		query, tags string
		status      int
		floor       item.Version
		hasFloor    bool
	}{
		{"", "", 200, 0, false},
		{"min=0", "", 200, 0, true},
		{"", `"7"`, 304, 7, true},
		{"min=6", `"5"`, 200, 6, true},
		{"min=2", `W/"7", "4"`, 304, 7, true},
		{"", "*", 304, 0, false},
	} {
		r, d := newScripted(t, Access{})
		r.want(c.status, "GET /v1/items/bo/map?"+c.query, "", "If-None-Match: "+c.tags)
		if got := d.reads[0]; got.Min != c.floor || got.HasFloor != c.hasFloor || got.Wait != schema.DefaultWait {
			t.Errorf("%+v: the device was asked %+v", c, got)
		}
	}
}

func TestReadsWithoutABody(t *testing.T) {
	r, d := newScripted(t, Access{})
	d.read.Sealed = d.id.Seal(item.Commit{Name: "map", Version: 8, Deleted: true}, nil)
	if got := r.want(410, "GET /v1/items/ada/map?older=ok", "", `If-None-Match: "8"`); got.Header().Get("Cairn-Version") != "8" {
		t.Error(got.Header())
	}
	for _, reason := range []string{core.NoHolder, core.ChannelBusy, core.OnlyOlder, core.UnknownItem, core.CatchingUp} {
		d.read = core.ReadResult{Reason: reason, RetryAfter: 2100 * time.Millisecond}
		got := r.want(503, "GET /v1/items/ada/map", "")
		if e := decode[schema.Error](got); e.Error != "unreachable in this island" || e.Reason != reason || e.Detail == "" || got.Header().Get("Retry-After") != "3" {
			t.Errorf("%+v %v", e, got.Header())
		}
	}
	for r.server.waits.take() {
	}
	if e := decode[schema.Error](r.want(503, "GET /v1/items/ada/map", "")); e.Reason != core.ChannelBusy {
		t.Errorf("beyond the limit: %+v", e)
	}
}

func TestNamesReachTheDeviceUnchanged(t *testing.T) {
	r, d := newScripted(t, Access{})
	d.write = core.WriteResult{Outcome: writing.Saved, Version: 1}
	for _, name := range []string{"../x", "a//b", "/a/", "a/./b", "50%2F50 ?#+", "straße/地図", `a\b"`, strings.Repeat("n", 255)} {
		escaped := url.PathEscape(name)
		for _, path := range []string{escaped, strings.ReplaceAll(escaped, "%2F", "/")} {
			r.want(200, "PUT /v1/items/me/"+path, "")
			r.want(200, "HEAD /v1/items/me/"+path, "")
			if written, read := d.writes[len(d.writes)-1].Name, d.reads[len(d.reads)-1].Name; written != name || read != name {
				t.Errorf("%q became %q and %q", name, written, read)
			}
		}
	}
}

func TestWriteOutcomes(t *testing.T) {
	for _, c := range []struct {
		result core.WriteResult
		status int
		kind   string
	}{
		{core.WriteResult{Outcome: writing.Saved, Version: 5, Created: true}, 200, ""}, // deleting twice creates nothing
		{core.WriteResult{Outcome: writing.Saved, Version: 5}, 200, ""},
		{core.WriteResult{Outcome: writing.NotSaved, Reason: writing.Alone}, 503, "not saved"},
		{core.WriteResult{Outcome: writing.Unconfirmed}, 504, "unconfirmed"},
		{core.WriteResult{Outcome: writing.NotFound}, 404, "not found"},
		{core.WriteResult{Outcome: writing.ConditionFailed}, 412, "condition failed"},
		{core.WriteResult{Outcome: writing.KeyReused}, 422, "key reused"},
		{core.WriteResult{Outcome: writing.DiskFull}, 507, "disk full"},
		{core.WriteResult{Outcome: writing.Busy}, 429, "busy"},
	} {
		r, d := newScripted(t, Access{})
		d.write = c.result
		got := r.want(c.status, "DELETE /v1/items/ada/note", "")
		if e := decode[schema.Error](got); e.Error != c.kind || e.Reason != c.result.Reason {
			t.Errorf("%+v became %+v", c.result, e)
		}
		if key := got.Header().Get("Idempotency-Key"); key == "" || key != d.writes[0].IdempotencyKey || !d.writes[0].Delete {
			t.Errorf("key %q for %+v", key, d.writes[0])
		}
	}
}

func TestAWriteCarriesItsHeaders(t *testing.T) {
	r, d := newScripted(t, Access{})
	d.write = core.WriteResult{Outcome: writing.Saved, Version: 5}
	body := strings.Repeat("x", item.MaxBodyBytes)
	r.want(200, "PUT /v1/items/me/note?wait=0", body, "Content-Type: text/plain", "Cairn-Place: 53.5, -9.25", "Idempotency-Key: k", `If-Match: "4"`)
	d.write.Created = true
	r.want(201, "PUT /v1/items/me/note", "", "If-None-Match: *")
	want := core.WriteRequest{Name: "note", Body: []byte(body), Type: "text/plain", Place: item.PlaceAt(53.5, -9.25), IdempotencyKey: "k", IfMatch: 4, NoBase: true}
	want.KeepPlace, want.GivenPlace = true, want.Place // its extent is left open
	if !reflect.DeepEqual(d.writes[0], want) || !d.writes[1].IfAbsent {
		t.Errorf("the device was asked %.40v", d.writes)
	}
}

func TestARepeatIsDatedByItsHeaderOrByTheNodesOwnKey(t *testing.T) {
	r, d := newScripted(t, Access{})
	d.write = core.WriteResult{Outcome: writing.Unconfirmed}
	made := r.want(504, "PUT /v1/items/me/note", "").Header().Get("Idempotency-Key")
	if first := d.writes[0].RepeatAfter; first != 0 || !d.writes[0].First || schema.NodeKeys.Age(made, d.Wall()) == 0 {
		t.Errorf("the first request is dated %v, and got the key %q", first, made)
	}
	for _, c := range []struct {
		key, header string
		want        time.Duration
	}{
		{"k", "", 0},
		{"k", "0", 0},
		{"k", "2500", 2500 * time.Millisecond},
		{"k", "18446744073709551615", schema.MaxRepeatAfter},
		{"edit.node7", "", 0},
		{schema.ClientKeys.New(d.Wall().Add(-time.Hour)), "", 0},
		{schema.NodeKeys.New(d.Wall().Add(-time.Hour)), "20", time.Hour},
		{schema.NodeKeys.New(d.Wall().Add(time.Hour)), "", time.Millisecond},
	} {
		r.want(504, "PUT /v1/items/me/note", "", "Idempotency-Key: "+c.key, "Cairn-Repeat-After-Ms: "+c.header)
		if got := d.writes[len(d.writes)-1].RepeatAfter; got != d.writes[len(d.writes)-1].Waited || got < c.want || got > c.want+c.want/100 {
			t.Errorf("%+v is dated %v", c, got)
		}
		if guessed := d.writes[len(d.writes)-1].Guessed; guessed != schema.NodeKeys.Made(c.key) {
			t.Errorf("the date of %+v counts as a guess: %v", c, guessed)
		}
		if first := d.writes[len(d.writes)-1].First; first != (c.header == "0") {
			t.Errorf("%+v counts as a first try: %v", c, first)
		}
	}
}

func TestBadRequestsNeverReachTheDevice(t *testing.T) {
	r, d := newScripted(t, Access{})
	for status, requests := range map[int][]string{
		400: {
			"GET /v1/items/ada", "GET /v1/items/", "GET /v1/items//x", "GET /v1/items/../x", "GET /v1/items/ada/a%00b", "GET /v1/items/ada/%ff",
			"GET /v1/items/ada/" + strings.Repeat("n", 256), "GET /v1/items/ada/x?min=-1", "GET /v1/items/ada/x?min=9007199254740992",
			"GET /v1/items/ada/x?wait=2", "GET /v1/items/ada/x?wait=-1s", "GET /v1/items/ada/x?wait=1h", "GET /v1/items/ada/x?older=yes",
			"GET /v1/items/ada/x?min=%zz", "GET /v1/items/ada/x|If-None-Match: \"abc\"", "PUT /v1/items/me/..", "PUT /v1/items/me/x?queue=1",
			"PUT /v1/items/me/x|Cairn-Place: 91,0", "PUT /v1/items/me/x|Cairn-Place: NaN,0", "PUT /v1/items/me/x|Cairn-Place: 5",
			"PUT /v1/items/me/x|If-None-Match: \"3\"", "PUT /v1/items/me/x|Content-Encoding: gzip",
			"PUT /v1/items/me/x|Content-Type: " + strings.Repeat("t", 128), "PUT /v1/items/me/x|Idempotency-Key: " + strings.Repeat("k", 256),
			"PUT /v1/items/me/x|Cairn-Repeat-After-Ms: 5", "PUT /v1/items/me/x|Idempotency-Key: k|Cairn-Repeat-After-Ms: -5",
			"GET /v1/items?limit=0", "GET /v1/items?limit=5001", "GET /v1/items?page=zz", "GET /v1/items?near=me", "GET /v1/items?within=5",
			"GET /v1/items?near=1,1&within=NaN", "GET /v1/items?held=maybe", "PUT /v1/keep", "PUT /v1/keep?owner=", "PUT /v1/keep?prefix=a&radius=5", "PUT /v1/keep?prefix=a&prefix=b", "DELETE /v1/keep?id=1&prefix=a",
			"PUT /v1/next", "PUT /v1/next?prefix=a&for=25h", "GET /v1/items?order=near", "GET /v1/items/ada/x?mim=3", "GET /v1/status?x",
			`PUT /v1/items/me/x|Idempotency-Key: ""`, "PUT /v1/items/me/x|Cairn-Urgent: very", "PUT /v1/items/me/x|Content-Type: " + item.MarkUrgent("text/plain"),
			"PUT /v1/keep?prefix=%0a", "POST /v1/import",
		},
		403: {"PUT /v1/items/bo/x", "DELETE /v1/items/bo/x"},
		404: {"GET /v1/", "GET /v1/nothing", "GET /v1/status/", "GET /v1/outbox/x", "DELETE /v1/outbox/1"},
		405: {"POST /v1/items/me/x", "DELETE /v1/status"},
		412: {`PUT /v1/items/me/x|If-Match: "0"`, `PUT /v1/items/me/x|If-Match: W/"7"`, "DELETE /v1/items/me/x|If-Match: "},
	} {
		for _, request := range requests {
			parts := strings.Split(request, "|")
			if e := decode[schema.Error](r.want(status, parts[0], "", parts[1:]...)); e.Error == "" || !strings.HasSuffix(e.Detail, ".") {
				t.Errorf("%s: %+v", request, e)
			}
		}
	}
	r.want(413, "PUT /v1/items/me/x", strings.Repeat("x", item.MaxUrgentBytes+1), "Cairn-Urgent: true")
	r.want(413, "PUT /v1/items/me/x", strings.Repeat("x", item.MaxLargeBytes+1))
	if len(d.reads)+len(d.writes)+len(d.queries) > 0 {
		t.Errorf("the device was asked %v %v %v", d.reads, d.writes, d.queries)
	}
}

func TestLaterPagesKeepTheFirstCursor(t *testing.T) {
	r, d := newScripted(t, Access{})
	d.status.Place = item.PlaceAt(1, 2)
	d.page = core.Page{Items: []core.Listed{{Owner: "bo", Name: "a/b", Version: 3, Held: 2}}, More: true, Cursor: core.Cursor{Session: 4, Count: 1}}
	first := decode[schema.Listing](r.want(200, "GET /v1/items?limit=1", ""))
	d.page = core.Page{Cursor: core.Cursor{Session: 4, Count: 2}}
	second := decode[schema.Listing](r.want(200, "GET /v1/items?prefix=a&owner=me&search=B&held=true&near=me&within=80&page="+first.Next, ""))
	if first.Items[0].Held || second.Cursor != first.Cursor || second.Next != "" || !second.Behind {
		t.Errorf("pages %+v and %+v", first, second)
	}
	want := core.Query{Prefix: "a", Owner: "ada", Contains: "B", HeldOnly: true, Near: d.status.Place, WithinM: 80, AfterName: "a/b", AfterOwner: "bo", Limit: 1000}
	if d.queries[1] != want {
		t.Errorf("the device was asked %+v", d.queries[1])
	}
}

func TestAQueuedWriteCanBeSeenAndRemovedButNotOvertaken(t *testing.T) {
	r := loneDevice(t)
	place := r.want(202, "PUT /v1/items/me/victim?queue=ok&wait=0", "cellar", "Idempotency-Key: k", "Cairn-Repeat-After-Ms: 0").Header().Get("Location")
	r.want(422, "PUT /v1/items/me/victim?queue=ok&wait=0", "attic", "Idempotency-Key: k")
	r.want(409, "PUT /v1/items/me/victim", "attic")
	listed := decode[schema.Outbox](r.want(200, "GET /v1/outbox", "")).Writes
	if len(listed) != 1 || listed[0].State != "waiting" || r.want(200, "GET "+place, "").Body.String() != "cellar" {
		t.Errorf("queued %+v", listed)
	}
	if status := decode[schema.Status](r.want(200, "GET /v1/status", "")); !strings.Contains(strings.Join(status.Risks, ""), "wait in the outbox") {
		t.Errorf("risks %q", status.Risks)
	}
	r.want(204, "DELETE "+place, "")
	r.want(404, "GET "+place, "")
}

func TestKeepingTooMuchIsRefused(t *testing.T) {
	r, d := newScripted(t, Access{})
	d.keepErr = fmt.Errorf("maps: %w", core.ErrNoRoom)
	if e := decode[schema.Error](r.want(507, "PUT /v1/keep?prefix=", "")); e.Reason != "no-room" {
		t.Errorf("%+v", e)
	}
}

func TestIfMatchTakesAStarAndListsButNoWeakTag(t *testing.T) {
	for header, want := range map[string][]item.Version{"*": {0}, `"4", W/"5",, "6"`: {4, 6}, `"0", "5"`: {5}, "5": {5}} {
		r, d := newScripted(t, Access{})
		d.write = core.WriteResult{Outcome: writing.Saved, Version: 9}
		r.want(200, "PUT /v1/items/me/note", "", "If-Match: "+header)
		w := d.writes[0]
		if named := append([]item.Version{w.IfMatch}, w.OrMatch...); !slices.Equal(named, want) || w.IfPresent != (header == "*") {
			t.Errorf("If-Match: %s is taken as %+v", header, w)
		}
	}
}

func TestAQuotedKeyIsTheSameKey(t *testing.T) {
	r, d := newScripted(t, Access{})
	d.write = core.WriteResult{Outcome: writing.Unconfirmed}
	for at, key := range []string{`a"b`, `"a\"b"`} {
		got := decode[schema.Error](r.want(504, "PUT /v1/items/me/note", "", "Idempotency-Key: "+key))
		if d.writes[at].IdempotencyKey != `a"b` || got.IdempotencyKey != key {
			t.Errorf("%s reached the device as %s, and came back as %s", key, d.writes[at].IdempotencyKey, got.IdempotencyKey)
		}
	}
}

func TestReadersAreToldOfADisplacedVersion(t *testing.T) {
	r, d := newScripted(t, Access{})
	d.read.Displaced, d.page.Items = 5, []core.Listed{{Owner: "ada", Name: "map", Version: 7, Displaced: 5}}
	header, listed := r.want(200, "GET /v1/items/ada/map", "").Header(), decode[schema.Listing](r.want(200, "GET /v1/items", "")).Items[0]
	if header.Get(schema.HeaderDisplaced) != "5" || !listed.Displaced || listed.DisplacedVersion != 5 {
		t.Errorf("read with %v, and listed as %+v", header, listed)
	}
}
