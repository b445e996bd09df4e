package core

import "time"

// Writes and requests have no turns. If many devices sent each as it came, their
// collisions would leave no air for the news, and the repeats would keep it so.
const (
	// gatheredBytes is about the size of a frame of gathered requests. All neighbours' may fill 1 in gatherShare of the channel.
	gatheredBytes, gatherShare = 400, 3
	// slowPace is how many times its own length a frame must take to leave before a device gathers.
	slowPace = 2
)

func (n *Node) stepKeeper() time.Duration {
	if n.now < n.radio.gatherUntil {
		return min(n.keeper.Idle(n.now, n.wall), n.radio.gatherUntil)
	}
	return n.keeper.Step(n.now, n.wall)
}

// stepRequests comes after all else that is not bulk, and begins a pause if the frame will have to wait for the air.
func (n *Node) stepRequests() time.Duration {
	if n.now < n.radio.gatherUntil {
		return n.radio.gatherUntil
	}
	wake := n.exchange.Ask(n.now)
	// Where the pause would be short, the neighbours are too few to jam the channel.
	pause := time.Duration(len(n.links.Neighbours())) * n.airtime(gatheredBytes) * gatherShare
	if n.radio.out.Open() && pause > n.air.Period()/2 && n.air.Pace(n.now) > slowPace*n.air.FrameTime() {
		n.radio.gatherUntil = n.now + pause
	}
	return wake
}
