package core

import "time"

const (
	// Within custodyFor of its part in a write or a backup, a device does not pause between requests, nor a plain one rest.
	custodyFor = 500 * time.Millisecond
	// requestFrames is the longest queue that requests join. They are gathered until it is shorter.
	requestFrames = 2
	// In a crowd, each neighbour beyond quietAbove lengthens the pause between a device's requests. A longer
	// pause than that of quietUpTo would not let a pull cross three hops in a read's wait.
	quietAbove, quietUpTo = 64, 96
	quietPerNeighbour     = 12 * time.Millisecond
	// A frame of requests takes about 1 ms, so beyond throngAbove neighbours one from each no longer fits in
	// that pause. Each further throngStep then adds quietPerThrong.
	throngAbove, throngStep = 384, 128
	quietPerThrong          = 3 * time.Second
	// starvedAfter is a wait for the air that a few rivals do not explain.
	starvedAfter = 300 * time.Millisecond
	// If a sender within earshot has had the air in the last unheardFor, the channel is only busy.
	unheardFor = 2 * time.Second
	// hushFor keeps up a hush that has worked, since the next chance to call one may be many seconds away.
	hushFor = 4 * time.Second
)

// pace is when a device may next make requests, and until when it calls for a hush.
type pace struct{ quietUntil, exemptUntil, hushUntil time.Duration }

// resting reports whether this device holds back its pieces, and a plain one its requests too.
func (n *Node) resting() bool {
	return n.now < n.radio.backoff.restUntil && !(n.config.Plain && n.now < n.radio.pace.exemptUntil)
}

func (n *Node) stepFetcher() time.Duration {
	p := &n.radio.pace
	switch {
	case n.config.Plain && n.resting():
		return n.radio.backoff.restUntil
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

// throng is 0 until there are so many neighbours that their requests alone could fill the channel, and rises steadily from there.
func throng(neighbours int) float64 { return float64(max(neighbours-throngAbove, 0)) / throngStep }

func quietAmong(neighbours int) time.Duration {
	crowd := time.Duration(max(min(neighbours, quietUpTo)-quietAbove, 0))
	return crowd*quietPerNeighbour + time.Duration(throng(neighbours)*float64(quietPerThrong))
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
		return n.radio.backoff.restUntil
	}
	return n.transfers.Step(n.now, n.radio.queued, n.radio.left)
}
