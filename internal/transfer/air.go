package transfer

import (
	"slices"
	"time"

	"example.com/cairn/internal/item"
)

const (
	// A sender heard this lately is taken to be still sending.
	silenceMin = 60 * time.Millisecond
	// silencePerOctave lengthens the wait for each halving of a device's own grade, so the worthiest resumes first.
	silencePerOctave = 4 * time.Millisecond
	silenceJitter    = 20 * time.Millisecond
	// handoverPerOctave does the same after a sender has said that it is done.
	handoverPerOctave = 3 * time.Millisecond
	handoverJitter    = 20 * time.Millisecond
	// promisedSilence is the longer wait after a write, a new backup or a backlog of news, whose frames may be far apart on a shared channel.
	promisedSilence = 200 * time.Millisecond
	// bargeMargin is how much worthier a transfer must be to interrupt another.
	bargeMargin = 4
	// repairMargin is the same between repairs.
	repairMargin = 1
	// A sender that only neighbours hear must be distantMargin worthier to silence this device, for distantSilence.
	// Yielding to it more readily leaves air unused.
	distantMargin  = 10
	distantSilence = 200 * time.Millisecond
	// Its grade counts towards the price here, less distantDiscount.
	distantDiscount = 14
	// reportFor is how long after hearing a sender a device tells its neighbours of it.
	reportFor = 100 * time.Millisecond
	// Pieces that fill less than contestedPercent of the channel, though more are waiting, have unheard rivals.
	contestedPercent = 58
	// Against those, repairs send side by side if their grades are within contestedMargin.
	contestedMargin = 2
	// Nothing is fetched that is this far below the price around a device in a jam.
	jamDiscount = 4 * Octave
	// The price is the grade of the slot with this rank, from the lowest, so one quiet slot does not make the air free.
	priceRank = 1

	maxSenders  = 16
	priceSlot   = 250 * time.Millisecond
	priceSlots  = 8
	maxOctaves  = 8
	forgetAfter = time.Second
)

// sender is another device that was heard sending pieces.
type sender struct {
	id      item.DeviceID
	at      time.Duration
	grade   Grade // of its latest piece
	carries Grade // of what it will send next
}

// air orders the transfers of devices that hear one another: the worthiest sends, and the others keep silent.
type air struct {
	senders   []sender
	distant   []sender          // heard only by neighbours, who report them
	slots     [priceSlots]Grade // the highest grade heard or sent in each
	pieces    [priceSlots]int   // heard or sent in each
	pieceTime time.Duration
	hush      hush
	jammed    bool
	floor     Grade // in a jam, the lowest grade that may be sent
	pricedAt  time.Duration
	priced    Grade
	slot      int64
}

func (a *air) heard(now time.Duration, from item.DeviceID, grade, carries Grade) {
	a.carried(now, grade)
	// A hush for the last few pieces would only leave the air idle. One for a precaution would stop the reads of three hops around.
	if grade.ofRepair() && carries.ofRepair() && !grade.ofPrecaution() {
		a.hush.take(now, 0, grade)
	}
	a.senders = update(a.senders, sender{from, now, grade, carries})
}

func update(senders []sender, s sender) []sender {
	for i := range senders {
		if senders[i].id == s.id {
			senders[i] = s
			return senders
		}
	}
	senders = slices.DeleteFunc(senders, func(old sender) bool { return s.at > old.at+forgetAfter })
	if len(senders) < maxSenders {
		senders = append(senders, s)
	}
	return senders
}

func (a *air) note(now time.Duration, grade Grade) {
	slot := int64(now / priceSlot)
	for a.slot = max(a.slot, slot-priceSlots); a.slot < slot; {
		a.slot++
		a.slots[uint64(a.slot)%priceSlots], a.pieces[uint64(a.slot)%priceSlots] = 0, 0
	}
	a.slots[uint64(slot)%priceSlots] = max(a.slots[uint64(slot)%priceSlots], grade)
}

// carried notes a piece that was heard or sent.
func (a *air) carried(now time.Duration, grade Grade) {
	a.note(now, grade)
	a.pieces[uint64(a.slot)%priceSlots]++
}

// contested reports whether senders that cannot be heard seem to take much of the air.
func (a *air) contested() bool {
	pieces := 0
	for at, n := range a.pieces {
		if uint64(at) != uint64(a.slot)%priceSlots {
			pieces += n
		}
	}
	return time.Duration(pieces)*a.pieceTime < (priceSlots-1)*priceSlot*contestedPercent/100
}

// price is about the lowest grade that has had the air lately, or 0 if it has been idle.
func (a *air) price(now time.Duration) Grade {
	if a.pricedAt != now {
		a.pricedAt, a.priced = now, a.findPrice(now)
	}
	return a.priced
}

func (a *air) findPrice(now time.Duration) Grade {
	if _, hushed := a.hush.nearest(now); hushed {
		return repairGrade // the air only seems idle
	}
	return max(a.heardPrice(now), a.floor)
}

func (a *air) heardPrice(now time.Duration) Grade {
	a.note(now, 0)
	slots := a.slots
	slots[uint64(a.slot)%priceSlots] = smallWriteGrade // it has only begun
	slices.Sort(slots[:])
	return slots[priceRank]
}

// freeAt returns when a device may send at this grade. luck, from 0 to 1, parts equals.
func (a *air) freeAt(now time.Duration, self item.DeviceID, grade Grade, sending bool, luck float64) time.Duration {
	free := a.hush.until(now, grade)
	if grade < a.floor {
		free = max(free, now+priceSlot)
	}
	jitter := func(most time.Duration) time.Duration { return time.Duration(luck * float64(most)) }
	for _, s := range a.distant {
		if int(s.grade) > int(grade)+distantMargin && grade < repairGrade {
			free = max(free, s.at+distantSilence+jitter(silenceJitter))
		}
	}
	for _, s := range a.senders {
		if grade.class() == pressedGrade && s.grade >= smallWriteGrade {
			continue // it has its turn anyway, and stopping for it would cost more air than it takes
		}
		if grade.class() == pressedGrade && s.grade.ofRepair() && grade >= s.grade-contestedMargin && !a.jammed && a.contested() {
			continue // each sender gets an equal turn, so together they win more of the air
		}
		below := time.Duration(min(max(int(s.grade)-int(grade), 0), maxOctaves*Octave))
		switch outranked := yields(grade, s.carries, sending, s.id < self); {
		case outranked && s.carries >= repairGrade && s.carries.class() > grade.class(), outranked && s.carries >= newsGrade:
			free = max(free, s.at+promisedSilence)
		case outranked:
			free = max(free, s.at+silenceMin+below*silencePerOctave/Octave+jitter(silenceJitter))
		case s.grade >= repairGrade && grade < repairGrade: // the next of them may need a moment
			free = max(free, s.at+promisedSilence)
		case !sending && yields(grade, s.grade, false, false):
			free = max(free, s.at+below*handoverPerOctave/Octave+jitter(handoverJitter))
		}
	}
	return free
}

// yields reports whether a transfer gives way to another. Within a class, one that has not begun needs a margin to interrupt.
func yields(own, other Grade, sending, losesTie bool) bool {
	switch {
	case own.class() != other.class():
		return other > own
	case sending:
		return other > own || other == own && losesTie
	case own.ofRepair():
		return other+repairMargin >= own
	}
	return int(other)+bargeMargin >= int(own)
}

// YieldToNews has this device's fetching give way to a neighbour who is sending a backlog of news.
func (t *Transfers) YieldToNews(now time.Duration, from item.DeviceID) {
	t.air.senders = update(t.air.senders, sender{from, now, newsGrade, newsGrade})
}
