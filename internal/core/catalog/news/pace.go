package news

import (
	"math"
	"time"

	"example.com/cairn/internal/model/wire"
	"example.com/cairn/internal/storage/store"
)

// The driver says when news may be sent. What is left to decide here is who speaks
// first and how long to wait, and that follows from the channel's rate and the number of neighbours.

// questionShare of the channel would go to questions if a device and all its neighbours asked as often as they may.
const questionShare = 0.1

// answerHops leaves time for a question and the beginning of its answer. A pressing pace is that slow from about 80 neighbours on.
const answerHops = 8

// stateBytes is about what a state takes, with what rides along.
const stateBytes = 250

// hop is how long a full frame takes from one device's step to another's. A full jam doubles that.
func (n *News) hop() time.Duration {
	return time.Duration((1 + n.jam) * float64(40*time.Millisecond+wire.Airtime(wire.MaxFrameBytes, n.BitsPerSecond)))
}

// round is about how long the neighbours need to settle who sends what any of them could.
// With more of them the first is heard before more have begun, but far fewer than all want to.
func (n *News) round() time.Duration {
	return time.Duration(8 * float64(n.hop()) * math.Sqrt(float64(len(n.Links.Neighbours())+1)))
}

// turn draws a delay from low to high rounds.
func (n *News) turn(low, high float64) time.Duration {
	return time.Duration((low + (high-low)*n.Rand.Float64()) * float64(n.round()))
}

// patience is how long an answer may take to begin, or to go on.
func (n *News) patience() time.Duration { return max(12*n.hop(), n.round()/3) }

// asksForMany reports whether so many neighbours put off their own questions for this device's that a lost one must be repeated
// sooner, and in each hush. Patience grows with their number, but only one of them answers. See journal/bugs/1820.
func (n *News) asksForMany() bool {
	return n.start.level && n.jam == 0 && n.patience()/pressingPace >= answerHops*n.hop()
}

// ask sends a question, and puts off the next comparison for as long as all neighbours would take to ask the same.
func (n *News) ask(now time.Duration, kind wire.Kind, w *wire.Writer, answerBytes int) {
	all := wire.Airtime(len(*w)+answerBytes, n.BitsPerSecond) * time.Duration(len(n.Links.Neighbours())+1)
	n.compare.pause += time.Duration(float64(all) / questionShare)
	n.compare.askedAt = now
	n.Out.Add(kind, *w)
	// Each copy that crosses is answered, so the answer gets more chances too.
	for told := 1; told < min(n.tellings, firstTellings) && !IsBacklog(len(*w)); told++ {
		n.Out.Flush()
		n.Out.Add(kind, *w)
	}
}

// tellState sends the state ahead of the next beacon, within the share for that. A doubt must cross the island whatever the jam.
func (n *News) tellState(now time.Duration) {
	if n.levelDue = n.Air.MaySayAt(now, wire.OfStates); n.levelDue == now || n.owesClaims(now) {
		n.SendLevel(now)
		n.Air.Said(now, wire.OfStates, 1, stateBytes)
	}
}

// volunteer announces an old version that nobody has asked for, unless a jam leaves no share for that.
func (n *News) volunteer(now time.Duration, i store.Index, due time.Duration) {
	if n.Air.MaySayAt(now, wire.OfReminders) == now {
		n.Air.Said(now, wire.OfReminders, 0, 2*usualNoticeBytes) // with its part of a frame
		n.flood.announce(i, due)
	}
}

// busy reports whether so many versions are in flight that a narrow sketch would show nothing.
func (n *News) busy(now time.Duration) bool { return n.changesSince(now-digestSpan) > busyChanges }
