package uplink

import (
	"slices"

	"example.com/cairn/internal/model/item"
	"example.com/cairn/internal/model/wire"
	"example.com/cairn/internal/storage/store"
)

// Two ends that have no backlog for each other compare their catalogs, by ranges of keys. They take turns. One sends a sum
// for each eighth of a range, and the other goes on with those that differ, or lists one that has few items. So the cost
// grows with the differences, and only with the logarithm of the catalog.

// mostListed items take about as much as a range's sums and the list that would follow.
const mostListed = 6

// comparison is one end's part. It outlasts a connection, which may be shorter than it: each hello says how many messages have come.
type comparison struct {
	rows     *ranges // nil unless it is under way
	unsent   []errand
	answered bool   // this turn has something for the far end to act on
	asked    bool   // and so had the far end's
	heard    int    // messages, which the size of both catalogs bounds
	awaited  uint64 // the number of the last notice that goes before its messages; see missed.go
	// The messages of all comparisons so far.
	sent, received uint64
}

func (u *Uplinks) beginComparison(l *link) {
	c := &l.backlog.compare
	c.rows = u.rangesFor(l)
	if u.Count("link_comparisons", 1); l.Dialled {
		if l.takesOffers() && !l.backlog.filling.underWay {
			c.post(kindCensus, c.rows.census(c.rows.anchor()).encode())
		}
		l.describe(span{})
		c.endTurn()
	}
}

func (c *comparison) post(k kind, payload []byte) {
	c.unsent, c.answered = append(c.unsent, errand{kind: k, payload: payload}), true
}

func (c *comparison) endTurn() {
	c.post(kindTurnEnd, nil)
	c.answered, c.asked = false, false
}

func (l *link) describe(s span) {
	c := &l.backlog.compare
	var w wire.Writer
	s.write(&w)
	count := c.rows.tally(s).count
	if count <= mostListed && s.depth > 0 || s.depth == deepest {
		for i := range c.rows.in(s, false) {
			e := c.rows.store.Entry(i)
			w.Fixed(uint64(e.Key), 8)
			w.Version(uint64(e.Version))
		}
		c.post(kindList, w)
		return
	}
	for n := range parts {
		w.Fixed(c.rows.tally(s.part(n)).sum, sumBytes)
	}
	if l.takesOffers() && c.rows.isFar(s) {
		w.Uint(uint64(count))
	}
	c.post(kindSums, w)
}

func (c *comparison) fill(d *draft) {
	for ; len(c.unsent) > 0 && d.room() > 0; c.unsent = c.unsent[1:] {
		d.add(c.unsent[0].kind, c.unsent[0].payload)
		d.said, c.sent = append(d.said, c.unsent[0]), c.sent+1
	}
	if len(c.unsent) == 0 {
		c.unsent = nil
	}
}

// putBack takes the messages of a packet that may not have arrived.
func (c *comparison) putBack(said []errand) {
	c.unsent, c.sent = slices.Insert(c.unsent, 0, said...), c.sent-uint64(len(said))
}

// resume drops those that did arrive, by the far end's count, and reports whether that can be true.
func (c *comparison) resume(arrived uint64) bool {
	if arrived < c.sent || arrived-c.sent > uint64(len(c.unsent)) {
		return false
	}
	c.unsent, c.sent = c.unsent[arrived-c.sent:], arrived
	return true
}

func (u *Uplinks) hearComparison(l *link, k kind, r *wire.Reader) {
	c := &l.backlog.compare
	if c.received++; k == kindAgain {
		u.compareAgain(l)
		return
	}
	if c.heard++; c.rows == nil || c.heard > 2*store.MaxEntries {
		r.Fail()
		return
	}
	c.asked = c.asked || k != kindTurnEnd
	switch k {
	case kindSums:
		u.hearSums(l, readSpan(r), r)
	case kindList:
		u.hearList(l, readSpan(r), r)
	case kindCensus:
		u.hearCensus(l, r)
	case kindLeft:
		if s := readSpan(r); r.OK() {
			u.leave(l, s)
		}
	case kindLacked:
		u.hearLacked(l, r)
	default:
		u.takeTurn(l)
	}
}

