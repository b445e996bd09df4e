package exchange

import "time"

// The allowance and the pauses between wants guard against asking in vain, and on a slow channel they come to seconds.
// Reads that come one after another pace themselves. So each that is answered earns the next a few quick tries beyond both.

// quickPause is enough for a holder to begin on spare air, even after a window of the slowest channel.
const quickPause = 250 * time.Millisecond

// mayAskQuickly reports whether a read here has such a try, for an item that a neighbour may hold.
func (x *Exchange) mayAskQuickly(now time.Duration, e *entry, from source) bool {
	return now < e.deadline && x.waits.quickTries < fairTries && !x.waits.atOnce && e.onAir == 0 && !x.Plain &&
		x.Air.Spare(now) && x.Air.Jam(now) == 0 && (from.usable() || x.mayBeHeldNear(e.index))
}

// askQuickly uses one. Its silence says nothing, since the holders may have had no turn yet.
func (x *Exchange) askQuickly(now time.Duration, e *entry, w want) {
	inVain := e.inVain
	x.tell(now, e, w)
	e.inVain, x.telling.earned = min(e.inVain, max(inVain, 1)), true
	x.waits.quickTries++
}
