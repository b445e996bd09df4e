// Package sites keeps news at its site. journal/news-at-its-site.md gives the reasons for its rules.
//
// A base tells a site's vans only that site's share of the news (book.go). Such a link is a feed, and word of it goes round (word.go).
// Whoever has that word serves an item outside that share only once the base has answered a question about that very version (question.go).
// The answer promises the version's first successor, which then comes as any news does, or causes doubt as any lacking news does.
// So no timer ends an answer, and whoever has one may pass it on.
package sites

import (
	"iter"
	"math/rand/v2"
	"slices"
	"time"

	"example.com/cairn/internal/core/catalog/claims"
	"example.com/cairn/internal/core/peers/link"
	"example.com/cairn/internal/model/item"
	"example.com/cairn/internal/storage/store"
)

// Host is what sites need from the rest of a device.
type Host interface {
	// Reaches reports whether a working link leads to a device.
	Reaches(item.DeviceID) bool
	// Owe has each van of a site told of an item's version, with its name if that may be new there.
	Owe(site string, i store.Index, named bool)
	// Lags reports whether news has lately had to wait on a working link to a site.
	Lags(site string) bool
	// HearsBase reports whether a base is on this island's air, or at the far end of a link.
	HearsBase() bool
	// Behind reports whether the catalog may lack news that it is owed.
	Behind() bool
	// FeedsChanged says that any item may now need an answer, or need one no longer.
	FeedsChanged()
	// Answered says that an answer about an item has come.
	Answered(item.Key)
	// IsReliedOn reports whether a neighbour may have long been waiting for news that this device has.
	IsReliedOn() bool
	// Arrived says that the device has come to another site, which has no use for some names, and needs some that are stowed.
	Arrived(needless, needed []store.Index)
	// Selected yields the items of a Selection, deleted ones too.
	Selected(Selection) iter.Seq[store.Index]
}

// Config joins the sites to the rest of a device.
type Config struct {
	Device string
	Run    uint32 // drawn at each start
	Store  *store.Store
	Links  *link.Table
	Host   Host
	Rand   *rand.Rand
	Count  func(name string, n int)
}

// Peer is who says or is told something: a far end, or with no Name the radio.
type Peer struct {
	ID   item.DeviceID
	Name string
}

func (p Peer) isFar() bool { return p.Name != "" }

// Sites is one device's part. Where no base is enrolled for all sites, it does nothing.
type Sites struct {
	Config
	self      item.DeviceID
	startedAt time.Duration
	feeds     []*feed // that count
	lapsed    []*feed // of which only the last beat is kept
	books     map[string]*book
	replies   map[Peer][]owed // all of the radio's under the zero Peer
	distances map[item.DeviceID]distance
	strays    strays
	travel    travel
	wordDue   time.Duration
	spokeAt   time.Duration // on the radio

	withBaseFrom time.Duration // since when a base has told it everything, or never
}

// New returns a device's part, which knows of no feed.
func New(c Config, now time.Duration) *Sites {
	return &Sites{
		Config: c, self: item.IDOf(c.Device), startedAt: now, wordDue: never, spokeAt: longAgo, withBaseFrom: never,
		books: map[string]*book{}, replies: map[Peer][]owed{}, distances: map[item.DeviceID]distance{},
		strays: strays{held: map[string]*held{}, heard: map[topic]renewal{}, asOf: now},
		travel: travel{site: claims.SiteID(c.Device), heardAt: longAgo, ids: map[string]item.DeviceID{}},
	}
}

// Fed reports whether the island gets only a share of some base's news.
func (s *Sites) Fed() bool { return len(s.feeds) > 0 }

// Abroad reports whether an owner is of another site than the feeds.
func (s *Sites) Abroad(owner string) bool {
	return slices.ContainsFunc(s.feeds, func(f *feed) bool { return f.leavesOut(owner) })
}

// Filters reports whether some base tells of an item's versions only when asked.
func (s *Sites) Filters(owner, name string) bool {
	return slices.ContainsFunc(s.feeds, func(f *feed) bool { return f.filters(owner, name) })
}

// Unanswered reports whether a base may have a successor of an item's version, and not tell of it.
func (s *Sites) Unanswered(i store.Index) bool {
	if len(s.feeds) == 0 || s.Store.IsChunk(i) {
		return false
	}
	e, owner := s.Store.Entry(i), s.Store.Owner(i)
	for _, f := range s.feeds {
		if f.filters(owner, s.Store.Name(i)) && f.answers[e.Key].version != e.Version {
			return true
		}
	}
	return false
}

func (s *Sites) version(key item.Key) item.Version {
	if i, known := s.Store.Find(key); known && !s.Store.IsRetired(i) && !s.Store.IsStowed(i) {
		return s.Store.Entry(i).Version
	}
	return 0
}
