package node

import (
	"time"

	"example.com/cairn/internal/core"
	"example.com/cairn/internal/plan"
)

// Give starts a keep, or a forecast that lasts so long.
func (d *Device) Give(kind plan.Kind, s core.Selection, lasts time.Duration) (given core.Plan, err error) {
	d.do(func(clock core.Clock) { given, err = d.core.Give(clock, kind, s, lasts) })
	return given, err
}

// Withdraw ends a plan.
func (d *Device) Withdraw(id plan.ID) (err error) {
	d.do(func(clock core.Clock) { err = d.core.Withdraw(clock, id) })
	return err
}

// Plans returns every keep and forecast that the device follows.
func (d *Device) Plans() []core.Plan { return look(d, d.core.Plans) }

// Readiness sums up the selected items.
func (d *Device) Readiness(s core.Selection) core.Readiness {
	return look(d, func(clock core.Clock) core.Readiness { return d.core.Readiness(clock, s) })
}
