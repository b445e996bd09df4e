package exchange

import (
	"cmp"
	"math"
	"slices"
	"time"

	"example.com/cairn/internal/air"
	"example.com/cairn/internal/item"
	"example.com/cairn/internal/transfer"
	"example.com/cairn/internal/tune"
)

var (
	// slackDeviations is how far beyond the expected loss pieces are sent.
	slackDeviations = tune.F("z", 0.3)
	// More pieces are added for as long as they gain this share of what the first do.
	marginalShare = float32(tune.F("marginal", 0.5))
	sureLink      = float32(tune.F("sure", 0.8))
	surePow       = tune.F("surepow", 2.5)
	qualityBoost  = float32(tune.F("qboost", 0))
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
	q := float64(min(quality+qualityBoost*(1-quality)*quality, 0.98))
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
	case taken > 0 && p.grade < air.Idle && !p.waited && base == 0 && x.audience.byID[p.to].quality < usableLink:
		p.grade = 0 // it is not worth the battery
	case taken > leastVital:
		if p.grade = air.WriteGrade(p.pieces); x.single(x.ref(e.index).Key) { // it is also a repair, and the first of them
			p.grade = max(p.grade, min(air.RepairGrade(x.Host.RepairSlack())+air.Octave, air.Note))
		}
	case taken > 0 && x.Host.Urgent(e.index):
		if p.grade = air.Urgent; !x.Air.UrgentRoom(now) {
			p.grade = air.Idle
		}
	}
	return p
}

// listGains fills x.gains from the wants that an encoding of so many pieces would meet.
func (x *Exchange) listGains(now time.Duration, e *entry, base transfer.Base, pieces int) (p plan) {
	x.gains, p.base = x.gains[:0], base
	var top float32
	for at := range e.wants {
		if l := x.audience.byID[e.wants[at].from]; l != nil && now < e.wants[at].until {
			top = max(top, e.wants[at].alone(now)*l.quality)
		}
	}
	// What each group has asked for between its members.
	type asked struct {
		crew    *crew
		once    gain
		each    float32
		missing int
	}
	var groups [maxWants]asked
	var named [maxWants]*want
	var relayed gain
	count, wants := 0, named[:0]
	for at := range e.wants {
		w := &e.wants[at]
		if !w.stands(now) || base == 0 && w.base == transfer.Previous || base != 0 && (w.base == 0 || x.Transfers.DeltaBytes(x.ref(e.index), w.base) == 0) {
			continue
		}
		l := x.audience.byID[w.from]
		if l == nil || l.holds(e.index) {
			continue
		}
		needs := pieces
		if (w.base == 0) == (base == 0) {
			needs = w.needs(pieces)
		}
		p.begun, wants = p.begun || needs < pieces, append(wants, w)
		own := gain{piecesFor(needs, max(l.quality, worstLink/2)), 0, l}
		if w.waits(now) && now+time.Duration(own.pieces)*x.Air.Pace(now)*3/4 < w.deadline {
			own.reads, p.waited = w.waiting.Amount(), true
		}
		if l.group != x.audience.group {
			own.reads += w.each.Amount() * strangerShare
		}
		at := slices.IndexFunc(groups[:count], func(g asked) bool { return g.crew.group == l.group })
		if at < 0 {
			at, count = count, count+1
			groups[at].crew = x.audience.crew(l.group)
		}
		g := &groups[at]
		g.each, g.missing = max(g.each, w.each.Amount()), max(g.missing, needs)
		once := gain{own.pieces, w.once.Amount(), l}
		if member := l.group == x.audience.group; w.is(forGroup) && !member {
			if nearest := &g.crew.listeners[0]; g.crew.holds(e.index) {
				once.reads = 0
			} else if piecesFor(pieces, nearest.quality) < once.pieces {
				once.pieces, once.listener = piecesFor(pieces, nearest.quality), nearest
			}
		} else if w.is(forGroup) && !w.is(passed) {
			once.reads = 0 // the group has it after all
		}
		switch {
		case w.is(passed):
			// Several may pass on one want, and a weaker one than has been heard already leads away from its origin.
			if once.reads += own.reads; w.alone(now) >= top*nearlyAsGood && once.reads*float32(relayed.pieces+1) > relayed.reads*float32(once.pieces+1) {
				relayed = once
			}
			continue
		case !w.is(forGroup):
			own.reads += once.reads
		case once.reads*float32(g.once.pieces+1) > g.once.reads*float32(once.pieces+1):
			g.once = once
		}
		x.add(own)
	}
	x.add(relayed)
	for _, g := range groups[:count] {
		x.add(g.once)
		each, member := g.each, g.crew.group == x.audience.group
		if !member {
			continue
		}
		for at := 0; each > 0 && at < len(g.crew.listeners); at++ {
			l, needs := &g.crew.listeners[at], g.missing
			if spoke := slices.IndexFunc(wants, func(w *want) bool { return w.from == l.id }); spoke >= 0 {
				needs = min(needs, wants[spoke].needs(pieces))
			} else if l.holds(e.index) || now < e.spreadAt+spreadFor {
				continue
			}
			if l.quality >= worstLink {
				x.add(gain{piecesFor(needs, l.quality), each, l})
			}
		}
	}
	return p
}

func (x *Exchange) add(g gain) {
	if g.reads > 0 {
		// A poor link is also an uncertain one, and the best of many estimates is likely to be too good.
		g.reads *= float32(math.Pow(float64(min(g.listener.quality/sureLink, 1)), surePow))
		x.gains = append(x.gains, g)
	}
}
