package uplink

import (
	"slices"
	"time"

	"example.com/cairn/internal/core/transport/transfer"
	"example.com/cairn/internal/model/item"
)

// A base has thousands of requests that it cannot meet yet, and fills packets hundreds of times a second.
// So a request that cannot be sent is set aside, and is looked at again only when something about its item has changed.

// request is a far end's claim.
type request struct {
	claim
	on      *link
	number  uint64 // in the order of coming
	base    transfer.Base
	perByte float32
	seeking bool
	again   bool // it has been sought a second time
	arrived bool // since it was last sought
	aside   bool // it could not be sent, and is not among those that are ready
	over    bool // it has been removed
	isChunk bool
	pushed  bool // it was made before the far end asked
	ofMate  bool // one base asks another
	whole   int  // bytes, by the catalog
	bytes   int  // of a version that is Written

	// A request that has begun goes on to its end, since the read that waited for it is likely to be tried again.
	data   []byte // nil until then
	sum    uint32 // of the encoding of which the far end has the beginning
	offset int
}

// requests are those on one link.
type requests struct {
	of      map[item.Key]*request
	list    []*request // oldest first. Those that are over stay until the next review
	ready   []*request // in any order. Those that are over stay until the next packet
	written []*request // those that came in that class, which each packet looks for
	added   uint64
	sent    []sending // of what was Written
	turns   turns
	// It has more to send that is no mere fill; and so has some link on the same LAN. See shareLAN.
	pressing, yields bool
}

type sending struct {
	key item.Key
	at  time.Duration
}

// all yields them, the oldest first.
func (rs *requests) all(yield func(*request) bool) {
	for _, q := range rs.list {
		if !q.over && !yield(q) {
			return
		}
	}
}

func (q *request) isOver() bool { return q.over }

// tidy bounds the lists, however fast a far end makes requests and takes them back.
func (rs *requests) tidy() {
	rs.list, rs.ready = slices.DeleteFunc(rs.list, (*request).isOver), slices.DeleteFunc(rs.ready, (*request).isOver)
}

func (u *Uplinks) addRequest(l *link, q *request) {
	rs := &l.requests
	if rs.of == nil {
		rs.of = map[item.Key]*request{}
	} else if len(rs.list) > 2*maxRequests {
		rs.tidy()
	}
	rs.added++
	q.on, q.number = l, rs.added
	if rs.of[q.Key], rs.list, rs.ready = q, append(rs.list, q), append(rs.ready, q); q.class == Written {
		rs.written = append(rs.written, q)
	}
	u.requested[q.Key] = append(u.requested[q.Key], q)
}

func (u *Uplinks) removeRequest(l *link, ref transfer.Ref) {
	rs := &l.requests
	q := rs.of[ref.Key]
	if q == nil || q.Ref != ref {
		return
	}
	delete(rs.of, q.Key)
	if q.over, q.data = true, nil; slices.Contains(rs.written, q) {
		rs.written = without(rs.written, q)
	}
	if others := u.requested[q.Key]; len(others) > 1 {
		u.requested[q.Key] = slices.DeleteFunc(others, (*request).isOver)
	} else {
		delete(u.requested, q.Key)
	}
}

// takeUp has a request that was set aside looked at for the next packet.
func (q *request) takeUp() {
	if rs := &q.on.requests; q.aside {
		q.aside, rs.ready = false, append(rs.ready, q)
	}
}

// Changed says that an item may now be sent, for any reason. Without it, a request waits for the next review.
func (u *Uplinks) Changed(key item.Key) {
	for _, q := range u.requested[key] {
		q.takeUp()
	}
}

// requestOf returns a far end's request, on whichever connection it came, or nil.
func (u *Uplinks) requestOf(farEnd item.DeviceID, key item.Key) (latest *request) {
	for _, l := range u.byFarEnd[farEnd] {
		if q := l.requests.of[key]; q != nil && (latest == nil || q.until > latest.until) {
			latest = q
		}
	}
	return latest
}
