package stories

import (
	"testing"
	"time"

	"example.com/cairn/internal/lab/scenario"
	"example.com/cairn/internal/lab/simtest"
)

func TestLateWordOfARevokedDeviceShowsNoReplacement(t *testing.T) { // bug 3247
	t.Parallel()
	b := onDemand(t, twoSites(simtest.Together, 1000)).withBase()
	t.Cleanup(b.Close)
	b.Play(eastVan, scenario.Kill)
	b.revoke(owner, eastReader)
	b.Play(westVan, scenario.Kill)
	b.Play(eastVan, scenario.Start)
	for seconds := range 300 {
		if seconds == 100 {
			b.Play(westVan, scenario.Start)
		}
		b.RunFor(time.Second)
		b.Node(eastVan).NoteDevices(b.Clock(eastVan), false) // as a real device does every few seconds
	}
	revocation, err := b.incident.Revoke(b.Identities[eastMate].Device)
	revocation.Unreplaced = revocation.Devices()
	if outcome, _ := b.Node(eastVan).Revoke(b.Clock(eastVan), revocation); err != nil || outcome.Replaced != nil {
		t.Errorf("it says %+v, %v", outcome, err)
	}
}
