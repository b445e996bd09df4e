package sim

import (
	"example.com/cairn/internal/core"
)

// PlanRetirement has a base begin the draft of an order.
func (s *Sim) PlanRetirement(base int, selection core.Retiring) (planning *core.RetirePlanning, err error) {
	if s.devices[base].paused {
		return nil, errStopped
	}
	err = s.devices[base].user()(func(n *core.Node) (err error) {
		planning, err = n.PlanRetirement(s.Clock(base), selection)
		return err
	})
	return planning, err
}

// GiveOrder gives a device an order that the office has signed.
func (s *Sim) GiveOrder(device int, signed []byte) error {
	d := s.devices[device]
	if d.paused {
		return errStopped
	}
	return d.user()(func(n *core.Node) error {
		_, err := n.Retire(s.Clock(device), signed)
		d.wake = 0
		return err
	})
}
