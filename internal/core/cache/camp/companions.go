package camp

import (
	"cmp"
	"maps"
	"math"
	"slices"

	"example.com/cairn/internal/core/peers/group"
	"example.com/cairn/internal/model/item"
	"example.com/cairn/internal/model/wire"
)

const (
	// Company is remembered over about so many seconds of work. That is longer than a squad's errand, and short enough to drop one who has changed crew.
	companyMemory = 300
	// With fewer seconds than these, a group may only be those who were switched on together.
	leastCompany  = 60
	maxCompanions = 4 * group.MaxMembers
)

// companions are the devices that this one has been in a group with.
type companions struct {
	seconds float32 // decayed, in any group
	with    map[item.DeviceID]float32
}

// follow takes in one second with these members.
func (c *companions) follow(members []item.DeviceID) {
	const keep = 1 - 1.0/companyMemory
	c.seconds = c.seconds*keep + 1
	for id, seconds := range c.with {
		if c.with[id] = seconds * keep; seconds < 0.5 {
			delete(c.with, id)
		}
	}
	for _, id := range members {
		if _, known := c.with[id]; known || len(c.with) < maxCompanions {
			c.with[id]++
		}
	}
}

// crew returns those who were members for most of that time, or nil if it is too short.
func (c *companions) crew() (ids []item.DeviceID) {
	for id, seconds := range c.with {
		if c.seconds >= leastCompany && seconds > c.seconds/2 {
			ids = append(ids, id)
		}
	}
	slices.SortFunc(ids, func(a, b item.DeviceID) int { return cmp.Or(cmp.Compare(c.with[b], c.with[a]), cmp.Compare(a, b)) })
	return ids[:min(len(ids), group.MaxMembers)]
}

func (c *companions) write(w *wire.Writer) {
	w.Uint(uint64(c.seconds))
	for _, id := range slices.Sorted(maps.Keys(c.with)) {
		w.Fixed(uint64(id), 4)
		w.Uint(uint64(math.Ceil(float64(c.with[id]))))
	}
}

func readCompanions(r *wire.Reader) companions {
	const most = companyMemory + 1
	c := companions{seconds: float32(r.Uint(most)), with: map[item.DeviceID]float32{}}
	for r.More() && len(c.with) < maxCompanions {
		id := item.DeviceID(r.Fixed(4))
		c.with[id] = float32(r.Uint(most))
	}
	if !r.OK() {
		return companions{with: map[item.DeviceID]float32{}}
	}
	return c
}
