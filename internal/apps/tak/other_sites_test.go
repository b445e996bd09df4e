package tak

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"

	"example.com/cairn/client"
	"example.com/cairn/internal/apps/cot"
	"example.com/cairn/internal/device/api/schema"
)

func TestClientsAreToldWhileOtherSitesHaveTooManyMarkers(t *testing.T) { // bug 2342
	var otherSites atomic.Value
	device := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		var page schema.Listing
		if r.URL.Query().Get("prefix") == cot.Prefix {
			page.OtherSites = otherSites.Load().(string)
		}
		w.Header().Set(schema.HeaderIncident, "drill")
		json.NewEncoder(w).Encode(page)
	}))
	defer device.Close()
	s, told := NewServer(must(client.New(client.Config{URL: device.URL})), "ada", t.Output()), map[string]bool{}
	noticesAfter := func(answer string) (notices []*entry) {
		otherSites.Store(answer)
		if err := s.tellIfTooMany(t.Context(), told); err != nil {
			t.Fatal(err)
		}
		return s.passing.all()
	}
	if len(noticesAfter(schema.OtherSitesUnreached)) > 0 {
		t.Error("they are told of an outage")
	}
	first := noticesAfter(schema.OtherSitesTooMany)
	if len(first) != 1 || !strings.Contains(remarksOf(first[0].event), "markers") {
		t.Fatalf("they get %d notices, or the wrong one", len(first))
	}
	for _, answer := range []string{schema.OtherSitesUnreached, schema.OtherSitesTooMany} {
		if again := noticesAfter(answer); len(again) != 1 || again[0].subject != first[0].subject {
			t.Errorf("after %q the notice is gone, or sent anew", answer)
		}
	}
	if len(noticesAfter("")) > 0 {
		t.Error("the notice outlasts its cause")
	}
}
