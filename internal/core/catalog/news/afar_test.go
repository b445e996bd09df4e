package news

import (
	"testing"
	"time"
)

// Bug 1481. The mate renews the alarm for the van's far end just before the van does, and then the link has caught up.
func TestTheEchoOfAnAlarmForAFarEndProlongsNoDoubt(t *testing.T) {
	for seed := range uint64(10) {
		a := newAir(t, seed, catalogOf(20), catalogOf(20))
		van, mate := a.devices[0], a.devices[1]
		a.runFor(5 * time.Second)
		far := van.Meet(owner.DeviceID, a.now, a.now)
		far.theirs, far.theirsAt = state{mass: 2 * van.order.mass, bytes: minDigestBytes}, a.now
		a.runFor(time.Minute)
		a.within(2*alarmStep, "a renewal is due", func() bool {
			return mate.InDoubt() && a.now > max(van.alarm.byLot[0].renewedAt, mate.alarm.byLot[0].renewedAt)+sameRenewal
		})
		mate.arrived(a.now, van.self, 0, a.now-time.Minute, true)
		mate.alarm.raise(a.now, allOwners, renewalLasts)
		mate.SendLevel(a.now)
		a.runFor(5 * tick)
		far.levelAt = a.now + time.Hour
		a.within(renewalLasts, "the van's doubt has ended", func() bool { return !van.InDoubt() })
	}
}
