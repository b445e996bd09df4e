package link

import (
	"time"

	"example.com/cairn/internal/model/item"
)

// faintSet has a bit for each neighbour that a device hears but does not list in its filter. Neither
// ever leaves out a device by chance, so one that is in neither knows that it has not been heard.
type faintSet uint32

func (f *filter) faintBit(id item.DeviceID) faintSet { return 1 << (f.hash(id) >> 8 % 32) }

// reply is what a neighbour's filters say of this device.
type reply struct {
	oneWay bool
	regard Regard
	// A filter can list a device by chance, so it takes two in a row to end a spell of being unheard.
	unheard, listed bool
	unheardSince    time.Duration
}

func (t *Table) noteReply(now time.Duration, l *Link, f *filter, faint faintSet) {
	r := &l.reply
	// A filter that lists only some leaves out good links too.
	r.regard = Regard{f.has(t.self) || f.partial && l.Good(), now}
	listed := f.has(t.self) || faint&f.faintBit(t.self) != 0
	if !listed && !r.unheard {
		r.unheard, r.unheardSince = true, now
	}
	r.unheard, r.listed = r.unheard && !(listed && r.listed), listed
	// One that has just started or arrived needs a few beacons to hear this device.
	r.oneWay = !listed && now-r.unheardSince >= l.downAfter()
}

// OneWay reports whether the neighbour keeps saying that it does not hear this device. Such a link has no quality.
func (l *Link) OneWay() bool { return l.reply.oneWay }

// Unheard reports whether the neighbour's last word is that it does not hear this device. That may yet turn out to be OneWay.
func (l *Link) Unheard() bool { return l.reply.unheard }

// HeardWell reports whether the neighbour's frames arrive as on a good link, whether or not it hears this device.
func (t *Table) HeardWell(l *Link) bool { return float64(l.delivery.quality) >= goodQuality*t.par }
