package news

import (
	"slices"
	"time"

	"example.com/cairn/internal/model/item"
	"example.com/cairn/internal/model/wire"
)

const (
	// Reminders that are repeated take one part in reminderPart of the channel, among all who may send them.
	reminderPart = 40
	// reminderFrameBytes is about what their frame takes without them.
	reminderFrameBytes = 200
)

// reminders are what a neighbour has lacked for too long to be waiting for the flood.
// They go again with the next beacon, or for overdueAfter if that neighbour does not hear.
type reminders struct {
	changes    []change
	unheard    bool // that neighbour is heard well, but says that it does not hear this device
	since, due time.Duration
}

// remind answers a neighbour that may not hear this device's beacons, and so not know that it should ask.
func (n *News) remind(now time.Duration, to item.DeviceID, theirs *state) {
	oldest, _ := n.oldestMissed(theirs)
	if oldest == 0 || now < n.changes[(oldest-1)%rememberedChanges].at+overdueAfter {
		return
	}
	missed, _ := n.missedBy(*theirs)
	l := n.Links.Link(to)
	unheard := l != nil && n.sound(l) && !l.Regard().Well
	n.reminders = reminders{slices.Clone(missed[:min(len(missed), backlogNotices)]), unheard, now, now}
	n.sendReminders(now, now+n.turn(0, 1))
}

func (n *News) sendReminders(now, due time.Duration) {
	for _, c := range n.reminders.changes {
		n.volunteer(now, c.index, due)
	}
}

// stepReminders repeats them for a neighbour that does not hear. Beside hidden senders it can hear only
// in their hush, which may be out of step with this device's, so they go at random moments too.
func (n *News) stepReminders(now time.Duration) time.Duration {
	r := &n.reminders
	if !r.unheard {
		return wire.Never
	}
	if now >= r.due {
		n.sendReminders(now, now)
		airtime := wire.Airtime(reminderFrameBytes+usualNoticeBytes*len(r.changes), n.BitsPerSecond)
		r.due = now + wire.Between(n.Rand, 0, 2*reminderPart*airtime*time.Duration(max(len(n.Links.Neighbours()), 1)))
		r.due = min(r.due, n.Air.NextHush(now))
	}
	return r.due
}
