package sites

import (
	"time"

	"example.com/cairn/internal/core/cache/plan"
	"example.com/cairn/internal/model/item"
	"example.com/cairn/internal/model/wire"
	"example.com/cairn/internal/storage/store"
)

// A listing is a question about a selection. The base sends the notices of the other sites' items in it, and answers with the sum of their versions.
// The listing is whole once the catalog has that sum. It promises nothing: a read of such an item still needs its own answer.

const (
	// MaxListed bounds the other sites' items that one listing brings whole, since the whole site hears of them.
	MaxListed = 4096
	// listedAtOnce is how many notices one question brings.
	listedAtOnce = 512
	// A listing stays whole for wholeFor after its answer, and is asked about again after half of that.
	wholeFor = 20 * time.Second

	maxContainsBytes  = 128
	maxSelectionBytes = item.MaxNameBytes + item.MaxOwnerBytes + maxContainsBytes + 64

	// Answers that are no sums.
	tooMany, moreToCome, leastSum item.Version = 1, 2, 4
)

// Selection is what a listing asks for, in its canonical form.
type Selection struct {
	plan.Selection
	Contains string // words that must all occur in the name or the owner
}

func (sel *Selection) write(w *wire.Writer) {
	plan.WriteSelection(w, sel.Selection)
	w.String(sel.Contains)
}

// subject also reports whether a question about it fits in a frame.
func (sel *Selection) subject() (about subject, fits bool) {
	var w wire.Writer
	sel.write(&w)
	return subject{item.KeyOf("", string(w)), sel}, len(w) <= maxSelectionBytes // no owner has an empty name
}

func readSelection(r *wire.Reader) *Selection {
	before := r.Len()
	sel := &Selection{plan.ReadSelection(r), r.String(maxContainsBytes)}
	if before-r.Len() > maxSelectionBytes { // it may have to be passed on in a frame
		r.Fail()
	}
	return sel
}

// Reach says how far a listing covers the other sites.
type Reach uint8

// The reaches, from the best to the worst.
const (
	Whole     Reach = iota
	Asking          // the base has only just been asked
	Unreached       // no link leads there, or its answer or its news has not come
	TooMany         // over MaxListed of their items are selected, so they come in instalments
)

// listing is what a device has asked one feed about a selection.
type listing struct {
	subject
	firstAt, lastAt time.Duration // that it was wanted, since it was last whole
	wholeAt         time.Duration // when the answer came that the catalog last matched
	cutUntil        time.Duration // while the last answer holds, if it was tooMany. That outlasts the time between two looks of a watch
}

// within reports whether all that a selection of an owner, or with "" of anybody, can have is at home at a site.
func within(owner, site string) bool { return owner != "" && item.AtHome(owner, item.Look(site)) }

// Unasked is the reach of a listing of what a base tells unasked, such as urgent items and the successors of copies.
func (s *Sites) Unasked(now time.Duration, owner string) Reach {
	if home := item.HomeOf(s.Device); len(s.feeds) == 0 && home != "" && !within(owner, home) {
		return Unreached
	}
	for _, f := range s.feeds {
		if f.silent(now) && !within(owner, f.site) {
			return Unreached
		}
	}
	return Whole
}

// List asks for the other sites' items of a selection, unless it has lately had them.
func (s *Sites) List(now time.Duration, sel Selection) (worst Reach) {
	if len(s.feeds) == 0 {
		return s.Unasked(now, sel.Owner)
	}
	if len(sel.Contains) > maxContainsBytes {
		sel.Contains = ""
	}
	about, fits := sel.subject()
	for _, f := range s.feeds {
		if !within(sel.Owner, f.site) {
			worst = max(worst, s.reach(now, f, about, fits))
		}
	}
	return worst
}

// MayLack reports whether the catalog may lack other sites' items of a selection, since neither that nor everything has lately been listed.
// It asks nothing, so that a look at the catalog does not bring the whole incident's names to the site.
func (s *Sites) MayLack(now time.Duration, sel Selection) bool {
	if len(s.feeds) == 0 {
		return s.Unasked(now, sel.Owner) != Whole
	}
	for _, f := range s.feeds {
		if !within(sel.Owner, f.site) && !f.hasListed(now, &sel) && !f.hasListed(now, &Selection{}) {
			return true
		}
	}
	return false
}

func (f *feed) hasListed(now time.Duration, sel *Selection) bool {
	about, _ := sel.subject()
	l := f.listings[about.key]
	return l != nil && now < l.wholeAt+wholeFor
}

func (s *Sites) reach(now time.Duration, f *feed, about subject, fits bool) Reach {
	l, known := f.listings[about.key]
	if !fits || !known && len(f.listings) >= maxUnlisted {
		return Unreached
	} else if !known {
		l = &listing{subject: about, firstAt: now, wholeAt: longAgo, cutUntil: longAgo}
		f.listings[about.key] = l
	} else if l.lastAt < max(l.wholeAt+wholeFor, l.cutUntil) {
		l.firstAt = now
	}
	a, answered := f.answers[about.key]
	answered = answered && now < a.at+wholeFor
	s.match(now, f, l)
	settled := answered && (a.at == l.wholeAt || a.version == tooMany) && now < a.at+wholeFor/2
	if _, fresh := s.answerTo(now, f, about); !settled && !fresh {
		f.put(now, about, now)
	}
	switch l.lastAt = now; {
	case now < l.wholeAt+wholeFor:
		return Whole
	case now < l.cutUntil:
		return TooMany
	case now < l.firstAt+asksFor && !f.silent(now):
		return Asking
	}
	return Unreached
}

// match holds a recent answer against the catalog. That is done when it comes and at each tick, since the next edit may soon follow its notices.
func (s *Sites) match(now time.Duration, f *feed, l *listing) {
	a := f.answers[l.key]
	if l.cutUntil = longAgo; a.version == tooMany {
		l.cutUntil = a.at + keptFor
	}
	if a.at > l.wholeAt && now < a.at+wholeFor/2 && a.version >= leastSum && a.version == s.sum(f.site, l.subject, func(store.Index) {}) {
		l.wholeAt = a.at
	}
}

// sum yields the selected items that are not at home at a site, and returns the sum of those that exist.
func (s *Sites) sum(site string, about subject, each func(store.Index)) item.Version {
	var sum uint64
	count := 0
	for i := range s.Host.Selected(*about.selection) {
		e := s.Store.Entry(i)
		if item.AtHome(s.Store.Owner(i), site) {
			continue
		}
		if count++; count > MaxListed {
			return tooMany
		}
		if each(i); !e.Deleted {
			sum ^= item.VersionHash(e.Key, e.Version)
		}
	}
	return max(item.Version(sum)&item.MaxVersion, leastSum)
}

// list answers a van that has some sum of a listing. Each of the site's vans gets the notices, so none is sent a second time.
func (s *Sites) list(now time.Duration, b *book, about subject, theirs item.Version) item.Version {
	var all []store.Index
	sum := s.sum(b.site, about, func(i store.Index) { all = append(all, i) })
	if sum == tooMany {
		s.sendInstalment(now, b, about)
		return sum
	}
	sent := 0
	for _, i := range all {
		if b.promise(i); sum == theirs || b.listed.Has(int(i)) {
			continue
		}
		b.listed.Put(int(i), true)
		if s.Host.Owe(b.site, i, true); sent == listedAtOnce {
			return moreToCome
		}
		sent++
	}
	return sum
}
