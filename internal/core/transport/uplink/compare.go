package uplink

import (
	"cmp"
	"slices"
	"sort"

	"example.com/cairn/internal/core/catalog/sites"
	"example.com/cairn/internal/core/peers/presence"
	"example.com/cairn/internal/model/item"
	"example.com/cairn/internal/model/wire"
	"example.com/cairn/internal/storage/store"
)

// Two ends that have no backlog for each other compare their catalogs, by ranges of keys. They take turns. One sends a sum
// for each eighth of a range, and the other goes on with those that differ, or lists one that has few items. So the cost
// grows with the differences, and only with the logarithm of the catalog.

const (
	partBits = 3
	parts    = 1 << partBits
	sumBytes = 6
	// mostListed items take about as much as a range's sums and the list that would follow.
	mostListed = 6
	// deepest leaves a range 16 keys, so it can always be listed.
	deepest = 64/partBits - 1
)

// span is the keys that begin with some bits.
type span struct {
	depth  int // in steps of partBits
	prefix uint64
}

func (s span) part(n int) span { return span{s.depth + 1, s.prefix<<partBits | uint64(n)} }

func (s span) write(w *wire.Writer) {
	w.Uint(1<<(s.depth*partBits) | s.prefix)
}

func readSpan(r *wire.Reader) (s span) {
	marked := r.Uint(1<<(deepest*partBits+1) - 1)
	for marked>>(s.depth*partBits) > 1 {
		s.depth++
	}
	if s.prefix = marked &^ (1 << (s.depth * partBits)); marked>>(s.depth*partBits) != 1 {
		r.Fail()
		return span{}
	}
	return s
}

// row is an item as it stood when the comparison began. What has changed since is in the backlog anyway.
type row struct {
	key     item.Key
	at      uint64 // its place among the keys
	version item.Version
	before  uint64 // the sum of the rows before it
	index   store.Index
}

// comparison is one end's part. It outlasts a connection, which may be shorter than it: each hello says how many messages have come.
type comparison struct {
	rows     []row // by key, and one more for the whole sum; nil unless it is under way
	unsent   []errand
	answered bool // this turn has something for the far end to act on
	asked    bool // and so had the far end's
	heard    int  // messages, which the size of both catalogs bounds
	// The messages of all comparisons so far.
	sent, received uint64
}

func (u *Uplinks) beginComparison(l *link) {
	c := &l.backlog.compare
	site, hasPicture := sites.Between(u.Identity.Device, l.Peer.Device), presence.ReleaseIn(l.greeting.fields) >= wire.PictureRelease
	c.rows = make([]row, 0, u.Store.Len()+1)
	for i := range store.Index(u.Store.Len()) {
		if e := u.Store.Entry(i); u.Store.IsNews(i) {
			c.rows = append(c.rows, row{key: e.Key, at: u.placeInComparison(site, hasPicture, i), version: e.Version, index: i})
		}
	}
	slices.SortFunc(c.rows, func(a, b row) int { return cmp.Compare(a.at, b.at) })
	c.rows = append(c.rows, row{})
	for at := range len(c.rows) - 1 {
		r := c.rows[at]
		c.rows[at+1].before = r.before ^ item.VersionHash(r.key, r.version)
	}
	if u.Count("link_comparisons", 1); l.Dialled {
		c.describe(span{})
		c.endTurn()
	}
}

// in returns the rows of a span, and their sum.
func (c *comparison) in(s span) (rows []row, sum uint64) {
	prefixOf := func(at int) uint64 { return c.rows[at].at >> (64 - s.depth*partBits) }
	from := sort.Search(len(c.rows)-1, func(at int) bool { return prefixOf(at) >= s.prefix })
	to := sort.Search(len(c.rows)-1, func(at int) bool { return prefixOf(at) > s.prefix })
	return c.rows[from:to], (c.rows[from].before ^ c.rows[to].before) >> (64 - 8*sumBytes)
}

func (c *comparison) post(k kind, payload []byte) {
	c.unsent, c.answered = append(c.unsent, errand{kind: k, payload: payload}), true
}

func (c *comparison) endTurn() {
	c.post(kindTurnEnd, nil)
	c.answered, c.asked = false, false
}

func (c *comparison) describe(s span) {
	var w wire.Writer
	s.write(&w)
	if rows, _ := c.in(s); len(rows) <= mostListed && s.depth > 0 || s.depth == deepest {
		for _, r := range rows {
			w.Fixed(uint64(r.key), 8)
			w.Version(uint64(r.version))
		}
		c.post(kindList, w)
		return
	}
	for n := range parts {
		_, sum := c.in(s.part(n))
		w.Fixed(sum, sumBytes)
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
	for n := range sums {
		sums[n] = r.Fixed(sumBytes)
	}
	for turn := range parts {
		n := (u.firstPart(l) + turn) % parts
		theirs := sums[n]
		switch rows, sum := c.in(s.part(n)); {
		case !r.OK() || sum == theirs:
		case theirs == 0:
			for _, mine := range rows {
				u.owe(l, mine.index, false)
			}
		default:
			c.describe(s.part(n))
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
	rows, _ := l.backlog.compare.in(s)
	for _, mine := range rows {
		if version := theirs[mine.key]; version < u.Store.Entry(mine.index).Version {
			u.owe(l, mine.index, version != 0)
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
		u.addDue(l.backlog, u.now, i, place{dueNews, !listed})
	}
}
