package news

import (
	"time"

	"example.com/cairn/internal/model/item"
)

// HearTooNew takes the word that a neighbour has sent something that must be understood, and that this release does not know.
// It may have been news of any owner, so the device doubts all until it has heard no such thing for alarmLasts.
// Only a proven sender raises the alarm, since a recording must not stop a whole island.
func (n *News) HearTooNew(now time.Duration, proven bool) {
	if proven {
		n.alarm.raise(now, allOwners, alarmLasts)
		n.oneWay.raise(now, allOwners, alarmLasts) // which also reaches those who have other news
		n.oneWay.upTo.raise(now, ceiling{item.MaxVersion, now})
		return
	}
	for lot := range n.alarm.byLot {
		n.alarm.byLot[lot].until = max(n.alarm.byLot[lot].until, now+alarmLasts)
	}
	n.alarm.until = max(n.alarm.until, now+alarmLasts)
}
