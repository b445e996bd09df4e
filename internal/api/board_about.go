package api

import (
	"cmp"
	"fmt"
	"path"
	"slices"

	"example.com/cairn/internal/board"
	"example.com/cairn/internal/core"
	"example.com/cairn/internal/item"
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
	if record := s.device.Entry(owner, name); !named {
		about = cmp.Or(item.SameAsOf(record.Type).Version, record.Version)
	}
	if about == 0 && !named {
		return
	}
	if item.MediaType(write.Type) == "" {
		write.Type += item.ServedType("")
	}
	write.Type += fmt.Sprint("; about=", about)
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
