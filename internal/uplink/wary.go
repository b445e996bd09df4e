package uplink

import (
	"slices"
	"time"

	"example.com/cairn/internal/wire"
)

// A device with an empty disk may have lost a list of revoked devices, and a finder may connect before the far end that has it.
// Its start waits for those links anyway. So their news is set aside, and taken only from those that no list has shut out by then.
// That must refuse nothing where nobody is revoked, so it ends as soon as a read or another device could use the news.

const (
	// maxAsideBytes holds the news of a full catalog twice over.
	maxAsideBytes = 64 << 20
	// asideBytes is about the memory that a message takes beside its payload.
	asideBytes = 64
	waryPoll   = 50 * time.Millisecond
)

type wariness struct {
	lasts bool
	since time.Duration // the first connection
	bytes int           // set aside, of all links
}

type aside struct {
	errand
	sentAt time.Duration
}

// setAside reports whether a message has to wait. A standing counts on the news before it.
// Custody does not wait, or a sound far end with no radio would have its writes refused.
func (u *Uplinks) setAside(l *link, sentAt time.Duration, k kind, r *wire.Reader) bool {
	if !u.wariness.lasts || k != kindNotices && (k != kindStanding || l.aside == nil) {
		return false
	}
	u.wariness.bytes += asideBytes + r.Len()
	if l.aside = append(l.aside, aside{errand{k, slices.Clone(r.Rest())}, sentAt}); u.wariness.bytes > maxAsideBytes {
		u.end(l, End{Reason: "the far end has sent more than a starting device can hold back"})
	}
	return true
}

func (u *Uplinks) takeAside(l *link) (taken []aside) {
	for _, a := range l.aside {
		u.wariness.bytes -= asideBytes + len(a.payload)
	}
	taken, l.aside = l.aside, nil
	return taken
}

// stepWariness returns when to look again. Unlike the start's wait, this one is not drawn out by a link that flaps.
func (u *Uplinks) stepWariness() time.Duration {
	w := &u.wariness
	w.lasts = w.lasts && u.News.AwaitsLinks(u.now) && u.Connecting(u.now, w.since) && len(u.FarEnds()) == 1 && !u.Host.NeedsNews()
	if w.lasts {
		return u.now + waryPoll
	}
	for _, l := range u.open {
		if l.aside != nil && u.isOutlisted(l) {
			u.end(l, End{Reason: listFirst})
		}
		for _, a := range u.takeAside(l) {
			r := wire.NewReader(a.payload)
			if u.take(l, a.sentAt, a.kind, &r); !r.OK() {
				l.backlog = nil
				u.refuse(l, senseless)
				break
			}
		}
	}
	return wire.Never
}
