package exchange

import (
	"cmp"
	"math"
	"slices"
	"time"

	"example.com/cairn/internal/core/transport/air"
	"example.com/cairn/internal/model/prefetch"
	"example.com/cairn/internal/model/wire"
	"example.com/cairn/internal/storage/store"
)

const (
	// worthAFrame is the allowance from which a list goes without waiting for another frame.
	worthAFrame = 1000
	// longestPause is the most time between two tellings of a want that has come to nothing.
	longestPause = 10 * time.Minute
	// Nobody tells when a distant holder is back, so what the user keeps is asked for every keptPause.
	keptPause = time.Minute
	// LeastKeptReads is what a kept item is still worth after a few hops.
	LeastKeptReads = 100
	// wayLasts is how long a way that has brought one item is likely to bring another.
	wayLasts = time.Minute
	// priceMargin is how far under the price a want is still told: others may add theirs, and the price may fall.
	priceMargin = 2 * air.Octave
	// A price above outbidding is set by writes and repairs. Copies then have only their floor, for which the best floorWants must stand.
	outbidding, floorWants = air.Urgent - 4*air.Octave, 4

	// Waiting reads borrow from the allowance as they come, and can keep it in debt for good. So that the
	// worthiest wants are told even then, a few ride in a frame that is leaving, and may borrow a little more.
	overdueWants, overdueDebt = 8, wire.MaxFrameBytes * 3 / 2

	usualWantBytes, maxWantBytes = 7, 19
)

// listPeriods is the least time between two lists. A frame costs as much as 35 wants, and in company a device sends one every
// second or two anyway. So while the air has a price, a list waits for one: a period for every few listeners, up to ownFramePeriods.
const listPeriods, listenersPerPeriod, ownFramePeriods = 3, 3, 9

// telling is the state of this device's own lists.
type telling struct {
	list       wire.Writer
	earned     bool // the list is not charged to the allowance, see in_a_row.go
	candidates []candidate
	lines      []line
	listedAt   time.Duration
	floorAt    time.Duration // when the wants for the floor were last told
	metAt      time.Duration // when an item last came that had been pursued for longer than a want stands
	prompts    []prompt
	due        time.Duration // of the next prompt
	hurryPaid  time.Duration // when the share of urgent wants will have made up for those told
}

// candidate is an item that there may be something to say of.
type candidate struct {
	index store.Index
	entry *entry // or nil
}

// line is a want that may go in the next list.
type line struct {
	index    store.Index
	priority int
	want     want
}

// List tells the wants that are most likely to bring something worth having, as far as the allowance goes.
// It is called about once a second, and when a frame is leaving anyway.
func (x *Exchange) List(now time.Duration) {
	t, allowance := &x.telling, x.Air.Allowance(now)
	if len(x.audience.listeners) == 0 || !x.mayList(now, allowance) {
		return
	}
	t.listedAt, t.lines = now, t.lines[:0]
	least := math.MinInt
	most := max(allowance/usualWantBytes, overdueWants)
	if price := x.Air.Price(now); price > outbidding && now > t.floorAt+wantLife/2 {
		least, most, t.floorAt = int(air.Idle), min(most, floorWants), now
	} else if price > 0 {
		least = int(price) - priceMargin
	}
	wishes := x.Host.Wishes()
	t.candidates = t.candidates[:0]
	for i := range wishes.All { // in the catalog's order, which is that of the neighbours' inventories and all other tables
		if x.table.slots.Find(i) == nil {
			t.candidates = append(t.candidates, candidate{index: store.Index(i)})
		}
	}
	for e := range x.table.all {
		if e.onAir == 0 && (e.pursued || e.hunger.starving(now) || now < e.told.until || wishes.Has(int(e.index)) || e.needsHelp(now) || now < e.airedAt+spreadFor && x.halfHere(e.index)) {
			t.candidates = append(t.candidates, candidate{e.index, e})
		}
	}
	for at, c := range t.candidates {
		if at+prefetch.Ahead < len(t.candidates) {
			x.prefetch(t.candidates[at+prefetch.Ahead].index)
		}
		if c.entry == nil {
			c.entry = x.table.blank(c.index)
		}
		x.consider(now, c.entry, least)
	}
	slices.SortFunc(t.lines, func(a, b line) int { return cmp.Or(cmp.Compare(b.priority, a.priority), cmp.Compare(a.index, b.index)) })
	for _, l := range t.lines[:min(len(t.lines), most)] {
		x.tell(now, x.table.entry(l.index), l.want)
	}
	if x.flush(); t.floorAt != now {
		x.askMembers(now, least)
	}
}

