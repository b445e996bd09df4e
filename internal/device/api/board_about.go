package api

import (
	"cmp"
	"fmt"
	"path"
	"slices"

	"example.com/cairn/internal/apps/board"
	"example.com/cairn/internal/core"
	"example.com/cairn/internal/device/api/schema"
	"example.com/cairn/internal/model/item"
)

// nameRecord has a status for another's record say which version it is about, unless its writer has said. A new one takes the version that this device lists.
// By its age alone it would count for whichever record has taken that name meanwhile, beyond a split.
func (s *Server) nameRecord(write *core.WriteRequest) {
	owner, name, _ := item.Followed(write.Name)
	kind, _, isRecord := board.KindOf(name)
	self := s.device.Identity().Device
	if _, named := item.About(write.Type); !isRecord || named || item.Look(owner) == item.Look(self) || item.SameAsOf(write.Type).Version != 0 || !kind.HasStatus(path.Base(write.Name)) {
		return
	}
	// One that stands already may only be having a slip mended, which says nothing of a later version or another record.
	about, named := item.About(s.lastType(write.Name))
	if !named {
		ends := slices.Index(kind.Statuses, schema.StatusWord(path.Base(write.Name))) >= kind.Open
		about, named = s.listedAtFirstTry(write, s.device.Entry(owner, name), ends)
	}
	if !named {
		return
	}
	if item.MediaType(write.Type) == "" {
		write.Type += item.ServedType("")
	}
	write.Type += fmt.Sprint("; about=", about)
}

// listedAtFirstTry returns the version of a record that a status is about, or leaves that to the ages.
// One that would end the work is about no record, unless it is sure to be about this one.
func (s *Server) listedAtFirstTry(write *core.WriteRequest, listed core.Listed, ends bool) (_ item.Version, named bool) {
	record, present := listedEntry(listed), cmp.Or(item.SameAsOf(listed.Type).Version, listed.Version)
	switch first := s.device.Waiting(write.IdempotencyKey).Followed; {
	case first != 0:
		return first, true
	case present == 0, write.RepeatAfter <= promptRepeat, listed.Age > write.RepeatAfter && (record.After == 0 || !write.Guessed || !ends):
		return present, present != 0
	case record.After == 0: // no other has had its ID, but it has been edited since
		return record.OthersUpTo() + 1, true
	}
	return 0, ends
}

// boundRecord asks that a record says where it began. A status says so for its record if that has taken another's ID, since a type has room for only a few starts.
func (s *Server) boundRecord(write *core.WriteRequest) {
	if _, _, isRecord := board.KindOf(write.Name); isRecord {
		write.Type = item.WithBounds(write.Type, item.Bounds{0})
		return
	}
	owner, name, _ := item.Followed(write.Name)
	if kind, _, isRecord := board.KindOf(name); !isRecord || !kind.HasStatus(path.Base(write.Name)) {
		return
	}
	t := s.threads()
	last, listed := t.standing(owner, name), s.device.Entry(owner, name).Version
	about, named := item.About(write.Type)
	switch {
	case !last.Gone && last.After != 0 && (!named || about > last.OthersUpTo()):
		write.Type = item.WithBounds(write.Type, item.Bounds{min(last.OthersUpTo(), listed)})
	case last.Gone && (!named || about >= listed): // it names none of them, so it is for the first on the board
		if rows := (&gathering{Server: s}).deletedUnder(t, owner, name); len(rows) > 0 {
			write.Type = item.WithBounds(write.Type, item.Bounds{item.Version(rows[0].After)})
		}
	default: // an edit stays with its record
		before := s.lastType(write.Name)
		if was, _ := item.About(before); was == about {
			write.Type = item.WithBounds(write.Type, item.BoundsOf(before))
		}
	}
}

// keepRecordStarts has the deletion of a record say where that was, since others' statuses may keep it on the board.
// If it has taken another's ID, it also says where each began.
func (s *Server) keepRecordStarts(deletion *core.WriteRequest) {
	if _, _, isRecord := board.KindOf(deletion.Name); !isRecord {
		return
	}
	earlier, _ := s.earlier(deletion)
	deletion.Place = earlier.Place
	last := listedEntry(s.device.Entry(s.device.Identity().Device, deletion.Name))
	if start := last.OthersUpTo(); last.Bounds == nil && start != 0 {
		last.Bounds = item.Bounds{start}
	}
	if last.After != 0 || last.Gone {
		deletion.Type = item.WithBounds(deletion.Type, last.Bounds)
	}
}

// lastType returns the type of an own item's last write, in the outbox or else saved. Only a TAK event's deletion has one.
func (s *Server) lastType(name string) string {
	for _, entry := range slices.Backward(s.outbox.List()) {
		if entry.Write.Name == name && !entry.Refused() {
			return entry.Write.Type
		}
	}
	return s.device.Entry(s.device.Identity().Device, name).Type
}
