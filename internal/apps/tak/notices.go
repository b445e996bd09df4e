package tak

import (
	"cmp"
	"context"
	"crypto/rand"
	"fmt"
	"slices"
	"strings"
	"time"

	"example.com/cairn/client"
	"example.com/cairn/internal/apps/cot"
)

const (
	noticeRoom, noticeSender = "All Chat Rooms", "Cairn"
	noticeMark               = "GeoChat." + noticeSender + "." + noticeRoom + "."

	// These start the ids of the notices that last as long as their cause.
	refusalMark, behindMark = "refused-", "behind-"
	// behindFor is how long a device may lack news in the ordinary course of a start or a merge.
	behindFor = 30 * time.Second
)

// notice is a chat message, since the stream has no other way to tell a person that something has failed.
func notice(id, text string) event {
	e := cot.New(noticeMark+id, "b-t-f", time.Now())
	chat := cot.SetAttrs(e.Detail("__chat"), "id", noticeRoom, "chatroom", noticeRoom, "senderCallsign", noticeSender, "messageId", id)
	cot.SetAttrs(chat.CreateElement("chatgrp"), "id", noticeRoom, "uid0", noticeSender, "uid1", noticeRoom)
	cot.SetAttrs(e.Detail("remarks"), "to", noticeRoom, "time", e.Get("time")).SetText(text)
	return e
}

// tell sends an event that this device has just made.
func (c *session) tell(e event) error { return c.send(c.itsClock().told(e)) }

func (k clock) told(e event) event { return k.served(devicesEntry(e, 0), time.Time{}) }

// complain also writes to the log if the client cannot be told.
func (c *session) complain(ctx context.Context, what string, problem error) {
	text := fmt.Sprintf("%s was not shared: %.300v.", what, problem)
	if c.tell(notice(rand.Text(), text)) != nil {
		c.server.report(ctx, fmt.Errorf("from %s, which has gone: %s", c.conn.RemoteAddr(), text))
	}
}

// keepTelling makes these the notices under a mark that every client gets, whenever it connects.
func (s *Server) keepTelling(mark string, notices []event) {
	for _, e := range s.passing.all() {
		if !strings.HasPrefix(e.subject, noticeMark+mark) {
			continue
		}
		if at := slices.IndexFunc(notices, func(n event) bool { return n.Subject() == e.subject }); at >= 0 {
			notices = slices.Delete(notices, at, at+1)
		} else {
			s.passing.remove(idOf(e.word))
		}
	}
	for _, n := range notices {
		s.passing.put(recordOf(devicesEntry(n, 0)))
	}
}

// tellIfBehind speaks only of a device that has somebody to learn from. Any other is merely alone.
func (s *Server) tellIfBehind(status client.Status) {
	var notices []event
	if !status.Behind || len(status.Neighbours) == 0 {
		s.behindSince = time.Time{}
	} else if s.behindSince = cmp.Or(s.behindSince, time.Now()); time.Since(s.behindSince) > behindFor {
		notices = append(notices, notice(fmt.Sprint(behindMark, s.self, s.behindSince.Unix()), fmt.Sprintf("The device %q lacks news that others have. What you see may be outdated.", s.self)))
	}
	s.keepTelling(behindMark, notices)
}

