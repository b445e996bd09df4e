package exchange

import (
	"fmt"
	"math"
	"slices"
	"time"

	"example.com/cairn/internal/air"
	"example.com/cairn/internal/item"
	"example.com/cairn/internal/store"
	"example.com/cairn/internal/transfer"
	"example.com/cairn/internal/tune"
	"example.com/cairn/internal/wire"
)

const (
	// spreadFor is how long after a member has sent an item the others' inventories may not show it yet.
	spreadFor = 8 * time.Second
	// A spent want still shows for this long that the weaker ones passed on from it are echoes.
	spentFor = 5 * time.Second
	// objectEvery is the pieces after which an objection is taken to be lost.
	objectEvery = 8
)

var impliedReads = float32(tune.F("implied", 1))

// HearWants takes a neighbour's list.
func (x *Exchange) HearWants(now time.Duration, from item.DeviceID, r *wire.Reader) {
	x.t0 = x.Store.Epoch()
	if x.audience.byID[from] == nil && now > x.audience.surveyedAt+time.Duration(len(x.audience.listeners))*time.Millisecond {
		x.survey(now)
	}
	if frontier := float32(r.Byte()) / math.MaxUint8; x.audience.member(from) {
		x.audience.heardFrontier(now, frontier)
	}
	for r.More() {
		i, w, known := x.readWant(now, r)
		if !known || x.table.find(i) == nil && (w.empty() && !w.met() || len(x.table.entries) >= maxEntries) {
			continue
		}
		e := x.table.entry(i)
		if w.met() {
			x.groupHas(now, e, from)
		}
		if w.from = from; w.empty() {
			e.withdraw(now, from)
		} else {
			x.Inventory.Lacks(from, i)
			e.put(now, w)
		}
		if x.offer(e) {
			x.reweigh(now, e)
			continue
		}
		if w.waits(now) || w.empty() && e.told.waits(now) || x.Host.Urgent(i) {
			x.prompt(e, now+x.turnToSpeak())
		} else if !w.is(sourced) && x.dear(now, air.CopyGrade(w.once.Amount()*onward, x.wholeBytes(i))) {
			x.prompt(e, now+x.Air.Period()/2+x.turnToSpeak())
		}
	}
}

// groupHas takes the word of one member that its group has an item.
func (x *Exchange) groupHas(now time.Duration, e *entry, member item.DeviceID) {
	group := x.audience.byID[member]
	if group == nil {
		return
	}
	if group.group == x.audience.group {
		e.inGroupAt = now
		if e.told.stands(now) && e.told.is(forGroup) {
			x.prompt(e, now+x.Air.Period()+x.turnToSpeak())
		}
		return
	}
	e.abroad = true
	for at := range e.wants {
		if w, l := &e.wants[at], x.audience.byID[e.wants[at].from]; l != nil && l.group == group.group && w.is(forGroup) {
			w.once, w.flags = 0, sourced
		}
	}
}

func (e *entry) withdraw(now time.Duration, from item.DeviceID) {
	for at := range e.wants {
		if e.wants[at].from == from {
			e.wants[at].spend(now)
		}
	}
}

func (w *want) spend(now time.Duration) { w.spent, w.until = true, min(w.until, now+spentFor) }

// Learned takes the news of a version, before the inventories forget who held the one before.
// Those devices are taken to want the deltas, so that an edit follows its notice with no asking.
func (x *Exchange) Learned(now time.Duration, i store.Index) {
	ref := x.ref(i)
	x.errands.superseded(ref)
	e := x.table.find(i)
	if e != nil {
		x.dropJob(e)
		e.pool = nil
		e.wants, e.told, e.inVain, e.inGroupAt, e.abroad = e.wants[:0], want{}, 0, wire.LongAgo, false
	}
	if x.Plain || !x.Inventory.Near(i) || x.Store.Entry(i).Deleted {
		return
	}
	e = x.table.entry(i)
	for _, c := range x.audience.crews {
		if at := slices.IndexFunc(c.listeners, func(l listener) bool { return l.holds(i) }); at >= 0 {
			reads, _ := x.Host.WorthElsewhere(i, c.group == x.audience.group)
			w := want{from: c.listeners[at].id, base: transfer.Previous, each: air.Scale(reads + impliedReads), flags: sourced, until: now + spreadFor}
			if !slices.ContainsFunc(x.airings, func(a airing) bool { return a.Ref == ref && x.reaches(a.From, w.from) }) {
				e.put(now, w)
			}
		}
	}
}

