package api

import (
	"cmp"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"slices"
	"time"

	"example.com/cairn/internal/core"
	"example.com/cairn/internal/device/api/schema"
	"example.com/cairn/internal/device/node"
)

const (
	watchBatch   = 256
	watchComment = ": waiting\n\n"
)

func (s *Server) watch(w http.ResponseWriter, r request) error {
	prefix, owner := s.filter(r)
	since := cmp.Or(r.Header.Get("Last-Event-ID"), r.query.Get("since"))
	cursor := parseCursor(since)
	w.Header().Set("Content-Type", "text/event-stream")
	w.Header().Set("X-Accel-Buffering", "no") // or nginx holds events back until its buffer is full
	if r.Method == http.MethodHead {
		return nil
	}
	if since == "" {
		// A browser that reconnects before the first event goes on from here. With no data it is no event.
		cursor = s.device.Changes(core.Cursor{}, prefix, owner, 1).Next
		fmt.Fprintf(w, "id: %s\n\n", formatCursor(cursor))
	}
	heartbeat := time.NewTicker(schema.WatchHeartbeat) // so that either end notices if the other has gone
	defer heartbeat.Stop()
	inputEnd := r.inputEnd()
	followed := core.Query{Prefix: prefix, Owner: owner}
	for reach := s.device.AskSites(followed); ; {
		changes := s.device.Changes(cursor, prefix, owner, watchBatch)
		if writeEvents(w, changes) != nil || http.NewResponseController(w).Flush() != nil {
			return nil
		}
		if changes.Next != cursor {
			cursor = changes.Next
			continue
		}
		select {
		case <-r.Context().Done():
			return nil
		case <-changes.More:
		case <-inputEnd:
			inputEnd = nil
			fmt.Fprint(w, watchComment)
		case <-heartbeat.C:
			was := reach
			if reach = s.device.AskSites(followed); reach == core.ReachTooMany && was != reach { // changes now come late, and a listing says why
				_ = writeEvent(w, schema.EventReset, cursor, struct{}{}) // the next flush fails too
			}
			fmt.Fprint(w, watchComment)
		}
	}
}

func writeEvents(w io.Writer, changes node.Changes) error {
	if changes.Reset {
		return writeEvent(w, schema.EventReset, changes.Next, struct{}{})
	}
	skip := slices.IndexFunc(changes.Items, func(l core.Listed) bool { return l.Skips })
	for i, listed := range changes.Items {
		if i == skip { // ahead of the entry, so a client that is cut off between the two has been told
			if err := writeEvent(w, schema.EventReset, changes.Cursors[i], struct{}{}); err != nil {
				return err
			}
		}
		name := schema.EventVersion
		if listed.Deleted {
			name = schema.EventDeleted
		} else if listed.Arrived {
			name = schema.EventArrived
		}
		if err := writeEvent(w, name, changes.Cursors[i], itemJSON(listed)); err != nil {
			return err
		}
	}
	return nil
}

func writeEvent(w io.Writer, name string, id core.Cursor, data any) error {
	text, err := json.Marshal(data)
	if err == nil {
		_, err = fmt.Fprintf(w, "event: %s\nid: %s\ndata: %s\n\n", name, formatCursor(id), text)
	}
	return err
}
