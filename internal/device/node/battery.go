package node

import (
	"cmp"
	"context"
	"strings"
	"time"

	"example.com/cairn/internal/core"
)

const (
	batteryEvery = 10 * time.Second
	leaveEvery   = 5 * tick
)

// TellBattery gives a reading that overrides the machine's own. nil ends that.
func (d *Device) TellBattery(b *core.Battery) {
	d.do(func(clock core.Clock) {
		d.toldBattery = b
		d.core.SetBattery(clock, *cmp.Or(b, d.ownBattery, &core.NoBattery))
	})
}

// FollowBattery reads Linux's power supply class, under a folder such as /sys, until ctx ends.
func (d *Device) FollowBattery(ctx context.Context, sys string) {
	for seen := (trends{}); ; {
		b, unreadable := readBattery(sys, seen)
		d.do(func(clock core.Clock) {
			if d.ownBattery, d.unreadBatteries = &b, unreadable; d.toldBattery == nil {
				d.core.SetBattery(clock, b)
			}
		})
		select {
		case <-ctx.Done():
			return
		case <-time.After(batteryEvery):
		}
	}
}

// batteryRisks names the batteries that will run out unwarned, unless another program tells of them.
func (d *Device) batteryRisks() []string {
	if len(d.unreadBatteries) == 0 || d.toldBattery != nil {
		return nil
	}
	return []string{"A battery's charge cannot be read, so this device may run out without handing over; have a program send it with PUT /v1/battery. See " + strings.Join(d.unreadBatteries, " and ") + "."}
}

// Leave hands over what would be left on one other device or none, for at most so long, or until ctx ends. The device must be running.
func (d *Device) Leave(ctx context.Context, within time.Duration) {
	ctx, cancel := context.WithTimeout(ctx, within)
	defer cancel()
	d.do(func(clock core.Clock) { d.core.SwitchOffIn(clock, within) })
	for done := false; !done; done = look(d, func(core.Clock) bool { return d.core.HandedOver() }) {
		select {
		case <-ctx.Done():
			return
		case <-time.After(leaveEvery):
		}
	}
}
