package news

import (
	"math/bits"
	"slices"
	"time"

	"example.com/cairn/internal/item"
	"example.com/cairn/internal/wire"
)

const (
	maxSuspects = 12
	// So many changes around the moment of a beacon may have reached its sender in another order.
	reorderedBefore, reorderedAfter = 4, 8
	// floodingChanges since a beacon mean that a backlog is passing through. Asking for it would only have it sent twice.
	floodingChanges = 200
)

// suspect is a neighbour's catalog that had more than this one when its beacon
// came. Mostly the flood brings the difference, and no comparison is needed.
type suspect struct {
	peer   item.DeviceID
	theirs state
	count  uint64 // of this device's changes at the time
	due    time.Duration
}

func (n *News) pursue(now time.Duration, from item.DeviceID, theirs state) {
	c := &n.compare
	at := slices.IndexFunc(c.suspects, func(s suspect) bool { return s.theirs == theirs || s.peer == from })
	if at >= 0 {
		if s := &c.suspects[at]; n.Links.Quality(now, from) > n.Links.Quality(now, s.peer) {
			s.peer = from
		}
		return
	}
	s := suspect{from, theirs, n.count, now + n.turn(maxFloodDelay*2/3, maxFloodDelay*2)}
	if !n.start.level {
		s.due = now + wire.Between(n.Rand, 0, 100*time.Millisecond)
	}
	if len(c.suspects) == maxSuspects {
		at = n.Rand.IntN(maxSuspects)
		c.suspects = slices.Delete(c.suspects, at, at+1)
	}
	c.suspects, c.suspectDue = append(c.suspects, s), min(c.suspectDue, s.due)
}

func (n *News) postponeSuspects(now time.Duration) {
	for i := range n.compare.suspects {
		s := &n.compare.suspects[i]
		s.due = max(s.due, now+wire.Between(n.Rand, answerTimeout/3, answerTimeout))
	}
}

// stepSuspects starts a comparison with the first suspect whose news has not arrived by itself.
func (n *News) stepSuspects(now time.Duration) {
	c := &n.compare
	if now < c.suspectDue {
		return
	}
	c.suspectDue = wire.Never
	c.suspects = slices.DeleteFunc(c.suspects, func(s suspect) bool {
		if now < s.due {
			c.suspectDue = min(c.suspectDue, s.due)
			return false
		}
		free := c.due == wire.Never || c.tries > 1 && n.Links.Quality(now, s.peer) > n.Links.Quality(now, c.peer)
		flooded := n.count > s.count+floodingChanges && n.order.mass > s.theirs.mass
		if free && now >= c.restUntil && !flooded && !n.overtook(s) {
			c.peer, c.theirs, c.due, c.high, c.low, c.tries = s.peer, s.theirs, now, 0, 0, 0
			c.began, c.namesAsked = n.count, false
		}
		return true
	})
}

// overtook reports whether this catalog would have been in the suspect's state had its changes come in another order.
func (n *News) overtook(s suspect) bool {
	if s.theirs == n.order.state || n.wasOnce(s.theirs) {
		return true
	}
	first, end := s.count-min(s.count, reorderedBefore), min(s.count+reorderedAfter, n.count)
	if s.theirs.mass > n.order.mass || n.count-first > rememberedChanges {
		return false
	}
	digest, included := n.digestBefore(first), uint(0)
	for subset := uint(1); subset < 1<<(end-first); subset++ {
		flip := bits.TrailingZeros(subset) // in Gray-code order, one change comes or goes at a time
		effect := n.digestBefore(first+uint64(flip)+1) - n.digestBefore(first+uint64(flip))
		if included ^= 1 << flip; included>>flip&1 == 0 {
			effect = -effect
		}
		if digest += effect; digest == s.theirs.digest {
			return true
		}
	}
	return false
}

func (n *News) digestBefore(change uint64) uint32 {
	if change == n.count {
		return n.order.digest
	}
	return n.changes[change%rememberedChanges].before
}
