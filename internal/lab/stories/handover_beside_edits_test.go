package stories

import (
	"testing"
	"time"

	"example.com/cairn/internal/lab/scenario"
	"example.com/cairn/internal/model/item"
	"example.com/cairn/internal/testing/knownbug"
	"example.com/cairn/internal/testing/longtest"
)

// Bug 1503.
func TestAHandoverEndsWhileThoseWhoStayGoOnEditing(t *testing.T) {
	if !handsOverBesideEdits(t, 15, 2*time.Minute) {
		t.Error("after two minutes it is not safe")
	}
}

// What remains of that bug.
func TestAHandoverToTwoEndsSoonWhileOthersGoOnEditing(t *testing.T) {
	if !handsOverBesideEdits(t, 2, time.Minute) {
		knownbug.Expect(t, 1503, "^after a minute it is not safe$").Error("after a minute it is not safe")
	}
}

// handsOverBesideEdits reports whether a handover to so many of fifteen editing devices ends in time.
func handsOverBesideEdits(t *testing.T, named int, limit time.Duration) bool {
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
	for n := 0; s.Node(leaves).Handover(s.Clock(leaves), stay[:named]).Left > 0; n++ {
		if time.Duration(n)*time.Second/4 == limit {
			return false
		}
		note := notes[n*37%len(notes)]
		s.Write(s.Items[note].Owner, s.Items[note].Owner, note, 2000)
		s.RunFor(time.Second / 4)
	}
	s.RunFor(10 * time.Second)
	s.End()
	return true
}

// Bug 1503. The owner says that it stays, and does not know that its card has spoilt its edit.
func TestAHandoverHasALaterEditShown(t *testing.T) {
	t.Parallel()
	const leaves = colleague
	sc := crew(3, 2000)
	addItems(sc, owner, "notes/", 200, 100) // among which the scrub takes long to find the damage
	s := begin(t, sc)
	s.Get(leaves, note)
	safe := func() bool {
		return s.Node(leaves).Handover(s.Clock(leaves), []item.DeviceID{s.Identities[owner].DeviceID}).Left == 0
	}
	safe()
	s.RunFor(time.Second)
	edit := s.Save(owner, note)
	s.RunFor(time.Second / 2)
	s.expectToRead(edit, leaves)
	s.spoilVersion(owner, edit.Version, false)
	s.Play(backup, scenario.Kill)
	s.RunFor(7 * time.Second) // for longer than anything that was shown counts
	s.Within(time.Minute, "it is safe", safe)
	s.Play(leaves, scenario.Kill)
	s.expectToRead(edit, owner)
	s.End()
}
