package overlay

import "time"

const (
	// promptWithin is a round trip that a clear network seldom exceeds. What an answer takes beyond it is its lateness.
	promptWithin = 250 * time.Millisecond
	// A prompt answer shows that a jam is over once none has been late for so long, since some paths may pass it by.
	clearAfter = 3 * time.Second
	// While nothing answers, the lateness fades by one part in so many at each step.
	latenessFades = 50
	// Before it gives anybody up, a device waits longer by so many times the lateness.
	patiencePerLateness = 3
)

// delays is what a device has seen of the network's queues.
type delays struct {
	lateness        time.Duration // the worst of late
	lateAt, clearAt time.Duration
	countsUntil     time.Duration // the last jam, for apart
}

func latenessOf(took time.Duration) time.Duration { return max(took-promptWithin, 0) }

// noteDelay takes the time that a packet has spent in the network.
func (o *Overlay) noteDelay(took time.Duration) {
	if d := &o.delays; took > promptWithin {
		d.lateness, d.lateAt = max(d.lateness, latenessOf(took)), o.now
		if took > overdueAfter {
			d.countsUntil = o.now + jamCounts
		}
	} else if o.now > d.lateAt+clearAfter || !o.jammed() {
		d.lateness, d.clearAt = 0, o.now
		o.turn.hurry()
	}
}

// noteUnproven takes a delay that a recording could have made up, so it does not count against prompt answers.
func (o *Overlay) noteUnproven(took time.Duration) {
	if took <= promptWithin || o.now > o.delays.clearAt+clearAfter {
		o.noteDelay(min(took, freshFor))
	}
}

func (o *Overlay) jammed() bool { return o.delays.lateness > promptWithin }

// patience is added to each wait for an answer. Whoever gives up on one that is only stuck in a jam looks for others, and that feeds the jam.
func (o *Overlay) patience() time.Duration { return patiencePerLateness * o.delays.lateness }
