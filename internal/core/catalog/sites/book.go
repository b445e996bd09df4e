package sites

import (
	"example.com/cairn/internal/model/item"
	"example.com/cairn/internal/model/sparse"
	"example.com/cairn/internal/storage/store"
)

// A site's share is the items of its owners and of those with no home, the whole picture, every deletion, urgent version and TAK event,
// and the successors that its base has promised. An item of the picture overrules others, and an answer about those says nothing of it.
// The base tells every van of the site the same, since an answer that one has had may be carried to the others.

// book is what a base has promised one site in this run. A restart voids it, since the next run is another source.
type book struct {
	source
	id       uint32
	open     sparse.Set // the items whose next version is owed
	promised sparse.Set // those of which one has ever been
	listed   sparse.Set // those whose present version a listing has sent
	// ahead has the answers that were above the catalog, and 1 for those that there is no such item.
	// The asker's news may never come here, if another base lies between.
	ahead map[item.Key]item.Version
	// instalments has the selections that have lately had one.
	instalments map[item.Key]lastInstalment
}

// bookOf returns that of a far end's site, or nil if the far end is told everything.
func (s *Sites) bookOf(farEnd string) *book {
	site := Between(s.Device, farEnd)
	if site == "" || site != item.HomeOf(farEnd) {
		return nil
	}
	if s.books[site] == nil {
		src := source{s.self, s.Run, site}
		s.books[site] = &book{source: src, id: src.id(), ahead: map[item.Key]item.Version{}, instalments: map[item.Key]lastInstalment{}}
	}
	return s.books[site]
}

func (b *book) promise(i store.Index) {
	b.open.Put(int(i), true)
	b.promised.Put(int(i), true)
}

// promiseAbove reports whether there was room for the promise.
func (b *book) promiseAbove(key item.Key, version item.Version) bool {
	if b.ahead[key] == 0 && len(b.ahead) >= store.MaxItems {
		return false
	}
	b.ahead[key] = max(b.ahead[key], version, 1)
	return true
}

// Unfiltered reports whether a site hears of an item's version whatever it has asked.
func (s *Sites) Unfiltered(site string, i store.Index) bool {
	return item.AtHome(s.Store.Owner(i), site) || s.Store.Entry(i).Deleted || s.isAlert(i) || item.GoesEverywhere(s.Store.Name(i))
}

// isAlert is true of a version that goes everywhere for its type, which its successor need not have.
func (s *Sites) isAlert(i store.Index) bool {
	return item.IsUrgent(s.Store.Type(i)) || item.IsEvent(s.Store.Name(i), s.Store.Type(i))
}

func (s *Sites) isShared(b *book, i store.Index) bool {
	return b.ahead[s.Store.Entry(i).Key] > 0 || s.Unfiltered(b.site, i)
}

// Tells reports whether a far end is owed the version that the catalog has just taken. Told must follow.
func (s *Sites) Tells(farEnd string, i store.Index) bool {
	b := s.bookOf(farEnd)
	return b == nil || b.open.Has(int(i)) || s.isShared(b, i)
}

// Told says that every far end has that version in its backlog if it is owed, or has yet to be compared with.
func (s *Sites) Told(i store.Index) {
	for _, b := range s.books {
		b.listed.Put(int(i), b.listed.Has(int(i)) && b.open.Has(int(i)))
		if b.open.Put(int(i), false); s.isAlert(i) {
			b.promise(i)
		}
		if e := s.Store.Entry(i); b.ahead[e.Key] > 0 && e.Version >= b.ahead[e.Key] {
			b.promise(i)
			delete(b.ahead, e.Key)
		}
	}
}

// Owes reports whether a far end that is found to lack an item's version must have it.
func (s *Sites) Owes(farEnd string, i store.Index) bool {
	b := s.bookOf(farEnd)
	return b == nil || b.promised.Has(int(i)) || s.isShared(b, i)
}

// Between returns the site whose share one of two linked devices gives the other, or "" if they tell each other everything.
func Between(a, b string) string {
	switch item.AllSites {
	case item.SiteOf(a):
		return item.HomeOf(b)
	case item.SiteOf(b):
		return item.HomeOf(a)
	}
	return ""
}
