package tak

import (
	"context"
	"slices"
	"strings"
	"time"

	"example.com/cairn/client"
	"example.com/cairn/internal/api/schema"
	"example.com/cairn/internal/nap"
)

const (
	prefix = "tak/"
	// pace is the time between two writes of what clients send by themselves again and again. One feed of aircraft would otherwise fill the air.
	pace     = 10 * time.Second
	maxPaced = 256 // beyond it a new track is shown only on this device
	// A larger emergency goes as any other item, since the API would refuse it as an urgent one.
	maxUrgentBytes = 10_000
)

// take does what a client's event asks for.
func (s *Server) take(ctx context.Context, c *session, e event) error {
	switch {
	case e.isPing():
		c.send(newEvent("takPong", "t-x-c-t-r", time.Now()).text())
	case e.isForServer() || e.isEcho():
	case e.isContact() && c.introduce(e):
		return s.takeOwnReport(ctx, c, e)
	default:
		if err := s.markOffer(ctx, e); err != nil {
			return err
		}
		return s.share(ctx, c, e)
	}
	return nil
}

// share makes an event this device's word on its subject.
func (s *Server) share(ctx context.Context, c *session, e event) error {
	<-s.loaded // or an edit could be dated below what it edits
	s.sharing.Lock()
	defer s.sharing.Unlock()
	next := newEntry(e, s.self, 0)
	next.from = c
	stands, last := s.shared.standing(next), s.shared.lastTime(next.subject)
	if stands != nil && !e.isTrack() && stands.key() == next.key() && stands.at.Equal(last) && e.says(stands.event) {
		return nil
	}
	// An edit goes above all that its writer could have seen, whatever the clocks say.
	if late := last.Add(time.Millisecond).Sub(next.at); late > 0 {
		// Its writer gets it back, since it would take an event that has crossed it for the later.
		next.at, next.from = last.Add(time.Millisecond), nil
		e.setTimes(next.at, e.moment("stale").Add(late))
	}
	// An emergency is sent every few seconds from wherever its person is by then.
	repeats := e.isEmergency() && stands != nil && stands.kind() == e.kind()
	waiting := slices.IndexFunc(s.paced, func(old *entry) bool { return old.name == next.name })
	switch {
	case !repeats && (!e.isTrack() || next.isCard):
		if err := s.write(ctx, next); err != nil {
			return err
		}
		s.paced = slices.DeleteFunc(s.paced, func(old *entry) bool { return old.name == next.name })
	case waiting >= 0:
		s.paced[waiting] = next
	case repeats: // behind the other emergencies, so that they take turns
		at := 0
		for at < len(s.paced) && s.paced[at].isEmergency() {
			at++
		}
		s.paced = slices.Insert(s.paced, at, next)
	case len(s.paced) < maxPaced:
		s.paced = append(s.paced, next)
	}
	s.shared.put(next)
	return nil
}

// write returns once the entry is on this device's disk. The outbox saves it as soon as there is a neighbour.
func (s *Server) write(ctx context.Context, e *entry) error {
	body := e.text()
	options := client.WriteOptions{Type: schema.EventTypeAt(e.at), Queue: true, Wait: client.NoWait, NoPlace: true, Urgent: e.isEmergency() && len(body) <= maxUrgentBytes}
	switch place, _ := e.point(); {
	case e.isMessage():
	case place != client.Place{}:
		options.Place, options.NoPlace = &place, false
	default: // a route has no point of its own, so the device places it by its corners
		options.NoPlace = e.FindElement("detail/link[@point]") == nil && e.FindElement("detail/link[@line]") == nil
	}
	_, err := s.device.Put(ctx, e.name, body, options)
	return err
}

func (s *Server) sharePaced(ctx context.Context) {
	for nap.For(ctx, pace) {
		s.report(ctx, s.writeNextPaced(ctx))
		s.report(ctx, s.markDeparted(ctx))
	}
}

func (s *Server) writeNextPaced(ctx context.Context) error {
	s.sharing.Lock()
	defer s.sharing.Unlock()
	if len(s.paced) == 0 {
		return nil
	}
	queued, err := s.device.Outbox(ctx)
	at := slices.IndexFunc(s.paced, func(e *entry) bool { return !slices.ContainsFunc(queued, e.waitsFor) })
	if err != nil || at < 0 {
		return err
	}
	next := s.paced[at]
	s.paced = slices.Delete(s.paced, at, at+1)
	return s.write(ctx, next)
}

// waitsFor keeps positions from piling up in the outbox, where they would go stale and take the room of what people make.
// Only an event that waits shows that they would: a photo can wait for minutes, or for room, while small writes pass it.
func (e *entry) waitsFor(w client.QueuedWrite) bool {
	return w.State == schema.StateWaiting && (w.Name == e.name || !e.isEmergency() && strings.HasPrefix(w.Name, prefix))
}
