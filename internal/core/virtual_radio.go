package core

import "example.com/cairn/internal/model/item"

// Standing is what a virtual radio must know to choose a device's neighbours.
type Standing struct {
	RadioKey [32]byte        // the present one, which revoked devices lack
	Revoked  bool            // this device is, and knows it
	Crew     []item.DeviceID // the others in its named crew
	Sought   []item.DeviceID // those that a running handover names
	Place    item.Place      // unknown if it is stale, or withheld from the air
}

// Standing is cheap enough to ask for several times a second.
func (n *Node) Standing(clock Clock) Standing {
	s := Standing{RadioKey: n.radio.cipher.Key(), Crew: n.plans.book.Mates(), Sought: n.keeper.HandsOverTo(n.at(clock)), Revoked: n.config.Identity.RevokedBy(n.revocations.List())}
	if n.links.HasFix(n.at(clock)) && !n.config.WithholdPosition {
		s.Place = n.beacons.place
	}
	return s
}

// AssignGroup gives the label of the device's group, as a virtual radio has chosen it. Its members are then exactly
// the neighbours that have been given the same, so a tie to another crew is never one.
// hearsPart says that the radio reaches more devices than it has made neighbours.
// apart says that a jam has long kept it from some of them, whose news it may therefore lack.
func (n *Node) AssignGroup(label uint32, hearsPart, apart bool) {
	n.group.Assign(label)
	n.exchange.HearsPart = hearsPart
	n.news.Apart = apart
}
