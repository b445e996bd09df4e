package exchange

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"time"

	"example.com/cairn/internal/air"
	"example.com/cairn/internal/store"
	"example.com/cairn/internal/transfer"
	"example.com/cairn/internal/tune"
	"example.com/cairn/internal/wire"
)

const (
	// guessedDeltaBytes is what an outdated copy is expected to need.
	guessedDeltaBytes = 2 * transfer.PieceBytes
	// worthAFrame is the allowance from which a list goes without waiting for a beacon.
	worthAFrame = 1000
	// longestPause is the most time between two tellings of a want that has come to nothing.
	longestPause = 10 * time.Minute
	maxWantBytes = 19
	goodHop      = 4
	// Wants that differ by less than this are taken for the same.
	sameWorth = air.Octave
	// withinGroup is the share of a want's worth that remains as it is passed from member to member.
	// vitalReads is the worth of a version that a write waits for. Passed on a dozen times, it still outranks any reads.
	vitalReads, leastVital = 1e10, 1e6
)

var (
	withinGroup = float32(tune.F("within", 0.8))
	steep       = tune.F("steep", 1)
	memberHop   = float32(tune.F("mhop", 2))
	onward      = float32(tune.F("onward", 0.5))
	waitOnward  = float32(tune.F("waitonward", 0.8))
	priceMargin = int(tune.F("pmargin", 8))
	blindShare  = float32(tune.F("blind", 0.08))
	doorShare   = float32(tune.F("door", 0.8))
	cutShare    = tune.F("cut", 1)
	poorShare   = float32(tune.F("poor", 0.6))
	listEvery   = time.Duration(tune.F("every", 1) * 1e9)
	minUncov    = int(tune.F("uncov", 2))
)

// telling is the state of this device's own lists.
type telling struct {
	list     wire.Writer
	prompts  []*entry
	due      time.Duration // of the next prompt
	listedAt time.Duration
	lines    []line
}

// line is a want that may go in the next list.
type line struct {
	index    store.Index
	priority air.Grade
	want     want
}

// Pursue wants an item's current version until it is here.
func (x *Exchange) Pursue(now time.Duration, i store.Index) {
	e := x.table.entry(i)
	if e.pursued = true; x.Host.Urgent(i) {
		x.prompt(e, now+x.turnToSpeak())
	}
}

// Wanted reports whether this device has a use for an item beyond its cache.
func (x *Exchange) Wanted(now time.Duration, i store.Index) bool {
	e := x.table.find(i)
	return e != nil && (e.pursued || now < e.deadline || !e.told.empty() && now < e.told.until ||
		slices.ContainsFunc(e.wants, func(w want) bool { return w.stands(now) && w.once|w.waiting != 0 }))
}

// ownWant works out what this device would say of an item now. e may be nil.
func (x *Exchange) ownWant(now time.Duration, i store.Index, e *entry, from source) (w want) {
	ref := x.ref(i)
	if x.Transfers.Passing(ref) || x.upToDate(i) {
		return want{flags: sourced, until: now + wantLife}
	} else if x.Transfers.TooLarge(now, ref) {
		return w
	}
	worth, waiting := x.Host.Worth(i), float32(0)
	once := worth.Own
	if !from.inGroup && worth.Group > once {
		once, w.flags = once+worth.Group, forGroup
	}
	w.base, w.until = x.base(i, ref.Version), now+wantLife
	if e != nil && now < e.deadline {
		waiting, w.deadline = e.waiting, e.deadline
	}
	known := from.usable() && (e == nil || e.inVain < 2)
	if e != nil {
		if best, way := x.toPassOn(now, e); best != nil {
			share := remains(best.way, way)
			passedWaiting := float32(0)
			if best.waits(now) {
				passedWaiting = best.waiting.Amount() * min(share, waitOnward)
			}
			if reads := best.once.Amount() * share; reads+passedWaiting > once+waiting {
				if once+waiting+worth.Each == 0 && best.base != 0 { // otherwise deltas to its own base let it send the whole
					w.base = best.base
				}
				if w.flags = passed; !from.inGroup {
					w.flags |= forGroup
				}
				once, w.until, w.way = max(once, reads), best.until, way
			}
			if passedWaiting > waiting {
				waiting, w.deadline = passedWaiting, best.deadline
			}
		}
		known = known || x.wayFound(now, e, waiting)
	}
	if w.each, w.once, w.waiting = air.Scale(worth.Each), air.Scale(once), air.Scale(waiting); w.empty() {
		w = want{until: now + wantLife}
	}
	if known && (from.inGroup || w.once != 0) {
		w.flags |= sourced
	}
	if progress, ok := x.Transfers.Progress(ref); ok {
		if w.missing = uint8(progress.Missing); !progress.Delta {
			w.base = 0
		}
	}
	return w
}

