package node

import (
	"context"
	"time"

	"example.com/cairn/internal/core"
	"example.com/cairn/internal/core/cache/plan"
	"example.com/cairn/internal/storage/store"
)

// rollEvery is how often a request looks whether the crew has answered.
const rollEvery = 2 * tick

// Give starts a keep, or a forecast that lasts so long.
func (d *Device) Give(kind plan.Kind, s core.Selection, lasts time.Duration) (given core.Plan, err error) {
	d.check(func() []store.Index { return d.core.Unchecked(s) })
	err = d.durably(func(clock core.Clock) (err error) {
		given, err = d.core.Give(clock, kind, s, lasts)
		return err
	})
	return given, err
}

// Withdraw ends a plan.
func (d *Device) Withdraw(id plan.ID) error {
	return d.durably(func(clock core.Clock) error { return d.core.Withdraw(clock, id) })
}

// Plans returns every keep and forecast that the device follows.
func (d *Device) Plans() []core.Plan {
	d.check(d.core.UncheckedOfPlans)
	return look(d, d.core.Plans)
}

// check lets go of the lock after each body, since a slow card takes minutes for them all.
func (d *Device) check(unchecked func() []store.Index) {
	for _, i := range look(d, func(core.Clock) []store.Index { return unchecked() }) {
		d.withBody(func(clock core.Clock) { d.core.Check(clock, i) })
	}
}

// Readiness sums up the selected items.
func (d *Device) Readiness(s core.Selection) core.Readiness {
	d.check(func() []store.Index { return d.core.Unchecked(s) })
	return look(d, func(clock core.Clock) core.Readiness { return d.core.Readiness(clock, s) })
}

// Library sums up the whole incident.
func (d *Device) Library() core.Library { return look(d, d.core.Library) }

// NameCrew says that exactly these devices go together.
func (d *Device) NameCrew(names []string) error {
	return d.durably(func(clock core.Clock) error { return d.core.NameCrew(clock, names) })
}

// EndCrew ends the crew for all its members.
func (d *Device) EndCrew() (found bool, err error) {
	err = d.durably(func(clock core.Clock) (err error) {
		found, err = d.core.EndCrew(clock)
		return err
	})
	return found, err
}

// Crew returns who is going.
func (d *Device) Crew() core.Crew { return look(d, d.core.Crew) }

// CallRoll waits a moment for the crew to say who is there, and what each holds of some selections.
// Crew, Readiness and Plans then count them for a few seconds.
func (d *Device) CallRoll(ctx context.Context, selections ...core.Selection) {
	ctx, cancel := context.WithTimeout(ctx, plan.CallPatience)
	defer cancel()
	for answered := false; ; {
		if d.do(func(clock core.Clock) { answered = d.core.CallRoll(clock, selections...) }); answered {
			return
		}
		select {
		case <-ctx.Done():
			return
		case <-time.After(rollEvery):
		}
	}
}

// HasHeardOf reports whether a name is this device's, or that of one that it has heard of.
func (d *Device) HasHeardOf(device string) bool {
	return look(d, func(clock core.Clock) bool {
		_, known := d.core.DeviceNamed(clock, device)
		return known
	})
}
