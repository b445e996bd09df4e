package transfer

import (
	"slices"
	"time"

	"example.com/cairn/internal/item"
	"example.com/cairn/internal/store"
	"example.com/cairn/internal/wire"
)

const (
	// spareRound is added to the pieces that an asker is expected to need, before rounding down.
	spareRound = 0.3
	// finishBoost is the most that being nearly done multiplies a transfer's grade by.
	finishBoost = 2

	// RequestLife is how long a request stands unless it is repeated.
	RequestLife = 8 * time.Second

	maxJobs   = 48
	maxAskers = 8
	// deferFor leaves a version to another holder who is heard sending it.
	deferFor = 300 * time.Millisecond
)

// Purpose is what a version is asked for. It decides the transfer's class.
type Purpose uint8

const (
	ForReads    Purpose = iota
	ForBackup           // it has lost a holder, or moves to a better one
	ForWrite            // it is on its way to the device that will make it saved
	BeforeWrite         // a write that replaces it waits for it, until the deadline
)

// ToKeep reports whether the asker is to become the version's second holder.
func (p Purpose) ToKeep() bool { return p == ForBackup || p == ForWrite }

// Request is one neighbour's wish for a version.
type Request struct {
	Ref
	From     item.DeviceID
	Purpose  Purpose
	Base     Base
	Pieces   Pieces
	Quality  float64       // of the link, as the asker has measured it
	Reads    float32       // future reads that it would save, per hop still to go
	Waiting  float32       // the same for reads that are waiting now,
	Deadline time.Duration // until then
}

type asker struct {
	Request
	expires time.Duration
	left    int // pieces to send, once the job has its blob
}

// job is the sending of one encoding of one version.
type job struct {
	Ref
	base     Base // what the asker holds; 0 if the version goes whole
	askers   []asker
	bytes    int          // 0 while this device has nothing to send yet
	supplied bool         // something has arrived that may change that
	sealed   *item.Sealed // kept in case it has only passed through
	blob     blob
	next     int
	sentAt   time.Duration
	single   bool          // this device is the only holder that it knows of
	need     time.Duration // see Host.Precaution
	owner    item.DeviceID // of the item, or 0 if that is not known
	waits    time.Duration // until then another holder is sending it
	expires  time.Duration
}

// Ask queues a request. If this device cannot send the version yet, the request waits for it, and Ask returns false.
func (t *Transfers) Ask(now time.Duration, r Request) (ready bool) {
	s := &t.sending
	bytes, base := t.Offer(r.Ref, r.Base), r.Base
	if bytes > 0 && t.deltas.size(r.Ref, base) == 0 {
		base = 0
	}
	at := slices.IndexFunc(s.jobs, func(j *job) bool { return j.Ref == r.Ref && j.base == base })
	if at < 0 && bytes == 0 { // the whole version may have passed through, in place of deltas
		at = slices.IndexFunc(s.jobs, func(j *job) bool { return j.Ref == r.Ref && j.base == 0 && j.bytes > 0 })
	}
	if at < 0 {
		if s.prune(now); len(s.jobs) >= maxJobs {
			s.jobs = slices.DeleteFunc(s.jobs, func(j *job) bool { return len(j.askers) == 0 }) // they are done
		}
		i, version := t.known(r.Key)
		if (len(s.jobs) >= maxJobs || version != 0 && t.Doubts != nil && t.Doubts(i)) && !r.Purpose.ToKeep() {
			t.Count("requests_refused", 1)
			return true
		}
		at, s.jobs = len(s.jobs), append(s.jobs, &job{Ref: r.Ref, base: base, sentAt: wire.LongAgo})
	}
	j := s.jobs[at]
	if i, version := t.known(r.Key); version != 0 {
		j.owner = t.Store.Entry(i).OwnerID
	}
	j.single, j.need = t.single(r.Key), t.Host.Precaution(r.Key)
	if j.bytes == 0 {
		j.bytes = bytes
	}
	a := asker{Request: r, expires: max(now+RequestLife, r.Deadline)} // over many hops, a version can take longer to get here
	if r.Reads == 0 {
		a.expires = r.Deadline
	}
	if j.blob.data != nil {
		j.plan(&a)
	}
	j.askers = slices.DeleteFunc(j.askers, func(old asker) bool { return old.From == r.From })
	j.askers = append(j.askers[max(len(j.askers)+1-maxAskers, 0):], a)
	j.expires, s.due = max(j.expires, a.expires), now
	return j.bytes > 0
}

