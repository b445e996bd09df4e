package news

import (
	"slices"
	"time"

	"example.com/cairn/internal/model/wire"
)

// A device whose only neighbours are starting too knows no more than they do. So while one of them waits for news, its echo
// holds up the starts behind it, which pass on the time that is left. Only who lacks the news renews that, so it cannot go round for ever.

// holdsStartsFor returns that time, or 0.
func (n *News) holdsStartsFor(now time.Duration) time.Duration {
	s := &n.start
	if n.Level() {
		return 0
	}
	answeredWithMore := func(g *gap) bool { return slices.Contains(s.answered, g.peer) && n.isAhead(now, g) }
	// In the end doubt guards the reads, but it says nothing of displaced versions.
	if n.Items.AwaitsDisplaced() || !s.level && now-overdueAfar < s.joinedAt && slices.ContainsFunc(n.gaps.list, answeredWithMore) {
		return gatherFor
	}
	if !s.isHeld(now) {
		return 0
	}
	return (s.heldUntil - now).Truncate(tokenStep)
}

// isHeld is false once a level neighbour has answered that lacks nothing. A start then gives what that one would.
func (s *start) isHeld(now time.Duration) bool { return !s.level && !s.vouched && now < s.heldUntil }

// gatherWhileSearching keeps up the greetings while no level device has answered, and a virtual radio may yet find one.
func (n *News) gatherWhileSearching(now time.Duration) {
	if s := &n.start; !s.vouched && s.joinedAt != wire.Never && now < s.joinedAt+n.FindsWithin {
		s.gatherUntil = max(s.gatherUntil, min(now+gatherFor, s.joinedAt+n.FindsWithin))
	}
}

// echoed is what a state says of its sender to those whose greetings it echoes.
type echoed struct {
	starting, catchingUp bool
	holdsFor             time.Duration
}

func writeHold(w *wire.Writer, holdsFor time.Duration) { w.Age(holdsFor, tokenStep) }

func readHold(r *wire.Reader) time.Duration { return min(r.Age(tokenStep), gatherFor) }
