package api

import (
	"net/http"

	"example.com/cairn/internal/api/schema"
	"example.com/cairn/internal/archive"
)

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

func (s *Server) handover(w http.ResponseWriter, _ request) error {
	progress := s.device.Handover()
	// A write in the outbox would go off shift with the device.
	left := progress.Left + s.outbox.Count().Waiting
	return writeJSON(w, http.StatusOK, schema.Handover{
		Safe: left == 0, Items: max(progress.Items, left), Left: left, BytesLeft: progress.BytesLeft, Outsiders: progress.Outsiders,
	})
}
