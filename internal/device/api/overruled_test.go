package api

import (
	"strings"
	"testing"
	"time"

	"example.com/cairn/internal/apps/cot"
	"example.com/cairn/internal/core"
	"example.com/cairn/internal/model/item"
)

// growing is a device whose catalog has more entries after each listing.
type growing struct {
	*scripted
	coming []core.Listed
}

func (d *growing) List(query core.Query) core.Page {
	page := d.scripted.List(query)
	d.page.Items, d.coming = append(d.page.Items, d.coming...), nil
	return page
}

// Bug 1790.
func TestAMarkerThatIsEditedDuringARequestIsOnTheMap(t *testing.T) {
	r, d := newScripted(t, Access{})
	at := time.Now()
	copyOf := func(owner string) []core.Listed {
		at = at.Add(time.Second)
		word := cot.WordOf(cot.New("house", "b-m-p-s-m", at), owner, "")
		return []core.Listed{{Owner: owner, Name: word.Name, Type: word.Type(), Version: 7, Place: item.Place{Known: true}}}
	}
	d.page.Items = copyOf("ada")
	r.server.device = &growing{d, copyOf("bo")}
	if got := r.call("GET /v1/layers", "").Body.String(); strings.Count(got, `"tak/house"`) != 1 {
		t.Errorf("the layers are %s", got)
	}
}