// toPassOn returns the neighbour's want that most needs this device's help, and the way from here to its origin.
func (x *Exchange) toPassOn(now time.Duration, e *entry) (best *want, bestWay uint8) {
	var most, echo float32
	for at := range e.wants {
		if w := &e.wants[at]; w.spent && now < w.until {
			echo = max(echo, w.alone(now))
		}
	}
	for at := range e.wants {
		w := &e.wants[at]
		if w.once|w.waiting == 0 || !w.stands(now) || w.is(passed) && w.alone(now) < echo {
			continue
		}
		// A device that has found a way may have found it through this one.
		if w.is(sourced) && !(e.told.is(passed) && e.told.is(sourced) && now < e.told.until && w.waits(now)) {
			continue
		}
		l := x.audience.byID[w.from]
		if l == nil || l.quality < worstLink || l.holds(e.index) || w.base != 0 && x.Transfers.DeltaBytes(x.ref(e.index), w.base) > 0 {
			continue
		}
		hop := memberHop
		if l.group != x.audience.group {
			hop = goodHop / min(l.quality*l.quality/(sureLink*sureLink), 1)
		} else if w.is(forGroup) && !w.is(passed) && !w.waits(now) && w.base == 0 {
			continue // this device has its own opinion of what its group needs
		}
		way := uint8(min(float32(w.way)+hop, math.MaxUint8))
		if reads := w.alone(now) * remains(w.way, way); reads > most && way < math.MaxUint8 {
			best, bestWay, most = w, way, reads
		}
	}
	return best, bestWay
}

// remains returns the share of a want's worth that is left as its way grows: each hop on the way earns an equal part.
func remains(before, after uint8) float32 {
	return float32(math.Pow(float64((goodHop+float32(before))/(goodHop+float32(after))), steep))
}

// wayFound reports whether a neighbour that is further from the waiting read knows where the item will come from.
func (x *Exchange) wayFound(now time.Duration, e *entry, waiting float32) bool {
	return waiting > 0 && slices.ContainsFunc(e.wants, func(w want) bool {
		return w.waits(now) && !w.spent && w.is(sourced) && w.is(passed) && w.waiting < air.Scale(waiting)
	})
}

// grade guesses how a sender would grade a want.
func (x *Exchange) grade(now time.Duration, e *entry, i store.Index, w *want, from source) air.Grade {
	reads, bytes := w.alone(now), x.wholeBytes(i)
	if reads > leastVital {
		return air.Write
	}
	if x.Host.Urgent(i) {
		return air.Urgent
	}
	if from.inGroup && (e == nil || now > e.spreadAt+spreadFor) {
		reads += w.each.Amount() * float32(max(x.audience.members-from.holders, 1))
	} else {
		reads += w.each.Amount()
	}
	if w.base != 0 {
		bytes = min(bytes, guessedDeltaBytes)
	} else if w.missing > 0 {
		bytes = min(bytes, max(int(w.missing)*transfer.PieceBytes, bytes/4))
	}
	return air.CopyGrade(reads, bytes)
}

