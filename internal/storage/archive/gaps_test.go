package archive

import (
	"testing"
	"time"

	"example.com/cairn/internal/core"
	"example.com/cairn/internal/model/identity"
)

// informed is a device that knows what a test tells it.
type informed struct {
	Device
	items  []core.Listed
	others []core.OtherDevice
}

func (d informed) Identity() *identity.Identity     { return &identity.Identity{Device: "ada"} }
func (d informed) List(core.Query) core.Page        { return core.Page{Items: d.items} }
func (d informed) OtherDevices() []core.OtherDevice { return d.others }

func TestAnExportNamesTheOwnersNotHeardOfLately(t *testing.T) {
	d := informed{
		items: []core.Listed{
			{Owner: "bo", Checked: time.Hour},
			{Owner: "bo", Checked: 5 * time.Second}, // a later item shows that there has been news
			{Owner: "cy", Checked: 3 * time.Hour},
		},
		others: []core.OtherDevice{
			{Name: "bo", Heard: true}, {Name: "cy", Heard: true}, {Name: "near", Heard: true, Ago: time.Second},
			{Name: "out", Heard: true, Ago: time.Hour}, {Name: "before the start", Ago: time.Minute},
		},
	}
	for stopped, want := range map[bool]string{false: "cy;out;before the start;", true: "cy;out;"} {
		var named string
		for _, gap := range surveyGaps(d, Order{Stopped: stopped}).sorted().Owners {
			named += gap.Owner + ";"
		}
		if named != want {
			t.Errorf("stopped %v: it names %q", stopped, named)
		}
	}
}

func (informed) Unnamed() int { return 0 }

func (informed) UnconfirmedItems(string) int { return 0 }
