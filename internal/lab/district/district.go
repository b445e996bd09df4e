// Package district holds what the simulator and the emulator must do alike:
// the devices' identities, the items' bodies, the data folders at time 0, the
// clients' floors and the rows that a node's reports become.
package district

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"time"

	"example.com/cairn/internal/lab/scenario"
	"example.com/cairn/internal/model/identity"
	"example.com/cairn/internal/model/item"
	"example.com/cairn/internal/storage/store"
)

// District is a scenario with its devices enrolled. It never changes, so goroutines may share it.
type District struct {
	*scenario.Scenario
	Identities []*identity.Identity // by device
	Office     *identity.Incident

	names    []string       // by device
	devices  map[string]int // by name
	items    map[item.Key]int
	existing []int // items, in the catalog's order
	listings []store.Listing
	offFor   []time.Duration // by device
	catalogs map[knowledge]*store.Template
	nearest  []int    // by device
	diskIDs  []uint32 // by device
}

// New enrols the scenario's devices, with keys drawn from its seed.
func New(s *scenario.Scenario) (*District, error) {
	d := &District{Scenario: s, devices: map[string]int{}, items: make(map[item.Key]int, len(s.Items))}
	for device := range s.Devices() {
		d.names = append(d.names, s.NameOf(device))
		d.devices[d.names[device]] = device
	}
	err := d.Enrol("")
	if err != nil {
		return nil, err
	}
	for i, it := range s.Items {
		d.items[item.KeyOf(d.Owner(i), it.Name)] = i
	}
	d.offFor = d.OffFor()
	d.nearest = d.listNearest()
	if err := d.listExisting(); err != nil {
		return nil, err
	}
	d.diskIDs, err = d.listDiskIDs()
	return d, err
}

// Enrol gives the devices the keys of the named run's incident. Clients keep floors
// by incident, so runs that they can reach must not share one. Call it before d is shared.
func (d *District) Enrol(run string) error {
	random := rand.NewChaCha8(d.Secret("keys"+run, 0, 0))
	incident, err := identity.NewIncident("lab", random)
	if err != nil {
		return err
	}
	d.Office, d.Identities = incident, make([]*identity.Identity, len(d.names))
	for device, name := range d.names {
		if d.Identities[device], err = incident.Enroll(name, random); err != nil {
			return err
		}
	}
	return nil
}

// Secret returns random bytes that depend only on the scenario's seed and the arguments.
func (d *District) Secret(use string, a, b int) [32]byte {
	return sha256.Sum256(fmt.Appendf(nil, "%d %s %d %d", d.Seed, use, a, b))
}

// Draw is Secret as a number.
func (d *District) Draw(use string, a, b int) uint64 {
	secret := d.Secret(use, a, b)
	return binary.BigEndian.Uint64(secret[:])
}

// Owner returns the name of the device that owns an item.
func (d *District) Owner(item int) string { return d.names[d.Items[item].Owner] }

// DevicesOf returns the numbers of those of the named devices that are the scenario's.
func (d *District) DevicesOf(names []string) (devices []int) {
	for _, name := range names {
		if device, ok := d.devices[name]; ok {
			devices = append(devices, device)
		}
	}
	return devices
}

// ItemOf returns the number of the item with this key, if it is one of the scenario's.
func (d *District) ItemOf(key item.Key) (int, bool) {
	i, ok := d.items[key]
	return i, ok
}
