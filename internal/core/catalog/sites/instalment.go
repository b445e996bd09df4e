package sites

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"example.com/cairn/internal/model/item"
	"example.com/cairn/internal/storage/store"
)

// For as long as a site asks for a selection of over MaxListed items, the base sends it in instalments: the newest of the versions
// that it has not sent yet. So a new item does not wait for the old ones, and a watch of everything does not bring the site all the news.
// A part of each goes round the others in the catalog's order, so that none waits for good behind newer ones.

const (
	// An instalment has so many notices at most, and a selection gets one in instalmentEvery, however many ask.
	// With the successors that they promise, that is about the rate of news which a site bears with no home names (journal/bugs/2342).
	instalmentNotices, instalmentEvery = 64, wholeFor / 2
	// News goes ahead of bodies, so on a slow link it would keep the site's reads waiting.
	slowLinkNotices = 8
	// One notice in inTurnPart goes by turns. Those begin anew if a selection has had no instalment for turnKeptFor.
	inTurnPart, turnKeptFor = 4, time.Minute
)

type lastInstalment struct {
	at   time.Duration
	next store.Index // whose turn it is
}

// instalment returns those of a selection's unsent items that go now.
func (s *Sites) instalment(now time.Duration, b *book, sel *Selection, unsent []store.Index) (newest []store.Index) {
	key, _ := sel.key()
	last, known := b.instalments[key]
	if known && now < last.at+instalmentEvery || len(unsent) == 0 || !known && len(b.instalments) >= maxOpen {
		return nil
	}
	most := instalmentNotices
	if s.Host.Lags(b.site) {
		most = slowLinkNotices
	}
	unsent = slices.Sorted(slices.Values(unsent))
	from, _ := slices.BinarySearch(unsent, last.next)
	unsent = slices.Concat(unsent[from:], unsent[:from])
	inTurn := unsent[:min(len(unsent), most/inTurnPart)]
	b.instalments[key] = lastInstalment{now, inTurn[len(inTurn)-1] + 1}
	unsent, most = unsent[len(inTurn):], most-len(inTurn)
	newerFirst := func(i, j store.Index) int {
		return cmp.Or(cmp.Compare(s.Store.Entry(j).SavedAt, s.Store.Entry(i).SavedAt), cmp.Compare(j, i))
	}
	for _, i := range unsent {
		if at, _ := slices.BinarySearchFunc(newest, i, newerFirst); at < most {
			newest = slices.Insert(newest[:min(len(newest), most-1)], at, i)
		}
	}
	return append(newest, inTurn...)
}

func (b *book) forgetInstalments(now time.Duration) {
	maps.DeleteFunc(b.instalments, func(_ item.Key, last lastInstalment) bool { return now >= last.at+turnKeptFor })
}