// prospect is the chance that telling a want brings the item, given who else has told it.
func (x *Exchange) prospect(now time.Duration, i store.Index, e *entry, w *want, from source) float32 {
	a := &x.audience
	unreached, echoes, covered := x.Links.Good(), 0, false
	if !w.is(passed) && !w.waits(now) && w.base == 0 && x.Inventory.Complete() {
		unreached = a.strangers // the members have said what they hold, and know what the group wants
	}
	if e != nil {
		for at := range e.wants {
			other := &e.wants[at]
			if !other.stands(now) || other.until < min(now+wantLife/6, w.until) || w.waits(now) && !other.waits(now) {
				continue
			}
			member := a.member(other.from)
			if other.base != w.base && other.base != 0 || other.missing != 0 && (w.missing == 0 || other.missing < w.missing) ||
				max(other.once, other.each)+sameWorth < max(w.once, w.each) || !w.is(passed) && (w.waits(now) || x.Plain || !member) {
				continue
			}
			if member || other.once <= w.once+sameWorth {
				echoes++
				covered = covered || from.best != nil && (from.inGroup && member || x.reaches(other.from, from.best.id))
			}
			unreached = unreached.Without(x.Links.Covered(other.from))
		}
	}
	doubt := float32(1)
	if e != nil && now > a.changedAt+wantLife/3 {
		doubt /= float32(int(1) << min(e.inVain, 8))
	} else if e != nil {
		doubt /= 1 + float32(e.inVain)/2
	}
	switch n, door := unreached.Count(), x.nextDoor(i, from); {
	case covered:
		return 0
	case from.usable():
		return max(doubt, 0.5)
	case door > 0 && (echoes == 0 || echoes == 1 && n > 0):
		return max(doorShare*door*door*door, blindShare) * doubt
	case w.is(sourced) || n > 0 && (echoes == 0 || n >= minUncov):
		return blindShare * doubt * 2 * float32(n+1) / float32(n+4)
	case echoes < 2 && a.atFrontier(now):
		return blindShare * poorShare * doubt
	}
	return 0
}

// Prospect discounts an item that is unlikely to come, so that it does not crowd the wishes.
func (x *Exchange) Prospect(i store.Index) float32 {
	chance := blindShare
	if x.Inventory.Near(i) || x.audience.byID[x.Store.Entry(i).OwnerID] != nil {
		chance = 1
	} else if x.audience.frontier < worstLink && x.Inventory.Complete() {
		return 0
	}
	if e := x.table.find(i); e != nil && e.inVain > 1 {
		chance /= float32(int(1) << min(e.inVain-1, 8))
	}
	return chance
}

// due reports whether a want differs enough from what was last told, or must be told again.
func (x *Exchange) due(now time.Duration, e *entry, w *want) bool {
	told, again := &e.told, e.toldAt+wantLife*5/6
	if x.Air.Spare(now) && e.toldAt > x.audience.changedAt {
		// With air to spare it would have come by now, so a frame was lost, or else nobody has it.
		again = e.toldAt + min(x.Air.Period()*2<<min(e.inVain, 10), longestPause)
	}
	if now >= again || told.spent || told.empty() || told.is(passed) && now >= told.until {
		return !w.empty() && w.until > now+wantLife/6 && (!w.is(passed) || w.until > told.until || told.spent || x.Air.Spare(now)) || w.empty() && told.stands(now)
	} else if !told.stands(now) {
		return !w.empty() && (w.is(sourced) && !told.is(sourced) || max(w.once, w.each) > max(told.once, told.each)+2*sameWorth)
	}
	differs := func(a, b air.Grade) bool { return max(a, b)-min(a, b) > sameWorth }
	return w.empty() || differs(max(w.once, w.each), max(told.once, told.each)) || w.base != told.base || w.missing != told.missing && w.missing != 0
}

// List tells the wants that are most likely to bring something worth having, as far as the allowance goes.
// It is called about once a second, and when a frame is leaving anyway.
func (x *Exchange) List(now time.Duration) {
	t, allowance := &x.telling, x.Air.Allowance(now)
	if len(x.audience.listeners) == 0 || now < t.listedAt+listEvery || allowance < worthAFrame && (!x.Out.Open() || allowance < worthAFrame/8) {
		return
	}
	t.listedAt, t.lines = now, t.lines[:0]
	least := max(int(x.Air.Price(now))-priceMargin, 1)
	for _, i := range x.Host.Wishes() {
		if x.table.find(i) == nil {
			x.consider(now, i, nil, least)
		}
	}
	for ref, progress := range x.Transfers.Unfinished() {
		if i, known := x.Store.Find(ref.Key); known && 2*progress.Missing < progress.Pieces && !x.Host.Wished(i) {
			x.consider(now, i, x.table.find(i), least)
		}
	}
	for _, e := range x.table.entries {
		if e.onAir == 0 && (e.pursued || now < e.told.until || x.Host.Wished(e.index) || e.needsHelp(now)) {
			x.consider(now, e.index, e, least)
		}
	}
	slices.SortFunc(t.lines, func(a, b line) int { return cmp.Or(cmp.Compare(b.priority, a.priority), cmp.Compare(a.index, b.index)) })
	t.lines = slices.CompactFunc(t.lines, func(a, b line) bool { return a.index == b.index })
	const usualBytes = 7
	for _, l := range t.lines[:min(len(t.lines), min(allowance, wire.MaxMessageBytes)/usualBytes)] {
		x.tell(now, x.table.entry(l.index), l.want)
		tune.Add("want_listed", 1)
	}
	x.flush()
	for asked := 0; asked < 4 && !x.Plain && x.audience.members > 1 && x.Air.Allowance(now) > -wire.MaxFrameBytes && x.askMembers(now, least); {
		asked++
	}
}