// Arrived says that a version, or its deltas, can now be sent on.
func (x *Exchange) Arrived(now time.Duration, i store.Index) {
	if tune.Trace {
		fmt.Printf("T %.2f %x/%04x GOT %x\n", (now - x.t0).Seconds(), x.audience.group>>24, uint32(x.Self)>>16, uint64(x.ref(i).Key)>>40)
	}
	e := x.table.find(i)
	if e == nil {
		return
	}
	if e.inVain = 0; x.upToDate(i) || x.Transfers.Passing(x.ref(i)) {
		e.pursued, e.deadline = false, wire.LongAgo
	}
	if x.offer(e); x.owesWord(now, e) {
		x.prompt(e, now+x.turnToSpeak())
	} else if e.told.stands(now) {
		x.prompt(e, now+x.Air.Period())
	}
}

// owesWord reports whether members are still asking other groups for an item that has arrived here.
func (x *Exchange) owesWord(now time.Duration, e *entry) bool {
	return now > e.inGroupAt+wantLife && !x.audience.oneVoice && x.audience.frontier >= worstLink && (e.told.is(forGroup) && now < e.told.until ||
		slices.ContainsFunc(e.wants, func(w want) bool { return w.is(forGroup) && now < w.until && x.audience.member(w.from) }))
}

// airing is a run of pieces from one sender.
type airing struct {
	transfer.Airing
	entry  *entry // nil for an item that is not in the catalog
	pieces int
	at     time.Duration
	ended  bool
}

// Aired takes note of a piece that a neighbour has sent.
func (x *Exchange) Aired(now time.Duration, heard transfer.Airing) {
	if x.sending.airedAt = now; !heard.Rider {
		x.Air.Heard(now, heard.From, heard.Label, x.Overlap(heard.From))
	}
	at := slices.IndexFunc(x.airings, func(a airing) bool { return a.Ref == heard.Ref && a.From == heard.From && !a.ended })
	if at < 0 {
		a := airing{}
		if i, known := x.Store.Find(heard.Key); known {
			a.entry = x.table.entry(i)
			a.entry.onAir++
		}
		at, x.airings = len(x.airings), append(x.airings, a)
	}
	a := &x.airings[at]
	if a.Airing, a.at, a.pieces = heard, now, a.pieces+1; a.entry != nil {
		a.entry.airedAt, a.entry.inVain = now, 0
		if x.audience.member(heard.From) {
			a.entry.pool.added(heard.Index)
		}
		x.giveWay(now, a)
		if a.pieces%objectEvery == 1 && heard.For(x.Self) && !heard.Ending && !heard.Delta && heard.Grade < air.Urgent && !x.audience.member(heard.From) {
			x.object(now, a.entry)
		}
	}
}

// object tells a sender in another group that this one has the item already.
func (x *Exchange) object(now time.Duration, e *entry) {
	if from := x.source(now, e.index); !x.Plain && (from.inGroup || x.upToDate(e.index)) {
		if w := x.ownWant(now, e.index, e, from); w.met() {
			tune.Add("want_objected", 1)
			x.tell(now, e, w)
			x.flush()
		}
	}
}

