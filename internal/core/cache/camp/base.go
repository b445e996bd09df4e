package camp

import (
	"maps"
	"slices"
	"time"

	"example.com/cairn/internal/model/item"
	"example.com/cairn/internal/model/wire"
)

const (
	// A guest that has not said where it stands for guestFor has left. A restart takes less.
	guestFor = 3 * standEvery
	// For settleFor after a guest has come, its huddle may still be wrong for lack of those who come a moment later.
	settleFor = time.Minute
	// roundEvery is the least time between a base's rounds of answers. A round of 1,000 guests at one spot takes 0.1 s.
	roundEvery = 3 * time.Second
	maxGuests  = 2048
)

// guest is a device that a base stocks.
type guest struct {
	stand
	crewless        bool
	cameAt, heardAt time.Duration
	countedAt       time.Duration // when its reads last joined the pool
	briefed         bool
	toldReports     int // that the pool had when it was last told
	toldCrew        []item.DeviceID
}

// base is the part of a Camp that answers other devices.
type base struct {
	guests  map[item.DeviceID]*guest
	pool    pool
	stirred bool // a guest has come or moved since the last round
	roundAt time.Duration
}

// HearGuest takes a message from a device that this one stocks.
func (c *Camp) HearGuest(now time.Duration, from item.DeviceID, message []byte) {
	b, r := &c.base, wire.NewReader(message)
	g := b.guests[from]
	if g == nil {
		if len(b.guests) == maxGuests {
			return
		}
		g = &guest{cameAt: now, countedAt: wire.LongAgo}
		b.guests[from] = g
	}
	g.heardAt = now
	switch r.Byte() {
	case opReads:
		// A link that keeps breaking must not make one device count for many.
		if report := readTally(&r); len(report) > 0 && now >= g.countedAt+reportEvery/2 {
			b.pool.add(report)
			g.countedAt, c.unsaved = now, true
		}
	case opStand:
		flags, place := r.Byte(), item.Place{Lat: int32(r.Fixed(4)), Lon: int32(r.Fixed(4))}
		place.Known = flags&isPlaced != 0 && max(place.Lat, -place.Lat) <= item.PlaceAt(90, 0).Lat
		if !r.OK() {
			return
		}
		moved := place.Known != g.place.Known || place.Known && place.MetresFrom(g.place) > togetherMetres/2
		if moved || g.crewless != (flags&isCrewless != 0) {
			g.stand, g.crewless, g.cameAt, b.stirred = stand{place: place}, flags&isCrewless != 0, now, true
		}
		g.briefed = g.briefed && flags&isBriefed != 0
	}
}

// answerGuests tells each the pool and its huddle, if those are news to it.
func (c *Camp) answerGuests(now time.Duration) {
	b := &c.base
	if len(b.guests) == 0 || now < b.roundAt+roundEvery {
		return
	}
	b.roundAt = now
	maps.DeleteFunc(b.guests, func(_ item.DeviceID, g *guest) bool { return now > g.heardAt+guestFor })
	ids := slices.Sorted(maps.Keys(b.guests))
	crews := b.findCrews(now, ids)
	var pooled wire.Writer
	for _, id := range ids {
		g := b.guests[id]
		if b.pool.reports > 0 && (!g.briefed || b.pool.outdates(g.toldReports)) {
			if pooled == nil {
				pooled.Byte(opPool)
				b.pool.tally.write(&pooled)
			}
			c.Tell(id, pooled)
			g.toldReports = b.pool.reports
		}
		if crew := crews[g.huddle]; !g.briefed || !slices.Equal(crew, g.toldCrew) {
			w := wire.Writer{opCrew}
			writeIDs(&w, crew)
			c.Tell(id, w)
			g.briefed, g.toldCrew = true, crew
		}
	}
}

// findCrews returns the members of each huddle.
func (b *base) findCrews(now time.Duration, ids []item.DeviceID) map[int][]item.DeviceID {
	ids = slices.DeleteFunc(slices.Clone(ids), func(id item.DeviceID) bool { return !b.guests[id].crewless })
	if b.stirred {
		stands := make([]stand, len(ids))
		for at, id := range ids {
			g := b.guests[id]
			if stands[at] = g.stand; now < g.cameAt+settleFor {
				stands[at].huddle = 0
			}
		}
		for at, number := range huddles(stands) {
			b.guests[ids[at]].huddle = number
		}
		b.stirred = false
	}
	crews := map[int][]item.DeviceID{}
	for _, id := range ids {
		huddle := b.guests[id].huddle
		crews[huddle] = append(crews[huddle], id)
	}
	return crews
}
