package fetch

import (
	"time"

	"example.com/cairn/internal/item"
	"example.com/cairn/internal/link"
	"example.com/cairn/internal/transfer"
	"example.com/cairn/internal/wire"
)

const (
	// passMargin is how far under the price of the air a seek may be and still be passed on.
	passMargin = 3
	// A device that has passed on this many seeks lately takes only the very worthiest.
	forwardedCap = 300
	// hearsayLife is how long after a holder was seen a device answers seeks with the way to it.
	hearsayLife = 8 * time.Second
	// Seeks and answers that no read waits for are gathered for about this long.
	gatherFor = time.Second
	// passAgain is the least time between passing on two seeks for one item.
	passAgain = 2800 * time.Millisecond

	// quietSeeks is a decayed count of hurried seeks, about 6 a second, beyond which the air is not spent freely on more.
	quietSeeks = 20

	seekDecay = 0.7 // a second, of the counts of seeks
	// Among more neighbours than this, answers are spread further and fewer seeks are started by each.
	usualNeighbours = 48
	// Among more than crowdNeighbours, a seek that enoughEchoes others have passed on is left to them.
	crowdNeighbours, enoughEchoes = 128, 2
	// With so few neighbours, even a poor link or a doubtful one is worth trying.
	fewNeighbours = 4
	// A seek that has come maxHops is answered but not passed on. One for a detour starts there.
	maxHops = lowBits
	// answerFor is how long after a seek its answer is still wanted.
	answerFor = 5 * time.Second
	tick      = 20 * time.Millisecond
)

// seek asks who can supply a target.
type seek struct {
	hops  int            // that it has come
	reads transfer.Grade // that the target would save
}

// quiet reports whether the air is free for reads that may be hopeless. Where many miss, it only
// seems so: their seeks would fill it, and hold up the first transfers when another group comes by.
func (f *Fetcher) quiet(now time.Duration) bool {
	return f.idle(now) && f.hurriedHeard < quietSeeks
}

// seek asks the neighbours on this device's own behalf.
func (f *Fetcher) seek(now time.Duration, tr *trail, reads float32, hurried bool) {
	tr.seek, tr.hurried, tr.seekDue, tr.seekRepeats = seek{reads: transfer.Scale(reads)}, hurried, now, repeats{}
	if !hurried {
		tr.seekDue += wire.Between(f.Rand, gatherFor, 3*gatherFor)
	}
	tr.soughtAt, tr.passedAt = now, now
	tr.fruitless++
	f.memory(tr.index).soughtAt = seconds(now)
	f.schedule(tr)
}

func (f *Fetcher) hearSeek(now time.Duration, from item.DeviceID, r *wire.Reader) {
	t, flags, known := f.readTarget(r)
	s, hurried := seek{int(flags & lowBits), transfer.Grade(r.Byte())}, flags&hurry != 0
	if !r.OK() || !known || f.Store.Entry(t.index).Deleted {
		return
	}
	tr := f.trail(now, t)
	if s.hops == maxHops { // it goes no further, so even an old way is better than none
		if f.knowsHolder(now, tr, sourceLife) {
			tr.asked(now, from, hurried)
			f.answer(now, tr)
		}
		return
	}
	cost, covered, member := f.linkCost(from), f.Links.Covered(from), f.Member(from)
	if s.hops == 0 && hurried {
		f.hurriedHeard++
	}
	if s.hops == 0 && (member || cost < 2*hopCost) {
		f.shareSeek(now, tr, hurried)
	}
	tr.uncovered = tr.uncovered.Without(covered)
	if s.hops > 0 && s.hops >= tr.seek.hops && f.crowded() {
		if tr.echoes++; tr.echoes >= enoughEchoes {
			tr.uncovered = link.Mask{}
		}
	}
	if s.hops >= tr.seek.hops && member {
		tr.weak = false
	}
	if s.hops > tr.seek.hops {
		tr.seekTaken()
	}
	if tr.via == from && (s.hops == 0 || tr.beyond == 0) {
		tr.via = 0 // a relay that only passes a seek on may still have its way
	}
	if t.base != 0 && cost >= tossCost && !f.crowded() {
		f.toss(now, t, from, s.reads.Amount())
	}
	if cost >= noRoute {
		return
	}
	fresh := now > tr.passedAt+f.passPause(now, tr, s, hurried)
	if fresh && t.base == 0 && !f.holds(t) && f.cost(now, tr) >= noRoute {
		f.lookUp(now, t.index, from)
	}
	if f.knowsHolder(now, tr, hearsayLife) {
		tr.asked(now, from, hurried)
		f.answer(now, tr)
	} else if fresh {
		tr.asked(now, from, hurried)
		tr.weak = f.frontier > 0 && (s.hops == 0 || !member) && cost < 2*hopCost
		f.passOn(now, tr, s, covered, hurried)
	}
}

func (tr *trail) asked(now time.Duration, by item.DeviceID, hurried bool) {
	tr.asker, tr.askedAt, tr.hurried = by, now, hurried
}

