package sim

import (
	"example.com/cairn/internal/core"
	"example.com/cairn/internal/lab/record"
	"example.com/cairn/internal/model/item"
)

// HandOver is one call of a handover to all other devices, and reports whether it is safe to switch off.
func (s *Sim) HandOver(device int) (safe bool) {
	var others []item.DeviceID
	for _, id := range s.Identities {
		if id != s.devices[device].identity {
			others = append(others, id.DeviceID)
		}
	}
	return !s.devices[device].paused && s.devices[device].user()(func(n *core.Node) error {
		safe = n.Handover(s.Clock(device), others).Left == 0
		return nil
	}) == nil && safe
}

// FillCard leaves a device's disk only the blocks that it frees, until the fault DiskOK.
func (s *Sim) FillCard(device int) {
	s.devices[device].disk.Fill()
	s.played(s.devices[device], record.DiskBad, 0)
}
