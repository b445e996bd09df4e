package node

import (
	"time"

	"example.com/cairn/internal/core"
	"example.com/cairn/internal/plan"
)

// Give starts a keep, or a forecast that lasts so long.
func (d *Device) Give(kind plan.Kind, s core.Selection, lasts time.Duration) (given core.Plan, err error) {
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
func (d *Device) Plans() []core.Plan { return look(d, d.core.Plans) }

// Readiness sums up the selected items.
func (d *Device) Readiness(s core.Selection) core.Readiness {
	return look(d, func(clock core.Clock) core.Readiness { return d.core.Readiness(clock, s) })
}
