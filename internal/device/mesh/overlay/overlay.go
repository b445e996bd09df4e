// Package overlay keeps a device's neighbours on a network that routes by itself, so that they join all whom IP can reach.
//
// The lowest device of an island is its chooser. It announces itself for all of them, since a mesh floods every multicast.
// The others report their cards to it, and it tells each its seat. It has no other power and no state of its own:
// while there is none, everybody keeps their neighbours, and the next one learns all from the cards.
//
// The package is a state machine, with no sockets, clock or goroutines.
package overlay

import (
	"cmp"
	"maps"
	"math"
	"math/rand/v2"
	"net/netip"
	"slices"
	"time"

	"example.com/cairn/internal/device/discovery"
	"example.com/cairn/internal/device/mesh/choice"
	"example.com/cairn/internal/device/mesh/pace"
	"example.com/cairn/internal/model/item"
)

const (
	// StepEvery is how often Step must be called.
	StepEvery = 100 * time.Millisecond
	// MaxDevices bounds an island, and each table.
	MaxDevices = 1024
	// FindsWithin is how long a device may take to find an island whose chooser has just gone, if one announcement is lost.
	FindsWithin = goneAfter + 2*announceEvery + awaitCardsFor

	announceEvery = 2500 * time.Millisecond
	// A report is repeated sooner while it is unanswered.
	reportEvery, repeatEvery = 1500 * time.Millisecond, 400 * time.Millisecond
	// goneAfter is the silence after which a chooser, a follower or a neighbour is given up.
	goneAfter = 5 * time.Second
	// freshFor is how old an echo of this device's clock may be.
	freshFor = 8 * time.Second
	// knockEvery bounds what hints can make a device send: one knock at each of maxKnocks addresses.
	knockEvery, maxKnocks = 500 * time.Millisecond, 8
	// An announcer that has not joined this device's chooser after rivalAfter is taken to be out of that one's reach.
	rivalAfter, maxRivals = 4 * time.Second, 128

	purpose = "mesh"
)

// Config describes a device.
type Config struct {
	Device   item.DeviceID
	FirstKey [32]byte // the incident's first radio key
	Ceiling  int      // of the pace, in bits a second
	Rand     *rand.Rand
	// Send takes each packet. Lane is a neighbour's address if the packet belongs in line with its frames, and else a constant.
	Send func(lane Lane, to netip.Addr, packet []byte)
}

// Lane names packets that may hold each other up in the kernel.
type Lane choice.ID

// The lanes that are no neighbour's.
const (
	talk   Lane = iota // with devices that have just been heard
	search             // for those that may be gone
)

// Standing is what the overlay must know of its device.
type Standing struct {
	Address  discovery.Address
	Networks discovery.Networks // with all its addresses
	Seeds    []netip.Addr       // with any, the network is not trusted to pass multicast
	Key      [32]byte           // the present radio key
	Crew     []item.DeviceID
	Sought   []item.DeviceID // that it must have as neighbours for now
	Place    item.Place
}

// Overlay is one device's part. It is not safe for concurrent use.
type Overlay struct {
	config         Config
	standing       Standing
	self           contact
	first, present discovery.Seal
	offset         uint64 // of its stamps, so that those of another run are not fresh
	now            time.Duration

	following  following
	followedAt time.Duration // when it took that chooser
	choosing   choosing
	seat       choice.Seat
	neighbours []*neighbour
	sought     map[item.DeviceID]contact
	seekAt     time.Duration
	unreached  []failure
	pace       *pace.Controller

	ways   map[discovery.Address]way
	uses   map[netip.Addr]use
	turn   turn
	delays delays

	announceAt    time.Duration
	announcements int
	announceDue   float64 // a follower announces at 1
	planned       []planned
	islands       map[choice.ID]time.Duration // the choosers of others, and when each was last announced
	toldIslands   []choice.ID                 // those that the chooser hears
	toldAt        time.Duration
	knocked       map[netip.Addr]time.Duration
	awaited       awaited
	yielded       contact // the last lower announcer that was new
	yieldedAt     time.Duration
	islanders     int // as the last chooser has counted them
	rivals        map[choice.ID]rival
	spell         spell
	remembered    []memory
	moved         bool // it has had another address since it last heard an announcement, so whoever has it as a seed may have lost it
	droppedAt     time.Duration
	partialUntil  time.Duration // a device of the island has been seen to be no neighbour
	// Dropped counts envelopes that were forged, malformed or of another incident.
	Dropped uint64
}

