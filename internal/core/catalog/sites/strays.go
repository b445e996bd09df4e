package sites

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"time"

	"example.com/cairn/internal/core/catalog/claims"
	"example.com/cairn/internal/model/item"
	"example.com/cairn/internal/model/sparse"
	"example.com/cairn/internal/model/wire"
	"example.com/cairn/internal/storage/store"
)

// Only a version that some device holds can outdate a copy. If the base has answered for it, the base has it, or knows that it does not.
// Any other is a stray, as all of a site's own are. So news that is stuck in an island concerns the rest of the incident only for the sites
// of which that island holds strays. Word of those goes with every state, and only their holders renew it. journal/doubt-by-site.md has the reasons.

const (
	// Nearly all strays are answered for within seconds of meeting a feed. So word is at first only early: a device that has had a feed
	// for fedFor keeps it to itself, until it is renewed answerWithin later. No news of such a stray can be overdue by then.
	answerWithin, fedFor = 12 * time.Second, 30 * time.Second
	// Word stands for as long as a claim does. Renewals that are closer together than sameRenewal may be one that has gone round.
	sameRenewal = 3 * time.Second
	// maxWordAge is far more than a renewal takes to cross an island.
	maxWordAge = 127 * time.Second
	// maxTopics is how many fit a state.
	maxTopics = 10
)

// topic is a site of which a device holds strays, or the runs of bases whose answers it goes by.
type topic struct {
	id   item.DeviceID
	kind uint64
}

const ofSite, ofSiteEarly, ofRuns, kinds = 0, 1, 2, 3

// unknown stands for a device that does not say, which may hold anything.
var unknown = topic{kind: ofRuns}

// renewal is the last that has been heard of a topic, in a run of them from some time. It stands until another.
type renewal struct{ at, from, until time.Duration }

// held counts a device's strays of one site.
type held struct {
	site  item.DeviceID
	count int
	since time.Duration
}

type strays struct {
	items sparse.Set
	held  map[string]*held
	// goesBy has the feeds that are obeyed, or last were. Their answers stay true for as long as their bases run.
	goesBy []*feed
	runs   item.DeviceID
	heard  map[topic]renewal
	// asOf is the last tick. Word ends only then, so that a pause ends none.
	asOf time.Duration
	// lacked has the sites of which an asker has had a version that this base lacks.
	lacked claims.Sites
}

// NoteHeld follows any change of an item, or of what the device holds of it.
func (s *Sites) NoteHeld(now time.Duration, i store.Index) {
	if !s.tellsStrays() || s.Store.IsChunk(i) {
		return
	}
	t, e, owner := &s.strays, s.Store.Entry(i), s.Store.Owner(i)
	body, holds := s.Store.Held(i)
	if e.Deleted {
		body.Version, holds = e.Version, true
	}
	stray := holds && s.Store.IsNews(i) && (len(t.goesBy) == 0 || slices.ContainsFunc(t.goesBy, func(f *feed) bool {
		return !f.leavesOut(owner) || f.answers[e.Key].version < min(body.Version, e.Version)
	}))
	if stray != t.items.Has(int(i)) {
		t.items.Put(int(i), stray)
		t.count(now, owner, stray)
	}
}

// IsStray reports whether an item was one at the last NoteHeld.
func (s *Sites) IsStray(i store.Index) bool { return s.strays.items.Has(int(i)) }

func (t *strays) count(now time.Duration, owner string, more bool) {
	h := t.held[item.HomeOf(owner)]
	if h == nil {
		h = &held{site: claims.SiteID(owner)}
		t.held[item.HomeOf(owner)] = h
	}
	if !more {
		h.count--
	} else if h.count++; h.count == 1 {
		h.since = now
	}
}

// tellsStrays is false of a base, which holds everything, and of a device that has nothing to do with sites.
func (s *Sites) tellsStrays() bool {
	return item.HomeOf(s.Device) != "" || len(s.strays.goesBy) > 0 && !item.IsBase(s.Device)
}

// feedsChanged has the host call NoteHeld for all that is held.
func (s *Sites) feedsChanged() {
	t := &s.strays
	if obeyed := slices.DeleteFunc(slices.Clone(s.feeds), func(f *feed) bool { return f.spare }); len(obeyed) > 0 {
		var runs []uint64
		for _, f := range obeyed {
			runs = append(runs, uint64(f.base)<<32|uint64(f.run))
		}
		slices.Sort(runs)
		var sum uint64
		for _, run := range slices.Compact(runs) {
			sum = item.Scramble(sum + run)
		}
		t.goesBy, t.runs = obeyed, max(item.DeviceID(sum), 1)
	}
	s.Host.FeedsChanged()
}

func (s *Sites) tickStrays(now time.Duration) {
	t := &s.strays
	for about, r := range t.heard {
		if r.until > t.asOf && now > t.asOf+sameRenewal {
			t.heard[about] = renewal{r.at, r.from, now + claims.Lasts}
		} else if now > max(r.until, r.at+maxWordAge) {
			delete(t.heard, about)
		}
	}
	t.asOf, t.lacked = now, claims.Sites{}
	for _, b := range s.books {
		for key, version := range b.ahead {
			s.noteLacked(key, version)
		}
	}
}

