package api

import (
	"errors"
	"net/http"
	"slices"

	"example.com/cairn/internal/api/schema"
	"example.com/cairn/internal/core"
	"example.com/cairn/internal/item"
)

func keptJSON(kept core.Kept) schema.Kept { return schema.Kept(kept) }

// keptPrefix wants the parameter even if it is empty, so that nobody keeps everything by a slip.
func (r request) keptPrefix() (string, error) {
	prefix := r.query.Get("prefix")
	if !r.query.Has("prefix") || r.query.Has("owner") {
		return "", badRequest("Say what to keep with prefix= alone; it covers every owner's items.")
	}
	if err := item.CheckName(prefix); prefix != "" && err != nil {
		return "", badRequest("No name has this prefix: %v.", err)
	}
	return prefix, nil
}

func (s *Server) keeps(w http.ResponseWriter, r request) error {
	keeps := each(s.device.Keeps(), keptJSON)
	if r.query.Has("prefix") {
		keeps = slices.DeleteFunc(keeps, func(kept schema.Kept) bool { return kept.Prefix != r.query.Get("prefix") })
	}
	return writeJSON(w, http.StatusOK, schema.Keeps{Keeps: keeps})
}

func (s *Server) keep(w http.ResponseWriter, r request) error {
	prefix, err := r.keptPrefix()
	if err != nil {
		return err
	}
	kept, err := s.device.Keep(prefix)
	if errors.Is(err, core.ErrNoRoom) {
		return refuse(http.StatusInsufficientStorage, schema.DiskFull, "These items cannot be kept: %v.", err).because("no-room")
	}
	if err != nil {
		return diskFull(err)
	}
	return writeJSON(w, http.StatusOK, keptJSON(kept))
}

func (s *Server) unkeep(w http.ResponseWriter, r request) error {
	prefix, err := r.keptPrefix()
	if err != nil {
		return err
	}
	if !slices.ContainsFunc(s.device.Keeps(), func(kept core.Kept) bool { return kept.Prefix == prefix }) {
		return notFound("This prefix is not kept.")
	}
	if err := s.device.Unkeep(prefix); err != nil {
		return diskFull(err)
	}
	w.WriteHeader(http.StatusNoContent)
	return nil
}
