package sites

import (
	"math"
	"slices"
	"time"

	"example.com/cairn/internal/core/catalog/claims"
	"example.com/cairn/internal/model/item"
	"example.com/cairn/internal/model/wire"
	"example.com/cairn/internal/storage/store"
)

// Catalogs merge whole on the radio, so one courier would have a whole site learn all the names of another, and doubt its own items for minutes
// meanwhile. A name without a body outdates no copy, and the base has it for whoever asks. So each state says at which site its sender is,
// and a device that comes to another one stows such names. Nobody may be relying on it for news that it had, so it does that only
// on arriving. One that comes alone is the visitor. In a party only the other site's feed shows who is.

const (
	// aloneFor is longer than any claim on a device outlasts its last state.
	aloneFor = time.Minute
	// A party has arrivesWithin to hear that feed. No clock of a gap to its hosts then loses more.
	arrivesWithin = 5 * time.Second
	// Fewer than stowFrom names merge in a few seconds.
	stowFrom = 4096
	// namesUnit is how finely a state counts them.
	namesUnit = 32
)

// hasBeenFed is a flag below that count.
const hasBeenFed, flagBits = 1, 1

// meeting is a time of hearing the states of another site's devices.
type meeting struct {
	site     item.DeviceID
	from, to time.Duration
	foreign  int // names of other sites that are known there
}

// travel is where a device with a home takes itself to be.
type travel struct {
	site    item.DeviceID
	heardAt time.Duration // any state
	met     meeting
	// Of the first so many entries, foreign were news of owners who are not at home there.
	counted, foreign int
	items            []store.Index            // all of theirs
	ids              map[string]item.DeviceID // of sites
}

func (s *Sites) isForeign(i store.Index) bool {
	t, owner := &s.travel, s.Store.Owner(i)
	home := item.HomeOf(owner)
	if _, known := t.ids[home]; !known {
		t.ids[home] = claims.SiteID(owner)
	}
	return home != "" && t.ids[home] != t.site
}

// Foreign returns where the device is, and the items of owners who are not at home there. Some may be no news.
func (s *Sites) Foreign() (site item.DeviceID, items []store.Index) {
	t := &s.travel
	for ; t.counted < s.Store.Len(); t.counted++ {
		if i := store.Index(t.counted); s.isForeign(i) {
			if t.items = append(t.items, i); s.Store.IsNews(i) {
				t.foreign++
			}
		}
	}
	return t.site, t.items
}

// ForeignNames counts those that were news when they were first looked at.
func (s *Sites) ForeignNames() int {
	s.Foreign()
	return s.travel.foreign
}

// TellSite returns where the device is, and how many other sites' names are known there, or nil if it has no home.
func (s *Sites) TellSite() (w wire.Writer) {
	t := &s.travel
	if item.HomeOf(s.Device) == "" {
		return nil
	}
	w.Fixed(uint64(t.site), 4)
	head := uint64((s.ForeignNames()+namesUnit/2)/namesUnit) << flagBits
	if len(s.strays.goesBy) > 0 {
		head |= hasBeenFed
	}
	w.Uint(head)
	return w
}

// HearSite takes that from a neighbour's state, which may have none. Names with a site alone change nothing, so one of the two must have been fed.
// It reports whether the neighbour may be arriving. That must hear a state before anybody asks it for its news.
// If it is at the same site, it returns how many names of others it knows.
func (s *Sites) HearSite(now time.Duration, r *wire.Reader) (arrives bool, foreignNames int) {
	t := &s.travel
	wasAlone := now > t.heardAt+aloneFor
	t.heardAt = now
	site, head := item.DeviceID(r.Fixed(4)), r.Uint(math.MaxInt32/namesUnit)
	switch {
	case !r.OK() || item.HomeOf(s.Device) == "":
		return false, 0
	case site == t.site:
		return false, int(head>>flagBits) * namesUnit
	case head&hasBeenFed == 0 && len(s.strays.goesBy) == 0:
		return false, 0
	}
	if arrives = site != t.met.site || now > t.met.to+aloneFor; arrives {
		t.met = meeting{site: site, from: now}
	}
	if t.met.to, t.met.foreign = now, int(head>>flagBits)*namesUnit; wasAlone {
		s.arrive()
	}
	s.arriveInParty(now)
	return arrives, 0
}

// arriveInParty follows each state and each word of a feed.
func (s *Sites) arriveInParty(now time.Duration) {
	t := &s.travel
	if t.met.site == 0 || t.met.site == t.site || now > t.met.from+arrivesWithin {
		return
	}
	isHosts := func(f *feed) bool { return !f.silent(now) && item.IDOf(f.site) == t.met.site }
	isOther := func(f *feed) bool { return !f.silent(now) && !isHosts(f) }
	if slices.ContainsFunc(s.feeds, isHosts) && !slices.ContainsFunc(s.feeds, isOther) && !s.Host.IsReliedOn() {
		s.arrive()
	}
}

func (s *Sites) arrive() {
	t := &s.travel
	t.site, t.counted, t.foreign, t.items = t.met.site, 0, 0, nil
	var needless, needed []store.Index
	for i := range store.Index(s.Store.Len()) {
		switch foreign := s.isForeign(i); {
		case !foreign && s.Store.IsStowed(i):
			needed = append(needed, i)
		case foreign && s.Store.IsNews(i) && !s.Unfiltered("", i):
			needless = append(needless, i)
		}
	}
	// Those that the site has after all would have to come again.
	if len(needless) < max(stowFrom, 2*t.met.foreign) {
		needless = nil
	}
	s.Host.Arrived(needless, needed)
}
