package district

import (
	"slices"

	"example.com/cairn/internal/device/lan"
	"example.com/cairn/internal/lab/scenario"
)

// Member describes a device to the LAN.
func (d *District) Member(device int) lan.Member {
	special := d.Device(device)
	return lan.Member{ID: d.Identities[device].DeviceID, BudgetBytes: special.CopyBudgetBytes, NoRadio: special.NoRadio}
}

// lanBases lists the bases of the scenario's LAN, the best first.
func (d *District) lanBases() (bases []int32) {
	for device := range d.Devices() {
		if d.LAN != (scenario.LAN{}) && d.Member(device).IsBase() {
			bases = append(bases, int32(device))
		}
	}
	slices.SortFunc(bases, func(a, b int32) int { return lan.Compare(d.Member(int(a)), d.Member(int(b))) })
	return bases
}
