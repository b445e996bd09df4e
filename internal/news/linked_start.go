package news

import (
	"slices"
	"time"
)

// A start waits for the far ends of its links as it does for its neighbours: for all that it has, and for those that may
// yet connect. Any one of them may have what an old disk has forgotten. The neighbours' part is in level.go.

// overdueAfar is when a far end's lacking news has surely raised doubt, which guards the reads from then on.
const overdueAfar = doubtAfter + 2*time.Second

// LevelWith takes a far end's word that it is settled, or has been waited for long enough. Its news up to then is still awaited.
// With hasOwn it has told all that it knows of this device's own items.
func (n *News) LevelWith(now, sentAt time.Duration, f *FarEnd, hasOwn bool) {
	if f.settledAt < n.start.at {
		f.settledAt = sentAt
	}
	if hasOwn {
		f.ownAt = sentAt
	}
	n.stepFarEnds(now)
}

func (n *News) isMatched(f *FarEnd) bool {
	return f.settledAt >= n.start.at && f.levelAt >= f.settledAt
}

// isAwaited reports whether a far end holds the start up. One whose link may never catch up does so only until there is doubt,
// and the device's own items have come: no doubt stops a write.
func (n *News) isAwaited(now time.Duration, f *FarEnd) bool {
	return !n.isMatched(f) && (f.Behind(now) < overdueAfar || f.ownAt < n.start.at)
}

// awaitsFarEnds reports whether any does but one, which may be nil, or a link may be about to work.
func (n *News) awaitsFarEnds(now time.Duration, but *FarEnd) bool {
	return !n.start.levelAfar && (n.Connecting != nil && n.Connecting(now, n.start.dialledFrom) ||
		slices.ContainsFunc(n.farEnds, func(f *FarEnd) bool { return f != but && n.isAwaited(now, f) }))
}

// awaitRedial gives a far end that the start is waiting for the time to connect again, but a link that only flaps no more than a slow one.
func (n *News) awaitRedial(now time.Duration, f *FarEnd) {
	if s := &n.start; n.isAwaited(now, f) {
		s.dialledFrom = min(now, s.at+overdueAfar)
	}
}

// stepFarEnds lets a far end vouch for a start that has found no neighbour, and ends the start once nobody is awaited.
func (n *News) stepFarEnds(now time.Duration) {
	s := &n.start
	if !s.level && (n.NoRadio || n.HearsNobody(now)) && slices.ContainsFunc(n.farEnds, n.isMatched) && !n.Items.AwaitsDisplaced() {
		n.becomeLevel(now)
	}
	if s.level && !n.awaitsFarEnds(now, nil) && (len(n.farEnds) == 0 || !n.Items.AwaitsDisplaced()) {
		s.levelAfar = true
	}
}

// lacksFarNews reports whether a working link still holds the start up.
func (n *News) lacksFarNews(now time.Duration) bool {
	return !n.start.levelAfar && slices.ContainsFunc(n.farEnds, func(f *FarEnd) bool { return n.isAwaited(now, f) })
}