// endAirings follows up the runs that have ended or been broken off, and returns when the next may have.
func (x *Exchange) endAirings(now time.Duration) time.Duration {
	due := wire.Never
	x.airings = slices.DeleteFunc(x.airings, func(a airing) bool { return a.ended && now > a.at+spentFor })
	for at := range x.airings {
		a := &x.airings[at]
		if a.ended {
			continue
		}
		end := a.at + x.Air.Period()/2
		// A sender that fell silent before another finished the same version has given way, and will not go on.
		if slices.ContainsFunc(x.airings, func(b airing) bool { return b.Ending && b.Ref == a.Ref && b.Delta == a.Delta && b.at >= a.at }) {
			end = a.at + 2*x.Air.Pace(now)
		} else if x.Air.Busy(now) {
			end = a.at + x.Air.Period()*3/2
		}
		if now < end {
			due = min(due, end)
			continue
		}
		if a.ended = true; a.entry != nil {
			a.entry.onAir--
			x.served(now, a.entry, a.Airing, a.pieces)
		}
		x.pullAgain(now, a.Ref)
	}
	return due
}

// SentHere reports whether another group is sending an item with this device in mind.
func (x *Exchange) SentHere(i store.Index) bool {
	return slices.ContainsFunc(x.airings, func(a airing) bool { return a.For(x.Self) && a.Ref == x.ref(i) && !x.audience.member(a.From) })
}

// reaches reports whether what one device sends probably gets to another.
func (x *Exchange) reaches(sender, id item.DeviceID) bool {
	if sender == x.Self {
		return true
	}
	s, l := x.audience.byID[sender], x.audience.byID[id]
	return sender == id || s != nil && l != nil && s.group == l.group || x.Links.Linked(sender, id) || x.Links.Linked(id, sender)
}

// covers reports whether a transfer probably gets to a device, or was meant for its group.
func (x *Exchange) covers(a transfer.Airing, id item.DeviceID) bool {
	if x.Plain {
		return a.For(id)
	}
	l := x.audience.byID[id]
	return x.reaches(a.From, id) || l != nil && slices.ContainsFunc(x.audience.crew(l.group).listeners, func(l listener) bool { return a.For(l.id) })
}

// served takes the wants within a sender's reach as met. Whoever still lacks pieces asks again, and says how many.
func (x *Exchange) served(now time.Duration, e *entry, a transfer.Airing, pieces int) {
	if x.Store.Entry(e.index).Version != a.Version {
		return
	}
	if e.pool != nil && now < e.pool.until && (a.From == x.Self || x.audience.member(a.From)) && !x.source(now, e.index).inGroup && !x.upToDate(e.index) {
		x.offer(e) // it was only some pieces
		return
	}
	if a.Ending && !a.Rider && !x.Plain && (a.From == x.Self || x.audience.member(a.From)) {
		e.spreadAt = now
	}
	for at := range e.wants {
		w := &e.wants[at]
		if !w.stands(now) || a.Delta && w.base == 0 || !x.covers(a, w.from) {
			continue
		}
		if a.Ending && !a.Rider || a.Ending && a.From == x.Self {
			w.spend(now)
		} else if !a.Delta && !a.Rider {
			w.missing = uint8(max(w.needs(transfer.Pieces(x.wholeBytes(e.index)))-pieces*3/4, 1))
		}
	}
	if x.offer(e) || a.From == x.Self {
		return
	}
	if _, begun := x.Transfers.Progress(a.Ref); begun || e.told.stands(now) {
		if a.Ending && (begun || !a.Rider) {
			e.told.spent = true
		}
		if now < e.deadline || e.told.waits(now) || x.Host.Urgent(e.index) {
			x.prompt(e, now)
		}
	}
}

// needs returns how many of so many pieces the device still lacks.
func (w *want) needs(pieces int) int {
	if w.missing == 0 {
		return pieces
	}
	return min(int(w.missing), pieces)
}

// AiredAt returns when a piece was last sent or heard.
func (x *Exchange) AiredAt() time.Duration { return x.sending.airedAt }
