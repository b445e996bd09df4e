package api

import (
	"net/http"

	"example.com/cairn/internal/api/schema"
	"example.com/cairn/internal/archive"
	"example.com/cairn/internal/item"
)

const maxHandoverTo = 64

func (s *Server) export(w http.ResponseWriter, r request) error {
	prefix, owner := s.filter(r)
	w.Header().Set("Content-Type", archive.MediaType)
	w.Header().Set("Content-Disposition", `attachment; filename="items.cairn"`)
	// It fails only if the client has gone, and the file then lacks its end.
	_, _ = archive.Export(stream{w, r.Request}, s.device, prefix, owner)
	return nil
}

func (s *Server) importFile(w http.ResponseWriter, r request) error {
	imported, err := archive.Import(stream{w, r.Request}, s.device)
	if err != nil {
		return badRequest("Stopped because %v.", err)
	}
	return writeJSON(w, http.StatusOK, imported)
}

func (s *Server) handover(w http.ResponseWriter, r request) error {
	if len(r.query["to"]) > maxHandoverTo {
		return badRequest("A handover goes to at most %d devices.", maxHandoverTo)
	}
	var to []item.DeviceID
	for _, name := range r.query["to"] {
		if err := item.CheckOwner(name); err != nil || name == s.device.Identity().Device {
			return badRequest("to must name another device, and %q does not.", name)
		}
		to = append(to, item.IDOf(name))
	}
	progress := s.device.Handover(to)
	// A write in the outbox would go off shift with the device.
	left := progress.Left + s.outbox.Count().Waiting
	return writeJSON(w, http.StatusOK, schema.Handover{
		Safe: left == 0, Items: max(progress.Items, left), Left: left, BytesLeft: progress.BytesLeft, Outsiders: progress.Outsiders,
	})
}