func (x *Exchange) mayList(now time.Duration, allowance int) bool {
	switch since := now - x.telling.listedAt; {
	case since < listPeriods*x.Air.Period():
		return false
	case !x.Out.Open():
		periods := min(len(x.audience.listeners)/listenersPerPeriod, ownFramePeriods)
		return allowance >= worthAFrame && (x.Air.Spare(now) || since >= time.Duration(periods)*x.Air.Period())
	case since > wantLife/2:
		return allowance > -overdueDebt
	}
	return allowance >= worthAFrame/4
}

func (e *entry) needsHelp(now time.Duration) bool {
	return slices.ContainsFunc(e.wants, func(w want) bool { return w.once != 0 && !w.is(sourced) && w.stands(now) })
}

func (x *Exchange) halfHere(i store.Index) bool {
	progress, ok := x.Transfers.Progress(x.ref(i))
	return ok && 2*progress.Missing < progress.Pieces
}

// consider adds an item to the lines if there is something to say of it.
func (x *Exchange) consider(now time.Duration, e *entry, least int) {
	if x.upToDate(e.index) && !e.told.stands(now) {
		e.pursued = false
		return
	}
	from := x.source(now, e.index)
	w := x.ownWant(now, e, from)
	if w.empty() && !x.leftToPull(now, e, from) && !x.leftToBase(now, e) {
		e.pursued = false // it is among the wishes again once there is room
	}
	if w.inRush || x.isGuided(now, e) || !x.due(now, e, &w) {
		return
	}
	// Taking a want back saves as much air as it would have been given.
	priority := int(x.grade(now, e, &e.told, from))
	if !w.empty() && (!e.told.stands(now) || w.size()+sameWorth >= e.told.size()) {
		if priority = int(x.grade(now, e, &w, from)); priority < least {
			return
		}
		chance := x.prospect(now, e, &w, from)
		if priority += int(air.Scale(chance)) - int(air.Scale(1)); chance == 0 || priority < least {
			return
		}
	}
	x.telling.lines = append(x.telling.lines, line{e.index, priority, w})
}

// due reports whether a want differs enough from what was last told, or must be told again.
func (x *Exchange) due(now time.Duration, e *entry, w *want) bool {
	told, spare, again := &e.told, x.Air.Spare(now), e.toldAt+wantLife*5/6
	if w.empty() {
		return told.stands(now)
	}
	if w.is(sourced) && !e.found && !told.is(sourced) {
		return true
	}
	if spare && e.toldAt > x.audience.changedAt && !x.encouraged(e) {
		// With air to spare it would have come by now, so a frame was lost, or else nobody has it.
		again = e.toldAt + x.idlePause(now, e, w)
	} else if spare && x.encouraged(e) {
		again = min(again, x.telling.metAt+listPeriods*x.Air.Period()) // what it waited behind has come, and it has not followed
	} else if !spare && e.pursued && x.outbids(now, e, w) {
		again = e.toldAt + 2*listPeriods*x.Air.Period() // it would have come by now, so its holders have probably lost the list
	} else if spare && len(x.audience.listeners) > crowdListeners && w.kept() && w.is(sourced) && !w.starves() && !x.isOwn(e.index) {
		// In a crowd links come and go though nobody moves. That ends a long pause, and must not lengthen a short one.
		// Starving reads and lost own items are worth as much as a keep, but have prompts of their own.
		again = min(again, e.toldAt+x.idlePause(now, e, w))
	}
	if x.telling.floorAt == now {
		again = now // it would lapse before the next such list, and a floor that is missed costs half a minute
	}
	switch {
	case now >= again || told.spent || told.empty() || told.is(passed) && now >= told.until:
		return w.until > now+wantLife/6 && (w.until > told.until || told.spent || spare)
	case !told.stands(now):
		return w.is(sourced) && !told.is(sourced) || w.size() > told.size()+2*sameWorth
	}
	return max(w.size(), told.size())-min(w.size(), told.size()) > sameWorth || w.base != told.base || w.missing != told.missing && w.missing != 0
}

