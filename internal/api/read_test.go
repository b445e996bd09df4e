package api

import (
	"testing"

	"example.com/cairn/internal/api/schema"
	"example.com/cairn/internal/core"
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
