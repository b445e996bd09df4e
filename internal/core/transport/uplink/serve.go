package uplink

import (
	"cmp"
	"hash/crc32"
	"math"
	"slices"
	"time"

	"example.com/cairn/internal/core/transport/transfer"
	"example.com/cairn/internal/model/item"
	"example.com/cairn/internal/model/wire"
	"example.com/cairn/internal/storage/store"
)

const (
	// maxRequests is more than a far end lets stand.
	maxRequests = 2 * maxAsks * int(Written+1)
	// longestWait bounds how long a far end's want stands.
	longestWait = 10 * time.Minute
	// leastPiece is the room that is worth a piece's header.
	leastPiece = 100
	// pulledFor is how long after a version was sent its receiver may still be storing it.
	pulledFor = 2 * maxRoundTrip
	// maxSentReads keeps a want that has crossed a link below the worth of a write's.
	maxSentReads = 100_000
)

func (u *Uplinks) hearWant(l *link, sentAt time.Duration, r *wire.Reader) {
	q := &request{claim: claim{Ref: readRef(r), class: Class(r.Uint(uint64(Written))), reads: math.Float32frombits(uint32(r.Fixed(2)) << 16)}}
	q.until, q.deadline = sentAt+min(r.Age(timeUnit), longestWait), sentAt+min(r.Age(timeUnit), longestWait)
	u.readChunk(r, q)
	if q.base = transfer.Base(r.Fixed(2)); r.More() {
		q.sum, q.offset = uint32(r.Fixed(4)), int(r.Uint(transfer.MaxEncodedBytes))
	}
	if !(q.reads >= 0) {
		r.Fail()
	}
	// A want that has crossed the last piece is met by it, or is taken back and made anew.
	crossed := q.class == Written && slices.ContainsFunc(l.flying, func(f flight) bool { return slices.Contains(f.pushed, q.Ref) })
	if r.OK() && !crossed {
		u.admit(l, q)
	}
}

// Push sends a short write right behind its offer. That spares one of three round trips, which behind a slow link's backlog take all of its wait.
// It does not while other writes' letters wait, since the body might pass its offer.
func (u *Uplinks) Push(now time.Duration, ref transfer.Ref, to item.DeviceID) {
	l := u.to(to)
	if bytes := u.bytesHere(ref); l != nil && bytes > 0 && bytes <= wire.MaxMessageBytes && l.mail.awaited() == 1 {
		u.now = now
		u.admit(l, &request{claim: claim{Ref: ref, class: Written, until: now + askLife, deadline: now + askLife}, pushed: true})
	}
}

// bytesHere is 0 for a version that is not.
func (u *Uplinks) bytesHere(ref transfer.Ref) int {
	if i, known := u.Store.Find(ref.Key); known {
		b, _ := u.Store.Body(i, ref.Version)
		return b.Bytes
	}
	return 0
}

func (u *Uplinks) admit(l *link, q *request) {
	rs := &l.requests
	if old := rs.of[q.Key]; old != nil && old.Ref == q.Ref && old.data != nil {
		old.claim = q.claim
		return
	} else if old != nil {
		u.removeRequest(l, old.Ref)
	}
	if i, known := u.Store.Find(q.Key); known {
		q.perByte, q.whole = u.perByte(i, q.reads), int(u.bytesOf(i))
	}
	if q.ofMate = item.IsBase(l.Peer.Device) && item.IsBase(u.Identity.Device); q.class == Written {
		q.bytes = u.bytesHere(q.Ref)
	}
	if q.yield(); len(rs.of) < maxRequests {
		u.addRequest(l, q)
		u.asking.requests = append(u.asking.requests, q)
		u.Stir()
	}
}

// reviewRequests forgets those that are over, and takes up those whose version is here, since a doubt of it may have ended.
func (u *Uplinks) reviewRequests(l *link) {
	rs := &l.requests
	rs.sent = slices.DeleteFunc(rs.sent, func(s sending) bool { return u.now > s.at+pulledFor })
	for q := range rs.all {
		u.reviewRequest(q)
	}
	rs.tidy()
}