func (t *Transfers) single(key item.Key) bool {
	i, version := t.known(key)
	if version == 0 {
		return false
	}
	held, _ := t.Store.Held(i)
	return held.Role == store.Pinned && held.Partner == 0
}

// AskedToKeep reports whether a request for an item waits, from a device that is to become its holder.
func (t *Transfers) AskedToKeep(now time.Duration, key item.Key) bool {
	return slices.ContainsFunc(t.sending.jobs, func(j *job) bool {
		return j.Key == key && slices.ContainsFunc(j.askers, func(a asker) bool { return a.Purpose.ToKeep() && now <= a.expires })
	})
}

// Cancel withdraws a neighbour's request, and reports whether others still wait for the item here.
func (t *Transfers) Cancel(key item.Key, from item.DeviceID) (others bool) {
	for _, j := range t.sending.jobs {
		if j.Key == key {
			j.askers = slices.DeleteFunc(j.askers, func(a asker) bool { return a.From == from })
			others = others || len(j.askers) > 0
		}
	}
	return others
}

// supply readies the jobs that waited for a version: s, or deltas if s is nil.
func (s *sending) supply(now time.Duration, ref Ref, sealed *item.Sealed) {
	for _, j := range s.jobs {
		if j.Ref == ref && j.bytes == 0 {
			j.supplied, s.due = true, now
			if j.waits = now; sealed != nil {
				j.sealed = sealed
			}
		}
	}
}

// overheard leaves a version to another holder who is sending it. Of two who have begun together, the lower ID goes on.
func (s *sending) overheard(now time.Duration, self item.DeviceID, h pieceHeader) {
	for _, j := range s.jobs {
		if j.Ref != h.Ref || j.bytes == 0 || h.encoding == deltaChain && j.base == 0 {
			continue
		}
		if j.next = max(j.next, (h.index+1)%maxPieces); now > j.sentAt+burstGap || h.from < self {
			j.waits = now + deferFor + time.Duration(s.luck*float64(deferFor/2))
		}
	}
}

func (s *sending) prune(now time.Duration) {
	s.jobs = slices.DeleteFunc(s.jobs, func(j *job) bool { return now > j.expires })
}

// plan works out how many pieces an asker needs.
func (j *job) plan(a *asker) {
	if a.Pieces.tag != j.blob.tag {
		a.Pieces = Pieces{tag: j.blob.tag}
	}
	j.next = max(j.next, a.Pieces.end()%maxPieces)
	need, quality := float64(max(j.blob.count()-a.Pieces.count(), 1)), min(max(a.Quality, 0.3), 0.98)
	if a.Purpose.ToKeep() {
		quality = 0.98 // little air is spent on loss that may not happen: the asker will say what it lacks
	}
	if a.left = int(need/quality + spareRound); a.Purpose == ForBackup && need > lastPieces {
		a.left++ // it mostly saves asking again, and lets more listeners finish
	}
}

// grade returns the job's claim on the air, how many pieces remain, and for whom.
func (j *job) grade(now, pieceTime, slack time.Duration) (best Grade, pieces int, to item.DeviceID) {
	for i := range j.askers {
		a := &j.askers[i]
		left := a.left
		if j.blob.data == nil {
			left = max(j.bytes/PieceBytes+1-a.Pieces.count(), 1)
		}
		if now > a.expires {
			continue
		}
		reads := a.Reads
		if now+time.Duration(left)*pieceTime < a.Deadline {
			reads += a.Waiting
		}
		grade := min(GradeOf(reads, min(max(left*PieceBytes, j.bytes/finishBoost), j.bytes)), repairGrade-1)
		switch holdsUp := a.Purpose == BeforeWrite && now < a.Deadline; {
		case a.Purpose == ForWrite && j.single: // the write stands in for the repair of what it replaces
			grade = max(writeGradeOf(left), repairGradeOf(slack))
		case holdsUp && j.single: // it goes back to its owner, which is a repair too
			grade = max(writeGradeOf(left), repairGradeOf(slack)+1)
		case a.Purpose == ForWrite, holdsUp:
			grade = writeGradeOf(left)
		case a.Purpose == ForBackup && j.single:
			grade = repairGradeOf(slack)
		case a.Purpose == ForBackup && j.need > 0:
			grade = precautionGradeOf(j.need)
		case a.Purpose == ForBackup:
			grade = moveGrade
		case a.From == j.owner: // it lost the item with its disk, and the repair may have gone to a spare
			grade = bestPrecaution
		}
		if grade > 0 {
			pieces = max(pieces, left)
		}
		if grade > best {
			best, to = grade, a.From
		}
	}
	return best, pieces, to
}
