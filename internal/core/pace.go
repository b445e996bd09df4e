package core

import "time"

const (
	// A frame that waits longer than calmWait at the head of the radio's queue has met contention.
	calmWait = 20 * time.Millisecond
	// A device then rests for restFactor times the excess, up to maxRest.
	restFactor = 20
	maxRest    = 1500 * time.Millisecond
	// It does not rest within custodyFor of its part in a write or a backup.
	custodyFor = 500 * time.Millisecond
	// requestFrames is the longest queue that requests join. They are gathered until it is shorter.
	requestFrames = 2
	// In a crowd, each neighbour beyond quietAbove lengthens the pause between a device's requests. A longer
	// pause than that of quietUpTo would not let a pull cross three hops in a read's wait.
	quietAbove, quietUpTo = 64, 96
	quietPerNeighbour     = 12 * time.Millisecond
	// Beyond throngAbove, the requests of all would fill the channel, so it grows again, twice as fast.
	throngAbove = 384
	// starvedAfter is a wait for the air that a few rivals do not explain.
	starvedAfter = 300 * time.Millisecond
	// If a sender within earshot has had the air in the last unheardFor, the channel is only busy.
	unheardFor = 2 * time.Second
	// hushFor keeps up a hush that has worked, since the next chance to call one may be many seconds away.
	hushFor = 4 * time.Second
)

// pace is the congestion control of a plain device, which yields to nobody and
// backs off only from its own delay, as TCP would. Without it every device
// contends at once, and the news that the promises need is lost with all else.
type pace struct{ restUntil, quietUntil, exemptUntil, hushUntil time.Duration }

// left takes how long the radio needed for its latest frames.
func (p *pace) left(now, waited time.Duration) {
	if waited > calmWait {
		p.restUntil = min(max(p.restUntil, now)+restFactor*(waited-calmWait), now+maxRest)
	}
}

// resting reports whether this device holds back its requests and pieces.
func (n *Node) resting() bool {
	p := &n.radio.pace
	return n.config.Plain && n.now < p.restUntil && n.now >= p.exemptUntil
}

func (n *Node) stepFetcher() time.Duration {
	p := &n.radio.pace
	switch {
	case n.resting():
		return n.radio.pace.restUntil
	case n.radio.queued > newsFrames || n.config.Plain && n.radio.queued > requestFrames:
		return n.tickDue // the radio brings the next step sooner
	case n.now < p.quietUntil && n.now >= p.exemptUntil && !n.radio.out.Open():
		return p.quietUntil
	}
	wake := n.fetcher.Step(n.now)
	if n.radio.out.Open() {
		p.quietUntil = n.now + quietAmong(len(n.links.Neighbours()))
	}
	return wake
}

func quietAmong(neighbours int) time.Duration {
	return time.Duration(max(min(neighbours, quietUpTo)-quietAbove, 0)+2*max(neighbours-throngAbove, 0)) * quietPerNeighbour
}

// starved reports whether a device that has just started cannot get the air. Between senders that do not sense
// each other the channel is hardly ever free, and its neighbours would not learn that it is back, perhaps without its backups.
func (n *Node) starved() bool {
	return n.now < n.startedAt+settledAfter && n.radio.queued > 0 && n.now > n.radio.movedAt+starvedAfter && n.now > n.transfers.AiredAt()+unheardFor
}

func (n *Node) stepTransfers() time.Duration {
	if n.starved() {
		n.radio.pace.hushUntil = n.now + hushFor
	}
	if n.now < n.radio.pace.hushUntil {
		n.transfers.CallHush(n.now)
	}
	if n.resting() {
		return n.radio.pace.restUntil
	}
	if until := n.radio.backoff.restUntil; n.now < until {
		return until
	}
	return n.transfers.Step(n.now, n.radio.queued, n.radio.left)
}
