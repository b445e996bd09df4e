package sites

import (
	"cmp"
	"math"
	"slices"
	"time"

	"example.com/cairn/internal/model/item"
	"example.com/cairn/internal/model/wire/field"
)

// A feed's own way follows the freshest beat, which never leads round in a ring, but wanders. A body or a question needs the way that takes least air.
// So word of a feed also says how far its teller is from a link. That may be wrong for some beacons, which costs only a read.

// tagDistance is a further field of wire.Feeds on the radio: one byte, in hopParts of a hop that loses nothing.
const tagDistance field.Tag = 1

const (
	hopParts = 4
	// farthest also ends the count among devices that have lost their way, and still lead each other.
	farthest = 20 * hopParts
	// distanceLasts spans a lost beacon in a crowd.
	distanceLasts = 16 * time.Second
)

// distance is what a neighbour has last said.
type distance struct {
	parts uint8
	at    time.Duration
}

// HearDistance takes the further fields of a neighbour's word.
func (s *Sites) HearDistance(now time.Duration, from item.DeviceID, fields field.List) {
	if value, _ := fields.Value(tagDistance); len(value) == 1 && s.Links.Link(from) != nil {
		s.distances[from] = distance{value[0], now}
	} else {
		delete(s.distances, from)
	}
}

func (s *Sites) distanceField(now time.Duration) (fields field.List) {
	if _, hops, found := s.Way(now, 0); found {
		fields = fields.With(tagDistance, string([]byte{byte(math.Ceil(hops * hopParts))}))
	}
	return fields
}

// Way returns the neighbour through which a link to a base is nearest, and about how many good hops that takes.
// It passes one over if another leads there too. At a link's end, next is 0.
func (s *Sites) Way(now time.Duration, passOver item.DeviceID) (next item.DeviceID, hops float64, found bool) {
	live := false
	for _, f := range s.feeds {
		if !f.silent(now) && s.Host.Reaches(f.base) {
			return 0, 0, true
		}
		live = live || !f.silent(now)
	}
	least := math.Inf(1)
	for _, l := range s.Links.Neighbours() {
		d, told := s.distances[l.ID]
		if !live || !told || now > d.at+distanceLasts || l.Silent() {
			continue
		}
		// A want and its answer must both cross.
		parts := float64(d.parts) + hopParts/(l.Quality()*l.Quality())
		rank := parts
		if l.ID == passOver {
			rank += hopParts
		}
		if parts <= farthest && rank < least {
			next, hops, found, least = l.ID, parts/hopParts, true, rank
		}
	}
	return next, hops, found
}

// nextHop returns whom to ask about a feed. The nearest link may be another feed's, unless this is the only one that is heard.
func (s *Sites) nextHop(now time.Duration, f *feed) item.DeviceID {
	if f.way.isFar() || slices.ContainsFunc(s.feeds, func(other *feed) bool { return other != f && !other.silent(now) }) {
		return f.way.ID
	}
	nearest, _, _ := s.Way(now, 0)
	return cmp.Or(nearest, f.way.ID)
}
