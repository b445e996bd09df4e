package transfer

import (
	"slices"
	"time"

	"example.com/cairn/internal/erasure"
	"example.com/cairn/internal/item"
	"example.com/cairn/internal/wire"
)

const (
	maxWindow = 5
	// repairWindow is longer, so that the air never waits for a repair.
	repairWindow = 8
	// lastPieces is how early a sender says that it is nearly done, so that the next can start without a gap.
	lastPieces = 8

	// keepSentFor keeps a relayed version that was not stored, for those who missed a few pieces.
	keepSentFor = 2 * time.Second
	// burstGap is the pause after which a sender starts again with one frame.
	burstGap = 150 * time.Millisecond
)

type sending struct {
	jobs    []*job
	due     time.Duration
	sentAt  time.Duration
	grade   Grade // of the latest piece
	window  int   // frames to keep in the radio; 0 between bursts
	luck    float64
	scratch wire.Writer
}

// choice is the job that goes next.
type choice struct {
	job       *job
	grade     Grade
	pieces    int
	to        item.DeviceID
	following Grade // the best of the other jobs
}

func (t *Transfers) choose(now time.Duration) (c choice, due time.Duration) {
	due = wire.Never
	for _, j := range t.sending.jobs {
		if j.supplied {
			if j.supplied, j.bytes = false, t.deltas.size(j.Ref, j.base); j.bytes == 0 && j.sealed != nil {
				j.bytes, j.base = len(j.sealed.Bytes), 0
			}
		}
		if j.bytes == 0 || len(j.askers) == 0 {
			continue
		}
		grade, pieces, to := j.grade(now, t.PieceTime, t.Host.RepairSlack())
		switch {
		case grade == 0:
		case now < j.waits && grade < writeGrade:
			due = min(due, j.waits)
		case c.job != nil && t.Plain && (grade < writeGrade || c.grade >= writeGrade): // first come, first served
		case grade > c.grade || grade == c.grade && pieces < c.pieces:
			c = choice{j, grade, pieces, to, c.grade}
		default:
			c.following = max(c.following, grade)
		}
	}
	return c, due
}

// encode gives the job its blob, or ends it if the version has gone.
func (t *Transfers) encode(j *job) {
	if t.deltas.size(j.Ref, j.base) > 0 {
		c := t.deltas.find(j.Ref)
		j.blob = newBlob(j.Ref, deltaChain, c.encode(c.from(j.base)))
	} else if j.sealed != nil {
		j.blob = t.wholeBlob(j.sealed)
	} else if s := t.load(j.Ref); s != nil {
		j.blob = t.wholeBlob(s)
	} else {
		j.askers, j.bytes = nil, 0
		return
	}
	j.bytes = j.blob.bytes
	for i := range j.askers {
		j.plan(&j.askers[i])
	}
}

// send tops up the radio's queue. A burst starts with one frame, so that two
// senders who start together find out cheaply, and grows to what keeps the air full.
func (t *Transfers) send(now time.Duration, queued, left int) {
	s := &t.sending
	if now < s.due && (left == 0 || len(s.jobs) == 0) {
		return
	}
	s.prune(now)
	sending := s.window > 0 && (queued > 0 || left > 0 || now < s.sentAt+burstGap)
	if !sending {
		s.window = 0
	} else if left > 0 {
		s.window = min(3*left, maxWindow)
		if s.grade.ofRepair() {
			s.window = min(4*left, repairWindow)
		}
	}
	for {
		c, due := t.choose(now)
		if s.due = due; c.job == nil {
			return
		}
		if free := t.air.freeAt(now, t.self, c.grade, sending, s.luck); free > now && (!t.Plain || c.grade >= writeGrade) {
			s.due, s.window = min(due, free), 0
			return
		}
		if queued >= max(s.window, 1) {
			return // the radio brings the next step
		}
		if c.job.blob.data == nil {
			t.encode(c.job)
			continue
		}
		if s.window == 0 {
			if s.window, s.luck = 1, t.Rand.Float64(); c.grade.ofRepair() {
				s.window = repairWindow / 2
			}
			t.Count("bursts", 1)
		}
		if t.sendPiece(now, c) {
			queued++
		}
	}
}

// sendPiece sends the next piece that an asker lacks, and reports whether it filled a frame.
func (t *Transfers) sendPiece(now time.Duration, c choice) (full bool) {
	s, j := &t.sending, c.job
	lacks := func(a asker) bool { return !a.Pieces.has(j.next) }
	for tries := 0; tries < maxPieces && !slices.ContainsFunc(j.askers, lacks); tries++ {
		j.next = (j.next + 1) % maxPieces
	}
	h := pieceHeader{shape: j.blob.shape, to: c.to, index: j.next, last: c.pieces <= 2, grade: c.grade, carries: c.grade}
	if c.pieces <= lastPieces {
		h.carries = c.following
	}
	s.scratch = s.scratch[:0]
	if riders := t.riders(now, c); len(riders) > 0 {
		t.writeSum(now, &s.scratch, h, j.blob, riders)
		t.Out.Add(wire.Sum, s.scratch)
		t.Count("sent_riding_pieces", len(riders))
	} else {
		h.write(&s.scratch)
		s.scratch = erasure.Piece(s.scratch, j.blob.data, PieceBytes, j.next)
		t.Out.Add(wire.Piece, s.scratch)
	}
	t.riding.heard(now, j.Key)
	t.air.carried(now, c.grade)
	if j.blob.encoding == deltaChain {
		t.Count("sent_delta_bytes", len(s.scratch))
	} else {
		t.Count("sent_whole_bytes", len(s.scratch))
	}
	s.grade = c.grade
	s.sentAt, j.sentAt, j.next = now, now, (j.next+1)%maxPieces
	for i := range j.askers {
		j.askers[i].left--
	}
	if j.askers = slices.DeleteFunc(j.askers, func(a asker) bool { return a.left <= 0 }); len(j.askers) > 0 {
		t.Out.Flush() // a short piece's spares would be lost with it in one frame
		return true
	}
	j.expires = now + keepSentFor
	return len(s.scratch) > PieceBytes/2
}
