package api

import (
	"testing"

	"example.com/cairn/internal/core"
	"example.com/cairn/internal/custody"
	"example.com/cairn/internal/knownbug"
)

// The first release's "put --place none" sends a body that names a place, and no Cairn-Place.
func TestTheFirstReleasesWriteWithoutAPlaceGetsNone(t *testing.T) {
	r, d := newScripted(t, Access{})
	d.write = core.WriteResult{Outcome: custody.Saved, Version: 8}
	r.want(200, "PUT /v1/items/me/spot", `{"type": "Point", "coordinates": [9.98, 53.54]}`, "User-Agent: Go-http-client/1.1")
	if tb := knownbug.Expect(t, 168, "it was given the place"); d.writes[0].Place.Known {
		tb.Errorf("it was given the place %v", d.writes[0].Place)
	}
}
