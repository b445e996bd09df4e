package main

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"mime"
	"net/http"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"time"
	"unicode/utf8"

	"example.com/cairn/client"
	"example.com/cairn/internal/device/api/schema"
	"example.com/cairn/internal/geo/whereabouts"
	"example.com/cairn/internal/model/item"
)

// unchosenTypes are what an item has when its writer named no type, through the API or through curl.
var unchosenTypes = []string{"", "application/octet-stream", "application/x-www-form-urlencoded"}

// draft is the version that put is about to write.
type draft struct {
	name, file string
	body       []byte
	earlier    client.Version // that it replaces: zero if there is none, and without a number if it is queued

	queuedAs string // the key of that one, if it is queued

	options client.WriteOptions
	found   whereabouts.Finding // in the body
	place   item.Place          // that the device will choose
}

// newDraft goes over the last write of an item in the outbox, or else its saved version.
func (o *putOptions) newDraft(s *session, name, file string, body []byte, queued []client.QueuedWrite) draft {
	d := draft{name: name, file: file, body: body}
	for _, q := range slices.Backward(queued) {
		if q.Name != name || q.State == schema.StateRefused {
			continue
		}
		if q.Delete {
			return d
		}
		if body, err := s.QueuedBody(s.ctx, q.ID); err == nil { // or it has been saved since
			d.earlier, d.queuedAs = client.Version{Name: name, Body: body, Type: q.Type, Place: q.Place, Extent: q.Extent, Urgent: q.Urgent}, q.IdempotencyKey
			return d
		}
		break
	}
	d.earlier = o.saved(s, name)
	return d
}

// saved is zero if the item cannot be read, and then the write says why if it matters.
func (o *putOptions) saved(s *session, name string) client.Version {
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

// awaitEarlier gives a write of the item that is under way time to end, since only then can its type be read.
func (o *putOptions) awaitEarlier(s *session, name string) (writesAhead, error) {
	ahead, _, err := pollUntil(s, time.Duration(o.wait), func() (writesAhead, bool, error) {
		ahead, err := s.writesAhead()
		return ahead, !o.mayKeepType() || !ahead.hasUnqueued(name), err
	}, func(writesAhead) string { return "Waiting for an earlier write of " + name })
	return ahead, err
}

func (s *session) listsOwn(name string) bool {
	listed, _ := s.Entry(s.ctx, client.Me, name) // the write reports any failure
	return listed.Version != 0 && !listed.Deleted
}

// complete fills in what the flags leave open. If relabelling, the same body again is no edit, and stays urgent.
func (o *putOptions) complete(d *draft, relabelling bool) {
	d.options = o.options()
	d.options.Type = cmp.Or(o.Type, withoutFalseCharset(d.contentType(), d.body))
	if relabelling && d.hasSameBody() && !o.urgencyGiven() {
		d.options.Urgent = d.earlier.Urgent
	}
	o.choosePlace(d)
}

func (d *draft) isEdit() bool      { return d.earlier.Name != "" }
func (d *draft) hasSameBody() bool { return d.isEdit() && bytes.Equal(d.body, d.earlier.Body) }

// mayKeepType is false for a repeat too, since the write that is under way may be its own first try.
func (o *putOptions) mayKeepType() bool { return o.Type == "" && !o.isRepeat() }

// guardKept lets no caption, other chosen type or urgency outlive the write that it was in, and no type pass one that may have changed it.
func (o *putOptions) guardKept(s *session, d *draft, ahead writesAhead) error {
	kept := item.WithoutAbout(d.options.Type)
	guess, _ := d.guessType()
	keepsType := o.Type == "" && isChosen(kept, guess)
	if keepsType && o.mayKeepType() && ahead.hasUnqueued(d.name) {
		return exitError{exitUnreachable, fmt.Errorf("%s is not saved: an earlier write of it is unconfirmed, and may have changed its type from %q; give --type", d.name, kept)}
	}
	if d.queuedAs == "" || ahead.hasKey(o.IdempotencyKey) || !keepsType && d.options.Urgent == o.Urgent {
		return nil
	}
	listed, err := s.Entry(s.ctx, client.Me, d.name)
	switch {
	case err != nil:
	case (!keepsType || item.WithoutAbout(listed.Type) == kept) && (d.options.Urgent == o.Urgent || listed.Urgent):
	case o.IfAbsent: // with a condition of its own, it is saved only if the queued write is not
		*d = draft{name: d.name, file: d.file, body: d.body}
		o.complete(d, false)
	case o.IfVersion != 0:
		*d = o.newDraft(s, d.name, d.file, d.body, nil)
		o.complete(d, o.relabels())
	default:
		d.options.After = d.queuedAs
	}
	return err
}

// isChosen reports whether a type says more than the file does by itself.
func isChosen(contentType, guess string) bool {
	_, parameters, _ := mime.ParseMediaType(contentType) // one that is malformed has none
	delete(parameters, "charset")
	return len(parameters) > 0 || baseType(contentType) != baseType(guess) && !slices.Contains(unchosenTypes, contentType)
}

func (d *draft) guessType() (guess, byName string) {
	byContent, byName := http.DetectContentType(d.body), cmp.Or(mime.TypeByExtension(filepath.Ext(d.file)), mime.TypeByExtension(filepath.Ext(d.name)))
	if strings.Contains(byContent, "utf-16") {
		byName = "" // which would claim UTF-8
	}
	return cmp.Or(byName, byContent), byName
}

// contentType keeps the earlier one, which a person may have chosen or put a caption in, unless the file is of another kind.
func (d *draft) contentType() string {
	guess, byName := d.guessType()
	extension, earlier := filepath.Ext(d.file), d.earlier.Type
	otherExtension := byName != "" && extension != "" && extension != filepath.Ext(d.name) && baseType(byName) != baseType(earlier)
	if d.hasSameBody() && !otherExtension {
		return earlier
	}
	if otherExtension || slices.Contains(unchosenTypes, earlier) || kindOf(d.body) != kindOf(d.earlier.Body) || misreads(earlier, d.body) {
		return guess
	}
	if earlier == baseType(guess) && !utf8.Valid(d.earlier.Body) { // it lacks a charset only for that body's sake
		return guess
	}
	return earlier
}

// withoutFalseCharset drops a claim of UTF-8 that the body does not bear out. Which other encoding it has, no program can tell.
func withoutFalseCharset(contentType string, body []byte) string {
	if utf8.Valid(body) {
		return contentType
	}
	return utf8Claim.ReplaceAllString(contentType, "") // package mime would respell a caption
}

var utf8Claim = regexp.MustCompile(`(?i);\s*charset=(utf-?8|"utf-?8")`)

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

// repeats returns a test of whether a draft has the body and labels of an item's last write, but for an urgency that its user has chosen.
func (o *putOptions) repeats(d draft) func(change) bool {
	if o.urgencyGiven() {
		d.earlier.Urgent = d.options.Urgent
	}
	return func(last change) bool {
		return last.key == d.queuedAs && last.version == d.earlier.Version && d.repeatsEarlier()
	}
}

func (d *draft) repeatsEarlier() bool {
	sameType := d.options.Type == d.earlier.Type || d.options.Type == item.WithoutAbout(d.earlier.Type)
	return d.hasSameBody() && sameType && d.options.Urgent == d.earlier.Urgent && d.place == d.earlierPlace()
}
