package holding

import (
	"slices"
	"time"

	"example.com/cairn/internal/core/replica/holding/aim"
)

// A review looks at every body that is not safe, and the end of each repair calls for one. With thousands of bodies that would take all
// of a processor. So such a device rests after a review, and meanwhile only goes on with the repairs that it has listed.

const (
	restPerThousand = 50 * time.Millisecond
	// maxUpcoming is more repairs than the air carries between two reviews.
	maxUpcoming = 1024
)

func (h *Holder) reviewOrCarryOn() {
	if h.Now < h.restedAt {
		h.reviewBy(h.restedAt)
		h.spread.carryOn()
		return
	}
	h.review()
	h.restedAt = h.Now + min(time.Duration(len(h.Shelf.kept)/1000)*restPerThousand, ReviewEvery)
}

// carryOn begins the next of the repairs that the last review has listed, if they are still needed.
func (s *spread) carryOn() {
	for n, j := range s.upcoming {
		if s.upcoming[n] = (job{Body: s.shelf.afresh(j.Body)}); s.isRepaired(s.upcoming[n].Body) {
			s.upcoming[n].Need = s.need(s.upcoming[n].Body)
		}
	}
	if s.upcoming = slices.DeleteFunc(s.upcoming, func(j job) bool { return j.Pace != aim.Due }); len(s.upcoming) > 0 {
		s.begin(s.upcoming)
	}
}
