package api

import (
	"bytes"
	"encoding/base64"
	"errors"
	"io"
	"net/http"
	"slices"

	"example.com/cairn/internal/core"
	"example.com/cairn/internal/device/api/schema"
	"example.com/cairn/internal/device/node"
	"example.com/cairn/internal/geo/whereabouts"
	"example.com/cairn/internal/model/item"
)

const previewType = "image/jpeg"

// takeBody reads a write's body. A large one goes to the disk as it comes, where it stays until release.
func (s *Server) takeBody(w http.ResponseWriter, r request, write *core.WriteRequest) (release func(), err error) {
	tooLarge := refuse(http.StatusRequestEntityTooLarge, schema.TooLarge, "A body may have up to %d bytes.", item.MaxLargeBytes)
	if r.ContentLength > item.MaxLargeBytes {
		return nil, tooLarge
	}
	preview, err := base64.StdEncoding.DecodeString(r.Header.Get(schema.HeaderPreview))
	if err != nil || len(preview) > item.MaxPreviewBytes || len(preview) > 0 && http.DetectContentType(preview) != previewType {
		return nil, badRequest("%s must be a JPEG of up to %d bytes, in base64.", schema.HeaderPreview, item.MaxPreviewBytes)
	}
	body := http.MaxBytesReader(w, r.Body, item.MaxLargeBytes)
	write.Body, err = io.ReadAll(io.LimitReader(body, item.MaxBodyBytes+1))
	start := write.Body
	if err == nil && len(write.Body) > item.MaxBodyBytes {
		var list item.List
		list, release, err = s.device.Stage(write.Name, io.MultiReader(bytes.NewReader(write.Body), body))
		list.Preview = preview
		write.Body, write.LargeBytes = list.Encode(), list.Size()
	}
	switch _, over := errors.AsType[*http.MaxBytesError](err); {
	case over:
		return nil, tooLarge
	case errors.Is(err, node.ErrNotStaged):
		return nil, diskFull(err)
	case err != nil:
		return nil, badRequest("The body did not arrive whole: %v.", err)
	}
	if schema.MayLackDatabaseLog(start, write.Bytes()) && r.Header.Get(schema.HeaderDatabaseClosed) != "true" && !restores(r.Header) {
		if release != nil {
			release()
		}
		return nil, badRequest("This SQLite database may not be whole without a -wal file or a -journal file beside it. Close it, and save it with cairn put, which checks that. "+
			"A program that has checked sends %s: true.", schema.HeaderDatabaseClosed).because(schema.ReasonDatabaseLog)
	}
	if write.LargeBytes > 0 && !r.query.Has("wait") {
		write.Wait = min(write.Wait+2*s.device.Airtime(write.LargeBytes), schema.MaxWait)
	}
	return release, nil
}

// sendPreview answers in place of a large body.
func sendPreview(w http.ResponseWriter, preview []byte) {
	if len(preview) == 0 {
		w.WriteHeader(http.StatusNoContent)
		return
	}
	w.Header().Set(schema.HeaderPreview, "true")
	writeBody(w, previewType, preview)
}

// placeIn returns as much of a body as tells its place. That is its start, unless that begins a map layer, or a photo
// that may have its position anywhere. The caller holds s.locating for a large one, so that few are whole in memory.
func placeIn(body *io.SectionReader) []byte {
	start := make([]byte, min(body.Size(), item.MaxBodyBytes))
	_, _ = body.ReadAt(start, 0) // what cannot be read names no place
	if body.Size() <= item.MaxBodyBytes || http.DetectContentType(start) == "image/jpeg" || !whereabouts.MayFollow(start) {
		return start
	}
	whole := make([]byte, body.Size())
	_, _ = body.ReadAt(whole, 0)
	return whole
}

// tellIfMoving marks an answer that came too soon for a large body, so that its client knows to ask again.
func (s *Server) tellIfMoving(w http.ResponseWriter, write core.WriteRequest) {
	moves := func(t core.Transfer) bool { return t.Sending && t.Name == write.Name && t.Left > 0 }
	if write.LargeBytes > 0 && slices.ContainsFunc(s.device.Transfers(), moves) {
		w.Header().Set(schema.HeaderMoving, "true")
	}
}

func (s *Server) transfers(w http.ResponseWriter, _ request) error {
	return writeJSON(w, http.StatusOK, schema.Transfers{Transfers: each(s.device.Transfers(), func(t core.Transfer) schema.Transfer {
		return schema.Transfer{Owner: t.Owner, Name: t.Name, Sending: t.Sending, Bytes: t.Bytes, DoneBytes: t.Done, LeftMs: t.Left.Milliseconds()}
	})})
}
