package api

import (
	"cmp"
	"encoding/base64"
	"errors"
	"net/http"
	"strconv"
	"time"

	"example.com/cairn/internal/core"
	"example.com/cairn/internal/device/api/schema"
	"example.com/cairn/internal/model/history"
	"example.com/cairn/internal/model/identity"
	"example.com/cairn/internal/model/item"
	"example.com/cairn/internal/storage/archive"
)

// restore takes this device's own signed versions back from an export.
func (s *Server) restore(w http.ResponseWriter, r request) error {
	imported, err := archive.Restore(r.Body, s.device)
	if err != nil {
		return badRequest("Stopped because %v.", err)
	}
	return writeJSON(w, http.StatusOK, schema.Restored{Imported: imported, WithoutBackup: s.device.WithoutBackup(), IncidentKey: s.device.Identity().IncidentKey()})
}

// restores reports whether a write says that it brings back a version from an export.
func restores(header http.Header) bool {
	return header.Get(schema.HeaderAge) != "" && header.Get(schema.HeaderSameAs) != ""
}

// parseOrigin takes what a write says of the earlier version that it repeats.
func (s *Server) parseOrigin(r request, write *core.WriteRequest) error {
	return cmp.Or(parseSameAs(r.Header, write), parseAge(r, write), s.checkRestores(write))
}

// parseAge gives a write the age of the version that it restores.
func parseAge(r request, write *core.WriteRequest) error {
	if !restores(r.Header) {
		return nil
	}
	ms, err := strconv.ParseUint(r.Header.Get(schema.HeaderAge), 10, 64)
	if err != nil || r.query.Has("queue") {
		return badRequest("%s must be a whole number, and cannot wait in the outbox.", schema.HeaderAge)
	}
	const longest = 10 * 365 * 24 * time.Hour // that a device believes
	write.Waited = min(write.Waited+time.Duration(min(ms, uint64(longest.Milliseconds())))*time.Millisecond, longest)
	write.Trust = history.WallClock
	if r.Header.Get(schema.HeaderAgeAtLeast) == "true" {
		write.Trust = history.SetBack
	}
	return parseRestores(r.Header.Get(schema.HeaderRestores), write)
}

func parseRestores(text string, write *core.WriteRequest) error {
	if text == "" {
		return nil
	}
	head, err := base64.StdEncoding.DecodeString(text)
	if err == nil {
		write.Restores, _, err = item.ParseHead(head)
	}
	if err != nil {
		return badRequest("%s must be a commit from an export's index.", schema.HeaderRestores)
	}
	return nil
}

// checkRestores keeps a version that was damaged in an export from being signed anew. Another incident's cannot be checked.
func (s *Server) checkRestores(write *core.WriteRequest) error {
	if write.Restores != nil && errors.Is(s.device.Identity().VerifyCommit(write.Restores), identity.ErrBadSignature) {
		return badRequest("The version that this brings back is not as its owner signed it.").because(schema.ReasonDamaged)
	}
	return nil
}
