package blackbox

import "testing"

func TestADeviceRunsOnlyOnceItsPortTakesRequests(t *testing.T) {
	slow := &Exchange{Sent: 100, End: 5000, Status: 503}
	refused := func(at Millis) *Exchange { return &Exchange{Sent: at, End: at, Error: "connect: connection refused"} }
	for name, c := range map[string]struct {
		sent []*Exchange
		want Millis
	}{
		"it never answers":                {[]*Exchange{refused(50)}, never},
		"it answers":                      {[]*Exchange{refused(50), slow}, 100},
		"a later request connected first": {[]*Exchange{slow, refused(150)}, 150},
		"it crashes after an answer":      {[]*Exchange{slow, {Sent: 120, End: 130, Status: 200}, refused(150)}, 100},
		"it drops a request":              {[]*Exchange{slow, {Sent: 150, End: 160, Error: "connection reset by peer"}}, 100},
	} {
		if got := listensAfter(c.sent, 0); got != c.want {
			t.Errorf("%s: it runs after %d ms, want %d", name, got, c.want)
		}
	}
}
