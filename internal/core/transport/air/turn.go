package air

import (
	"slices"
	"time"

	"example.com/cairn/internal/model/item"
	"example.com/cairn/internal/model/wire"
)

const (
	maxSpeakers = 24
	// While senders out of earshot leave pieces less than crowdedOut of the air, repairVoices that are about as late go at once, to win turns.
	// Precautions do only at the same grade, of which they have few.
	// In a jam it is collisions that leave so little, and more voices would add to them.
	crowdedOut, repairVoices, aboutAsLate = 0.6, 4, 3
	// What has no deadline comes first in one period of so many, so that it never starves.
	// While repairs have time to spare it does so more often, so that a waiting read meets one.
	floorEvery, easyFloorEvery = 64, 8
	// Copies go ahead of placements that have no deadline in one of so many shortest periods, which a waiting read outlasts.
	readsEvery = 4
	// A hazard goes before photos, which can fill the air for minutes. A busy owner's notes are below Note too, and pass it as they wait.
	urgentRank = int(Note) - 3

	// Handover is how many pieces before its end a transfer lets the next speaker begin, so that the air is never empty.
	Handover = 3
	// interruptMargin is how much worthier a copy must be to break into another.
	interruptMargin = 2 * Octave
	// A speaker has stopped once it is silent for so many of its frames, or on busy air for this share of a period.
	silenceFrames, silenceShare = 6, 0.6
)

// Label is what each piece says of its sender's turn.
type Label struct {
	Grade  Grade
	Next   Grade // of what the sender would send after this; 0 if nothing
	Ending bool
}

// speaker is another device that was heard sending pieces, or bidding for the next turn.
type speaker struct {
	id item.DeviceID
	Label
	bid      bool
	overlap  float32
	at, pace time.Duration
}

type turn struct {
	speakers []speaker
	sentAt   time.Duration
	grade    Grade // of the latest piece sent
	begun    bool  // only one piece of this turn has been sent
	silenced speaker
	bid      lasting       // this device's
	waitFrom time.Duration // since when it could have begun or bid, or 0
	luck     float64

	rushUntil time.Duration // see Rush
}

// lasting is a grade that holds for a while.
type lasting struct {
	grade Grade
	until time.Duration
}

func (l lasting) at(now time.Duration) Grade {
	if now < l.until {
		return l.grade
	}
	return 0
}

// Heard takes the label of a neighbour's piece. overlap says how far the two reach the same listeners:
// this device is silent while worthier speakers' overlaps add up to 1.
func (s *Scheduler) Heard(now time.Duration, from item.DeviceID, label Label, overlap float32) {
	s.carried(now, label)
	if label.Grade >= Repair {
		s.told.met(from, label)
	}
	s.clock.heardBulk(now, from)
	s.queue.heard += s.frameTime
	s.note(speaker{id: from, Label: label, overlap: overlap, at: now})
}

// HearBid takes a neighbour's word that it will speak next.
func (s *Scheduler) HearBid(now time.Duration, from item.DeviceID, r *wire.Reader, overlap float32) {
	if grade := Grade(r.Byte()); r.OK() && overlap >= 1 {
		s.note(speaker{id: from, Label: Label{Grade: grade, Next: grade, Ending: true}, bid: true, overlap: overlap, at: now})
	}
}

func (s *Scheduler) note(heard speaker) {
	t := &s.turn
	heard.pace = max(t.silenced.pace, s.frameTime)
	at := slices.IndexFunc(t.speakers, func(sp speaker) bool { return sp.id == heard.id })
	if at >= 0 {
		if last := t.speakers[at]; !last.bid && !heard.bid && heard.at < last.at+s.clock.period {
			// Unless the air is busy, one that had ended was not kept waiting. It had nothing to send.
			if heard.pace = last.pace; !last.Ending || s.Busy(heard.at) {
				heard.pace += (heard.at - last.at - last.pace) / 4
			}
		}
		if s.inEarshot() { // it was slow only while another spoke at once
			heard.pace = s.frameTime
		}
		t.speakers[at] = heard
		return
	}
	t.speakers = slices.DeleteFunc(t.speakers, func(sp speaker) bool { return heard.at > sp.at+8*s.clock.period })
	if len(t.speakers) == maxSpeakers {
		t.speakers = slices.Delete(t.speakers, 0, 1)
	}
	t.speakers = append(t.speakers, heard)
}

