package link

import "time"

// SettlesIn is how long a new link to a close neighbour takes to become good, unless something interferes.
const SettlesIn = 8 * time.Second

// arrival is how a link began.
type arrival struct {
	sightedAt time.Duration // 0 before that
	sudden    bool
	poor      bool // at some moment after it had had time to settle
}

func (t *Table) noteArrival(now time.Duration, l *Link) {
	a := &l.arrival
	if l.Located && a.sightedAt == 0 {
		a.sightedAt = now
	}
	a.sudden = a.sudden && !t.Far(l) || t.Close(l) && now < a.sightedAt+noteEvery
	a.poor = a.poor || l.Age >= SettlesIn && !l.Good()
}

// Sudden reports whether a neighbour was already close when it was first sighted.
func (l *Link) Sudden() bool { return l.arrival.sudden }

// Smothered reports whether such a neighbour was hardly heard even so. It may then have been there for long before its first frame.
func (l *Link) Smothered() bool { return l.arrival.sudden && l.arrival.poor }
