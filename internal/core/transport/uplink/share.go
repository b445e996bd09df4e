package uplink

import (
	"time"

	"example.com/cairn/internal/core/catalog/sites"
	"example.com/cairn/internal/model/item"
	"example.com/cairn/internal/model/wire"
	"example.com/cairn/internal/storage/store"
)

// A base may tell a van only its site's share of the news. Package sites says what that is. The rest never joins the van's backlog,
// so the backlog's age means what it does on any link. The van tells the base everything.

func (l *link) peer() sites.Peer { return sites.Peer{ID: l.id, Name: l.Peer.Device} }

// Owe adds a version that has been asked for to the backlog of each of a site's vans.
func (u *Uplinks) Owe(site string, i store.Index, named bool) {
	owe := func(b *backlog) {
		if b != nil && item.HomeOf(b.peer.Device) == site {
			u.addDue(b, u.now, i, place{lane: dueNews, named: named})
		}
	}
	for _, l := range u.open {
		owe(l.backlog)
	}
	for _, b := range u.resting {
		owe(b)
	}
}

// Lags reports whether news has lately had to wait on a working link to one of a site's vans.
func (u *Uplinks) Lags(now time.Duration, site string) bool {
	for l := range u.working {
		if item.HomeOf(l.Peer.Device) == site && now < l.standing.lagsTo {
			return true
		}
	}
	return false
}

// tellFeeds goes ahead of each standing, so that no far end gets level without it.
func (u *Uplinks) tellFeeds(l *link, d *draft) {
	if words := u.Sites.Words(u.now, l.peer()); words != nil {
		d.add(kindFeeds, words)
	}
}

func (u *Uplinks) tellAbroad(l *link, d *draft) {
	for d.room() > 0 {
		talk := u.Sites.Talk(u.now, l.peer(), d.room())
		if talk == nil {
			return
		}
		d.add(kindAbroad, talk)
	}
}

// answerWant spares the far end a round trip, since it may not pass a body on without the answer. Its want may also be for an outdated version.
func (u *Uplinks) answerWant(l *link, want wire.Reader) {
	if ref := readRef(&want); want.OK() && ref.Version != item.ChunkVersion {
		u.Sites.Wanted(l.peer(), ref.Key, ref.Version)
	}
}