// noteLacked follows an answer for a version that may be above the catalog.
func (s *Sites) noteLacked(key item.Key, version item.Version) {
	t := &s.strays
	switch i, known := s.Store.Find(key); {
	case version <= 1:
	case !known:
		t.lacked = claims.All()
	case s.Store.Entry(i).Version < version:
		t.lacked = t.lacked.Or(claims.Of(claims.SiteID(s.Store.Owner(i))))
	}
}

// word returns when each topic that stands was last renewed.
func (s *Sites) word(now time.Duration) map[topic]time.Duration {
	t, word := &s.strays, map[topic]time.Duration{}
	longFed := slices.ContainsFunc(s.feeds, func(f *feed) bool { return !f.silent(now) && now > f.liveFrom+fedFor })
	say := func(about topic, r renewal) {
		if about.kind == ofSiteEarly && longFed {
			if about.kind = ofSite; r.at < r.from+answerWithin {
				return
			}
		}
		if last, said := word[about]; !said || r.at > last {
			word[about] = r.at
		}
	}
	for about, r := range t.heard {
		if r.until > t.asOf {
			say(about, r)
		}
	}
	for _, h := range t.held {
		if h.count > 0 {
			say(topic{h.site, ofSiteEarly}, renewal{at: now, from: h.since})
		}
	}
	if t.runs != 0 {
		word[topic{t.runs, ofRuns}] = now
	}
	return word
}

// TellStrays returns the word for a state, unless the device gives none.
func (s *Sites) TellStrays(now time.Duration) (w wire.Writer, tells bool) {
	if !s.tellsStrays() {
		return nil, false
	}
	word := s.word(now)
	if len(word) > maxTopics {
		dropEarly(word)
	}
	if len(word) > maxTopics {
		return nil, false
	}
	order := func(a, b topic) int { return cmp.Or(cmp.Compare(a.id, b.id), cmp.Compare(a.kind, b.kind)) }
	for _, about := range slices.SortedFunc(maps.Keys(word), order) {
		age := min(now-word[about]+time.Second-1, maxWordAge) / time.Second // rounded up, or it would grow younger as it goes round
		w.Fixed(uint64(about.id), 4)
		w.Uint(uint64(age)*kinds + about.kind)
	}
	return w, true
}

// dropEarly has early word of a site renew the other, where there are both.
func dropEarly(word map[topic]time.Duration) {
	for about, at := range word {
		if other, both := word[topic{about.id, ofSite}]; both && about.kind == ofSiteEarly {
			word[topic{about.id, ofSite}] = max(at, other)
			delete(word, about)
		}
	}
}

// HearStrays takes that word, or a state without it.
func (s *Sites) HearStrays(now, sentAt time.Duration, r *wire.Reader, told bool) {
	for r.More() {
		id, both := item.DeviceID(r.Fixed(4)), r.Uint(math.MaxUint16)
		if age := time.Duration(both/kinds) * time.Second; r.OK() && age < maxWordAge {
			s.strays.renew(now, topic{id, both % kinds}, sentAt-age)
		}
	}
	if !told || !r.OK() {
		s.strays.renew(now, unknown, now)
	}
}

func (t *strays) renew(now time.Duration, about topic, at time.Duration) {
	if _, known := t.heard[about]; !known && len(t.heard) >= maxFeeds {
		about = unknown
	}
	switch last, known := t.heard[about]; {
	case known && at < last.at+sameRenewal:
	case known && last.until > t.asOf:
		t.heard[about] = renewal{at, last.from, now + claims.Lasts}
	default:
		t.heard[about] = renewal{at, at, now + claims.Lasts}
	}
}

// TellBase returns for a van's base the sites of which the island holds strays, or nil if that may be any.
func (s *Sites) TellBase(now time.Duration, base item.DeviceID) (w wire.Writer) {
	t := &s.strays
	var latest *feed
	for _, f := range t.goesBy {
		if f.base == base && (latest == nil || f.roseAt > latest.roseAt) {
			latest = f
		}
	}
	if latest == nil {
		return nil
	}
	var sites []item.DeviceID
	for about := range s.word(now) {
		if about.kind != ofRuns {
			sites = append(sites, about.id)
		} else if about.id != t.runs {
			return nil
		}
	}
	w.Fixed(uint64(latest.run), 4)
	claims.Of(sites...).Within(maxTopics).Write(&w)
	return w
}

// HearVan takes that, and returns the sites of which that island holds nothing that this base lacks.
func (s *Sites) HearVan(r *wire.Reader) (spared claims.Sites) {
	run, sites := r.Fixed(4), claims.ReadOwners(r)
	// Another base whose news comes only through a site may hold what is stuck there.
	if !r.OK() || uint32(run) != s.Run || s.Fed() {
		return claims.Sites{}
	}
	return sites.Or(s.strays.lacked).Not()
}
