package transfer

import (
	"time"

	"example.com/cairn/internal/wire"
)

const (
	// hushHops reaches the crews that share the air with a repair but cannot hear it.
	hushHops = 2
	// A device calls for a hush about every hushEvery, unless it has heard so many like calls since its last turn.
	hushEvery  = time.Second
	hushEnough = 5
	hushLasts  = 1500 * time.Millisecond
	// A repair with about 40 s to spare or less also silences the large writes, and the repairs more than hushMargin
	// below it, that only its neighbours hear. Those further off may not share its air, and have deadlines of their own.
	criticalGrade = pressedGrade + 3
	hushMargin    = 3
	// Its hush lasts longer for fetching and precautions, since few calls get across the poor links between crews.
	criticalHushLasts = 6 * time.Second
)

// urgency is the grade of the most pressed repair that was heard of lately.
type urgency struct {
	grade Grade
	until time.Duration
}

func (u *urgency) take(now time.Duration, grade Grade) {
	if grade >= u.at(now) {
		*u = urgency{grade, now + hushLasts}
	}
}

func (u urgency) at(now time.Duration) Grade {
	if now >= u.until {
		return 0
	}
	return u.grade
}

// covers allows for a grade that has risen a step between two hearings.
func covers(grade, other Grade) bool { return int(grade)+1 >= int(other) }

// hush keeps fetching off the air around a repair. The radio gives every sender an equal
// turn, so each crew that fetched unheard would take as much air as the repair gets.
type hush struct {
	heard          [hushHops + 1]time.Duration // until when each distance, in calls, is believed; 0 is the repair itself
	near, reported urgency                     // of the repairs that this device hears, and that its neighbours do
	critical       time.Duration               // until when a call for a critical repair holds, or 0
	echoes         int
	callAt         time.Duration
	calledAt       time.Duration // for this device's own sake
}

func (h *hush) take(now time.Duration, hops int, grade Grade) {
	switch nearest, _ := h.nearest(now); {
	case hops == 0:
		h.near.take(now, grade)
	case hops <= nearest+1 && covers(grade, h.gradeAt(now, nearest)):
		h.echoes++
	}
	if hops == 1 {
		h.reported.take(now, grade)
	}
	if hops > 0 && grade >= criticalGrade {
		h.critical = now + criticalHushLasts
	}
	h.heard[hops] = now + hushLasts
}

// gradeAt returns the grade of the most pressed repair so many calls away, as far as this device passes that on.
func (h *hush) gradeAt(now time.Duration, hops int) Grade {
	if hops == 0 {
		return h.near.at(now)
	}
	return h.reported.at(now)
}

func (h *hush) nearest(now time.Duration) (hops int, hushed bool) {
	for hops, until := range h.heard {
		if until != 0 && now < until {
			return hops, true
		}
	}
	return hushHops, h.critical != 0 && now < h.critical
}

// until returns when the hush ends for a transfer of this grade.
func (h *hush) until(now time.Duration, grade Grade) time.Duration {
	until := wire.LongAgo
	if h.critical != 0 && grade <= bestPrecaution {
		until = h.critical
	}
	if grade >= repairGrade {
		// A repair that is heard here has its turn by the finer rules of air.
		if far := h.reported.at(now); far >= criticalGrade && grade < far-hushMargin && !covers(h.near.at(now), far) {
			return max(until, h.reported.until)
		}
		return until
	}
	for _, t := range h.heard {
		if t != 0 {
			until = max(until, t)
		}
	}
	return until
}

// PassHush calls for a hush if it is this device's turn, and returns when to look again.
func (t *Transfers) PassHush(now time.Duration) time.Duration {
	h := &t.air.hush
	hops, hushed := h.nearest(now)
	if !hushed || hops == hushHops || t.Plain {
		h.callAt = 0
		return wire.Never
	}
	if h.callAt != 0 && now >= h.callAt && h.echoes < hushEnough {
		t.Out.Add(wire.Hush, []byte{byte(hops + 1), byte(h.gradeAt(now, hops))})
	}
	if h.callAt == 0 || now >= h.callAt {
		h.echoes, h.callAt = 0, now+hushEvery/2+time.Duration(t.Rand.Int64N(int64(hushEvery)))
	}
	return h.callAt
}

// HearHush takes a neighbour's call for a hush.
func (t *Transfers) HearHush(now time.Duration, r *wire.Reader) {
	if hops, grade := int(r.Byte()), Grade(r.Byte()); r.OK() && hops > 0 && hops <= hushHops {
		t.air.hush.take(now, hops, grade)
	}
}

// CallHush asks the senders around this device for a pause.
func (t *Transfers) CallHush(now time.Duration) {
	if h := &t.air.hush; now >= h.calledAt+hushEvery/2 && !t.Plain {
		h.calledAt = now
		t.Out.Add(wire.Hush, []byte{1, 0})
		t.Count("hushes_called", 1)
	}
}
