package tak

import (
	"context"
	"errors"
	"strconv"
	"time"

	"example.com/cairn/client"
	"example.com/cairn/internal/apps/cot"
	"example.com/cairn/internal/device/api/schema"
)

// A client's report of itself is split in two. Who it is changes seldom, and is an item: its card.
// Where it is goes with its device's beacons, which costs next to no air.
const (
	cardTag = "__cairn_card"
	// departed marks a card whose client has left its device, and so is no longer where that is.
	departed = "departed"
	// lookEvery is about how often beacons bring new positions.
	lookEvery = 3 * time.Second
	// positionHolds is how long clients take a position for a present one. Word of a far device takes a minute or two to come round.
	positionHolds = 5 * time.Minute
)

func (s *Server) takeOwnReport(ctx context.Context, c *session, report event) error {
	position := newEntry(report.Clone(), "", 0)
	s.attached.Store(c, report.Get("uid"))
	c.setClock(report)
	s.showPosition(position)
	if place, _ := report.Point(); place != (client.Place{}) {
		c.position.Store(position)
		if err := s.device.TellPlace(ctx, place); err != nil {
			return err
		}
	}
	card := report.Clone()
	card.SetPoint(client.Place{})
	card.CreateAttr("how", "m-g")
	for _, part := range card.FindElements("detail/*") {
		if part.Tag != "contact" && part.Tag != "__group" && part.Tag != "takv" && part.Tag != "uid" {
			part.Parent().RemoveChild(part)
		}
	}
	card.Detail(cardTag)
	s.learnSubject(ctx, card.Subject())
	stands := s.shared.stands(card.Subject())
	// Once a session, or two devices that one client is connected to would take it from each other for ever.
	// After a deletion or a departure it is needed again.
	if c.card.Element != nil && card.Says(c.card) && stands != nil && stands.IsContact() && !stands.hasDeparted() && (stands.isCard || !stands.hasLapsed()) {
		return nil
	}
	if stands == nil || stands.word.Owner != s.self || !card.Says(stands.event) {
		if err := s.share(ctx, c, card.Clone()); err != nil {
			return err
		}
	}
	c.card = card
	return nil
}

// detachGateway takes back the position that a client has given its device, since that has turned out to be somebody else's.
func (s *Server) detachGateway(ctx context.Context, c *session) error {
	first := c.position.Swap(nil)
	if first == nil {
		return nil
	}
	s.attached.Delete(c)
	s.passing.remove(itemID{name: keyOf(first.subject)})
	var last *entry
	for other := range s.attached.Range {
		if e := other.(*session).position.Load(); e != nil && (last == nil || e.made.After(last.made)) {
			last = e
		}
	}
	if last == nil {
		return nil
	}
	place, _ := last.Point()
	return s.device.TellPlace(ctx, place)
}

func hasPlace(e event) bool {
	place, _ := e.Point()
	return place != client.Place{}
}

func (e *entry) hasDeparted() bool { return e.Find("detail/"+cardTag, departed) != "" }

// markDeparted tells the other devices of the clients that are no longer connected here.
func (s *Server) markDeparted(ctx context.Context) (failed error) {
	here := map[any]bool{}
	for c, uid := range s.attached.Range {
		here[uid] = here[uid] || !c.(*session).hasVanished()
	}
	for _, e := range s.shared.standsOn(s.shared.subjectsThat(haveCards)) {
		if e.isCard && e.word.Owner == s.self && !e.hasDeparted() && !here[e.subject] {
			card := e.Clone()
			card.Detail(cardTag).CreateAttr(departed, "true")
			failed = errors.Join(failed, s.share(ctx, nil, card))
		}
	}
	return failed
}

// showPosition replaces the last, though their times come from different clocks.
func (s *Server) showPosition(e *entry) {
	e.word.Name = keyOf(e.subject)
	s.passing.put(recordOf(e))
}

// followDevices shows each other device where it was last heard: as the clients that it has, or else by its name.
func (s *Server) followDevices(ctx context.Context) {
	var revoked []schema.Revoked
	for {
		select {
		case <-ctx.Done():
			return
		case <-s.joined:
		case <-time.After(lookEvery):
		}
		status, err := s.device.Status(ctx)
		if s.report(ctx, err); err != nil {
			continue
		}
		s.report(ctx, s.followRevocations(ctx, status.Revoked, &revoked)) // ahead of the next client, which is sent each message only once
		if s.sessions.Load() > 0 {
			s.tellIfBehind(status)
			s.showDevices(status)
		}
	}
}

func (s *Server) showDevices(status client.Status) {
	cards := map[string][]event{}
	for _, e := range s.shared.standsOn(s.shared.subjectsThat(haveCards)) {
		if e.isCard && !e.hasDeparted() {
			cards[e.word.Owner] = append(cards[e.word.Owner], e.event)
		}
	}
	passing, _, _ := s.passing.since(0)
	for _, e := range s.shared.standsOn(passing) {
		if e.IsDeletion() && len(e.addressees) == 0 { // until it reports itself again
			s.passing.remove(itemID{name: keyOf(e.subject)})
		}
	}
	for _, device := range status.Devices {
		plain := cot.New("cairn-"+device.Name, "a-f-G-U-C", time.Now())
		plain.Detail("contact").CreateAttr("callsign", device.Name)
		if len(cards[device.Name]) > 0 {
			s.withdraw(plain)
		} else if device.Place != nil {
			cards[device.Name] = []event{plain}
		}
		for _, card := range cards[device.Name] {
			s.showAt(card.Clone(), device)
		}
	}
}

func (s *Server) showAt(card event, device client.Device) {
	age := positionHolds // so it is stale
	if device.Place != nil {
		age = time.Duration(device.PlaceAgeMs) * time.Millisecond
		card.SetPoint(*device.Place)
	} else if device.HeardMs != nil {
		age = time.Duration(*device.HeardMs) * time.Millisecond
	}
	at := time.Now().Add(-age)
	card.DropDetails(cardTag)
	card.SetTimes(at, at.Add(positionHolds))
	if device.BatteryPercent != nil {
		card.Detail("status").CreateAttr("battery", strconv.Itoa(*device.BatteryPercent))
	}
	next := devicesEntry(card, age)
	if shown := s.passing.stands(next.subject); shown == nil || next.made.Sub(shown.made) > positionHolds/10 || shown.isDevices && !card.Says(shown.event) {
		s.showPosition(next)
	}
}

// withdraw takes a device's plain marker off the clients' maps, once a card stands for it.
func (s *Server) withdraw(plain event) {
	if shown := s.passing.stands(plain.Subject()); shown != nil && !shown.IsDeletion() {
		s.showPosition(deletionOf(shown))
	}
}
