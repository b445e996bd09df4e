package main

import (
	"bytes"
	"cmp"
	"errors"
	"mime"
	"net/http"
	"path/filepath"
	"slices"
	"strings"
	"time"
	"unicode/utf8"

	"example.com/cairn/client"
	"example.com/cairn/internal/api/schema"
	"example.com/cairn/internal/item"
	"example.com/cairn/internal/whereabouts"
)

// unchosenTypes are what an item has when its writer named no type, through the API or through curl.
var unchosenTypes = []string{"", "application/octet-stream", "application/x-www-form-urlencoded"}

// draft is the version that put is about to write.
type draft struct {
	name, file string
	body       []byte
	earlier    client.Version // that it replaces: zero if there is none, and without a number if it is queued

	options client.WriteOptions
	found   whereabouts.Finding // in the body
	place   item.Place          // that the device will choose
}

// earlier returns the last write of an item in the outbox, or else its saved version.
// It is zero if that cannot be read, and then the write says why if it matters.
func (o *putOptions) earlier(s *session, name string, queued []client.QueuedWrite) client.Version {
	for _, q := range slices.Backward(queued) {
		if q.Name != name || q.State == schema.StateRefused {
			continue
		}
		if q.Delete {
			return client.Version{}
		}
		if body, err := s.QueuedBody(s.ctx, q.ID); err == nil { // or it has been saved since
			return client.Version{Name: name, Body: body, Type: q.Type, Place: q.Place, Extent: q.Extent, Urgent: q.Urgent}
		}
		break
	}
	saved, err := s.Get(s.ctx, client.Me, name, client.ReadOptions{Wait: client.NoWait})
	// A device that has lost its disk must fetch it first. A new name should not wait for that.
	if errors.Is(err, client.ErrUnreachable) && s.listsOwn(name) {
		saved, err = s.Get(s.ctx, client.Me, name, client.ReadOptions{Wait: o.wait.option()})
	}
	if err != nil {
		return client.Version{}
	}
	return saved
}

// awaitCatalog lets a device that has just started learn of its earlier versions. After a lost disk it knows of none.
func (o *putOptions) awaitCatalog(s *session, name string) {
	_, _, _ = pollUntil(s, time.Duration(o.wait), func() (struct{}, bool, error) { // the write reports any failure
		_, err := s.Get(s.ctx, client.Me, name, client.ReadOptions{Wait: client.NoWait})
		refusal, refused := errors.AsType[*client.Error](err)
		return struct{}{}, !refused || refusal.Reason != "catching-up", nil
	}, func(struct{}) string { return "Waiting for the device to catch up" })
}

func (s *session) listsOwn(name string) bool {
	listed, _ := s.Entry(s.ctx, client.Me, name) // the write reports any failure
	return listed.Version != 0 && !listed.Deleted
}

// complete fills in what the flags leave open. If relabelling, the same body again is no edit, and stays urgent.
func (o *putOptions) complete(d *draft, relabelling bool) {
	d.options = o.options()
	d.options.Type = cmp.Or(o.Type, d.contentType())
	if relabelling && d.hasSameBody() && !o.urgencyGiven() {
		d.options.Urgent = d.earlier.Urgent
	}
	o.choosePlace(d)
}

func (d *draft) isEdit() bool      { return d.earlier.Name != "" }
func (d *draft) hasSameBody() bool { return d.isEdit() && bytes.Equal(d.body, d.earlier.Body) }

// contentType keeps the earlier one, which a person may have chosen or put a caption in, unless the file is of another kind.
func (d *draft) contentType() string {
	extension := filepath.Ext(d.file)
	byContent, byName := http.DetectContentType(d.body), cmp.Or(mime.TypeByExtension(extension), mime.TypeByExtension(filepath.Ext(d.name)))
	if strings.Contains(byContent, "utf-16") {
		byName = "" // which would claim UTF-8
	}
	guess, earlier := cmp.Or(byName, byContent), d.earlier.Type
	otherExtension := byName != "" && extension != "" && extension != filepath.Ext(d.name) && baseType(byName) != baseType(earlier)
	if d.hasSameBody() && !otherExtension {
		return earlier
	}
	if otherExtension || slices.Contains(unchosenTypes, earlier) || kindOf(d.body) != kindOf(d.earlier.Body) || misreads(earlier, d.body) {
		return guess
	}
	return earlier
}

// kindOf also tells markup, such as SVG, and JSON from plain words, which net/http does not.
func kindOf(body []byte) string {
	kind, start := http.DetectContentType(body), bytes.TrimLeft(body, "\ufeff \t\r\n")
	switch {
	case !strings.HasPrefix(kind, "text/") || len(start) == 0:
		return kind
	case start[0] == '<':
		return kind + " markup"
	case start[0] == '{' || start[0] == '[':
		return kind + " JSON"
	}
	return kind
}

// misreads reports whether a type names another charset for text that is in UTF-8.
func misreads(contentType string, body []byte) bool {
	_, parameters, _ := mime.ParseMediaType(contentType) // one that is malformed names none
	return !strings.EqualFold(cmp.Or(parameters["charset"], "utf-8"), "utf-8") && utf8.Valid(body) && !item.IsASCII(string(body))
}

func baseType(contentType string) string {
	base, _, _ := strings.Cut(contentType, ";")
	return base
}

func (d *draft) earlierPlace() item.Place {
	return whereabouts.FromDegrees(d.earlier.Place, d.earlier.Extent)
}

// changesNothing is false behind a queued write, which is not saved yet.
func (d *draft) changesNothing() bool { return d.earlier.Version != 0 && d.repeatsEarlier() }

func (d *draft) repeatsEarlier() bool {
	sameType := d.options.Type == d.earlier.Type || d.options.Type == item.WithoutAbout(d.earlier.Type)
	return d.hasSameBody() && sameType && d.options.Urgent == d.earlier.Urgent && d.place == d.earlierPlace()
}
