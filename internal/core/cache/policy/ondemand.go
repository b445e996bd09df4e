package policy

import (
	"time"

	"example.com/cairn/internal/model/item"
	"example.com/cairn/internal/storage/store"
)

// demandLasts is how long after a read its fetch may go on. An item that comes too late for one read serves the next.
// A plain device does better to give up with the read.
const demandLasts = time.Minute

// onDemand fetches only what this device has just been asked for.
type onDemand struct {
	frequencies
	readAt column[time.Duration] // holds a time only for items that have a count
}

func (d *onDemand) Observe(i store.Index, reader item.DeviceID) {
	if d.frequencies.Observe(i, reader); reader == d.Self {
		d.readAt.set(i, d.Now)
	}
}

func (d *onDemand) Gain(i store.Index, _ bool) float32 {
	if d.Plain || d.Now >= d.readAt.get(i)+demandLasts {
		return 0
	}
	return d.worth(d.counts.get(i))
}
