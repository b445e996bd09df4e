package air

import (
	"slices"
	"time"
)

const (
	// loadPeriods is how far back the load is judged.
	loadPeriods = 8
	// priceRank picks the price from the periods' grades, lowest first, so that one lull does not make the air free.
	priceRank = 2
	// Urgent items get one part in urgentPart of the channel, which they can save up for urgentSavings.
	urgentPart, urgentSavings = 10, 10 * time.Second
)

// load is how busy the channel has lately been.
type load struct {
	activeAt, activeSince time.Duration
	number                int64
	periods               [loadPeriods]struct{ pieces, unhurried, placed, waited, grades int }
	price                 Grade
	filled                float64 // the share of the latest periods with pieces that those heard or sent here took
	// When the floors of large writes will have made up for those sent beside endangered repairs.
	newWritesPaid, signedPaid time.Duration
	urgentPaid                time.Duration // when the share of urgent items will have made up for those sent
	farPaid                   time.Duration // the same, for other sites' news
}

func (l *load) active(now, period time.Duration) {
	if now > l.activeAt+2*period {
		l.activeSince = now
	}
	l.activeAt = now
}

func (s *Scheduler) carried(now time.Duration, label Label) {
	s.rollLoad(now)
	s.load.active(now, s.clock.period)
	if label.Grade.Class() == Copy && !s.apart {
		s.share.follow(label.Grade)
	}
	if label.Grade == Urgent {
		s.load.urgentPaid = max(s.load.urgentPaid, now) + urgentPart*s.frameTime
	}
	if label.Grade >= Write && label.Grade < Note && s.repairsEndangered(now) {
		s.load.signedPaid = max(s.load.signedPaid, now) + signedPart*s.frameTime
		s.load.newWritesPaid = min(max(s.load.newWritesPaid, now)+newWritePart*s.frameTime, now+longestNotice)
	}
	p := &s.load.periods[s.load.number%loadPeriods]
	if label.Grade.Class() == Repair && label.Grade != Starved {
		p.placed++
	}
	if p.pieces++; label.Grade.unhurried() {
		p.unhurried++
	} else if label.Next > 0 && !label.givesWay() {
		p.waited, p.grades = p.waited+1, p.grades+int(min(label.Grade, label.Next, Urgent))
	}
}

// givesWay reports whether a label is of a backlog of news that lets reads go first. A price for it would keep their wants from being told.
func (l Label) givesWay() bool { return l.Grade == News && l.Next.Class() == Copy }

func (s *Scheduler) rollLoad(now time.Duration) {
	l, number := &s.load, s.clock.number(now)
	if number == l.number {
		return
	}
	if pieces := l.periods[l.number%loadPeriods].pieces; pieces > 0 {
		l.filled += (float64(pieces)*float64(s.frameTime)/float64(s.clock.period) - l.filled) / 3
	}
	means := make([]Grade, 0, loadPeriods)
	for at := range int64(loadPeriods) {
		p := &l.periods[(number+at)%loadPeriods]
		switch recent := at <= loadPeriods-(number-l.number); {
		case recent && p.unhurried > p.pieces/2: // it says nothing of what a read must outbid in the copies' own periods
		case recent && p.waited > p.pieces/2:
			means = append(means, Grade(p.grades/p.waited))
		default:
			means = append(means, 0)
		}
		if at == 0 || at > loadPeriods-(number-l.number) {
			p.pieces, p.unhurried, p.placed, p.waited, p.grades = 0, 0, 0, 0, 0
		}
	}
	if l.number, l.price = number, 0; len(means) >= loadPeriods/readsEvery { // with fewer, copies have left one of their own periods unused
		slices.Sort(means)
		l.price = means[len(means)*priceRank/loadPeriods]
	}
}

// inEarshot reports whether the senders that this device hears have most of the air. None of them is then being
// starved, so a silence means that it has stopped, and frames that wait do so for them.
func (s *Scheduler) inEarshot() bool { return s.load.filled >= crowdedOut }

// Price is about the grade of what has lately had to wait for the air here, or 0 if nothing has.
func (s *Scheduler) Price(now time.Duration) Grade {
	s.rollLoad(now)
	return s.load.price
}

// Placing reports whether backups have lately had a large part of the air here.
func (s *Scheduler) Placing(now time.Duration) bool {
	s.rollLoad(now)
	var pieces, placed int
	for _, p := range s.load.periods {
		pieces, placed = pieces+p.pieces, placed+p.placed
	}
	return 3*placed > pieces // they leave copies a period in four, and writes go first
}

// UrgentRoom reports whether urgent items are within their share here.
func (s *Scheduler) UrgentRoom(now time.Duration) bool { return s.load.urgentPaid < now+urgentSavings }

// Spare reports whether nothing of much worth has lately needed the channel.
func (s *Scheduler) Spare(now time.Duration) bool { return s.Price(now) < Idle }

// Busy reports whether the channel has been in use for several periods on end.
func (s *Scheduler) Busy(now time.Duration) bool {
	l := &s.load
	return now <= l.activeAt+2*s.clock.period && now > l.activeSince+loadPeriods*s.clock.period
}
