package api

import (
	"bytes"
	"io"
	"path"
	"strings"

	"example.com/cairn/internal/apps/board"
	"example.com/cairn/internal/core"
	"example.com/cairn/internal/model/history"
	"example.com/cairn/internal/model/item"
)

// keepWordOfStatus is for a write over a standing status that does not say anew what its writer has seen, and so only mends its note.
func (s *Server) keepWordOfStatus(write *core.WriteRequest) error {
	owner, name, _ := item.Followed(write.Name)
	kind, _, isRecord := board.KindOf(name)
	if !isRecord || !kind.HasStatus(path.Base(write.Name)) || item.SameAsOf(write.Type).Version != 0 {
		return nil
	}
	last, given := s.lastType(write.Name), item.MediaType(write.Type)
	was, wasNamed := item.About(last)
	about, named := item.About(given)
	movesOn := named && about != was || !named && item.Look(owner) == item.Look(s.device.Identity().Device)
	if others := s.threads().standing(owner, name).OthersUpTo(); wasNamed && was <= others && movesOn && (!named || about > others) {
		return nil // it is the first word on the next record of that ID
	}
	earlier, body := s.earlier(write)
	before, _ := io.ReadAll(io.LimitReader(body, int64(len(write.Body))+1))
	isSame := earlier.Place == write.Place && bytes.Equal(before, write.Body)
	changesUrgency := item.IsUrgent(last) != item.IsUrgent(write.Type)
	if isSame && changesUrgency && (given == item.MediaType(last) || given == item.WithoutSaw(item.MediaType(last))) {
		if same := strings.TrimSuffix(write.Type, given) + item.MediaType(last); len(same) <= item.RoomForType(same) || same == write.Type {
			write.Type = same
			return nil // it will be signed as the same version
		}
	}
	served, last := item.ServedType(write.Type), item.MediaType(last)
	if !board.SaysWhatItSaw(last) && !board.SaysWhatItSaw(given) {
		t := s.threads()
		saw, stands := board.SawByAge(kind, t.followUps(t.standing(owner, name)), s.device.Identity().Device, path.Base(write.Name))
		if last = item.WithoutSeen(item.ServedType(last)); !stands || isSame && !changesUrgency && last == item.WithoutSeen(served) {
			write.Type = item.WithoutSaw(write.Type) // the same words again are news that they still hold
			return nil
		}
		served, last = item.WithoutSaw(served), last+"; saw="+saw
	}
	age, trust := s.ageOfLast(write.Name)
	room := item.MaxGivenTypeBytes
	if item.IsUrgent(write.Type) {
		room -= len(item.MarkUrgent(""))
	}
	mended, fits := board.Mended(served, last, age, trust == history.Measured, room)
	if !fits {
		return badRequest("Nothing changed: the content type or caption is too long to go with this status. Shorten it, or write another follow-up.")
	}
	if mended != item.ServedType(write.Type) {
		write.Type = write.Type[:len(write.Type)-len(given)] + mended
	}
	return nil
}
