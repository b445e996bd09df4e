package sites

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"example.com/cairn/internal/model/item"
	"example.com/cairn/internal/storage/store"
)

// A selection of over MaxListed items is never whole. For as long as a site asks for it, the base sends it in instalments: the newest of the
// versions that it has not sent yet. So a new marker does not wait for the old ones, and those follow when there is room.

const (
	// An instalment has so many notices at most, and a selection gets one in instalmentEvery, however many ask.
	// With the successors that they promise, that is about the rate of news which a site bears with no home names (journal/bugs/2342).
	instalmentNotices, instalmentEvery = 64, wholeFor / 2
	// News goes ahead of bodies, so on a slow link it would keep the site's reads waiting.
	slowLinkNotices = 8
)

func (s *Sites) sendInstalment(now time.Duration, b *book, about subject) {
	if _, lately := b.instalments[about.key]; lately || len(b.instalments) >= maxOpen {
		return
	}
	b.instalments[about.key] = now
	most := instalmentNotices
	if s.Host.Lags(b.site) {
		most = slowLinkNotices
	}
	for _, i := range s.newestUnsent(b, *about.selection, most) {
		b.promise(i)
		b.listed.Put(int(i), true)
		s.Host.Owe(b.site, i, true)
	}
}

func (s *Sites) newestUnsent(b *book, sel Selection, most int) (newest []store.Index) {
	newerFirst := func(i, j store.Index) int {
		return cmp.Or(cmp.Compare(s.Store.Entry(j).SavedAt, s.Store.Entry(i).SavedAt), cmp.Compare(j, i))
	}
	for i := range s.Host.Selected(sel) {
		if b.listed.Has(int(i)) || len(newest) == most && newerFirst(i, newest[len(newest)-1]) > 0 || s.isShared(b, i) {
			continue
		}
		at, _ := slices.BinarySearchFunc(newest, i, newerFirst)
		newest = slices.Insert(newest[:min(len(newest), most-1)], at, i)
	}
	return newest
}

func (b *book) forgetInstalments(now time.Duration) {
	maps.DeleteFunc(b.instalments, func(_ item.Key, at time.Duration) bool { return now >= at+instalmentEvery })
}
