package api

import (
	"fmt"
	"io"
	"net/http"
	"strconv"
	"strings"

	"example.com/cairn/internal/device/api/schema"
	"example.com/cairn/internal/model/item"
)

// asked is what a read's method and headers say about which bytes it needs. It is a core.Span.
type asked struct {
	head, preview  bool
	wanted, cached tags
	ranges, ifSame string // Range and If-Range
}

func (a *asked) isPlain() bool {
	return !a.head && !a.preview && !a.wanted.sent && !a.cached.sent && a.ranges == ""
}

// Of returns no bytes for a version that is answered without its body.
func (a *asked) Of(c *item.Commit) (from, to int) {
	if a.head || a.preview || a.wanted.sent && !a.wanted.match(c.Version) || a.cached.match(c.Version) {
		return 0, 0
	}
	from, to, _ = a.part(c)
	return from, to
}

// part returns the range that is asked for. As RFC 9110 allows, several ranges, or one that is malformed, get the whole body.
func (a *asked) part(c *item.Commit) (from, to int, partial bool) {
	spec, inBytes := strings.CutPrefix(a.ranges, "bytes=")
	firstText, lastText, isRange := strings.Cut(strings.TrimSpace(spec), "-")
	first, firstErr := strconv.ParseUint(firstText, 10, 63)
	last, lastErr := strconv.ParseUint(lastText, 10, 63)
	size := uint64(c.Size)
	switch {
	case !inBytes || !isRange || a.head || a.ifSame != "" && a.ifSame != entityTag(c.Version) && a.ifSame != bodyTag(c):
	case (a.ifSame != "" || len(a.wanted.strong) > 0) && mayBeTied(c) && a.ifSame != bodyTag(c):
	case firstText == "" && lastErr == nil:
		return int(size - min(last, size)), c.Size, true
	case firstErr == nil && lastText == "":
		return int(min(first, size)), c.Size, true
	case firstErr == nil && lastErr == nil && first <= last:
		return int(min(first, size)), int(min(last+1, size)), true
	}
	return 0, c.Size, false
}

// mayBeTied reports whether a number cannot show that a client's other parts are of this body. A small body is here
// whole anyway, so none is trusted. Earlier releases did not tag what they drew.
func mayBeTied(c *item.Commit) bool {
	return !c.IsLarge() || c.Extra.Has(item.TagDrawn) || c.Extra.Has(item.TagUndated) || c.Again || c.IsRestored()
}

func entityTag(version item.Version) string { return `"` + formatVersion(version) + `"` }

func bodyTag(c *item.Commit) string { return fmt.Sprintf(`"%d-%x"`, c.Version, c.Digest[:16]) }

// sendVersion answers with as much of a version as was asked for.
func (s *Server) sendVersion(w http.ResponseWriter, r request, a *asked, sealed *item.Sealed) error {
	w.Header().Set("Accept-Ranges", "bytes")
	if sealed.IsLarge() {
		w.Header().Set(schema.HeaderBodyTag, bodyTag(&sealed.Commit))
	}
	switch from, to, partial := a.part(&sealed.Commit); {
	case a.preview && sealed.IsLarge():
		sendPreview(w, sealed.List().Preview)
	case !partial && !sealed.IsLarge():
		writeBody(w, sealed.Type, sealed.Body())
	case !partial:
		sendBody(w, r, http.StatusOK, sealed.Type, s.bodyOf(sealed))
	case from == to:
		w.Header().Set("Content-Range", fmt.Sprintf("bytes */%d", sealed.Size))
		return refuse(http.StatusRequestedRangeNotSatisfiable, schema.BadRequest, "This version has %d bytes, and none in that range.", sealed.Size)
	default:
		w.Header().Set("Content-Range", fmt.Sprintf("bytes %d-%d/%d", from, to-1, sealed.Size))
		sendBody(w, r, http.StatusPartialContent, sealed.Type, io.NewSectionReader(s.bodyOf(sealed), int64(from), int64(to-from)))
	}
	return nil
}