// Floor reports whether this is the period in which grades from Idle to Repair come first.
func (s *Scheduler) Floor(now time.Duration) bool {
	number := s.clock.number(now)
	return number%floorEvery == 0 || number%easyFloorEvery == readsEvery/2 && s.RepairsHaveTime(now)
}

// Rank orders grades in the present period. Mostly it is the grade.
func (s *Scheduler) Rank(now time.Duration, g Grade) int {
	switch {
	case g >= Note:
		return int(g) + 512
	case g >= Idle && g <= Repair && s.Floor(now):
		return int(g) + 256
	case g.unhurried() && (now+s.clock.ahead)/shortestPeriod%readsEvery == readsEvery/2:
		return int(Idle + g - dueRepair) // they still go before most idle filling
	case g == Urgent:
		return urgentRank
	}
	return int(g)
}

// Interrupts reports whether a transfer of one grade should break into that of another.
func Interrupts(grade, other Grade) bool {
	return int(grade) > int(other)+interruptMargin || grade >= Urgent && grade > other
}

// Speaking reports whether this device has the turn.
func (s *Scheduler) Speaking(now time.Duration) bool {
	return now < s.resumed(s.turn.sentAt, now)+2*tick+s.Pace(now)*time.Duration(s.queue.frames+1)
}

// resumed returns when a speaker that was last active at some time could go on, given the windows.
func (s *Scheduler) resumed(active, now time.Duration) time.Duration {
	if active > s.clock.began(now)-3*tick {
		return max(active, s.resumesAt(now, Copy))
	}
	return active
}

// Room returns how many pieces of this grade may be queued now. If none, it says when to ask again, unless a frame
// is heard or leaves before. holders says about how many others could send the same, which is dear to find out.
// A transfer that is ending is not broken off.
func (s *Scheduler) Room(now time.Duration, grade Grade, holders func() int, ending bool, out *wire.Outbox) (frames int, again time.Duration) {
	t := &s.turn
	nextPeriod := s.clock.began(now) + s.clock.period
	speaking := s.Speaking(now)
	if until, next := s.outranked(now, grade, speaking); until > now && !(speaking && ending) {
		t.sentAt = wire.LongAgo
		if !next || t.bid.at(now) > 0 {
			t.waitFrom = 0
		} else if at := s.myMoment(now, grade, float64(s.neighbours)/2); at > now {
			until = min(until, at)
		} else {
			out.Add(wire.Bid, []byte{byte(grade)})
			t.bid, t.waitFrom = lasting{grade, now + 4*s.clock.period}, 0
		}
		return 0, min(until, nextPeriod)
	}
	if at := s.resumesAt(now, grade); now < at {
		return 0, at
	}
	if now < s.reserved(now, grade) || s.leavesAir(now, grade) {
		if speaking {
			t.sentAt = now
		}
		return 0, min(nextPeriod, now+2*tick)
	}
	if !speaking {
		if t.bid.at(now) == 0 {
			rivals := holders()
			if now < t.silenced.at+2*s.clock.period && grade < Urgent {
				rivals = max(rivals, s.neighbours/2)
			}
			if grade.Class() == Repair { // in a jam any neighbour may have one, and have lost the last speaker's pieces
				rivals = max(rivals, int(s.Jam(now)*float64(s.neighbours)))
			}
			if at := s.myMoment(now, grade, float64(rivals)); at > now {
				return 0, at
			}
		}
		t.begun = t.bid.at(now) == 0
		return max(min(2-s.queue.frames, 1), 0), wire.Never // one piece, so that two who begin together find out cheaply
	}
	if t.begun && s.queue.frames > 0 {
		return 0, wire.Never
	}
	t.begun = false
	return max(min(s.depth(), s.beforeHush(now))-s.queue.frames, 0), nextPeriod
}

