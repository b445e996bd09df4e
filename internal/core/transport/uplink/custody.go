package uplink

import (
	"maps"
	"slices"
	"time"

	"example.com/cairn/internal/model/item"
	"example.com/cairn/internal/model/wire"
)

// Custody's messages are made for a radio, which loses some and holds up none for long, so their senders repeat them briskly.
// A link loses none, and may be slow. It keeps only the latest on each subject, and says how long each has waited.

const (
	maxLetters = 1024
	// A letter that is no Bulletin waits at most so long. Its sender has repeated it by then, or has given up.
	letterWait = 2 * time.Second
	// A subject's bulletins take at most one part in so many of a link with a rate.
	bulletinParts = 8
	// While news waits, bulletins get a byte for so many of its, and save up at most maxCredit.
	newsPerBulletin, maxCredit = 3, 1000
	// Other letters go first, but while anything waits behind them they get a byte for each of its, and may be so far ahead.
	maxLead = 2 * wire.MaxMessageBytes
	// A write that a client waits for may go further, since repairs use up all of that.
	awaitedLead = maxLead + wire.MaxMessageBytes
)

// Letter is a message about backups.
type Letter struct {
	Bytes   []byte
	Subject string // a later letter on it makes this one needless
	// A Bulletin is part of a state that both ends come to share. It yields to the news, whose items it names, but not for good: a start waits for it.
	Bulletin bool
}

// mail is the letters that wait for one link.
type mail struct {
	waiting []*letter
	pauses  map[string]time.Duration // until when a subject of bulletins rests
	credit  int                      // bytes of bulletins that may go ahead of news
	lead    int                      // bytes of other letters that what waits behind them has yet to match
}

type letter struct {
	Letter
	postedAt time.Duration
	awaited  bool // by a write's client
}

func (e *letter) mayLead() int {
	if e.awaited {
		return awaitedLead
	}
	return maxLead
}

// Tell sends a letter to a far end, or to all if that is 0. It may be lost.
func (u *Uplinks) Tell(now time.Duration, to item.DeviceID, message Letter) {
	for l := range u.working {
		if to != 0 && (l.id != to || l != u.to(to)) {
			continue
		}
		if old := first(l.mail.waiting, func(old *letter) bool { return old.Subject == message.Subject }); old != nil {
			old.Letter, old.postedAt = message, now
		} else if l.mail.count(message.Bulletin) < maxLetters {
			l.mail.waiting = append(l.mail.waiting, &letter{Letter: message, postedAt: now})
		}
	}
}

// Hasten lets the letter on a subject pass those that no client waits for.
func (u *Uplinks) Hasten(subject string) {
	for l := range u.working {
		m := &l.mail
		if e := first(m.waiting, func(e *letter) bool { return e.Subject == subject }); e != nil && !e.awaited {
			m.waiting = slices.Insert(without(m.waiting, e), m.awaited(), e)
			e.awaited = true
		}
	}
}

// awaited counts those letters, which come first.
func (m *mail) awaited() (n int) {
	for n < len(m.waiting) && m.waiting[n].awaited {
		n++
	}
	return n
}

func (m *mail) count(bulletins bool) (n int) {
	for _, e := range m.waiting {
		if e.Bulletin == bulletins {
			n++
		}
	}
	return n
}

// tellLetters adds the bulletins, or the others. A bulletin's subject then rests until the answer can have come.
func (u *Uplinks) tellLetters(l *link, d *draft, bulletins bool) {
	m := &l.mail
	maps.DeleteFunc(m.pauses, func(_ string, until time.Duration) bool { return u.now >= until })
	m.waiting = slices.DeleteFunc(m.waiting, func(e *letter) bool {
		if !e.Bulletin && u.now > e.postedAt+letterWait {
			return true
		}
		if _, rests := m.pauses[e.Subject]; rests || e.Bulletin != bulletins || d.room() <= 0 || !e.Bulletin && m.lead+len(e.Bytes) > e.mayLead() {
			return false
		}
		var w wire.Writer
		w.Age(u.now-e.postedAt, time.Millisecond)
		w.Raw(e.Bytes)
		if d.add(kindCustody, w); e.Bulletin {
			m.pauses[e.Subject] = u.now + 2*l.roundTrip + bulletinParts*l.timeFor(len(w))
		} else {
			m.lead += len(w)
		}
		return true
	})
}

// servePushed sends those writes as it does their offers, even while the path is full.
func (u *Uplinks) servePushed(l *link, d *draft) {
	before := len(d.Writer)
	if q := first(l.requests.written, func(q *request) bool { return q.pushed }); q != nil && l.mail.awaited() == 0 && l.mail.lead < awaitedLead && d.room() >= leastPiece && u.canSend(q) {
		u.sendPiece(l, d, q)
	}
	l.mail.lead += len(d.Writer) - before
}

// serveNotes lets the notes that are being saved use the letters' lead, since a backlog of news can take minutes. It returns their bytes.
func (u *Uplinks) serveNotes(l *link, d *draft) int {
	before := len(d.Writer)
	for l.mail.lead < maxLead/2 && d.room() >= leastPiece {
		var note *request
		for _, q := range l.requests.written {
			if q.isNote() && (note == nil || l.requests.turns.before(u.now, q, note)) && u.canSend(q) {
				note = q
			}
		}
		if note == nil {
			break
		}
		u.sendPiece(l, d, note)
	}
	l.mail.lead += len(d.Writer) - before
	return len(d.Writer) - before
}

// settleLead follows so many bytes of all else. If those have left room, nothing waits, and the letters have the link.
func (u *Uplinks) settleLead(l *link, d *draft, bytes int) {
	if l.mail.lead = max(l.mail.lead-bytes, 0); d.room() >= leastPiece {
		l.mail.lead = 0
		u.tellLetters(l, d, false)
	}
}

// tellDue adds the comparison and the news that is not urgent, and the bulletins before or after those.
func (u *Uplinks) tellDue(l *link, d *draft) {
	m, before := &l.mail, len(d.Writer)
	if m.credit > 0 {
		u.tellLetters(l, d, true)
	}
	m.credit, before = m.credit-(len(d.Writer)-before), len(d.Writer)
	u.tellNews(l, d, ownNews)
	l.backlog.tellComparison(d)
	u.tellNews(l, d, dueNews)
	m.credit = min(m.credit+(len(d.Writer)-before)/newsPerBulletin, maxCredit)
	u.tellLetters(l, d, true)
}

func (u *Uplinks) hearLetter(l *link, sentAt time.Duration, r *wire.Reader) {
	if heldUp := u.now - sentAt + r.Age(time.Millisecond); r.OK() {
		if tooNew := u.Host.HearCustody(l.id, r.Raw(min(r.Len(), wire.MaxMessageBytes)), heldUp, l.blur(u.now)); tooNew {
			r.FailTooNew()
		}
	}
}