// following is a device's dealings with its chooser, which may be itself.
type following struct {
	chooser              contact
	stamp                uint64
	answeredAt, reportAt time.Duration
	roundTrip            time.Duration
}

// rival is another chooser that is being heard.
type rival struct {
	since, heardAt time.Duration
	stamp          uint64 // of its last announcement
}

// New returns a device that is alone.
func New(c Config, now time.Duration) *Overlay {
	o := &Overlay{
		config: c, now: now, offset: c.Rand.Uint64(), pace: pace.New(c.Ceiling), droppedAt: now - freshFor,
		self: contact{id: choice.IDOf(c.Device, c.Rand.Uint32()|2)}, standing: Standing{Key: c.FirstKey},
		first: discovery.NewSeal(c.FirstKey, purpose+" hints"), present: discovery.NewSeal(c.FirstKey, purpose),
		knocked: map[netip.Addr]time.Duration{}, ways: map[discovery.Address]way{}, rivals: map[choice.ID]rival{},
		sought: map[item.DeviceID]contact{}, uses: map[netip.Addr]use{}, islands: map[choice.ID]time.Duration{}, toldAt: now - freshFor,
	}
	o.seat.Cell, o.announceDue = uint32(c.Device)|1, float64(o.offset)/math.MaxUint64
	o.standAlone()
	return o
}

func (o *Overlay) chooses() bool { return o.following.chooser.id == o.self.id }

// standAlone waits a while before announcing, so that few of a whole island that has lost its chooser do.
func (o *Overlay) standAlone() {
	o.following = following{chooser: o.self}
	o.announceAt = o.now + o.rankIn(announceEvery)
	o.choosing = choosing{followers: map[choice.ID]*follower{}, chooseAt: o.now + gatherFor}
}

// Step sends what is due.
func (o *Overlay) Step(now time.Duration, s Standing) {
	if o.now = now; s.Key != o.standing.Key {
		o.present = discovery.NewSeal(s.Key, purpose)
	}
	if s.Address != o.standing.Address { // as at the start
		o.following.reportAt, o.announceAt = now, now+o.rankIn(startWithin)
		o.moved = len(o.remembered) > 0
	} else if !slices.Equal(s.Crew, o.standing.Crew) {
		o.following.reportAt = now
	}
	o.standing, o.self.Address = s, s.Address
	o.forget()
	if o.config.Rand.IntN(3) == 0 { // the first to ask gets the turn for a new address
		o.payVisits()
	}
	o.knockAgain()
	o.seek()
	o.reviewNeighbours()
	f := &o.following
	if !o.chooses() && now > f.answeredAt+goneAfter+o.patience() {
		if o.standAlone(); now < o.yieldedAt+goneAfter {
			o.knock(o.yielded) // it has given the last chooser up a moment sooner
		}
	}
	if o.chooses() {
		f.chooser = o.self
		o.choose()
		o.visitStranded()
	} else if now >= f.reportAt {
		f.reportAt = now + repeatEvery
		o.ask(talk, f.chooser.Address, message{kind: report, echo: f.stamp, card: o.card(), unanswering: o.unanswering()})
	}
	if o.yields() {
		o.announceAt = max(o.announceAt, now+o.rankIn(announceEvery))
	} else if now >= o.announceAt {
		o.announceAt = now + announceEvery*time.Duration(o.roundsApart(len(o.choosing.followers)))
		o.announce()
	}
}

func (o *Overlay) forget() {
	o.forgetWays()
	o.delays.lateness -= o.delays.lateness / latenessFades
	o.forgetAddresses()
	maps.DeleteFunc(o.knocked, func(_ netip.Addr, at time.Duration) bool { return o.now >= at+knockEvery })
	maps.DeleteFunc(o.rivals, func(_ choice.ID, r rival) bool { return o.now > r.heardAt+freshFor })
}

