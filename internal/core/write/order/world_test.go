package order_test

import (
	"iter"
	"math/bits"
	"time"

	"example.com/cairn/internal/core/write/order"
	"example.com/cairn/internal/model/history"
	"example.com/cairn/internal/model/item"
)

// This file is a model of one item, its owner and three islands. It keeps disks, clocks and the true order of the
// writes, and leaves every decision to the package. A save is atomic, and an island acts as one holder.

const (
	maxWrites, maxVersions = 7, 15
	islands                = 3

	timeOff, timeToStart = 5 * time.Second, 3 * time.Second
)

// client is what a write's repeats say beside their key.
type client uint8

const (
	based       client = iota // the time since the first try, and the version that the item had then
	dated                     // only that time
	guessing                  // that version, and a time from a wall clock
	conditional               // If-Match or If-None-Match, as their first try did
	undated                   // nothing
	resending                 // that they are first tries, as behind a proxy
)

// setting is what holds throughout a story.
type setting struct {
	client   client
	gap      time.Duration    // between requests
	clocks   [3]time.Duration // the owner's is off by the first, and by the next after each start
	guessed  bool             // the islands' ages rest on wall clocks, which are right
	newsOnly bool             // a write meets only the number of a version that another disk has signed
	oldWins  bool             // earlier signings draw higher numbers within their step
	deletion int              // the write that is one, or 0
}

// set holds writes or versions. Both count from 1 in the order in which they came to be.
type set uint16

func (s set) has(n int) bool { return s&(1<<n) != 0 }

func (s set) all() iter.Seq[int] {
	return func(yield func(int) bool) {
		for ; s != 0 && yield(bits.TrailingZeros16(uint16(s))); s &= s - 1 {
		}
	}
}

type write struct {
	sent   time.Duration
	base   item.Version
	absent bool // the item did not exist then
	run    uint32
	met    bool // the owner has read its first try, which said that it was one
}

type version struct {
	number item.Version
	write  int
	saw    set           // the writes that its signer had seen it replace, and its own
	at     time.Duration // the true time from which its age counts
	bent   bool          // that rests on a wall clock
	asNew  bool          // the run that met its first try has signed it
}

// receipt is what a disk keeps under a write's key.
type receipt struct {
	ticket order.Ticket
	signed bool
}

// body is a version on the owner's disk, with its age in device time.
type body struct {
	history.Timing
	guess  time.Duration
	ticket *order.Ticket // if this disk has signed it
}

type disk struct {
	holds, signed, queued set
	receipts              [maxWrites + 1]receipt
	last                  order.Ticket
	off                   int64         // as in order.Run
	blindIn               uint32        // the last run whose clock had gone back
	stopped, skew, ahead  time.Duration // when it last ran, its wall clock's error then, and its device time's
}

// state tells worlds apart.
type state struct {
	writes            [maxWrites + 1]write
	versions          [maxVersions + 1]version
	nWrites, nSigned  int
	disk, image       disk
	island            [islands]set
	at, exported      int
	now               time.Duration
	run               order.Run
	lastSigned        item.Ancestor
	losses            int
	imaged, stretched bool
}

type world struct {
	state
	*setting
	commits           [maxVersions + 1]*item.Commit
	bodies, imageAges [maxVersions + 1]body
	fail              func(rule)
}

func newWorld(s *setting, fail func(rule)) *world {
	w := &world{setting: s, fail: fail}
	w.run.ID, w.now, w.disk.skew = 1, timeToStart, s.clocks[0]
	return w
}

func (w *world) deviceTime() time.Duration { return w.now + w.disk.ahead }

func (w *world) trueWall() time.Time { return time.Unix(1_800_000_000, 0).Add(w.now) }

func (w *world) highest(among set) (top int) {
	for v := range among.all() {
		if w.versions[v].number > w.versions[top].number {
			top = v
		}
	}
	return top
}

