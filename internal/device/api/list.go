package api

import (
	"cmp"
	"encoding/base64"
	"encoding/json"
	"fmt"
	"net/http"
	"slices"
	"strconv"

	"example.com/cairn/internal/core"
	"example.com/cairn/internal/device/api/schema"
	"example.com/cairn/internal/device/breather"
	"example.com/cairn/internal/model/item"
)

// bookmark is what the token of a later page holds.
type bookmark struct {
	Cursor      string // the first page's, so that a watch from any page misses nothing
	Owner, Name string
	Near        item.Place // the first page's, since near=me moves
	Metres      float64
}

func (s *Server) list(w http.ResponseWriter, r request) error {
	if r.query.Has("name") {
		return s.listOne(w, r)
	}
	query, cursor, err := s.parseQuery(r)
	if err != nil {
		return err
	}
	inText, err := r.flag("text")
	if err != nil {
		return err
	}
	page, unsearched := s.search(r, query, inText)
	listing := listingOf(page)
	listing.Unsearched, listing.Cursor = unsearched, cmp.Or(cursor, listing.Cursor)
	listing.UnknownOwner = len(page.Items) == 0 && query.Owner != "" && query.Owner != s.device.Identity().Device && !s.device.HasHeardOf(query.Owner)
	if page.More {
		last := page.Items[len(page.Items)-1]
		token, _ := json.Marshal(bookmark{listing.Cursor, last.Owner, last.Name, query.Near, last.DistanceM})
		listing.Next = base64.RawURLEncoding.EncodeToString(token)
	}
	return s.writeListing(w, listing, page.Items)
}

// itemsAtOnce take about half a millisecond to encode.
const itemsAtOnce = 200

// writeListing encodes a listing's items by parts, since a full page would hold up reads.
func (s *Server) writeListing(w http.ResponseWriter, listing schema.Listing, items []core.Listed) error {
	const opening = `{"items":[`
	listing.Items = []schema.Item{}
	empty, err := json.Marshal(listing)
	if err != nil {
		return err
	}
	parts, threads, work := [][]byte{[]byte(opening)}, s.threads(), breather.New()
	if len(items) > itemsAtOnce {
		work.Rest() // finding them was work too
	}
	for some := range slices.Chunk(items, itemsAtOnce) {
		text, err := json.Marshal(each(some, threads.itemJSON))
		if err != nil {
			return err
		}
		if len(parts) > 1 {
			parts = append(parts, []byte(","))
		}
		parts = append(parts, text[1:len(text)-1])
		work.Breathe()
	}
	parts = append(parts, empty[len(opening):], []byte("\n"))
	length := 0
	for _, part := range parts {
		length += len(part)
	}
	w.Header().Set("Content-Type", "application/json")
	w.Header().Set("Content-Length", strconv.Itoa(length))
	for _, part := range parts {
		w.Write(part)
		work.Breathe()
	}
	return nil
}

// parseQuery also returns the first page's cursor, if this is a later page.
func (s *Server) parseQuery(r request) (query core.Query, cursor string, err error) {
	selection, err := s.selection(r)
	if err != nil {
		return query, "", err
	}
	query = core.Query{
		Prefix: selection.Prefix, Owner: selection.Owner, Near: selection.Near, WithinM: selection.WithinM,
		Contains: r.query.Get("search"), Limit: schema.DefaultPageItems,
	}
	var errs [5]error
	query.HeldOnly, query.NotHeld, errs[0] = r.either("held")
	query.UrgentOnly, query.NotUrgent, errs[1] = r.either("urgent")
	query.InGroupOnly, errs[2] = r.option("reach", schema.ReachGroup)
	query.NearestFirst, errs[3] = r.option("order", "near")
	query.WithDeleted, errs[4] = r.option("deleted", "ok")
	if err := cmp.Or(errs[:]...); err != nil {
		return query, "", err
	}
	if query.NearestFirst && !query.Near.Known {
		return query, "", badRequest("order=near needs near=.")
	}
	if r.query.Has("limit") {
		if query.Limit, err = strconv.Atoi(r.query.Get("limit")); err != nil || query.Limit < 1 || query.Limit > schema.MaxPageItems {
			return query, "", badRequest("limit must be from 1 to %d.", schema.MaxPageItems)
		}
	}
	var after bookmark
	if token := r.query.Get("page"); token != "" {
		if text, err := base64.RawURLEncoding.DecodeString(token); err != nil || json.Unmarshal(text, &after) != nil {
			return query, "", badRequest("page must be the next of an earlier page.")
		}
	}
	if query.AfterOwner, query.AfterName = after.Owner, after.Name; query.NearestFirst && after.Near.Known {
		query.Near, query.AfterM = after.Near, after.Metres
	}
	return query, after.Cursor, nil
}

// either parses a filter that is on, off, or with NAME=no turned round.
func (r request) either(name string) (only, not bool, err error) {
	if r.query.Get(name) == "no" {
		return false, true, nil
	}
	if only, err = r.flag(name); err != nil {
		err = badRequest("%s must be true, false for all items, or no for the other items.", name)
	}
	return only, false, err
}

func formatCursor(cursor core.Cursor) string {
	return fmt.Sprintf("%d-%d-%d", cursor.Session, cursor.Count, cursor.Arrivals)
}

// parseCursor returns the zero cursor, which is no device's, for malformed text.
func parseCursor(text string) (cursor core.Cursor) {
	if _, err := fmt.Sscanf(text, "%d-%d-%d", &cursor.Session, &cursor.Count, &cursor.Arrivals); err != nil || formatCursor(cursor) != text {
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
