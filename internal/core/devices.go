package core

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"example.com/cairn/internal/item"
	"example.com/cairn/internal/store"
)

// OtherDevice is a device that has been heard of since this one started, or owns an item.
type OtherDevice struct {
	Name  string
	Heard bool
	Ago   time.Duration // since it was last heard of, directly or through others
}

// OtherDevices lists them by name.
func (n *Node) OtherDevices(clock Clock) []OtherDevice {
	now, devices := n.at(clock), map[item.DeviceID]OtherDevice{}
	for i := range store.Index(n.store.Len()) {
		devices[n.store.Entry(i).OwnerID] = OtherDevice{Name: n.store.Owner(i)}
	}
	for id, at := range n.presence.Heard() {
		devices[id] = OtherDevice{Name: n.nameOf(id), Heard: true, Ago: max(now-at, 0)}
	}
	delete(devices, n.self)
	return slices.SortedFunc(maps.Values(devices), func(a, b OtherDevice) int { return cmp.Compare(a.Name, b.Name) })
}
