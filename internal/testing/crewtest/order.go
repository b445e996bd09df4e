package crewtest

import "example.com/cairn/internal/model/retirement"

// SignOrder returns an order as the office would, though no base has drafted it.
func (d *Device) SignOrder(o *retirement.Order) []byte {
	return d.crew.incident.SignOrder(must(o.Encode()))
}
