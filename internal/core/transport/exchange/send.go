package exchange

import (
	"slices"
	"time"

	"example.com/cairn/internal/core/transport/air"
	"example.com/cairn/internal/core/transport/transfer"
	"example.com/cairn/internal/model/prefetch"
	"example.com/cairn/internal/model/wire"
	"example.com/cairn/internal/storage/store"
)

// sending is what this device could send, and is sending.
type sending struct {
	offers  []*entry // wanted, and here
	stale   []*entry // whose plans must be worked out again
	best    *entry   // of those, when they were last compared
	chosen  bool     // best is up to date
	checked time.Duration
	job     *job
	airedAt time.Duration
}

// While copies have only their floor, a piece too few costs half a minute. So they allow for the loss of such a link besides.
const floorLink = 0.7

// job is a plan that has been begun.
type job struct {
	plan
	entry  *entry
	stream *transfer.Stream
	sent   int
	last   transfer.Airing
	sentAt time.Duration
}

// headStart is how much a job's grade has risen because less of it remains.
func (j *job) headStart() air.Grade {
	return min(air.Scale(float32(j.pieces))-air.Scale(float32(min(max(j.stream.Left, 1), j.pieces))), 2*air.Octave)
}

// current is the grade of what remains of a job.
func (j *job) current() air.Grade {
	if j.grade >= air.Urgent || j.grade < air.Idle {
		return j.grade
	}
	return min(j.grade+j.headStart(), air.Urgent-1)
}

// offer has an entry's plan worked out again, and reports whether this device holds the item.
func (x *Exchange) offer(e *entry) (has bool) {
	s, ref := &x.sending, x.ref(e.index)
	has = x.Inventory.Holds(e.index) || x.Transfers.Passing(ref) || x.upToDate(e.index)
	if len(e.wants) > 0 && (has || x.Transfers.HasDeltas(ref)) || e.pool != nil && !has {
		if !e.stale {
			e.stale, s.stale = true, append(s.stale, e)
		}
		if !e.offered {
			e.offered, s.offers = true, append(s.offers, e)
		}
	}
	return has
}

// next returns the offer with the highest grade, other than the one being sent and those that are held back, or nil.
func (x *Exchange) next(now time.Duration) *entry {
	s := &x.sending
	free := func(e *entry) bool {
		return e.grade > 0 && e.onAir == 0 && (s.job == nil || e != s.job.entry) && !x.heldBack(now, e, e.grade)
	}
	isBetter := func(e *entry) bool { return (s.best == nil || e.grade > s.best.grade) && free(e) }
	// Links change and wants lapse, so a choice stands for a period at most.
	s.chosen = s.chosen && now < s.checked+x.Air.Period() && (s.best == nil || !s.best.stale && free(s.best))
	for _, e := range s.stale {
		if e.stale, e.grade = false, x.plan(now, e).grade; isBetter(e) {
			s.best = e
		}
	}
	for s.stale = s.stale[:0]; !s.chosen; {
		s.best = nil
		for _, e := range s.offers {
			prefetch.Value(&e.grade)
		}
		s.offers = slices.DeleteFunc(s.offers, func(e *entry) bool {
			if isBetter(e) {
				s.best = e
			}
			e.offered = e.grade > 0
			return !e.offered
		})
		if s.chosen, s.checked = true, now; s.best != nil {
			was := s.best.grade
			s.best.grade = x.plan(now, s.best).grade
			s.chosen = s.best.grade >= was
		}
	}
	return s.best
}

// Send queues pieces for as long as this device has the turn, and returns when to call it again.
func (x *Exchange) Send(now time.Duration) time.Duration {
	s := &x.sending
	for {
		var next air.Grade
		e := x.next(now)
		if e != nil {
			next = e.grade
		}
		x.reviewJob(now, next)
		grade, ending := next, false
		if s.job != nil {
			grade, ending = s.job.current(), s.job.stream.Left <= air.Handover
		}
		grade = x.keepFloor(now, grade)
		errand, errandGrade, afterErrand := x.nextErrand(now)
		if errand != nil && x.Air.Rank(now, errandGrade) >= x.Air.Rank(now, grade) {
			next, grade, ending = max(grade, afterErrand), errandGrade, errand.left() <= air.Handover
		} else if errand != nil && errand.of.Key != 0 && errandGrade <= air.Precaution {
			errand = nil // a large version that yields is no reason for the price to rise
		} else {
			errand, next = nil, max(next, errandGrade)
		}
		if grade == 0 && now >= max(x.patientUntil, x.crowd.quietUntil) {
			return wire.Never
		} else if grade == 0 || errand == nil && s.job != nil && x.heldBack(now, s.job.entry, grade) {
			return now + x.Air.Period()
		}
		if at := x.pacedAt(now); errand == nil && now < at {
			return at
		}
		rivals := func() int {
			if errand != nil || s.job != nil || e == nil {
				return 0
			}
			return x.source(now, e.index).holders
		}
		room, again := x.Air.Room(now, grade, rivals, ending, x.Out)
		switch {
		case room == 0:
			if s.job != nil && s.job.sent <= 2 && !x.Air.Speaking(now) {
				x.endJob(now) // another began at the same moment, and by its end there may be a better choice
			}
			return again
		case errand != nil:
			x.sendErrand(now, errand, grade, next)
		case s.job == nil:
			x.begin(now, e)
		default:
			x.sendPiece(now, grade, next)
		}
	}
}

