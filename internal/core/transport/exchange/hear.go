package exchange

import (
	"math"
	"slices"
	"time"

	"example.com/cairn/internal/core/transport/air"
	"example.com/cairn/internal/core/transport/transfer"
	"example.com/cairn/internal/model/item"
	"example.com/cairn/internal/model/prefetch"
	"example.com/cairn/internal/model/wire"
	"example.com/cairn/internal/model/wire/field"
	"example.com/cairn/internal/storage/store"
)

const (
	// spreadFor is how long after a member has sent an item the others' inventories may not show it yet.
	spreadFor = 8 * time.Second
	// A spent want still shows for this long that the weaker ones passed on from it are echoes.
	spentFor = 5 * time.Second
	// An edit is worth impliedReads to each holder of the version before, beyond the reads that it expects.
	impliedReads = 0.3
)

// HearWants takes a neighbour's list. Its times count from toldAt, when it would have come had it not waited in a radio.
// Those waits would otherwise add up, and keep a want that is passed on alive for minutes.
func (x *Exchange) HearWants(now, toldAt time.Duration, from item.DeviceID, r *wire.Reader, fields field.List) {
	if x.audience.byID.Get(from) == nil && now > x.audience.surveyedAt+time.Duration(len(x.audience.listeners))*time.Millisecond {
		x.survey(now)
	}
	if frontier := float32(r.Byte()) / math.MaxUint8; x.audience.member(from) {
		x.audience.heardFrontier(now, frontier)
	}
	via, guided := readVia(fields)
	for r.More() {
		i, w, known := x.readWant(toldAt, r)
		if w.from = from; known && guided {
			x.hearGuided(now, i, w, via)
			continue
		}
		if !known || x.table.find(i) == nil && !x.admits(now, i, &w) {
			continue
		}
		e := x.table.entry(i)
		prefetch.Value(e)
		x.Inventory.Of(from).Prefetch(i)
		prefetch.Slice(e.wants)
		if x.heedPatient(now, &w); w.met() {
			x.groupHas(now, e, from, w.empty())
		}
		if w.empty() {
			e.endPlea(now, from)
			e.withdraw(now, from)
		} else {
			x.Inventory.Lacks(from, i)
			x.hearPlea(now, e, &w)
			e.put(now, w)
		}
		if x.offer(e) {
			x.reweigh(now, e)
			continue
		}
		if w.waits(now) || w.empty() && e.told.waits(now) || x.Host.Urgent(i) || w.met() && now < x.fresh[i] {
			x.prompt(e, now+x.turnToSpeak())
		}
	}
}

// admits reports whether a want gets a new entry, and counts it. However many others
// are wanted, there is room for a read that waits, and for an item that is held here.
func (x *Exchange) admits(now time.Duration, i store.Index, w *want) bool {
	if w.empty() && !w.met() || x.table.foreign >= maxEntries && !w.waits(now) && !x.Inventory.Holds(i) {
		return false
	}
	x.table.foreign++
	return true
}

// groupHas takes the word of one member that its group has an item. In its own group that counts only if it is content itself.
// One that still asks may merely have heard so, and such members would keep the word alive between them.
func (x *Exchange) groupHas(now time.Duration, e *entry, member item.DeviceID, content bool) {
	group := x.audience.byID.Get(member)
	if group == nil {
		return
	}
	if group.group == x.audience.group {
		if content {
			e.inGroupAt = now
		}
		return
	}
	for at := range e.wants {
		if w, l := &e.wants[at], x.audience.byID.Get(e.wants[at].from); l != nil && l.group == group.group && w.is(forGroup) && !x.routed(now, w) {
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
		e.pool, e.plea, e.guidance = nil, nil, nil
		e.wants, e.told, e.inVain, e.inGroupAt = e.wants[:0], want{}, 0, wire.LongAgo
	}
	if x.Plain || !x.Inventory.Near(i) || x.Store.Entry(i).Deleted {
		return
	}
	e = x.table.entry(i)
	for _, c := range x.audience.crews {
		if at := slices.IndexFunc(c.listeners, func(l listener) bool { return l.holds(i) }); at >= 0 {
			if _, hasBase := x.Store.Held(i); !hasBase && c.group == x.audience.group {
				e.inGroupAt = now // or an item that is edited faster than its holders can tell of it would seem to have none
			}
			reads, _ := x.Host.WorthElsewhere(i, c.group == x.audience.group)
			w := want{from: c.listeners[at].id, base: transfer.Previous, each: air.Scale(reads + impliedReads), flags: sourced, until: now + spreadFor}
			if c.group != x.audience.group {
				w.once, w.flags = air.Scale(w.each.Amount()*float32(len(c.listeners))), sourced|forGroup
			}
			heard := func(a airing) bool { return a.Ref == ref && x.reaches(a.From, w.from) }
			if !slices.ContainsFunc(x.airings, heard) && !slices.ContainsFunc(x.early, heard) {
				e.put(now, w)
			}
		}
	}
}

// Arrived says that a version, or its deltas, can now be sent on.
func (x *Exchange) Arrived(now time.Duration, i store.Index) {
	e := x.table.find(i)
	if e == nil {
		return
	}
	if e.inVain = 0; x.upToDate(i) || x.Transfers.Passing(x.ref(i)) {
		if e.pursued && now > e.pursuedAt+wantLife {
			x.telling.metAt = now
		}
		if now < e.deadline {
			x.waits.quickTries = 0
		}
		e.pursued, e.deadline, e.hunger = false, wire.LongAgo, hunger{}
	}
	x.answerPlea(now, e)
	x.handOnSoon(now, e)
	// Word that a short body has come waits for the next list. Those come by the dozen a second, and a frame
	// for each took the whole allowance, so that nobody could ask for the next (journal/region-miss.md).
	wordNow := transfer.Pieces(x.wholeBytes(i)) > pushedPieces || !x.upToDate(i) && !x.Transfers.Passing(x.ref(i)) || e.told.waits(now) && x.Air.Spare(now)
	if x.offer(e); wordNow && x.owesWord(now, e) || now < x.fresh[i] {
		x.prompt(e, now+x.turnToSpeak())
	} else if wordNow && e.told.stands(now) {
		x.prompt(e, now+x.Air.Period())
	}
}
