package stories

import (
	"testing"
	"time"

	"example.com/cairn/internal/item"
	"example.com/cairn/internal/longtest"
)

// Bug 1503.
func TestAHandoverEndsWhileThoseWhoStayGoOnEditing(t *testing.T) {
	t.Parallel()
	longtest.Slow(t)
	const devices, leaves = 16, 15
	sc := crew(devices)
	notes := inTurn(sc, leaves, "notes/", 200, 2000)
	s := begin(t, sc)
	var stay []item.DeviceID
	for device := range leaves {
		s.Place(device, beside(camp, device%4))
		stay = append(stay, s.Identities[device].DeviceID)
	}
	s.Place(leaves, camp)
	s.RunFor(time.Minute)
	for _, note := range notes {
		s.Get(leaves, note)
	}
	for n := 0; s.Node(leaves).Handover(s.Clock(leaves), stay).Left > 0; n++ {
		if n == 480 {
			t.Fatal("after two minutes it is not safe")
		}
		note := notes[n*37%len(notes)]
		s.Write(s.Items[note].Owner, s.Items[note].Owner, note, 2000)
		s.RunFor(time.Second / 4)
	}
	s.RunFor(10 * time.Second)
	s.End()
}