// reviewJob gives up the job if nobody wants it any more, or something far worthier waits.
func (x *Exchange) reviewJob(now time.Duration, next air.Grade) {
	j := x.sending.job
	if j == nil || j.sent == 0 && j.sentAt == now { // one that ended before its first piece could be chosen again without end
		return
	}
	wanted := j.pooled || j.stream.Ending() || slices.ContainsFunc(j.entry.wants, func(w want) bool { return w.stands(now) })
	inTheWay := next > 0 && x.heldBack(now, j.entry, j.current()) // of the very read that it pauses for, perhaps
	if !wanted || inTheWay || now > j.sentAt+4*x.Air.Period() || x.Host.Withholds(j.entry.index) || air.Interrupts(next, j.current()) && !j.stream.Ending() {
		x.endJob(now)
	}
}

// reweigh ends the job if what has been heard of its item leaves it much less to gain.
func (x *Exchange) reweigh(now time.Duration, e *entry) {
	if j := x.sending.job; j != nil && j.entry == e && !j.pooled && j.stream.Left > air.Handover {
		if x.weigh(now, e, j.base, j.stream.Bytes()).grade+air.Octave+j.headStart() < j.grade {
			j.stream.Left = 1 // the last piece hands over the turn
		}
	}
}

func (x *Exchange) begin(now time.Duration, e *entry) {
	s := &x.sending
	p := x.plan(now, e)
	var stream *transfer.Stream
	if p.pooled {
		stream = x.share(now, e)
		x.gains = x.gains[:0]
	} else if p.grade > 0 {
		stream = x.Transfers.Open(now, x.ref(e.index), p.base, !p.begun && now > e.airedAt+wantLife && !x.Air.Busy(now))
	}
	if stream != nil && !p.pooled {
		p = x.weigh(now, e, p.base, stream.Bytes()) // the catalog may not know that it packs
	}
	if s.chosen = false; stream == nil || p.grade == 0 {
		e.grade = 0
		return
	}
	if !p.pooled && (p.grade < air.Urgent || p.grade == air.Starved && x.Air.Floor(now)) && x.Air.Price(now) > outbidding {
		p.pieces = piecesFor(p.pieces, floorLink)
	}
	stream.Left, s.job = p.pieces, &job{plan: p, entry: e, stream: stream, sentAt: now}
	x.riding.begin(x.gains, p.pieces)
}

func (x *Exchange) sendPiece(now time.Duration, grade, next air.Grade) {
	j := x.sending.job
	riders := x.riders(now, j)
	x.addAnswer(j.entry.index, j.stream, j.sent == 0)
	j.last = x.Transfers.Send(j.stream, grade, next, j.to, riders)
	x.Air.Sent(now, j.last.Label)
	x.noteChunk(now, j.last)
	x.noteLeg(now, j.entry, j.to)
	j.entry.pool.added(j.last.Index)
	j.sent, j.sentAt, x.sending.airedAt = j.sent+1, now, now
	if x.endRides(now, j.entry.index); j.stream.Left <= 0 {
		x.endJob(now)
	}
}

func (x *Exchange) endJob(now time.Duration) {
	j := x.sending.job
	x.dropJob(j.entry)
	if j.sent > 0 {
		j.entry.airedAt = now
		j.last.From, j.last.Ending = x.Self, j.stream.Left <= 0
		x.served(now, j.entry, j.last, j.sent)
	}
	x.offer(j.entry)
}

// dropJob stops sending an item.
func (x *Exchange) dropJob(e *entry) {
	if s := &x.sending; s.job != nil && s.job.entry == e {
		s.job, s.chosen = nil, false
	}
	x.riding.drop(e.index)
}

// giveWay leaves an item to another holder who is heard sending it. The one that has the turn goes on.
func (x *Exchange) giveWay(now time.Duration, a *airing) {
	j := x.sending.job
	if j == nil || j.entry != a.entry || a.Rider || a.Delta && j.base == 0 {
		return
	}
	if j.stream.Touched(); x.covers(a.Airing, j.to) && (a.Grade > j.current() || a.Grade == j.current() && a.From < x.Self) {
		x.endJob(now)
	}
}

// Accompany puts a body of one piece into the frame that is being filled, out of turn, if the allowance has room.
func (x *Exchange) Accompany(now time.Duration, i store.Index) {
	if x.Plain || x.Air.Allowance(now) <= 0 {
		return
	}
	if stream := x.Transfers.Open(now, x.ref(i), 0, true); stream != nil && stream.Bytes() <= transfer.PieceBytes {
		stream.Left = 1
		x.Air.Spend(stream.Bytes())
		x.Transfers.Send(stream, 0, 0, 0, nil)
	}
}