// idlePause is how long a want that has come to nothing rests on spare air. One lost frame ends a try over many hops,
// so relays must not add pauses of their own, and a few tries prove nothing while that way has lately brought other items.
func (x *Exchange) idlePause(now time.Duration, e *entry, w *want) time.Duration {
	tries := min(e.inVain, 10)
	if renewed := w.is(passed) && w.until > e.told.until+lifeUnit; renewed || e.pursued && x.telling.metAt > e.pursuedAt && now < x.telling.metAt+wayLasts {
		tries = min(tries, fairTries)
	}
	if w.kept() {
		return min(x.Air.Period()*2<<tries, keptPause)
	}
	return min(x.Air.Period()*2<<tries, longestPause)
}

// kept reports whether a want is worth as much to its own device as what the user keeps.
func (w *want) kept() bool { return !w.is(passed) && w.once.Amount() >= LeastKeptReads }

// outbids reports whether a want has a holder in reach, and is above the price even if it takes the whole body.
func (x *Exchange) outbids(now time.Duration, e *entry, w *want) bool {
	return w.is(sourced) && air.CopyGrade(w.alone(now), x.wholeBytes(e.index)) > x.Air.Price(now)
}

// encouraged reports whether another long pursuit has succeeded since this one was told. Its tries may only have waited behind that.
func (x *Exchange) encouraged(e *entry) bool { return e.pursued && x.telling.metAt >= e.toldAt }

func (x *Exchange) tell(now time.Duration, e *entry, w want) {
	list := &x.telling.list
	if room := wire.MaxMessageBytes - len(*list); room < maxWantBytes || x.Store.IsChunk(e.index) && room < maxWantBytes+chunkWantBytes {
		x.flush()
	}
	before := len(*list)
	if before == 0 {
		if list.Byte(x.audience.frontierByte()); !x.Out.Open() {
			before = -air.FrameCost
		}
	}
	if x.writeWant(now, list, e.index, w); x.Host.Urgent(e.index) {
		x.hurried(now, len(*list)-before)
	}
	x.Count("wants_told", 1)
	if found := x.source(now, e.index).usable(); found != e.found {
		e.found, e.inVain = found, 0
	} else if x.encouraged(e) {
		e.inVain = 0
	} else if x.audience.changedAt > e.toldAt {
		e.inVain /= 2
	}
	if !w.empty() && (!w.is(sourced) || x.sending.airedAt < e.toldAt) && e.inVain < math.MaxUint8 {
		e.inVain++
	}
	if e.told, e.toldAt = w, now; w.met() && w.empty() {
		e.inGroupAt = now
	}
}

func (x *Exchange) flush() {
	t := &x.telling
	if len(t.list) == 0 {
		return
	}
	if !t.earned {
		if x.Air.Spend(len(t.list)); !x.Out.Open() {
			x.Air.Spend(air.FrameCost)
		}
	}
	x.Out.Add(wire.Wants, t.list)
	t.list, t.earned = t.list[:0], false
}
