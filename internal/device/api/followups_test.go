package api

import (
	"fmt"
	"testing"

	"example.com/cairn/internal/core"
	"example.com/cairn/internal/device/api/schema"
)

func (*scripted) FollowUps(_, _ string) []core.Listed { return nil }
func (wordy) FollowUps(_, _ string) []core.Listed     { return nil }

func (*scripted) Entry(owner, name string) core.Listed { return core.Listed{Owner: owner, Name: name} }

// followed is a device whose first listed item has the others as follow-ups.
type followed struct{ *scripted }

func (d followed) FollowUps(_, _ string) []core.Listed { return d.page.Items[1:] }
func (d followed) Entry(_, _ string) core.Listed       { return d.page.Items[0] }

func TestReadsAndListingsTellOfFollowUps(t *testing.T) {
	r, d := newScripted(t, Access{})
	if got := r.want(200, "GET /v1/items/ada/map", "").Header().Values(schema.HeaderFollowUps); got != nil {
		t.Errorf("with none, the header is %q", got)
	}
	r.server.device = followed{d}
	d.page.Items = []core.Listed{
		{Owner: "ada", Name: "map", Version: 7, Displaced: 3},
		{Owner: "bo", Name: "map/@ada/cleared", Version: 1, Type: "text/plain; about=5"},
		{Owner: "bo", Name: "map/@ada/of the displaced one", Version: 1, Type: "text/plain; about=3"},
		{Owner: "bo", Name: "map/@cy/of another's", Version: 1},
	}
	if got := r.want(200, "GET /v1/items/ada/map", "").Header().Get(schema.HeaderFollowUps); got != "2" {
		t.Errorf("the header is %q", got)
	}
	items := decode[schema.Listing](r.want(200, "GET /v1/items", "")).Items
	if f := items[0].FollowUps.All(); len(f) != 2 || f[0].Label != "cleared" || !f[0].Latest || f[0].Item.Owner != "bo" || f[1].Counts {
		t.Errorf("the record has %+v", f)
	}
	if b := items[1].Bearing; b == nil || *b != (schema.Bearing{Subject: schema.SubjectEarlier, Counts: true, RecordVersion: 7}) {
		t.Errorf("the follow-up has %+v", b)
	}
}

func TestASearchOfTextsCountsWhatItCannotRead(t *testing.T) {
	r, d := newScripted(t, Access{})
	d.page.Items = []core.Listed{
		{Owner: "bo", Name: "elsewhere", Version: 1, Bytes: 9},
		{Owner: "bo", Name: "large", Version: 1, Held: 1, Bytes: maxSearchedBytes + 1},
		{Owner: "bo", Name: "photo", Version: 1, Bytes: 9, Type: `image/png; caption="North WALL"`},
		{Owner: "bo", Name: "roof", Version: 1, Bytes: 9, Type: "image/png"},
		{Owner: "bo", Name: "wall", Version: 1, Bytes: 9},
	}
	got := decode[schema.Listing](r.want(200, "GET /v1/items?search=wall&text=true&limit=1", ""))
	if len(got.Items) != 1 || got.Items[0].Name != "photo" || got.Unsearched != 2 || got.Next == "" {
		t.Errorf("it found %+v", got)
	}
}

// namesakes is a device at which each listed record has one follow-up.
type namesakes struct {
	*scripted
	given int
}

func (d *namesakes) FollowUps(owner, name string) (followUps []core.Listed) {
	for _, l := range d.page.Items {
		if owner == "" || owner == l.Owner {
			followUps = append(followUps, core.Listed{Owner: "bo", Name: name + "/@" + l.Owner + "/found", Version: 1, Type: "text/plain; about=7"})
		}
	}
	d.given += len(followUps)
	return followUps
}

// Bug 3064.
func TestARecordGoesThroughNoFollowUpsOfItsNamesakes(t *testing.T) {
	const devices = 100
	r, d := newScripted(t, Access{})
	for n := range devices {
		d.page.Items = append(d.page.Items, core.Listed{Owner: fmt.Sprint("van", n), Name: "records/victim/1", Version: 7, Bytes: 1 << 20})
	}
	device := &namesakes{scripted: d}
	r.server.device = device
	rows := decode[schema.Board](r.want(200, "GET /v1/board", "")).Records
	if len(rows) != devices || rows[0].Present.Status != "found" || device.given > 4*devices {
		t.Errorf("%d rows have taken %d follow-ups", len(rows), device.given)
	}
}
