package sites

import (
	"math"
	"time"

	"example.com/cairn/internal/core/catalog/claims"
	"example.com/cairn/internal/model/item"
	"example.com/cairn/internal/model/wire"
	"example.com/cairn/internal/storage/store"
)

// Catalogs merge whole on the radio, so one courier would have a whole site learn all the names of another, and doubt its own items for minutes
// meanwhile. A name without a body outdates no copy, and the base has it for whoever asks. So each state says at which site its sender is,
// and a device that comes to another one stows such names. It must come alone, since nobody may be relying on it for news that it had.

const (
	// aloneFor is longer than any claim on a device outlasts its last state.
	aloneFor = time.Minute
	// Fewer than stowFrom names merge in a few seconds.
	stowFrom = 4096
	// namesUnit is how finely a state counts them.
	namesUnit = 256
)

// The flags below that count.
const hasBeenFed, isAlone, flagBits = 1, 2, 2

// travel is where a device with a home takes itself to be.
type travel struct {
	site    item.DeviceID
	heardAt time.Duration // any state
	// Of the first so many entries, foreign were news of owners who are not at home there.
	counted, foreign int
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

// TellSite returns where the device is, and how many other sites' names are known there, or nil if it has no home.
func (s *Sites) TellSite(now time.Duration) (w wire.Writer) {
	t := &s.travel
	if item.HomeOf(s.Device) == "" {
		return nil
	}
	for ; t.counted < s.Store.Len(); t.counted++ {
		if i := store.Index(t.counted); s.Store.IsNews(i) && s.isForeign(i) {
			t.foreign++
		}
	}
	w.Fixed(uint64(t.site), 4)
	head := uint64(t.foreign/namesUnit) << flagBits
	if len(s.strays.goesBy) > 0 {
		head |= hasBeenFed
	}
	if now > t.heardAt+aloneFor {
		head |= isAlone
	}
	w.Uint(head)
	return w
}

// HearSite takes that from a neighbour's state, which may have none. Names with a site alone change nothing, so one of the two must have been fed.
// It reports whether the neighbour is arriving. That must hear a state before anybody asks it for its news.
func (s *Sites) HearSite(now time.Duration, r *wire.Reader) (arrives bool) {
	t := &s.travel
	wasAlone := now > t.heardAt+aloneFor
	t.heardAt = now
	site, head := item.DeviceID(r.Fixed(4)), r.Uint(math.MaxInt32/namesUnit)
	if !r.OK() || item.HomeOf(s.Device) == "" || site == t.site || head&hasBeenFed == 0 && len(s.strays.goesBy) == 0 {
		return false
	}
	if wasAlone {
		s.arrive(site, int(head>>flagBits)*namesUnit)
	}
	return !wasAlone && head&isAlone != 0
}

// arrive follows the first state from a site at which so many names of other sites are known.
func (s *Sites) arrive(site item.DeviceID, foreignThere int) {
	t := &s.travel
	t.site, t.counted, t.foreign = site, 0, 0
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
	if len(needless) < max(stowFrom, 2*foreignThere) {
		needless = nil
	}
	s.Host.Arrived(needless, needed)
}