// reviewRequest also has the radio seek what is not here. It returns the item if it does so now.
func (u *Uplinks) reviewRequest(q *request) (i store.Index, seeks bool) {
	i, known := u.Store.Find(q.Key)
	switch {
	case q.data == nil && !q.stands(u.now), known && u.Store.Entry(i).Version > q.Version:
		u.removeRequest(q.on, q.Ref)
	case q.data != nil || !known || u.refOf(i) != q.Ref || !u.lacks(i) || u.Transfers.Has(q.Ref):
		q.takeUp()
	case !q.seeking, q.arrived && u.now < q.deadline && u.hasTurn(q.on, q):
		q.seeking, q.arrived, q.again, seeks = true, false, q.seeking, true
		u.Host.Fetch(i, q.deadline)
		fallthrough
	default:
		if u.Transfers.HasDeltas(q.Ref) {
			q.takeUp()
		}
	}
	return i, seeks
}

// hasTurn reports whether a version that was evicted would now be sent at once. Any sooner, it would only evict the next.
func (u *Uplinks) hasTurn(l *link, q *request) bool {
	return !slices.ContainsFunc(l.requests.list, func(other *request) bool {
		return other != q && !other.over && u.now < other.deadline && (other.again && !other.arrived || u.canSend(other))
	})
}

// Arrived follows a version by any way. It may be evicted before its turn on a link, and must then be sought again.
func (u *Uplinks) Arrived(key item.Key) {
	u.noteAtHand(key)
	for _, q := range u.requested[key] {
		q.arrived = true
		q.takeUp()
	}
	for _, l := range u.open {
		// A read's want that was left standing would make the far end take its own reads for echoes of it.
		if a := l.asks.of[key]; a != nil && a.rank(u.now) == Awaited && u.needless(a.Ref) {
			a.met = true
		}
	}
}

// Worth returns the reads that far ends would save if this device had an item.
func (u *Uplinks) Worth(i store.Index) (reads float32) {
	if len(u.requested) == 0 {
		return 0
	}
	for _, q := range u.requested[u.Store.Entry(i).Key] {
		if q.stands(u.now) {
			reads = max(reads, min(q.reads, maxSentReads)/2)
		}
	}
	return reads
}

// Requested reports whether a far end asks for an item.
func (u *Uplinks) Requested(i store.Index) bool { return len(u.requested[u.Store.Entry(i).Key]) > 0 }

// Awaits reports whether a read beyond a link waits for an item.
func (u *Uplinks) Awaits(i store.Index) bool {
	return slices.ContainsFunc(u.requested[u.Store.Entry(i).Key], func(q *request) bool { return u.now < q.deadline })
}

// Pulled reports whether a far end that is to keep an item has asked for it.
func (u *Uplinks) Pulled(key item.Key) bool {
	_, inChunks := u.Lacking(key)
	return inChunks || slices.ContainsFunc(u.open, func(l *link) bool {
		q := l.requests.of[key]
		return q != nil && q.class == Written || slices.ContainsFunc(l.requests.sent, func(s sending) bool { return s.key == key })
	})
}

// serve fills a packet with the best of what can be sent, of at least some class.
func (u *Uplinks) serve(l *link, d *draft, least Class) {
	t := &l.requests.turns
	if l.requests.yields && l.inFlight > minWindow {
		least = max(least, Wanted)
	}
	for d.room() >= leastPiece {
		var best *request
		l.requests.ready = slices.DeleteFunc(l.requests.ready, func(q *request) bool {
			switch {
			case q.over || t.order(u.now, q) < least || best != nil && !t.before(u.now, q, best):
			case u.canSend(q):
				best = q
			default:
				q.aside = q.class != Written // which its owner may be about to stage
			}
			return q.over || q.aside
		})
		if best == nil {
			*t, l.requests.pressing = turns{freeAt: u.now}, l.requests.pressing && least > Wanted
			return
		}
		u.sendPiece(l, d, best)
	}
}

