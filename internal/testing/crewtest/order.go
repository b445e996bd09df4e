package crewtest

import (
	"example.com/cairn/internal/model/item"
	"example.com/cairn/internal/model/retirement"
)

// OrderFor returns a first order that retires one version.
func OrderFor(owner, name string, version uint64) *retirement.Order {
	o, id := new(retirement.Order).Next(1), item.IDOf(owner)
	o.Extend(id, retirement.Limit{Prefix: name, UpTo: item.Version(version)})
	o.Totals[id] = uint32(item.VersionHash(item.KeyOf(owner, name), item.Version(version)))
	return o
}

// SignOrder returns an order as the office would, though no base has drafted it.
func (d *Device) SignOrder(o *retirement.Order) []byte {
	return d.crew.incident.SignOrder(must(o.Encode()))
}
