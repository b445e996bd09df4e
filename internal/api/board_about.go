package api

import (
	"cmp"
	"fmt"
	"path"

	"example.com/cairn/internal/board"
	"example.com/cairn/internal/core"
	"example.com/cairn/internal/item"
)

// nameRecord has a new status for another's record say which version this device lists, unless its writer has said.
// By its age alone it would count for whichever record has taken that name meanwhile, beyond a split.
func (s *Server) nameRecord(write *core.WriteRequest) {
	owner, name, _ := item.Followed(write.Name)
	kind, _, isRecord := board.KindOf(name)
	self := s.device.Identity().Device
	if _, named := item.About(write.Type); !isRecord || named || item.Look(owner) == item.Look(self) || item.SameAsOf(write.Type).Version != 0 || !kind.HasStatus(path.Base(write.Name)) {
		return
	}
	// One that is saved already may only be having a slip mended, which says nothing of a later version.
	record, earlier := s.device.Entry(owner, name), s.device.Entry(self, write.Name)
	if record.Version == 0 || record.Deleted || earlier.Version != 0 && !earlier.Deleted {
		return
	}
	if item.MediaType(write.Type) == "" {
		write.Type += item.ServedType("")
	}
	write.Type += fmt.Sprint("; about=", cmp.Or(item.SameAsOf(record.Type).Version, record.Version))
}