func (e *entry) needsHelp(now time.Duration) bool {
	return slices.ContainsFunc(e.wants, func(w want) bool { return w.once != 0 && !w.is(sourced) && w.stands(now) })
}

// consider adds an item to the lines if there is something to say of it.
func (x *Exchange) consider(now time.Duration, i store.Index, e *entry, least int) {
	if x.upToDate(i) && (e == nil || !e.told.stands(now)) {
		if e != nil {
			e.pursued = false
		}
		return
	}
	from := x.source(now, i)
	w := x.ownWant(now, i, e, from)
	if e != nil && w.empty() {
		e.pursued = false // it is among the wishes again once there is room
	}
	if e != nil && !x.due(now, e, &w) || e == nil && w.empty() {
		return
	}
	if w.empty() || e != nil && e.told.stands(now) && max(w.once, w.each)+sameWorth < max(e.told.once, e.told.each) {
		x.telling.lines = append(x.telling.lines, line{i, x.grade(now, e, i, &e.told, from), w})
		return
	}
	if grade := x.grade(now, e, i, &w, from); int(grade) >= least {
		// What is unlikely to come must be worth the more.
		if chance := x.prospect(now, i, e, &w, from); chance > 0 && (least == 1 || int(grade)+int(cutShare*float64(int(air.Scale(chance))-int(air.Scale(1)))) >= least) {
			x.telling.lines = append(x.telling.lines, line{i, air.Grade(max(int(grade)+int(air.Scale(chance))-int(air.Scale(1)), 1)), w})
		}
	}
}

func (x *Exchange) tell(now time.Duration, e *entry, w want) {
	list := &x.telling.list
	if len(*list) > wire.MaxMessageBytes-maxWantBytes {
		x.flush()
	}
	if len(*list) == 0 {
		list.Byte(byte(x.audience.frontier * math.MaxUint8))
	}
	x.writeWant(now, list, e.index, w)
	x.Count("wants_told", 1)
	if tune.Trace {
		fmt.Printf("T %.2f %x/%04x WANT %x each=%.2g once=%.2g wait=%.2g miss=%d fl=%03b\n", (now - x.t0).Seconds(), x.audience.group>>24, uint32(x.Self)>>16, uint64(x.ref(e.index).Key)>>40, w.each.Amount(), w.once.Amount(), w.waiting.Amount(), w.missing, w.flags>>5)
	}
	switch {
	case w.empty():
		tune.Add("want_withdrawn", 1)
	case w.is(passed):
		tune.Add("want_passed", 1)
	case w.is(sourced):
		tune.Add("want_sourced", 1)
	default:
		tune.Add("want_blind", 1)
	}
	if !w.empty() && (!w.is(sourced) || x.sending.airedAt < e.toldAt) {
		e.inVain = min(e.inVain+1, 100)
	}
	if e.told, e.toldAt = w, now; w.met() {
		e.inGroupAt = now
	}
}

func (x *Exchange) flush() {
	t := &x.telling
	if len(t.list) == 0 {
		return
	}
	if x.Air.Spend(len(t.list)); !x.Out.Open() {
		x.Air.Spend(air.FrameCost)
		tune.Add("want_frames", 1)
	}
	x.Out.Add(wire.Wants, t.list)
	t.list = t.list[:0]
}