// outranked returns until when other speakers keep this device silent, and whether it should speak after them.
func (s *Scheduler) outranked(now time.Duration, grade Grade, speaking bool) (until time.Duration, next bool) {
	t, rank := &s.turn, s.Rank(now, grade)
	// The voice that this device shares is with whoever was heard last.
	var voice *speaker
	for at := range t.speakers {
		if sp := &t.speakers[at]; !sp.bid && sp.overlap >= 1 && (voice == nil || sp.at > voice.at || sp.at == voice.at && sp.Grade > voice.Grade) {
			voice = sp
		}
	}
	until, next = wire.Never, grade < Urgent
	var overlap float32
	for at := range t.speakers {
		sp := &t.speakers[at]
		gone := s.gone(now, sp, voice)
		if now >= gone || s.plain && sp.Grade < Repair || sp.Grade == News && grade >= dueRepair { // news goes anyway, in fits and starts
			continue
		}
		other, follows := s.Rank(now, sp.Grade), s.Rank(now, sp.Next)
		switch {
		case sp.bid && speaking && t.grade != 0:
			continue // it waits for the end of this transfer
		case sp.Ending:
			other = follows
		case !speaking && other < rank && sp.Grade < Urgent && !Interrupts(grade, sp.Grade):
			other = rank + 1
		}
		if next = next && (follows < rank || sp.overlap < 1); other < rank || other == rank && sp.id > s.self && (speaking || sp.bid) {
			continue
		}
		if sp.Grade.Class() == Repair && grade.Class() == Repair && grade >= Precaution && (other == rank || grade >= dueRepair && other-rank <= aboutAsLate) && !s.inEarshot() && s.Jam(now) == 0 {
			overlap += 1.0 / repairVoices
		} else if sp.Grade >= Urgent || grade >= Urgent {
			overlap++
		} else {
			overlap += sp.overlap
		}
		if until = min(until, gone); !sp.bid && sp.overlap >= 1 {
			t.silenced = *sp
		}
	}
	if overlap < 1 {
		return now, false
	}
	return until, next && voice != nil && !voice.Ending && now < s.gone(now, voice, voice) && voice.Grade < Urgent
}

// gone returns when a speaker that is not heard again is taken to have stopped.
func (s *Scheduler) gone(now time.Duration, sp, voice *speaker) time.Duration {
	switch {
	case sp.bid && voice != nil:
		// A bid stands until a little after the transfer in which it was made.
		if !voice.Ending && now < s.gone(now, voice, voice) {
			return sp.at + 4*s.clock.period
		}
		return min(sp.at+4*s.clock.period, s.resumed(max(sp.at, voice.at), now)+3*tick+2*voice.pace)
	case sp == voice && !sp.Ending && s.Busy(now) && sp.Grade < Urgent && !s.inEarshot():
		return s.resumed(sp.at, now) + time.Duration(silenceShare*float64(s.clock.period)) // it may be starved, or sitting out
	case sp == voice:
		return s.resumed(sp.at, now) + 2*tick + silenceFrames*sp.pace
	}
	return s.resumed(sp.at, now) + 2*tick + 2*sp.pace
}

// Rush says until when the transfers are mostly a crowd's notes. So short a run, of which some pieces are lost, shows no pace,
// and a draw among a hundred rivals at that pace would leave the air idle for most of a second.
func (s *Scheduler) Rush(until time.Duration) { s.turn.rushUntil = until }

// myMoment spreads out those who could begin or bid at the same time, the worthiest first.
func (s *Scheduler) myMoment(now time.Duration, grade Grade, rivals float64) time.Duration {
	t := &s.turn
	if t.waitFrom == 0 || now > t.waitFrom+4*s.clock.period {
		t.waitFrom, t.luck = now, s.rand.Float64()
	}
	wait, pace := time.Duration(0), s.frameTime
	if last := &t.silenced; now < last.at+2*s.clock.period && grade < Urgent {
		if !s.inEarshot() && now >= t.rushUntil {
			pace = max(pace, last.pace)
		}
		wait = max(tick, 2*pace) * time.Duration(min(max(int(last.Grade)+Octave-int(grade), 0), 4*Octave)) / Octave
		if last.Grade.unhurried() { // the copies' turn is as short on any channel
			wait /= s.clock.period / shortestPeriod
		}
	}
	return t.waitFrom + wait + time.Duration(t.luck*rivals*float64(pace)/3)
}

// Sent counts a piece that this device has queued.
func (s *Scheduler) Sent(now time.Duration, label Label) {
	s.carried(now, label)
	if s.route.sent(now); label.Grade >= Write {
		s.share.wrote(now, s.frameTime)
	}
	t := &s.turn
	if t.sentAt, t.grade, t.waitFrom = now, label.Grade, 0; !t.begun {
		t.bid.until = 0
	}
	if label.Ending {
		t.grade = 0
	}
}
