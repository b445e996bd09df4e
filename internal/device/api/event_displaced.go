package api

import (
	"context"
	"io"
	"slices"
	"time"

	"example.com/cairn/internal/apps/cot"
	"example.com/cairn/internal/core"
	"example.com/cairn/internal/device/nap"
	"example.com/cairn/internal/device/outbox"
	"example.com/cairn/internal/model/item"
)

const rescueEvery = 2 * time.Second

// RescueWords saves each displaced TAK word that the device holds as a further item of its own, until ctx ends.
// Whoever wrote over such a word had not seen it, so it has to stay as one side of a dispute.
// Only its holders have it, and they need not run a TAK server. A device runs this once, however many servers it has.
func (s *Server) RescueWords(ctx context.Context) {
	for nap.For(ctx, rescueEvery) {
		listedAt := s.device.Time()
		for _, displaced := range s.device.DisplacedHere(isEvent) {
			if s.isPassedTrack(displaced) {
				_, _ = s.device.DiscardDisplaced(displaced.Owner, displaced.Name, displaced.Version) // the next round tries again
			} else if write, isDue := s.rescueOf(displaced); isDue {
				write.Waited += s.device.Time() - listedAt
				_, _, _ = s.outbox.Write(ctx, write) // the next round tries again, and clients are told of the version meanwhile
			}
		}
	}
}

// isPassedTrack reports whether a displaced word is a position or a client's card, with another in its place.
// That disputes nothing, and every client would be warned of it until somebody discarded it.
func (s *Server) isPassedTrack(displaced core.Listed) bool {
	present := s.device.Entry(displaced.Owner, displaced.Name)
	if displaced.Deleted || present.Deleted || displaced.Bytes > cot.MaxStoredBytes || s.wordOf(present, true).Kind != cot.Track {
		return false
	}
	sealed, isHere := s.device.Displaced(displaced.Owner, displaced.Name, displaced.Version)
	if !isHere {
		return false
	}
	e, err := cot.Parse(sealed.Body())
	return err == nil && (e.IsContact() || e.IsTrack() && cot.WordOf(e, "", "").Holds < cot.StandsFor)
}

func (s *Server) rescueOf(displaced core.Listed) (write core.WriteRequest, isDue bool) {
	self, name := s.device.Identity().Device, cot.RescueName(displaced.Owner, displaced.Name, uint64(displaced.Version))
	word := cot.Listed(displaced.Owner, displaced.Name, item.MediaType(displaced.Type), displaced.Bytes, uint64(displaced.Version))
	// A track disputes nothing.
	if displaced.Deleted || word.Kind == cot.Track || displaced.Bytes > cot.MaxStoredBytes || item.CheckName(name) != nil || s.hasWritten(name) {
		return write, false
	}
	sealed, isHere := s.device.Displaced(displaced.Owner, displaced.Name, displaced.Version)
	if !isHere {
		return write, false
	}
	body, _ := io.ReadAll(s.bodyOf(sealed)) // a cut one is no event
	e, err := cot.Parse(body)
	if err != nil {
		return write, false
	}
	word = word.With(e)
	word.Revoked = word.Revoked || displaced.Revoked
	write = core.WriteRequest{Name: name, Body: body, Place: displaced.Place, IfAbsent: true}
	if write.Type, isDue = word.Rescued(sealed.Line, s.wordsBeside(displaced.Name), self); !isDue {
		return write, false
	}
	if word.Kind == cot.Emergency && len(body) <= item.MaxUrgentBytes {
		write.Type = item.MarkUrgent(write.Type)
	}
	write.Waited, write.Trust = displaced.Age+item.SameAsOf(displaced.Type).Earlier, trustOfAge(displaced)
	s.makeKey(&write)
	return write, item.CheckType(write.Type) == nil
}

// hasWritten holds for an own item that has been removed since, too. The outbox comes first: a write that has left it by now is in the catalog.
func (s *Server) hasWritten(name string) bool {
	return slices.ContainsFunc(s.outbox.List(), func(e outbox.Entry) bool { return e.Write.Name == name }) ||
		s.device.Entry(s.device.Identity().Device, name).Version != 0
}
