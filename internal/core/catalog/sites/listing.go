package sites

import (
	"iter"
	"slices"
	"time"

	"example.com/cairn/internal/core/cache/plan"
	"example.com/cairn/internal/model/item"
	"example.com/cairn/internal/model/wire"
	"example.com/cairn/internal/storage/store"
)

// A listing is a question about a selection. The base sends the notices of the other sites' items in it, and answers with the sum of their versions.
// The listing is whole once the catalog has that sum. It promises nothing: a read of such an item still needs its own answer.

const (
	// MaxListed bounds the other sites' items that one listing brings at once, since the whole site hears of them.
	MaxListed = 4096
	// listedAtOnce is how many notices one question brings.
	listedAtOnce = 512
	// A listing stays whole for wholeFor after its answer, and is asked about again after half of that.
	wholeFor = 20 * time.Second
	// beatsPerKey is for how long a selection is asked about under one key.
	beatsPerKey = 10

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

// key also reports whether a question about it fits in a frame.
func (sel *Selection) key() (key item.Key, fits bool) {
	var w wire.Writer
	sel.write(&w)
	return item.KeyOf("", string(w)), len(w) <= maxSelectionBytes // no owner has an empty name
}

func readSelection(r *wire.Reader) *Selection {
	before := r.Len()
	sel := &Selection{plan.ReadSelection(r), r.String(maxContainsBytes)}
	if before-r.Len() > maxSelectionBytes { // it may have to be passed on in a frame
		r.Fail()
	}
	return sel
}

// Reach says how far the catalog covers the other sites.
type Reach uint8

// The reaches, from the worst to the best.
const (
	Unknown Reach = iota // the base has not been asked, or its answer or its news has not come
	TooMany              // over MaxListed of their items are selected, and the instalments have yet to bring them all
	Apart                // no link leads to a base, so the island has all that it can have
	Asking               // the base has only just been asked
	Whole
)

// Scope is what an answer is about.
type Scope struct {
	Selection
	// InPicture says that it has only such items. Unasked says that it has only what is urgent or held nearby, whose news comes without a listing.
	InPicture, Unasked bool
}

// listing is what a device has asked one feed about a selection.
type listing struct {
	key             item.Key // the selection's
	selection       Selection
	last            answer
	firstAt, lastAt time.Duration // that it was wanted, since it was last whole
	wholeAt         time.Duration // when the answer came that the catalog last matched
}

// subjectOf gives a listing's question a key that changes with the base's beat. Whoever hears an answer passes it on,
// so under one key for good, an old sum could go round a site for as long as anybody asked.
func (f *feed) subjectOf(l *listing) subject {
	return subject{l.key ^ item.Key(item.Scramble(uint64(1+f.beat/beatsPerKey))), &l.selection}
}

// within reports whether all that a selection of an owner, or with "" of anybody, can have is at home at a site.
func within(owner, site string) bool { return owner != "" && item.AtHome(owner, item.Look(site)) }

// needsListing reports whether a scope may have items of which a feed tells only when asked.
func (f *feed) needsListing(sc *Scope) bool {
	return !f.spare && !within(sc.Owner, f.site) && !sc.Unasked && !(f.tellsPicture() && (sc.InPicture || item.AllGoEverywhere(sc.Prefix)))
}

// asked returns the selection under which a scope is listed.
func (sc *Scope) asked() Selection {
	if len(sc.Contains) > maxContainsBytes {
		return Selection{Selection: sc.Selection.Selection}
	}
	return sc.Selection
}

// Reach says how far the catalog covers the other sites in a scope. It asks nothing, so that a mere look does not bring the whole incident's names to the site.
func (s *Sites) Reach(now time.Duration, sc Scope) Reach {
	if !s.Fed() {
		return s.reachUnfed(sc.Owner)
	}
	worst := Whole
	for _, f := range s.feeds {
		worst = min(worst, f.reach(now, &sc))
	}
	return worst
}

func (f *feed) reach(now time.Duration, sc *Scope) Reach {
	switch {
	case f.spare, within(sc.Owner, f.site):
		return Whole
	case f.silent(now):
		return Apart
	case !f.tellsPicture() && f.listed(now, sc.asked()) == Asking:
		return Asking
	case !f.tellsPicture(): // so what overrules a selected item may be lacking
		return Unknown
	case !f.needsListing(sc), f.listed(now, Selection{}) == Whole:
		return Whole
	}
	return f.listed(now, sc.asked())
}

// listed returns the reach of the listing of just this selection.
func (f *feed) listed(now time.Duration, sel Selection) Reach {
	key, _ := sel.key()
	switch l := f.listings[key]; {
	case l == nil:
	case now < l.wholeAt+wholeFor:
		return Whole
	case now < l.cutUntil():
		return TooMany
	case now < l.firstAt+asksFor:
		return Asking
	}
	return Unknown
}

// cutUntil returns for how long the last answer holds, if it was tooMany. That outlasts the time between two looks of a watch.
func (l *listing) cutUntil() time.Duration {
	if l.last.version == tooMany {
		return l.last.at + keptFor
	}
	return longAgo
}

// List asks for the other sites' items of a scope, unless it has lately had them.
func (s *Sites) List(now time.Duration, sc Scope) {
	for _, f := range s.feeds {
		if f.needsListing(&sc) {
			s.askFor(now, f, sc.asked())
		}
	}
}

func (s *Sites) askFor(now time.Duration, f *feed, sel Selection) {
	key, fits := sel.key()
	l, known := f.listings[key]
	if !fits || !known && len(f.listings) >= maxUnlisted {
		return
	} else if !known {
		l = &listing{key: key, selection: sel, last: answer{at: longAgo}, firstAt: now, wholeAt: longAgo}
		f.listings[key] = l
	} else if l.lastAt < max(l.wholeAt+wholeFor, l.cutUntil()) {
		l.firstAt = now
	}
	l.lastAt = now
	s.match(now, f, l)
	restsFor := passingFor
	if l.last.at == l.wholeAt || l.last.version == tooMany {
		restsFor = wholeFor / 2
	}
	if now >= l.last.at+restsFor {
		f.put(now, f.subjectOf(l), now)
	}
}

// match holds a recent answer against the catalog. That is done when it comes and at each tick, since the next edit may soon follow its notices.
func (s *Sites) match(now time.Duration, f *feed, l *listing) {
	if overheard, has := f.answers[f.subjectOf(l).key]; has && overheard.at > l.last.at {
		l.last = overheard
	}
	a := l.last
	if a.at <= l.wholeAt || now >= a.at+wholeFor/2 || a.version < leastSum {
		return
	}
	if all := s.abroad(f.site, f.subjectOf(l)); a.version == s.sum(all) {
		l.wholeAt = a.at
	} else if l.selection.Near.Known && now > l.firstAt+asksFor {
		// The base sends only what is in an area now. Of an item that has left it, it tells once it is asked about the old version.
		for i := range all {
			if s.Unanswered(i) {
				s.Ask(now, i, false)
			}
		}
	}
}

// abroad yields the items that a listing's sum stands for: those that exist, and of which a site does not hear unasked.
// Release 8 asks under the selection's own key, and counts the picture too.
func (s *Sites) abroad(site string, about subject) iter.Seq[store.Index] {
	plain, _ := about.selection.key()
	return func(yield func(store.Index) bool) {
		for i := range s.Host.Selected(*about.selection) {
			if s.Store.Entry(i).Deleted || item.AtHome(s.Store.Owner(i), site) || about.key != plain && item.GoesEverywhere(s.Store.Name(i)) {
				continue
			}
			if !yield(i) {
				return
			}
		}
	}
}

func (s *Sites) sum(items iter.Seq[store.Index]) item.Version {
	var sum uint64
	for i := range items {
		e := s.Store.Entry(i)
		sum ^= item.VersionHash(e.Key, e.Version)
	}
	return max(item.Version(sum)&item.MaxVersion, leastSum)
}

// list answers a van that has some sum of a listing. Each of the site's vans gets the notices, so none is sent a second time.
func (s *Sites) list(now time.Duration, b *book, about subject, theirs item.Version) item.Version {
	all := slices.Collect(s.abroad(b.site, about))
	sum, many := s.sum(slices.Values(all)), len(all) > MaxListed
	unsent := slices.DeleteFunc(all, func(i store.Index) bool {
		if !many {
			b.promise(i)
		}
		return sum == theirs || b.listed.Has(int(i)) || s.isShared(b, i)
	})
	sent, unfinished := unsent[:min(len(unsent), listedAtOnce)], moreToCome
	if many {
		sent, unfinished = s.instalment(now, b, about.selection, unsent), tooMany
	}
	for _, i := range sent {
		b.promise(i)
		b.listed.Put(int(i), true)
		s.Host.Owe(b.site, i, true)
	}
	if len(sent) < len(unsent) {
		return unfinished
	}
	return sum
}
