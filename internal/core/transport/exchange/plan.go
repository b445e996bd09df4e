package exchange

import (
	"cmp"
	"math"
	"slices"
	"time"

	"example.com/cairn/internal/core/transport/air"
	"example.com/cairn/internal/core/transport/transfer"
	"example.com/cairn/internal/model/item"
)

const (
	// slackDeviations is how far beyond the expected loss pieces are sent.
	slackDeviations = 0.3
	// More pieces are added for as long as they gain this share of what the first do.
	marginalShare = 0.5
	// sureLink is a link that counts as one good hop. Only from certainLink up is a gain taken at its word (journal/weights.md).
	sureLink, certainLink = 0.8, 0.92
)

// strangerShare is what a stranger's own copy counts for, since its group can bring it one on quieter air.
const strangerShare = 0.1

// Passed wants within nearlyAsGood of the best may all be on a way to their origin.
const nearlyAsGood = 0.8

// plan is a way to send an item.
type plan struct {
	grade  air.Grade
	base   transfer.Base
	pieces int
	to     item.DeviceID // who gains most
	begun  bool          // some listener has pieces already
	waited bool
	feeds  bool // a reader that starves
	pooled bool // it sends the pieces that have been heard here
}

// gain is the reads that are saved if so many pieces are sent.
type gain struct {
	pieces   int
	reads    float32
	listener *listener
}

// piecesFor returns how many pieces to send for so many to cross a link.
func piecesFor(needed int, quality float32) int {
	q := float64(min(max(quality, worstLink/2), 0.98))
	return max(int((float64(needed)+slackDeviations*math.Sqrt(float64(needed)*(1-q)))/q+0.4), needed)
}

// plan finds the encoding and the number of pieces that gain most per byte.
func (x *Exchange) plan(now time.Duration, e *entry) (best plan) {
	ref := x.ref(e.index)
	if x.Host.Withholds(e.index) {
		return best
	}
	base, deltaBytes := transfer.Base(0), 0
	for at := range e.wants {
		if w := &e.wants[at]; w.base != 0 && w.stands(now) {
			if bytes := x.Transfers.DeltaBytes(ref, w.base); bytes > deltaBytes {
				base, deltaBytes = w.base, bytes
			}
		}
	}
	if base != 0 {
		best = x.weigh(now, e, base, deltaBytes)
	}
	if x.Transfers.Has(ref) {
		if whole := x.weigh(now, e, 0, x.wholeBytes(e.index)); whole.grade > best.grade {
			best = whole
		}
	} else if best.grade == 0 {
		best = x.planShare(now, e)
	}
	return best
}

// weigh plans the sending of one encoding, of so many bytes. It leaves in x.gains who gains what.
func (x *Exchange) weigh(now time.Duration, e *entry, base transfer.Base, bytes int) plan {
	p := x.listGains(now, e, base, transfer.Pieces(bytes))
	slices.SortStableFunc(x.gains, func(a, b gain) int { return cmp.Compare(a.pieces, b.pieces) })
	pieceBytes := bytes / transfer.Pieces(bytes)
	if bytes > transfer.PieceBytes {
		pieceBytes = transfer.PieceBytes
	}
	var sum, best, taken, most float32
	for _, g := range x.gains {
		sum += g.reads
		perPiece := sum / (float32(g.pieces) + 1)
		if perPiece > best || sum-taken > marginalShare*best*float32(g.pieces-p.pieces) {
			if perPiece > best {
				best, p.grade = perPiece, air.CopyGrade(sum, g.pieces*pieceBytes)
			}
			if p.pieces, taken = g.pieces, sum; g.reads > most {
				p.to, most = g.listener.id, g.reads
			}
		}
	}
	switch {
	case taken > 0 && p.grade < air.Idle && !p.waited && base == 0 && x.audience.byID.Get(p.to).quality < usableLink:
		p.grade = 0 // it is not worth the battery
	case taken > leastVital:
		p.grade = air.WriteGrade(p.pieces)
	case taken > 0 && x.Host.Urgent(e.index):
		if !p.waited {
			p.grade = 0
		}
		p.grade = hazardGrade(x.Air.UrgentRoom(now), p.grade)
	}
	if p.feeds && p.grade < air.Urgent {
		p.grade = air.Starved
	}
	return p
}

// asked is what the members of one group have asked for between them.
type asked struct {
	*crew
	once  gain // from the first copy
	each  float32
	needs int
}

// better reports whether a gain is more for each piece than another.
func (g gain) better(other gain) bool {
	return g.reads*float32(other.pieces+1) > other.reads*float32(g.pieces+1)
}