// before finishes what has begun, unless a higher class comes, a note that is being saved, or a shorter read.
func (t *turns) before(now time.Duration, q, other *request) bool {
	switch {
	case t.order(now, q) != t.order(now, other):
		return t.order(now, q) > t.order(now, other)
	case q.isChunk != other.isChunk && t.order(now, q) == Awaited:
		return q.isChunk
	case (q.class == Written) != (other.class == Written):
		return q.class == Written
	case q.isNote() != other.isNote():
		return q.isNote()
	case q.isNote() && q.isWrite(now) != other.isWrite(now):
		return q.isWrite(now)
	case q.rank(now) == Awaited && !q.isChunk && q.left() != other.left(): // so that most reads meet their deadlines
		return q.left() < other.left()
	case (q.data == nil) != (other.data == nil):
		return q.data != nil
	case (q.class > AtRisk || other.class > AtRisk) && q.perByte != other.perByte:
		return q.perByte > other.perByte
	}
	return q.number < other.number
}

func (q *request) left() int { return cmp.Or(len(q.data), q.whole) - q.offset }

func (q *request) isNote() bool {
	return q.bytes > 0 && q.bytes <= item.MaxUrgentBytes+item.MaxHeadBytes
}

// Pace returns about how many bytes a second go to a far end, or 0 if no limit has shown, and how many of writes and repairs wait for that.
func (u *Uplinks) Pace(id item.DeviceID) (perSecond, waiting int) {
	l := u.to(id)
	lacking := map[item.Key]int{} // of large versions, whose chunks are asked for a few at a time
	for q := range l.requests.all {
		if q.of.key != 0 {
			lacking[q.of.key] = q.of.lacking
		} else {
			waiting += max(q.bytes-q.offset, 0)
		}
	}
	for _, bytes := range lacking {
		waiting += bytes
	}
	return l.bytesPerSecond(), waiting
}

// canSend holds back a version in doubt, unless it is a write or a last copy on its way to a backup.
func (u *Uplinks) canSend(q *request) bool {
	u.Count("link_requests_tried", 1)
	i, known := u.Store.Find(q.Key)
	if known && u.Store.Entry(i).Version > q.Version {
		return false
	} else if (known && q.class != Written && u.Host.Withholds(i) || u.Host.WithholdsBackup(q.Ref, q.of.key)) && !u.mendsMate(q) {
		return false
	}
	return q.data != nil || q.stands(u.now) && (u.Transfers.Has(q.Ref) || u.Transfers.DeltaBytes(q.Ref, q.base) > 0)
}

func (u *Uplinks) sendPiece(l *link, d *draft, q *request) {
	rs := &l.requests
	if q.data == nil {
		if q.data = u.Transfers.Encode(u.now, q.Ref, q.base); q.data == nil { // it has turned out to be damaged
			if q.seeking = false; q.class == Written { // any other is sought, as if it had never been here
				u.removeRequest(l, q.Ref)
			} else {
				q.aside, rs.ready = true, without(rs.ready, q)
			}
			return
		}
		if sum := crc32.ChecksumIEEE(q.data); sum != q.sum || q.offset >= len(q.data) {
			q.sum, q.offset = sum, 0
		}
	}
	w := u.piece[:0]
	writeRef(&w, q.Ref)
	w.Fixed(uint64(q.sum), 4)
	w.Uint(uint64(len(q.data)))
	w.Uint(uint64(q.offset))
	piece := q.data[q.offset:min(q.offset+d.room()-len(w), len(q.data))]
	u.piece = append(w, piece...)
	d.add(kindPiece, u.piece)
	u.Count("link_body_bytes", len(piece))
	rs.turns.sent(u.now, q, len(piece))
	rs.pressing = q.class >= Wanted
	if q.offset += len(piece); q.offset == len(q.data) {
		if u.removeRequest(l, q.Ref); q.class == Written {
			rs.sent = append(rs.sent, sending{cmp.Or(q.of.key, q.Key), u.now})
		}
		if q.pushed {
			d.pushed = append(d.pushed, q.Ref)
		}
	}
}
