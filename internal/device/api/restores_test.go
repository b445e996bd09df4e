package api

import (
	"encoding/base64"
	"testing"

	"example.com/cairn/internal/model/item"
)

func TestAVersionThatWasDamagedInAnExportIsNotSignedAnew(t *testing.T) {
	r, d := newScripted(t, Access{})
	c := d.Identity().Seal(item.Commit{Name: "victims", Version: 5, Place: item.Place{Lat: 1, Known: true}}, []byte("two")).Commit
	c.Place.Lat++
	r.want(400, "PUT /v1/items/me/victims", "two", "Cairn-Same-As: 5", "Cairn-Age-Ms: 9", "Cairn-Restores: "+base64.StdEncoding.EncodeToString(c.Append(nil)))
	if len(d.writes) > 0 {
		t.Error("it is written")
	}
}
