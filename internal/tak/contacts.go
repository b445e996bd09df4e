package tak

import (
	"context"
	"errors"
	"strconv"
	"time"

	"example.com/cairn/client"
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
	s.attached.Store(c, report.attr("uid"))
	live := newEntry(report, "", 0)
	live.from = c
	s.showPosition(live)
	if place, _ := report.point(); place != (client.Place{}) {
		if err := s.device.TellPlace(ctx, place); err != nil {
			return err
		}
	}
	card := report.clone()
	card.setPoint(client.Place{})
	card.CreateAttr("how", "m-g")
	for _, part := range card.FindElements("detail/*") {
		if part.Tag != "contact" && part.Tag != "__group" && part.Tag != "takv" && part.Tag != "uid" {
			part.Parent().RemoveChild(part)
		}
	}
	card.detail(cardTag)
	<-s.loaded
	stands := s.shared.standing(newEntry(card, s.self, 0))
	// Once a session, or two devices that one client is connected to would take it from each other for ever.
	if c.card.Element != nil && card.says(c.card) && stands != nil && !stands.hasDeparted() {
		return nil
	}
	if stands == nil || stands.owner != s.self || !card.says(stands.event) {
		if err := s.share(ctx, c, card); err != nil {
			return err
		}
	}
	c.card = card
	return nil
}

func (e event) hasDeparted() bool { return e.find("detail/"+cardTag, departed) != "" }

// markDeparted tells the other devices of the clients that are no longer connected here.
func (s *Server) markDeparted(ctx context.Context) (failed error) {
	here := map[any]bool{}
	for _, uid := range s.attached.Range {
		here[uid] = true
	}
	entries, _, _ := s.shared.since(0)
	for _, e := range entries {
		if e.isCard && e.owner == s.self && !e.hasDeparted() && !here[e.subject] {
			card := e.clone()
			card.detail(cardTag).CreateAttr(departed, "true")
			failed = errors.Join(failed, s.share(ctx, nil, card))
		}
	}
	return failed
}

// showPosition replaces the last, though their times come from different clocks.
func (s *Server) showPosition(e *entry) {
	s.positions.remove(e.key(), e.owner, e.name)
	s.positions.put(e)
}

// followDevices shows each other device where it was last heard: as the clients that it has, or else by its name.
func (s *Server) followDevices(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-s.joined:
		case <-time.After(lookEvery):
		}
		if s.sessions.Load() > 0 {
			s.report(ctx, s.showDevices(ctx))
		}
	}
}

func (s *Server) showDevices(ctx context.Context) error {
	status, err := s.device.Status(ctx)
	if err != nil {
		return err
	}
	cards := map[string][]event{}
	entries, _, _ := s.shared.since(0)
	for _, e := range entries {
		if e.isCard && !e.hasDeparted() {
			cards[e.owner] = append(cards[e.owner], e.event)
		}
	}
	for _, device := range status.Devices {
		plain := newEvent("cairn-"+device.Name, "a-f-G-U-C", time.Now())
		plain.detail("contact").CreateAttr("callsign", device.Name)
		if len(cards[device.Name]) > 0 {
			s.withdraw(plain)
		} else if device.Place != nil {
			cards[device.Name] = []event{plain}
		}
		for _, card := range cards[device.Name] {
			s.showAt(card.clone(), device)
		}
	}
	return nil
}

func (s *Server) showAt(card event, device client.Device) {
	age := positionHolds // so it is stale
	if device.Place != nil {
		age = time.Duration(device.PlaceAgeMs) * time.Millisecond
		card.setPoint(*device.Place)
	} else if device.HeardMs != nil {
		age = time.Duration(*device.HeardMs) * time.Millisecond
	}
	at := time.Now().Add(-age)
	card.dropDetails(cardTag)
	card.setTimes(at, at.Add(positionHolds))
	if device.BatteryPercent != nil {
		card.detail("status").CreateAttr("battery", strconv.Itoa(*device.BatteryPercent))
	}
	next := newEntry(card, "", age)
	if shown := s.positions.standing(next); shown == nil || next.made.Sub(shown.made) > positionHolds/10 || shown.from == nil && !card.says(shown.event) {
		s.showPosition(next)
	}
}

// withdraw takes a device's plain marker off the clients' maps, once a card stands for it.
func (s *Server) withdraw(plain event) {
	if shown := s.positions.standing(newEntry(plain, "", 0)); shown != nil && !shown.isDeletion() {
		deletion := newEvent(plain.attr("uid")+"-gone", "t-x-d-d", time.Now())
		setAttrs(deletion.detail("link"), "uid", plain.attr("uid"), "type", plain.kind(), "relation", "none")
		deletion.detail("__forcedelete")
		s.showPosition(newEntry(deletion, "", 0))
	}
}
