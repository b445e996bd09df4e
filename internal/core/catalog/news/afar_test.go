package news

import (
	"testing"
	"time"
)

// Bug 1481. The mate tells the van the claim on its far end, and then the link has caught up.
func TestTheEchoOfAnAlarmForAFarEndProlongsNoDoubt(t *testing.T) {
	for seed := range uint64(10) {
		a := newAir(t, seed, catalogOf(20), catalogOf(20))
		van, mate := a.devices[0], a.devices[1]
		a.runFor(5 * time.Second)
		far := van.Meet(owner.DeviceID, a.now, a.now)
		far.theirs, far.theirsAt = state{mass: 2 * van.order.mass, bytes: minDigestBytes}, a.now
		a.runFor(time.Minute)
		a.within(time.Second, "the mate is in doubt", mate.InDoubt)
		mate.arrived(a.now, van.self, 0, a.now-time.Minute, true)
		mate.SendLevel(a.now)
		a.runFor(5 * tick)
		far.levelAt = a.now + time.Hour
		a.within(renewalLasts, "the van's doubt has ended", func() bool { return !van.InDoubt() })
	}
}