func (o *Overlay) card() choice.Card {
	c := choice.Card{ID: o.self.id, Crew: o.standing.Crew, Place: o.standing.Place, RoundTrip: o.following.roundTrip, Seat: o.seat}
	for _, f := range o.unreached {
		c.Unreached = append(c.Unreached, f.id)
	}
	return c
}

func (o *Overlay) send(lane Lane, to netip.Addr, m message) {
	if !to.IsValid() {
		return
	}
	m.from, m.chooser, m.stamp, m.check, m.ipv6 = o.self, o.following.chooser, uint64(o.now)+o.offset, o.present.Check, to.Is6()
	if !o.chooses() && o.now > o.following.answeredAt+2*reportEvery {
		m.chooser = o.self // word of a chooser that has gone would have everybody knock there
	}
	m.further = o.furtherFor(lane, to, m.kind)
	seal := o.present
	if m.kind.isHint() {
		seal = o.first
	}
	o.config.Send(lane, to, seal.Close(m.encode()))
}

// Hear takes an envelope.
func (o *Overlay) Hear(now time.Duration, packet []byte) {
	o.now = max(now, o.now)
	bytes, underPresent := o.present.Open(packet)
	if !underPresent {
		bytes, _ = o.first.Open(packet)
	}
	m, ok := decode(bytes)
	if !ok || m.kind.isHint() == underPresent {
		o.Dropped, o.droppedAt = o.Dropped+1, o.now
		return
	}
	age := time.Duration(uint64(o.now) + o.offset - m.echo)
	if m.from.id == o.self.id {
		return
	} else if m.kind != announce {
		o.heardFrom(o.toward(o.sender(&m).Address, m.ipv6))
	}
	switch {
	case m.kind.isHint() && m.check != o.present.Check:
		o.hearOtherKey(&m)
		return
	case m.kind == announce:
		o.hearAnnouncer(&m)
	case m.kind == knock:
		o.reply(talk, &m, message{kind: welcome})
	case m.kind == probe:
		o.hearProbe(&m)
	case age >= 0 && age <= freshFor:
		o.noteWay(&m)
		if m.isReply() {
			o.noteDelay(age)
		}
		o.hearFresh(&m, age)
	case age > freshFor && age < jamCounts && m.isReply():
		o.noteUnproven(age)
	}
	if o.prefers(m.chooser) && (m.kind != announce || o.answersFor(m.chooser)) {
		o.knock(m.chooser)
	}
}

// prefers reports whether a chooser is better than this device's: lower, or started in its place.
func (o *Overlay) prefers(c contact) bool {
	present := o.following.chooser
	return c.id < present.id || c.id < o.self.id && c.id != present.id && c.Address == present.Address
}

func (o *Overlay) hearFresh(m *message, age time.Duration) {
	switch f := &o.following; m.kind {
	case welcome:
		o.visitIfSought(m)
		if o.remember(m.from); m.from == m.chooser && o.prefers(m.from) {
			*f = following{chooser: m.from, stamp: m.stamp, answeredAt: o.now, reportAt: o.now, roundTrip: age}
			o.choosing, o.followedAt = choosing{}, o.now
		}
	case report:
		o.hearReport(m)
	case seating:
		if m.from.id != f.chooser.id || int64(m.stamp-f.stamp) < 0 {
			return
		}
		// The next report is due from the last that the chooser has had, since it also sends seats unasked.
		*f = following{m.from, m.stamp, o.now, o.now - age + reportEvery, min(f.roundTrip, age)}
		if o.islanders = cmp.Or(m.islanders, o.islanders); m.tellsIslands {
			o.toldIslands, o.toldAt = m.islands, o.now
		}
		for _, other := range m.others {
			o.remember(other)
			o.noteIslander(other)
		}
		if m.cell != 0 {
			o.sit(m.cell, m.mates, m.ties)
		}
	case answer:
		o.hearAnswer(m, o.now-age)
	case visit:
		if o.entertain(m) {
			o.reply(talk, m, message{kind: host})
		}
	case host:
		o.entertain(m)
	}
}
