package api

import "testing"

func TestAReadMarksATimeThatIsOnlyALowerBound(t *testing.T) {
	r, d := newScripted(t, Access{})
	for mark, want := range map[bool]string{false: "", true: "true"} {
		d.read.AgeAtLeast, d.read.CheckedAtLeast = mark, mark
		if got := r.want(200, "GET /v1/items/me/map", "").Header(); got.Get("Cairn-Age-At-Least") != want || got.Get("Cairn-Checked-At-Least") != want {
			t.Errorf("the headers are %v, want both marks %q", got, want)
		}
	}
}