func (u *Uplinks) hearSums(l *link, s span, r *wire.Reader) {
	c := &l.backlog.compare
	if s.depth == deepest {
		r.Fail()
		return
	}
	var sums [parts]uint64
	var mine [parts]tally
	count, allDiffer := 0, true
	for n := range sums {
		sums[n], mine[n] = r.Fixed(sumBytes), c.rows.tally(s.part(n))
		count, allDiffer = count+mine[n].count, allDiffer && sums[n] != mine[n].sum
	}
	mostLeft := 0
	if l.takesOffers() && c.rows.isFar(s) {
		mostLeft = worthLeaving(s, count, int(r.Uint(store.MaxEntries)), allDiffer)
	}
	for turn := range parts {
		n := (u.firstPart(l) + turn) % parts
		switch part := s.part(n); {
		case !r.OK() || mine[n].sum == sums[n]:
		case sums[n] == 0:
			for i := range c.rows.in(part, true) {
				u.owe(l, i, false)
			}
		case mine[n].count > 0 && mine[n].count <= mostLeft:
			var w wire.Writer
			part.write(&w)
			c.post(kindLeft, w)
			u.leave(l, part)
		default:
			l.describe(part)
		}
	}
}

// takeTurn answers the far end's turn. One that leaves nothing to answer is the last.
func (u *Uplinks) takeTurn(l *link) {
	c := &l.backlog.compare
	done := !c.asked || !c.answered
	if c.asked {
		c.endTurn()
	}
	if done {
		c.rows, l.backlog.compared = nil, true
	}
}

// hearList notes what the far end lacks of a span, and asks for what it has beyond this catalog.
func (u *Uplinks) hearList(l *link, s span, r *wire.Reader) {
	var lacked wire.Writer
	theirs := map[item.Key]item.Version{}
	for r.More() {
		key, version := item.Key(r.Fixed(8)), item.Version(r.Version())
		var mine item.Version
		if i, known := u.Store.Find(key); known && u.Store.IsNews(i) {
			mine = u.Store.Entry(i).Version
		}
		if theirs[key] = version; mine < version {
			lacked.Fixed(uint64(key), 8)
			lacked.Byte(byte(min(mine, 1)))
		}
	}
	if !r.OK() {
		return
	}
	for i := range l.backlog.compare.rows.in(s, true) {
		if mine := u.Store.Entry(i); theirs[mine.Key] < mine.Version {
			u.owe(l, i, theirs[mine.Key] != 0)
		}
	}
	if len(lacked) > 0 {
		l.backlog.compare.post(kindLacked, lacked)
	}
}

func (u *Uplinks) hearLacked(l *link, r *wire.Reader) {
	for r.More() {
		i, known := u.Store.Find(item.Key(r.Fixed(8)))
		if listed := r.Byte() != 0; known && u.Store.Entry(i).Version != 0 {
			u.owe(l, i, listed)
		}
	}
}

// owe notes that the far end lacks an item's version, and lists an older one or none.
// A name that is new there has the deadline too, since a device beyond it may hold an older version.
func (u *Uplinks) owe(l *link, i store.Index, listed bool) {
	if u.Sites.Owes(l.Peer.Device, i) {
		u.addDue(l.backlog, u.now, i, place{lane: dueNews, named: !listed, guess: lacked})
	}
}

// worthLeaving returns up to how many items a part of a span of far items may have for offers to cost less than going on. They take 6 bytes
// for each item, and comparing about 100 for each difference. Both ends' counts of one site's items show that there are at least so many.
func worthLeaving(s span, mine, theirs int, allPartsDiffer bool) int {
	switch {
	case s.depth*partBits >= siteBits && (max(mine, theirs)-min(mine, theirs))*itemsPerDifference > min(mine, theirs):
		return mine
	case allPartsDiffer: // so each has two or three differences
		return 3 * itemsPerDifference
	}
	return 0
}
