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
			u.addDue(b, u.now, i, place{dueNews, named})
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

// placeInComparison keeps what a site always hears of in one half of the keys. Among the others, which never match, every range of it would differ.
// Both ends must place alike, and release 8 keeps only the site's own items there.
func (u *Uplinks) placeInComparison(site string, hasPicture bool, i store.Index) uint64 {
	key := uint64(u.Store.Entry(i).Key)
	switch {
	case site == "":
		return key
	case item.AtHome(u.Store.Owner(i), site), hasPicture && u.Sites.Unfiltered(site, i):
		return key >> 1
	}
	return key>>1 | 1<<63
}
