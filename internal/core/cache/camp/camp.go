// Package camp prepares a device for its next shift. A device remembers its crew and its counts of reads across restarts.
// A base on the LAN pools the counts of all its guests and hands them back, and finds a crew for those that know none.
//
// The package fetches nothing. It gives the policy members and popularity while the radio has neither, and the device is then stocked by
// the same ranks as it keeps copies by in the field. All of it is a hint: whatever is lost or wrong costs only misses.
package camp

import (
	"slices"
	"time"

	"example.com/cairn/internal/core/cache/demand"
	"example.com/cairn/internal/core/peers/group"
	"example.com/cairn/internal/model/item"
	"example.com/cairn/internal/model/wire"
	"example.com/cairn/internal/storage/store"
)

// A message begins with its op. One that is unknown or makes no sense is dropped.
const (
	opReads = iota + 1 // a guest's tally
	opStand            // its flags and position
	opPool             // the base's tally
	opCrew             // the guest's huddle, which may be empty. It ends the base's answer
)

const (
	isPlaced = 1 << iota
	isCrewless
	isBriefed
)

const (
	standEvery, reportEvery = time.Minute, 30 * time.Minute
	// A base of an earlier release never answers, so the stocking begins after briefedWithin in any case.
	briefedWithin = 2 * roundEvery
	// The crew stands for the group until crewFor after the camp, by when the radios have formed that again.
	crewFor = time.Minute
	// The pool has little noise, so each of its reads counts for poolWeight of those that a device has heard itself.
	poolWeight = 3
)

// Config joins a Camp to the rest of a device. Demand must know all of the Store's items at every call.
type Config struct {
	Self   item.DeviceID
	Store  *store.Store
	Demand *demand.Model
	// Mates returns the others in the crew that people have named.
	Mates func() []item.DeviceID
	// Tell sends a message over a link on the LAN. It may be lost, and must not be changed.
	Tell func(to item.DeviceID, message []byte)
}

// State is how things stand with a device.
type State struct {
	Base  item.DeviceID // that stocks it, or 0
	Link  uint64        // tells one connection to that base from the next
	Group []item.DeviceID
	Place item.Place // as others may know it
	Stays bool       // it has no radio, and so goes out with no crew
}

// Camp is one device's part, as a guest and as a base. It is not safe for concurrent use.
type Camp struct {
	Config
	memory
	base       base
	companions companions
	visit      visit
	guessed    []item.DeviceID // the crew that a base has found
	crew       []item.DeviceID
	crewUntil  time.Duration
}

// visit is a stay on one connection to a base.
type visit struct {
	link                       uint64
	beganAt, standAt, reportAt time.Duration
	reported                   int // reads that had been observed by the last report
	briefed                    bool
	pool                       tally
	lendDue                    bool
	lentItems                  int // in the catalog at the last lending
}

// New returns a device's Camp, with what its disk remembers.
func New(c Config, now time.Duration) *Camp {
	camp := &Camp{Config: c, base: base{guests: map[item.DeviceID]*guest{}, roundAt: now}, crewUntil: wire.LongAgo}
	camp.recall(now)
	return camp
}

// Tick is called once a second. It returns the members by whom the device is to choose its copies: at camp its crew, and otherwise its group.
func (c *Camp) Tick(now time.Duration, s State) (members []item.DeviceID) {
	if c.Demand.Rest(s.Base != 0); s.Base != 0 {
		c.stay(now, s)
	} else if now >= c.crewUntil && len(s.Group) > 1 && c.Demand.AtWork() {
		c.companions.follow(s.Group)
		c.unsaved = true
	}
	c.answerGuests(now)
	if c.saveIfDue(now); now < c.crewUntil {
		return c.crew
	}
	return s.Group
}

func (c *Camp) stay(now time.Duration, s State) {
	v := &c.visit
	if v.link != s.Link {
		*v = visit{link: s.Link, beganAt: now, reported: -1}
		c.saveSoon()
	}
	crew := c.Mates()
	if len(crew) == 0 {
		crew = c.companions.crew()
	}
	crewless := len(crew) == 0 && !s.Stays
	if crewless {
		crew = c.guessed
	}
	crew = slices.Compact(slices.Sorted(slices.Values(append([]item.DeviceID{c.Self}, crew...))))
	if c.crewUntil = now + crewFor; !slices.Equal(crew, c.crew) {
		c.crew, v.lendDue = crew, true
	}
	if now >= v.reportAt && v.reported != c.Demand.Observed() {
		w := wire.Writer{opReads}
		tallyOf(c.Store, c.Demand.Heard).write(&w)
		c.Tell(s.Base, w)
		v.reportAt, v.reported = now+reportEvery, c.Demand.Observed()
	}
	if now >= v.standAt {
		c.Tell(s.Base, standMessage(s.Place, crewless, v.briefed))
		v.standAt = now + standEvery
	}
	if v.briefed && (v.lendDue || c.Store.Len() > v.lentItems+v.lentItems/8) { // a new device is still learning the catalog
		c.lend()
	}
}

func standMessage(place item.Place, crewless, briefed bool) []byte {
	var flags byte
	for bit, set := range []bool{place.Known, crewless, briefed} {
		if set {
			flags |= 1 << bit
		}
	}
	w := wire.Writer{opStand, flags}
	w.Fixed(uint64(uint32(place.Lat)), 4)
	w.Fixed(uint64(uint32(place.Lon)), 4)
	return w
}

// lend credits each item with its reads in the pool, and with more on the crew's own ground.
func (c *Camp) lend() {
	v, ground := &c.visit, groundOf(c.Store, c.crew)
	pooled := make([]float32, c.Store.Len())
	for i, reads := range v.pool.in(c.Store) {
		pooled[i] = poolWeight * reads
	}
	c.Demand.Lend(tallyOf(c.Store, func(i int) float32 {
		return (demand.PriorReads+pooled[i])*ground.gain(c.Store.Place(store.Index(i))) - demand.PriorReads
	}).in(c.Store))
	v.lendDue, v.lentItems, c.lentSinceSave = false, len(pooled), true
	c.saveSoon()
}

// HearBase takes a message from the base that stocks this device.
func (c *Camp) HearBase(message []byte) {
	v, r := &c.visit, wire.NewReader(message)
	switch r.Byte() {
	case opPool:
		if pool := readTally(&r); r.OK() {
			v.pool, v.lendDue = pool, true
		}
	case opCrew:
		if crew := readIDs(&r); r.OK() {
			c.guessed, v.briefed, v.lendDue = crew, true, v.lendDue || !v.briefed
		}
	}
}

// Ready reports whether the stocking may begin. Before the base has answered, much of it would be replaced at once.
func (c *Camp) Ready(now time.Duration) bool {
	return now < c.crewUntil && (c.visit.lentItems > 0 || now > c.visit.beganAt+briefedWithin)
}

func writeIDs(w *wire.Writer, ids []item.DeviceID) {
	w.Uint(uint64(len(ids)))
	for _, id := range ids {
		w.Fixed(uint64(id), 4)
	}
}

func readIDs(r *wire.Reader) (ids []item.DeviceID) {
	for range r.Uint(group.MaxMembers - 1) {
		ids = append(ids, item.DeviceID(r.Fixed(4)))
	}
	if !r.OK() {
		return nil
	}
	return ids
}
