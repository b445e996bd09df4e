package tak

import (
	"bytes"
	"context"
	"slices"
	"strconv"
	"strings"

	"example.com/cairn/internal/apps/cot"
)

// A script may send all its messages under one uid, so a deletion of that uid names the logged messages that it ends.
// One that was sent beyond a split is none of them, whatever the clocks say.

const (
	endsTag = "__cairn_ends"
	// maxEnded keeps a deletion small. The names are those of the latest messages, and it ends all that are dated before those.
	maxEnded = 64
)

// nameEnded adds to a deletion the messages of its uid that this device has, unless its client cannot have meant them.
func (s *Server) nameEnded(ctx context.Context, c *session, deletion event) {
	deletion.DropDetails(endsTag)
	all := s.shared.records(keyOf(deletion.Subject()))
	if slices.ContainsFunc(all, func(r record) bool { return r.word.Kind != cot.Message && r.word.Kind != cot.Ending }) {
		return // it is no chat, so the logs need not be read
	}
	var ended []*entry
	logs, _ := s.chat.all()
	for id, log := range logs {
		if log.change == 0 {
			continue
		}
		body, _, _ := s.readChat(ctx, id, log) // what cannot be read has not been shown
		for _, e := range messagesOn(deletion.Subject(), body) {
			isEnded := all.end(mention{code: codeOf(e.event), at: e.word.At})
			if isEnded || c != nil && c.conn != nil && c.chat.had.get(codeOf(e.event)) || !e.word.At.After(deletion.Moment("time")) {
				ended = append(ended, e)
			}
		}
	}
	slices.SortFunc(ended, func(a, b *entry) int { return b.word.At.Compare(a.word.At) })
	var codes []string
	for _, e := range ended[:min(len(ended), maxEnded)] {
		codes = append(codes, strconv.FormatUint(codeOf(e.event), 36))
	}
	if slices.Sort(codes); len(ended) > maxEnded {
		deletion.Detail(endsTag).CreateAttr("until", ended[maxEnded].Get("time"))
	}
	deletion.Detail(endsTag).CreateAttr("messages", strings.Join(codes, " "))
}

// messagesOn parses only a log that may have the uid.
func messagesOn(uid string, body []byte) []*entry {
	if !strings.ContainsAny(uid, "&<>\"'\t\r\n") && !bytes.Contains(body, []byte(uid)) {
		return nil
	}
	return slices.DeleteFunc(messagesIn(body), func(e *entry) bool { return e.subject != uid })
}

// handEndsTo has a message that replaces it go on hiding what it hides.
func (e *entry) handEndsTo(next event) {
	if e.namesEnded() && !e.word.IsRemoved() {
		next.Detail(endsTag).Attr = slices.Clone(e.FindElement("detail/" + endsTag).Attr)
	} else {
		next.Detail(endsTag).CreateAttr("until", e.word.At.UTC().Format(cot.TimeLayout))
	}
}

func (e *entry) namesEnded() bool { return e.FindElement("detail/"+endsTag) != nil }

// hides reports whether a logged message is not to be sent, for what stands on its uid.
func (v view) hides(m mention) bool {
	switch {
	case v.shown == nil:
		return false
	case v.shown.IsDeletion():
		return v.all.end(m)
	case v.shown.namesEnded():
		return v.shown.ends(m)
	}
	return v.shown.word.At.After(m.at)
}

// ends reports whether it hides a logged message. A deletion that names none, as an earlier release's, hides all.
func (e *entry) ends(m mention) bool {
	names := e.FindElement("detail/" + endsTag)
	switch {
	case !e.IsDeletion() && names == nil:
		return false
	case e.word.IsRemoved(): // it is the rest of one message, which had replaced the earlier ones
		return !m.at.After(e.word.At)
	case names == nil:
		return true
	}
	return !m.at.After(event{Element: names}.Moment("until")) || slices.Contains(strings.Fields(names.SelectAttrValue("messages", "")), strconv.FormatUint(m.code, 36))
}

func (all records) end(m mention) bool {
	return slices.ContainsFunc(all, func(r record) bool { return r.entry != nil && r.entry.ends(m) })
}