func (w *world) tip() order.Tip {
	v := w.highest(w.disk.holds)
	if v == 0 {
		return order.Tip{}
	}
	c, b := w.commits[v], w.bodies[v]
	tip := order.Tip{Version: c.Version, Deleted: c.Deleted, Same: item.SameAsOf(c.Type), Ticket: b.ticket, At: b.At, Guess: b.guess, Latest: b.At + b.guess}
	if !w.newsOnly || w.disk.signed.has(v) {
		tip.Commit = c
	}
	return tip
}

// send has a client make a write, and returns its number.
func (w *world) send() int {
	w.now += w.gap
	w.nWrites++
	tip := w.tip()
	for n := range w.disk.queued.all() {
		tip.Version = max(tip.Version, w.disk.receipts[n].ticket.Ceiling())
	}
	w.writes[w.nWrites] = write{w.now, tip.Version, tip.Version == 0 || tip.Deleted, w.run.ID, false}
	return w.nWrites
}

func (w *world) try(n int, first bool) order.Try {
	sent := w.writes[n]
	try := order.Try{Arrived: w.deviceTime(), Wall: w.trueWall().Add(w.disk.skew)}
	switch {
	case w.client == conditional && sent.absent:
		try.Creates = true
	case w.client == based, w.client == guessing, w.client == conditional:
		try.Base = sent.base
	}
	switch {
	case w.client == conditional, w.client == undated && !first:
		try.Kind = order.Undated
	case first, w.client == resending:
	case w.client == guessing:
		try.Kind = order.Guessed
	default:
		try.Kind, try.After = order.Dated, w.now-sent.sent
	}
	return try
}

// meet gives the disk a request, and reports whether its write may still be signed.
func (w *world) meet(n int, try order.Try) bool {
	r := &w.disk.receipts[n]
	switch {
	case r.ticket.Seq != 0:
		try.Blind = r.ticket.Run.ID < w.disk.blindIn
		r.ticket = r.ticket.Retried(w.run, try)
	case try.Kind == order.Undated && try.Base == 0 && !try.Creates: // 428
		return false
	default:
		r.ticket, w.writes[n].met = w.admit(try), try.Kind == order.First
	}
	return !r.signed
}

func (w *world) admit(try order.Try) order.Ticket {
	try.Random = uint64(w.nWrites) * 2 * 7919
	last := &w.disk.last
	ticket := order.Admit(w.run, try, w.tip(), *last)
	if last.Seq, last.Run = ticket.Seq, ticket.Run; ticket.Ceiling() > last.Ceiling() {
		last.From = ticket.From
	}
	return ticket
}

// takeTurn judges a write, and saves it if it may go ahead.
func (w *world) takeTurn(n int, since time.Duration, queued bool) {
	r, sent, tip := &w.disk.receipts[n], w.writes[n], w.tip()
	turn := order.Write{Mark: item.Mark(n), Ticket: r.ticket, Since: since, Queued: queued && r.ticket.Run.ID >= w.disk.blindIn, Repeat: !queued && sent.sent < w.now}
	if w.client == conditional {
		turn.Creates, turn.Names = sent.absent, !sent.absent && sent.base == tip.Version
	}
	verdict := order.Judge(w.run, turn, tip)
	if w.client == conditional && !turn.Names && !(turn.Creates && (tip.Version == 0 || tip.Deleted)) { // 412
		return
	}
	if w.checkVerdict(n, verdict); verdict != order.Over && verdict != order.Beside {
		return
	}
	r.signed = true
	v := version{write: n, at: r.ticket.Sent - w.disk.ahead, bent: r.ticket.Run != w.run || r.ticket.Kind == order.Guessed}
	v.asNew = sent.run == w.run.ID && r.ticket.Kind == order.First
	if since != order.Unknown || r.ticket.Kind == order.Guessed {
		v.at, v.bent = sent.sent, since == order.Unknown
	}
	var parents []*item.Commit
	if verdict == order.Over && tip.Commit != nil {
		parents, v.saw = append(parents, tip.Commit), w.versions[w.highest(w.disk.holds)].saw
	}
	signing := w.signing()
	signing.Sent = signing.Wall.Add(min(w.disk.skew, 0) + v.at - w.now)
	c := order.Compose(w.run, turn, signing, parents...)
	c.Deleted = n == w.deletion
	order.Pass(&c, parents...)
	w.save(&c, v, &turn.Ticket)
}

