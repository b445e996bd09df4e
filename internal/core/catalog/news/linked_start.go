package news

import (
	"slices"
	"time"

	"example.com/cairn/internal/model/item"
	"example.com/cairn/internal/model/wire"
)

// A start waits for the far ends of its links as it does for its neighbours: for all that it has, and for those that may
// yet connect. Any one of them may have what an old disk has forgotten. The neighbours' part is in level.go.

// overdueAfar is when a far end's lacking news has surely raised doubt, which guards the reads from then on.
const overdueAfar = doubtAfter + 2*time.Second

// lackingLasts is how long word of lacking news stands. Only who lacks it renews that, so it cannot go round a ring for ever.
const lackingLasts = 8 * time.Second

// lackingAt returns when this device, or one beyond it, last lacked news that a start waits for from anybody but a far end.
// A start that has gone on in doubt still lacks it.
func (n *News) lackingAt(now time.Duration, but *FarEnd) time.Duration {
	if !n.start.levelAfar && n.Connecting != nil && n.Connecting(now, n.start.dialledFrom) {
		return now
	}
	at := wire.LongAgo
	for _, f := range n.farEndsOfLate(now) {
		switch {
		case but != nil && f.peer == but.peer || !f.ofStart || n.isMatched(f) && !f.passed:
		case f.levelAt < max(n.start.at, f.settledAt):
			return now
		default:
			at = max(at, f.lackingAt)
		}
	}
	return at
}

// Lacking reports whether there is such word for a far end.
func (n *News) Lacking(now time.Duration, to *FarEnd) bool {
	return now < n.lackingAt(now, to)+lackingLasts
}

func (n *News) writeLacking(now time.Duration, w *wire.Writer, to *FarEnd) {
	w.Age(max(n.lackingAt(now, to)+lackingLasts-now, 0).Truncate(renewalUnit), renewalUnit)
}

func readLacking(sentAt time.Duration, r *wire.Reader) time.Duration {
	if left := r.Age(renewalUnit); left > 0 {
		return sentAt + min(left, lackingLasts) - lackingLasts
	}
	return wire.LongAgo
}

// waitsThrough reports whether a far end's word does not count yet, for the news that it lacks. That may be of this device's own items.
// One with a neighbour saves by radio, and so waits only until there is doubt, which guards its reads. Its writes go on waiting.
func (n *News) waitsThrough(now time.Duration, f *FarEnd) bool {
	return f.lackingAt > wire.LongAgo && (len(n.Links.Neighbours()) == 0 || now < n.start.at+overdueAfar)
}

// mayLackOwn reports whether the start has gone on without news that a far end has yet to get.
func (n *News) mayLackOwn(now time.Duration) bool {
	return slices.ContainsFunc(n.farEnds, func(f *FarEnd) bool { return f.passed }) ||
		slices.ContainsFunc(n.parted, func(f *FarEnd) bool { return f.passed && f.mayReturn(now) })
}

// LevelWith takes a far end's word that it is settled, or has been waited for long enough. Its news up to then is still awaited.
func (n *News) LevelWith(now, sentAt time.Duration, f *FarEnd) {
	lacks := f.ofStart && f.lackingAt > wire.LongAgo
	if f.passed = lacks && f.settledAt < n.start.at || f.passed && (lacks || f.OwesOwn); n.waitsThrough(now, f) {
		return
	}
	if f.settledAt < n.start.at {
		f.settledAt = sentAt
	}
	if !f.OwesOwn {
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
		slices.ContainsFunc(n.farEnds, func(f *FarEnd) bool { return f != but && n.isAwaited(now, f) }) ||
		slices.ContainsFunc(n.parted, func(f *FarEnd) bool { return f.OwesOwn && f.mayReturn(now) }))
}

// awaitOtherLinks follows the only link that works. Its path may have just come up, and those of the others with it.
func (n *News) awaitOtherLinks(openedAt time.Duration) {
	if len(n.farEndsOfLate(openedAt)) == 0 {
		s := &n.start
		s.dialledFrom, s.linkedAt = max(s.dialledFrom, openedAt), max(s.at, openedAt)
	}
}

// awaitRedial gives a far end that the start is waiting for the time to connect again, but a link that only flaps no more than a slow one.
func (n *News) awaitRedial(now time.Duration, f *FarEnd) {
	if s := &n.start; f.OwesOwn {
		s.dialledFrom = now
	} else if n.isAwaited(now, f) {
		s.dialledFrom = max(s.dialledFrom, min(now, s.linkedAt+overdueAfar))
	}
}

// awaitsEchoers reports whether a neighbour has answered with news that has yet to come. A lull is no sign that it has left.
func (n *News) awaitsEchoers(now time.Duration) bool {
	s := &n.start
	return now < s.echoAt+gatherFor+othersFor && slices.ContainsFunc(s.echoers, func(id item.DeviceID) bool { return n.gaps.byPeer[id] != nil })
}

// awaitsLateEchoers is the same for a start that a far end has vouched for, if its first neighbours answer while it waits for another.
func (n *News) awaitsLateEchoers(now time.Duration) bool {
	s := &n.start
	return s.echoAt == wire.LongAgo && slices.ContainsFunc(s.unmatched, func(id item.DeviceID) bool {
		g := n.gaps.byPeer[id]
		return g != nil && now < g.since+gatherFor+othersFor
	})
}

// stepFarEnds lets a far end vouch for a start that has found no neighbour, and ends the start once nobody is awaited.
func (n *News) stepFarEnds(now time.Duration) {
	s := &n.start
	vouches := func(f *FarEnd) bool { return !n.isAwaited(now, f) }
	if !s.level && (n.NoRadio || n.HearsNobody(now) && !n.awaitsEchoers(now)) && slices.ContainsFunc(n.farEnds, vouches) && !n.Items.AwaitsDisplaced() {
		n.becomeLevel(now)
	}
	if s.level && !n.awaitsFarEnds(now, nil) && !n.awaitsLateEchoers(now) && !n.Items.AwaitsDisplaced() {
		s.levelAfar = true
	}
}

// lacksFarNews reports whether a working link still holds the start up.
func (n *News) lacksFarNews(now time.Duration) bool {
	return !n.start.levelAfar && slices.ContainsFunc(n.farEnds, func(f *FarEnd) bool { return n.isAwaited(now, f) })
}