// listGains fills x.gains from the wants that an encoding of so many pieces would meet.
func (x *Exchange) listGains(now time.Duration, e *entry, base transfer.Base, pieces int) (p plan) {
	x.gains, p.base = x.gains[:0], base
	var groupRoom [maxWants]asked
	var wantRoom [maxWants]*want
	var relayed gain
	groups, wants, strongest := groupRoom[:0], wantRoom[:0], x.strongest(now, e)
	for at := range e.wants {
		w := &e.wants[at]
		l := x.audience.byID.Get(w.from)
		if l == nil || !w.stands(now) || l.holds(e.index) || !x.suits(e, w, base) || x.offRoute(now, e, w) {
			continue
		}
		needs := pieces
		if (w.base == 0) == (base == 0) {
			needs = w.needs(pieces)
		}
		p.begun, wants = p.begun || needs < pieces, append(wants, w)
		at := slices.IndexFunc(groups, func(g asked) bool { return g.group == l.group })
		if at < 0 {
			at, groups = len(groups), append(groups, asked{crew: x.audience.crew(l.group)})
		}
		g := &groups[at]
		g.each, g.needs = max(g.each, w.each.Amount()), max(g.needs, needs)

		p.feeds = p.feeds || w.starves() && l.quality >= usableLink
		own := gain{piecesFor(needs, l.quality), 0, l}
		if w.waits(now) && now+time.Duration(own.pieces)*x.Air.Pace(now)*3/4 < w.deadline {
			own.reads, p.waited = w.waiting.Amount(), true
		}
		if l.group != x.audience.group {
			own.reads += w.each.Amount() * strangerShare
		}
		once := x.firstCopy(e, w, g.crew, own, pieces)
		switch {
		case x.routed(now, w):
			own.pieces, own.reads = routePieces(needs, l.quality), own.reads+w.once.Amount()
		case w.is(passed):
			// Several may pass on one want, and a weaker one than has been heard already leads away from its origin.
			if once.reads += own.reads; w.alone(now) >= strongest*nearlyAsGood && once.better(relayed) {
				relayed = once
			}
			continue
		case !w.is(forGroup):
			own.reads += once.reads
		case once.better(g.once):
			g.once = once
		}
		x.add(own)
	}
	x.add(relayed)
	for _, g := range groups {
		if x.add(g.once); g.group == x.audience.group && g.each > 0 {
			x.addMembers(now, e, g, wants, pieces)
		}
	}
	return p
}

// strongest returns the most that any want of an item, met or not, is worth over its link.
func (x *Exchange) strongest(now time.Duration, e *entry) (reads float32) {
	for at := range e.wants {
		if l := x.audience.byID.Get(e.wants[at].from); l != nil && now < e.wants[at].until {
			reads = max(reads, e.wants[at].alone(now)*l.quality)
		}
	}
	return reads
}

// suits reports whether a want can be met by deltas from a base, or by the whole version if that is 0.
func (x *Exchange) suits(e *entry, w *want, base transfer.Base) bool {
	if base == 0 {
		return w.base != transfer.Previous
	}
	return w.base != 0 && x.Transfers.DeltaBytes(x.ref(e.index), w.base) > 0
}

// firstCopy returns what a want gains once, by the cheapest listener that would do.
func (x *Exchange) firstCopy(e *entry, w *want, c *crew, own gain, pieces int) gain {
	once, nearest := gain{own.pieces, w.once.Amount(), own.listener}, &c.listeners[0]
	switch member := c.group == x.audience.group; {
	case !w.is(forGroup), member && w.is(passed):
	case member, c.holds(e.index):
		once.reads = 0 // the group has it after all
	case piecesFor(pieces, nearest.quality) < once.pieces:
		once.pieces, once.listener = piecesFor(pieces, nearest.quality), nearest
	}
	return once
}

// addMembers counts every member that lacks an item as wanting it like those who have said so.
func (x *Exchange) addMembers(now time.Duration, e *entry, g asked, wants []*want, pieces int) {
	for at := range g.listeners {
		g.listeners[at].inventory.Prefetch(e.index)
	}
	for at := range g.listeners {
		l, needs := &g.listeners[at], g.needs
		if spoke := slices.IndexFunc(wants, func(w *want) bool { return w.from == l.id }); spoke >= 0 {
			needs = min(needs, wants[spoke].needs(pieces))
		} else if l.holds(e.index) || now < e.spreadAt+spreadFor {
			continue
		}
		if l.quality >= worstLink {
			x.add(gain{piecesFor(needs, l.quality), g.each, l})
		}
	}
}

// add counts a gain, less for a poor link. That is also an uncertain one, and the best of many estimates is likely to be too good.
func (x *Exchange) add(g gain) {
	if g.reads > 0 && g.listener.quality > 0 {
		sure := min(g.listener.quality/certainLink, 1)
		g.reads *= sure * sure * float32(math.Sqrt(float64(sure)))
		x.gains = append(x.gains, g)
	}
}