// scatter keeps the draws of two branches from adding up to the same number.
var scatter = [maxVersions + 1]uint64{0, 2, 6, 14, 30, 62, 126, 254, 510, 384, 192, 96, 48, 24, 12, 4}

func (w *world) signing() order.Signing {
	draw := uint64(w.nSigned + 1)
	if w.oldWins {
		draw = maxVersions + 1 - draw
	}
	random := uint64(w.nSigned+1)<<32 | draw<<14 | draw<<9 | scatter[draw] // the same fraction of a wide step and of a narrow one
	return order.Signing{Highest: w.versions[w.highest(w.disk.holds)].number, Last: w.lastSigned, Wall: w.trueWall(), Random: random}
}

func (w *world) save(c *item.Commit, v version, ticket *order.Ticket) {
	w.nSigned++
	n := w.nSigned
	v.number, v.saw = c.Version, v.saw|1<<v.write
	w.commits[n], w.versions[n], w.lastSigned = c, v, item.Ancestor{Line: c.Line, Last: c.Version}
	w.bodies[n] = body{Timing: history.Timing{At: v.at + w.disk.ahead, Trust: history.Measured}, ticket: ticket}
	if v.bent {
		w.bodies[n].Trust, w.bodies[n].guess = history.OwnClock, max(w.now-v.at, 1)
	}
	w.checkSigning(n)
	w.disk.holds |= 1 << n
	w.disk.signed |= 1 << n
	w.level()
}

// level has the owner and its island share what they hold, and the owner put the right version on top.
func (w *world) level() (r order.Resolution) {
	for v := range w.island[w.at].all() {
		b, at := &w.bodies[v], w.versions[v].at+w.disk.ahead
		switch {
		case !w.guessed && !w.versions[v].bent:
			b.At, b.Trust, b.guess = at, history.Measured, 0
		case !w.disk.holds.has(v):
			b.At, b.Trust, b.guess = at, history.WallClock, max(w.deviceTime()-at, 1)
		}
	}
	if w.disk.holds |= w.island[w.at]; bits.OnesCount16(uint16(w.disk.holds)) > 1 {
		if r = w.resolve(); r.Again && w.nSigned < maxVersions {
			w.signAgain(r.Top)
			return w.resolve()
		}
		for v := range w.disk.holds.all() {
			if fate, judged := r.Fates[w.versions[v].number]; judged && fate == history.Spent {
				w.disk.holds &^= 1 << v
			}
		}
	}
	w.island[w.at] = w.disk.holds
	return r
}

func (w *world) resolve() order.Resolution {
	saved := make([]order.Saved, 0, 4)
	for v := range w.disk.holds.all() {
		saved = append(saved, order.Saved{Commit: w.commits[v], Timing: w.bodies[v].Timing, Latest: min(w.bodies[v].At+w.bodies[v].guess, w.deviceTime()), Ticket: w.bodies[v].ticket})
	}
	return order.Resolve(w.run, saved)
}

func (w *world) signAgain(top order.Saved) {
	for v := range w.disk.holds.all() {
		if w.commits[v] == top.Commit {
			c := order.Again(top.Commit, w.signing())
			c.Deleted, c.Digest, c.Type = top.Deleted, top.Digest, top.Type
			if c.Type == "" {
				c.Type = item.MarkSame("", top.SameAs(0))
			}
			order.Pass(&c, top.Commit)
			w.save(&c, w.versions[v], top.Ticket)
			return
		}
	}
}