// shareSeek lets a close neighbour's own seek stand for this device's, which would hear the same answers.
func (f *Fetcher) shareSeek(now time.Duration, tr *trail, hurried bool) {
	if now > tr.soughtAt+3*gatherFor {
		tr.fruitless++
	}
	tr.soughtAt, f.memory(tr.index).soughtAt = now, seconds(now)
	if tr.seek.hops == 0 && (hurried || !tr.hurried) {
		tr.seekDue = wire.Never
	}
}

// passPause is how long after one seek another is taken up. One that has come further than the last may be that one, come round again.
func (f *Fetcher) passPause(now time.Duration, tr *trail, s seek, hurried bool) time.Duration {
	switch {
	case !hurried || tr.fruitless >= 2 && !f.quiet(now):
		return passAgain * time.Duration(1+min(tr.fruitless/2, 3))
	case s.hops > tr.seek.hops:
		return passAgain
	}
	return hurriedRetry * 3 / 4
}

// passOn schedules a neighbour's seek to be repeated, if that would reach anybody new and is worth the air.
func (f *Fetcher) passOn(now time.Duration, tr *trail, s seek, covered link.Mask, hurried bool) {
	tr.seek, tr.uncovered = seek{s.hops + 1, s.reads}, f.Links.Good().Without(covered)
	tr.seekRepeats = f.repeatsFor(now, hurried && !tr.uncovered.Empty())
	// Neighbours' lists can be wrong. Where the air is free, a read that has to ask again, or has few to ask, does not rely on them.
	neighbours, repeated := len(f.Links.Neighbours()), hurried && now < tr.passedAt+answerFor
	if f.quiet(now) && neighbours > 1 && (repeated || neighbours <= fewNeighbours) {
		tr.uncovered = f.Links.Good()
	}
	tr.passedAt, tr.echoes = now, 0
	if !f.worthPassing(now, tr) {
		tr.seekDue = wire.Never
		return
	}
	// Holders answer first, and then whoever would reach the most passes it on.
	spread := time.Duration(max(12-tr.uncovered.Count(), 2))
	if tr.uncovered.Empty() {
		tr.seekDue, tr.hurried = now+gatherFor+time.Duration(float64(4*gatherFor)*(1-f.frontier))+wire.Between(f.Rand, 0, gatherFor/2), false
	} else if hurried {
		if f.passDrawnAt != now {
			f.passDelay, f.passDrawnAt = wire.Between(f.Rand, 0, f.patience()), now
		}
		tr.seekDue = now + f.patience()*(2+spread/2)/3 + f.passDelay
	} else {
		tr.seekDue = now + gatherFor + wire.Between(f.Rand, 0, spread*gatherFor/8)
	}
	f.schedule(tr)
}

// patience is the time in which a hurried answer may come: the more neighbours, the more they must spread out.
func (f *Fetcher) patience() time.Duration {
	return tick * time.Duration(min(len(f.Links.Neighbours())/3, 4))
}

func (f *Fetcher) worthPassing(now time.Duration, tr *trail) bool {
	if tr.uncovered.Empty() && !tr.weak {
		return false
	}
	reads := tr.seek.reads.Amount() / float32(1+tr.seek.hops)
	if tr.uncovered.Empty() {
		reads *= float32(f.frontier)
	}
	grade := transfer.GradeOf(reads, tr.bytes)
	const lowest, span = 60, 45 // a far map for one read; the item that a crew reads most
	busy := f.forwarded / forwardedCap
	return f.affordable(now, grade, passMargin) && (busy < 0.1 || float32(grade) >= lowest+span*busy)
}

func (f *Fetcher) mayPass(now time.Duration, tr *trail) bool {
	return (tr.seek.hops == 0 || f.worthPassing(now, tr)) && !f.holds(tr.target)
}

func (f *Fetcher) sendSeek(now time.Duration, tr *trail) {
	if tr.seekDue = wire.Never; !f.mayPass(now, tr) {
		return
	}
	if tr.hurried {
		tr.seekDue = f.repeatAt(now, &tr.seekRepeats)
	}
	f.writeSeek(tr, tr.seek, tr.hurried)
	if tr.seek.hops > 0 {
		f.forwarded++
		f.Count("seeks_passed", 1)
	} else if tr.hurried {
		f.Count("seeks_hurried", 1)
	} else {
		f.Count("seeks_ahead", 1)
	}
}

func (f *Fetcher) writeSeek(tr *trail, s seek, hurried bool) {
	flags := byte(s.hops)
	if hurried {
		flags |= hurry
	}
	f.writeTarget(&f.seeks.Writer, tr.target, flags)
	f.seeks.Byte(byte(s.reads))
	f.seeks.End(f.Out)
}

// survey finds whether this device is at the edge of its group, with only poor links to another.
func (f *Fetcher) survey() {
	f.frontier = 0
	for _, l := range f.Links.Neighbours() {
		if !l.Good() && l.Quality() >= worstLink && !f.Member(l.ID) {
			f.frontier = max(f.frontier, l.Quality())
		} else if l.Good() && !f.Member(l.ID) {
			f.frontier = 0
			return
		}
	}
}
