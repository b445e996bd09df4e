package api

import (
	"encoding/base64"
	"fmt"
	"net/http"
	"strconv"
	"strings"

	"example.com/cairn/internal/api/schema"
	"example.com/cairn/internal/core"
)

const defaultWithinM = 250

func (s *Server) list(w http.ResponseWriter, r request) error {
	query, cursor, err := s.parseQuery(r)
	if err != nil {
		return err
	}
	page := s.device.List(query)
	// Later pages repeat the first one's cursor, so that a watch from any of them misses nothing.
	if cursor == "" {
		cursor = formatCursor(page.Cursor)
	}
	listing := schema.Listing{Items: each(page.Items, itemJSON), Behind: page.Behind, Cursor: cursor}
	if page.More {
		last := page.Items[len(page.Items)-1]
		listing.Next = base64.RawURLEncoding.EncodeToString([]byte(cursor + "/" + last.Owner + "/" + last.Name))
	}
	return writeJSON(w, http.StatusOK, listing)
}

// parseQuery also returns the first page's cursor, if this is a later page.
func (s *Server) parseQuery(r request) (query core.Query, cursor string, err error) {
	query = core.Query{Contains: r.query.Get("search"), Limit: schema.DefaultPageItems}
	query.Prefix, query.Owner = s.filter(r)
	if r.query.Has("held") {
		if query.HeldOnly, err = strconv.ParseBool(r.query.Get("held")); err != nil {
			return query, "", badRequest("held must be true or false.")
		}
	}
	if r.query.Has("limit") {
		if query.Limit, err = strconv.Atoi(r.query.Get("limit")); err != nil || query.Limit < 1 || query.Limit > schema.MaxPageItems {
			return query, "", badRequest("limit must be from 1 to %d.", schema.MaxPageItems)
		}
	}
	if token := r.query.Get("page"); token != "" {
		text, err := base64.RawURLEncoding.DecodeString(token)
		parts := strings.SplitN(string(text), "/", 3)
		if err != nil || len(parts) != 3 {
			return query, "", badRequest("page must be the next of an earlier page.")
		}
		cursor, query.AfterOwner, query.AfterName = parts[0], parts[1], parts[2]
	}
	err = s.parseNear(r, &query)
	return query, cursor, err
}

func (s *Server) parseNear(r request, query *core.Query) (err error) {
	if !r.query.Has("near") && !r.query.Has("within") {
		return nil
	}
	query.WithinM = defaultWithinM
	if r.query.Has("within") {
		if query.WithinM, err = strconv.ParseFloat(r.query.Get("within"), 64); err != nil || !(query.WithinM > 0) {
			return badRequest("within must be a positive number of metres.")
		}
	}
	if near := r.query.Get("near"); near != me {
		query.Near, err = parsePlace("near", near)
		return err
	}
	if query.Near = s.device.Status().Place; !query.Near.Known {
		return refuse(http.StatusBadRequest, schema.BadRequest, "This device has no position; send near=LAT,LON.").because("no-fix")
	}
	return nil
}

func formatCursor(cursor core.Cursor) string {
	return fmt.Sprintf("%d-%d", cursor.Session, cursor.Count)
}

// parseCursor returns the zero cursor, which is no device's, for malformed text.
func parseCursor(text string) (cursor core.Cursor) {
	if _, err := fmt.Sscanf(text, "%d-%d", &cursor.Session, &cursor.Count); err != nil || formatCursor(cursor) != text {
		return core.Cursor{}
	}
	return cursor
}

func (s *Server) copies(w http.ResponseWriter, _ request) error {
	used, copies := s.device.Copies()
	return writeJSON(w, http.StatusOK, schema.Copies{UsedBytes: used, Copies: each(copies, func(l core.Listed) schema.Copy {
		return schema.Copy{Owner: l.Owner, Name: l.Name, Version: uint64(l.Version), Bytes: l.Bytes, Backup: l.Backup}
	})})
}