// restore signs an export's version anew, as a spare must.
func (w *world) restore() {
	w.now += w.gap
	old, v, tip := w.commits[w.exported], w.versions[w.exported], w.tip()
	same := item.SameAs{Version: old.SameAs(0).Version, Restored: true}
	ticket := w.admit(order.Try{Arrived: w.deviceTime(), Wall: w.trueWall().Add(w.disk.skew), Base: tip.Version, Restores: same.Version, Exported: old.Version})
	turn := order.Write{Mark: item.Mark(100 + w.nSigned), Ticket: ticket, Since: order.Unknown}
	if order.Judge(w.run, turn, tip) != order.Over {
		w.fail(firstTryRefused)
		return
	}
	var parents []*item.Commit
	if tip.Commit != nil {
		parents = append(parents, tip.Commit)
	}
	c := order.Compose(w.run, turn, w.signing(), parents...)
	c.Deleted, c.Type = old.Deleted, item.MarkSame("", same)
	c.Restore = item.Restore{Over: max(tip.Version, old.Version), Age: w.now - v.at, Overwrites: !ticket.Restore, Own: w.disk.signed.has(w.exported)}
	order.Follow(&c, old)
	order.Pass(&c, append(parents, old)...)
	v.asNew, v.bent = false, true
	w.save(&c, v, w.bodies[w.exported].ticket)
}

// stretch makes so many edits that the last cannot name them all. Only that one counts as a write.
func (w *world) stretch(edits int, eachInItsRun bool) {
	parent, top := w.tip().Commit, w.versions[w.highest(w.disk.holds)]
	var ticket order.Ticket
	for left := edits - 1; left >= 0; left-- {
		if w.now += w.gap; eachInItsRun {
			w.stop()
			w.start()
		}
		ticket = order.Admit(w.run, order.Try{Arrived: w.deviceTime(), Wall: w.trueWall().Add(w.disk.skew)}, order.Tip{Version: parent.Version}, w.disk.last)
		signing := w.signing()
		signing.Highest, signing.Random = parent.Version, signing.Random+uint64(left)<<40
		c := order.Compose(w.run, order.Write{Mark: item.Mark(w.nWrites + 1 + 1000*left), Ticket: ticket}, signing, parent)
		order.Pass(&c, parent)
		parent, w.disk.last, w.lastSigned = &c, ticket, item.Ancestor{Line: c.Line, Last: c.Version}
	}
	w.nWrites++
	w.writes[w.nWrites], w.disk.receipts[w.nWrites] = write{sent: w.now, base: parent.Parent, run: w.run.ID, met: true}, receipt{ticket, true}
	w.stretched = true
	w.save(parent, version{write: w.nWrites, saw: top.saw, at: w.now, asNew: true}, &ticket)
}

func (w *world) drain() {
	for n := range w.disk.queued.all() {
		if w.disk.queued &^= 1 << n; w.nSigned < maxVersions {
			w.takeTurn(n, order.Unknown, true)
		}
	}
}

func (w *world) stop() { w.disk.stopped = w.now }

// start has the disk guess from the wall clock how long it was off.
func (w *world) start() {
	w.now += timeOff
	d, skew := &w.disk, w.clocks[min(int(w.run.ID), len(w.clocks)-1)]
	off, trust := w.now-d.stopped+skew-d.skew, history.OwnClock
	if off < 0 {
		off, trust, d.blindIn = 0, history.SetBack, w.run.ID+1
	}
	d.ahead, d.skew, d.off = d.ahead+off-(w.now-d.stopped), skew, d.off+max(off.Milliseconds(), 1)
	for v := range d.holds.all() {
		b := &w.bodies[v]
		b.Trust, b.guess = min(b.Trust, trust), b.guess+max(off, 1)
	}
	w.run, w.lastSigned = order.Run{ID: w.run.ID + 1, Began: w.deviceTime(), Off: d.off}, item.Ancestor{}
	w.now += timeToStart
	w.level()
}
