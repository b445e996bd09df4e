package emu

import (
	"cmp"
	"slices"
)

// share is a range of devices. Neighbours in number tend to be neighbours in
// space, so ranges keep most of a frame's receivers on one machine.
type share struct{ first, end int }

// shares returns the devices of each part.
func (c *Config) shares() []share {
	all := []share{{0, c.Scenario.Devices()}}
	if !c.BareHub {
		return divide(all, c.Parts)
	}
	// A site whose machines are its own can lose power by itself. With few parts that would load them too unevenly.
	if sites := c.runs(true); 2*len(sites) < c.Parts {
		all = sites
	} else if bases := c.runs(false); len(bases) < c.Parts {
		all = bases
	}
	return append([]share{{}}, divide(all, c.Parts-1)...)
}

// isBase reports whether a device is a server in the field, which shares its machine with no handhelds.
func (c *Config) isBase(device int) bool {
	d := c.Scenario.Device(device)
	return d.NoRadio && d.CopyBudgetBytes > c.Scenario.CopyBudgetBytes
}

// runs cuts the devices on both sides of each base, and perhaps between sites.
func (c *Config) runs(bySite bool) (runs []share) {
	for device := range c.Scenario.Devices() {
		if device == 0 || c.isBase(device) || c.isBase(device-1) || bySite && c.Scenario.SiteOf(device) != c.Scenario.SiteOf(device-1) {
			runs = append(runs, share{first: device})
		}
		runs[len(runs)-1].end = device + 1
	}
	return runs
}

// divide cuts ranges into so many shares, of which the largest is as small as can be.
func divide(ranges []share, count int) (shares []share) {
	type cut struct{ first, devices, parts int }
	var cuts []*cut
	for _, r := range ranges {
		cuts = append(cuts, &cut{r.first, r.end - r.first, 1})
	}
	for range count - len(ranges) {
		slices.MaxFunc(cuts, func(a, b *cut) int { return cmp.Compare(a.devices*b.parts, b.devices*a.parts) }).parts++
	}
	for _, c := range cuts {
		for n := range c.parts {
			shares = append(shares, share{c.first + n*c.devices/c.parts, c.first + (n+1)*c.devices/c.parts})
		}
	}
	return shares
}