// noticeOf says what a subject's one event cannot show. Its uid is the same in every session and on every device.
func noticeOf(v view, clients clock) (_ event, needed bool) {
	if len(v.standing) == 0 {
		return event{}, false
	}
	first := v.standing[0]
	name, id := strings.TrimPrefix(v.subject, cot.Prefix), "doubt-"+v.subject
	if v.shown != nil {
		name = cmp.Or(v.shown.Find("detail/contact", "callsign"), v.shown.subject)
	}
	var words []string
	for _, r := range v.standing {
		words, id = append(words, r.describe()), fmt.Sprint(id, r.word.Owner, r.word.Says, r.isHere())
	}
	var text string
	switch {
	case len(words) > 1:
		when := ""
		if slices.ContainsFunc(v.standing, record.isAwaited) {
			when = ", once all words have come"
		}
		text = fmt.Sprintf("Crews disagree about %.80q, and neither had seen the other's word. Shown: %s. Also said: %s. Edit or delete it to settle this%s.", name, words[0], strings.Join(words[1:], "; "), when)
		if device := v.fullFeed(); device != "" {
			text += fmt.Sprintf(" Earlier words from programs that do not report themselves may have given way. The device %q has those in its items %q.", device, replacedPrefix)
		}
		if clients.known && clients.ahead.Abs() > clockSlack {
			text += fmt.Sprintf(" Your clock and this device's differ by %v. Until they agree, your words replace nobody else's.", clients.ahead.Abs().Round(time.Second))
		}
	case !first.isHere() && first.word.Kind == cot.Emergency:
		text = fmt.Sprintf("There is an emergency, %.80q, at the device %q. Its latest details have not come yet.", name, first.word.Owner)
	}
	if replaced := v.replacedByLost(); replaced != "" {
		id += lostMark
		text += fmt.Sprintf(" The word on %.80q is from a lost device: %s. It has replaced this, which may still hold: %s.", name, first.describe(), replaced)
	}
	// Such a word is among the others only once a holder has rescued it, and that may be out of reach.
	for _, r := range slices.SortedFunc(slices.Values(v.all), func(a, b record) int { return cmp.Compare(a.displaced, b.displaced) }) {
		if r.displaced != 0 {
			id = fmt.Sprint(id, r.displaced)
			text += fmt.Sprintf(" The device %q wrote over a word on %.80q unseen, which may be a warning or an emergency that still holds. Read it, and then discard it: \"cairn displaced\" has it on two devices.", r.word.Owner, name)
		}
	}
	if text = strings.TrimSpace(text); text == "" {
		return event{}, false
	}
	return notice(hashOf([]byte(id))[:32], text), true
}

func (r record) describe() string {
	by := fmt.Sprintf("from %q, ", r.word.Owner)
	switch e := r.entry; {
	case !r.isHere() && r.word.Kind == cot.Emergency:
		return by + "an emergency whose details have not come yet"
	case !r.isHere():
		return by + "a word that has not come yet"
	case e.IsDeletion():
		return by + "deleted"
	case e.IsCancellation():
		return by + "cancelled"
	}
	place, _ := r.entry.Point()
	return fmt.Sprintf("%s%.80q (%.40s) at %s: %.1000q", by, r.entry.Find("detail/contact", "callsign"), r.entry.Type(), place, remarksOf(r.entry.event))
}

func remarksOf(e event) string {
	if remarks := e.FindElement("detail/remarks"); remarks != nil {
		return remarks.Text()
	}
	return ""
}

// caveat is what a client is shown on an event itself. That stays on its map, since an old hazard or emergency is better than none.
type caveat struct{ afterCallsign, beforeRemarks string }

var (
	outdated = caveat{" (Cairn: outdated)", "OUTDATED: a later version has not come yet. "}
	disputed = caveat{afterCallsign: " (Cairn: disputed)"}
)

func caveatOf(v view) caveat {
	switch {
	case v.shown.word.Kind == cot.Ending:
	case v.isOutdated():
		return outdated
	case len(v.standing) > 1 && v.shown.hasLabel():
		return disputed
	case v.standing[0].isOfLost():
		return fromLost
	}
	return caveat{}
}

// hasLabel reports whether it has a callsign that is only there to be read. A contact is reached by its own.
func (e *entry) hasLabel() bool { return e.Find("detail/contact", "callsign") != "" && !e.IsContact() }

func (c caveat) addTo(e event, hasLabel bool) {
	if c.beforeRemarks != "" {
		e.Detail("remarks").SetText(c.beforeRemarks + remarksOf(e))
	}
	if hasLabel {
		e.Detail("contact").CreateAttr("callsign", e.Find("detail/contact", "callsign")+c.afterCallsign)
	}
}

// dropCaveats takes them out of a client's edit of such an event.
func dropCaveats(e event) {
	for _, c := range []caveat{outdated, disputed, fromLost} {
		if callsign, marked := strings.CutSuffix(e.Find("detail/contact", "callsign"), c.afterCallsign); marked {
			e.Detail("contact").CreateAttr("callsign", callsign)
		}
		if remarks, marked := strings.CutPrefix(remarksOf(e), c.beforeRemarks); marked && c.beforeRemarks != "" {
			e.Detail("remarks").SetText(remarks)
		}
	}
}
