package report

import (
	"example.com/cairn/internal/lab/timeline"
)

// exposedMs is how long a version has to reach another crew before its loss counts against that.
const exposedMs = 180_000

// Survival counts the latest saved versions of the owners that are stopped at the end, by the disks of the devices that run then.
type Survival struct {
	Versions  int `json:"versions"`
	Gone      int `json:"gone"`
	OneHolder int `json:"one_holder"`
	// Of those, the ones that were saved during the run, over three minutes before their owner stopped.
	Settled     int `json:"settled"`
	SettledGone int `json:"settled_gone"`
}

func (s *Survival) visit(t *timeline.Timeline, it *timeline.Item) {
	var latest timeline.Version
	for _, v := range it.Versions {
		if v.Acked != timeline.Never {
			latest = v
		}
	}
	sessions := t.Device[it.Owner].Sessions
	stopped := sessions[len(sessions)-1].To
	if latest.Number == 0 || latest.Deletion || stopped > t.End || !t.Inspected {
		return
	}
	holders := map[int32]bool{}
	for _, body := range it.Bodies {
		if body.Version >= latest.Number && t.RunsAtEnd(body.Device) {
			holders[body.Device] = true
		}
	}
	one := Survival{Versions: 1, Gone: 1 - min(len(holders), 1)}
	if len(holders) == 1 {
		one.OneHolder = 1
	}
	if latest.Acked > 0 && latest.Acked+exposedMs < stopped {
		one.Settled, one.SettledGone = 1, one.Gone
	}
	s.add(one)
}

func (s *Survival) add(other Survival) {
	*s = Survival{s.Versions + other.Versions, s.Gone + other.Gone, s.OneHolder + other.OneHolder, s.Settled + other.Settled, s.SettledGone + other.SettledGone}
}
