package node

import (
	"cmp"
	"context"
	"time"

	"github.com/prometheus/procfs/sysfs"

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
	for {
		b := readBattery(sys)
		d.do(func(clock core.Clock) {
			if d.ownBattery = &b; d.toldBattery == nil {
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

// readBattery takes the machine's batteries for one. A laptop with two drains them in turn.
func readBattery(sys string) core.Battery {
	fs, err := sysfs.NewFS(sys)
	if err != nil {
		return core.NoBattery
	}
	supplies, _ := fs.PowerSupplyClass() // none after an error
	value := func(p *int64) int64 { return *cmp.Or(p, new(int64)) }
	var count, percents, stored, drain, seconds int64
	var draining, charging bool
	for _, s := range supplies {
		if s.Type != "Battery" && s.Type != "UPS" || s.Scope == "Device" || s.Capacity == nil || s.Present != nil && *s.Present == 0 { // a mouse's has that scope
			continue
		}
		count, percents = count+1, percents+min(max(*s.Capacity, 0), 100)
		amount, rate := s.EnergyNow, cmp.Or(s.PowerAvg, s.PowerNow) // in µWh and µW
		if amount == nil {
			amount, rate = s.ChargeNow, cmp.Or(s.CurrentAvg, s.CurrentNow) // in µAh and µA, of either sign
		}
		if stored += value(amount); s.Status == "Discharging" {
			draining, drain, seconds = true, drain+max(value(rate), -value(rate)), value(cmp.Or(s.TimeToEmptyAvg, s.TimeToEmptyNow))
		}
		charging = charging || s.Status == "Charging" || s.Status == "Full" || s.Status == "Not charging"
	}
	if count == 0 {
		return core.NoBattery
	}
	b := core.Battery{Percent: int(percents / count), Left: -1, Charging: charging && !draining}
	if stored > 0 && drain > 0 {
		seconds = stored * 3600 / drain
	}
	if seconds > 0 {
		b.Left = time.Duration(min(seconds, int64(core.MaxBatteryLeft/time.Second))) * time.Second
	}
	return b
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
