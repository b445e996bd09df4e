package overlay

import (
	"cmp"
	"math"
	"net/netip"
	"slices"
	"time"

	"example.com/cairn/internal/device/discovery"
)

const (
	// All the followers together announce in one round of followersPart.
	followersPart = 3
	// But each of a calm island's announces once in turnWithinRounds, since it may be the only one that another island hears, and news has a minute.
	// An island of two crowds cannot afford so many floods (journal/bugs/3420).
	turnWithinRounds = 16
	// followerKnocks is about the most that one of them sends in a round.
	followerKnocks = 4
	// Every device repeats a flood, so an island announces itself less often for each crowd in it. A device that starts,
	// or a crew that arrives, finds it by its own announcements. Only two large islands take longer to meet.
	crowd, mostCrowds = 16, 3
	// About so many of an island's followers answer another's announcement.
	followersAnswering = 2
	// A device that starts announces itself within startWithin. The core listens for only 2 s before it takes itself to be alone.
	startWithin = 400 * time.Millisecond
	// A device keeps quiet for a better chooser until that one's next announcement, or longer if the network shows no sign of being clear.
	shortestYield, longestYield = announceEvery - 2*promptWithin, 20 * time.Second
)

// memory is an address at which a device has been.
type memory struct {
	address discovery.Address
	at      time.Duration
}

func (o *Overlay) remember(c contact) {
	if at := slices.IndexFunc(o.remembered, func(m memory) bool { return m.address == c.Address }); c.Address == o.self.Address {
		return
	} else if at >= 0 {
		o.remembered[at].at = o.now
	} else if len(o.remembered) < MaxDevices {
		o.remembered = append(o.remembered, memory{c.Address, o.now})
	} else {
		oldest := slices.MinFunc(o.remembered, func(a, b memory) int { return cmp.Compare(a.at, b.at) })
		o.remembered[slices.Index(o.remembered, oldest)] = memory{c.Address, o.now}
	}
}

// roundsApart returns in one of how many rounds an island of so many devices is announced. Rivals and guests last only while they are heard.
func (o *Overlay) roundsApart(devices int) int {
	if len(o.standing.Seeds) > 0 || len(o.rivals) > 0 || slices.ContainsFunc(o.neighbours, func(n *neighbour) bool { return o.now < n.guestUntil }) {
		return 1
	}
	return min(max(devices/crowd, 1), mostCrowds)
}

// announce looks for other islands. A chooser multicasts, on each family by turns. Now and then a follower
// does, in case its chooser's multicast does not go as far as its own. With seeds, each device also
// knocks at those, and where devices have been. A follower tries only a few, for those that its chooser has never met.
func (o *Overlay) announce() {
	if o.chooses() || o.hasTurnToAnnounce() {
		from := o.self.Address
		if o.announcements++; from.V6.IsValid() && o.announcements%2 == 0 {
			from.V4 = netip.Addr{}
		}
		o.send(talk, from.Toward(discovery.Everyone), message{kind: announce})
	}
	if len(o.standing.Seeds) == 0 && !o.moved {
		return // on a bridged mesh, each knock at a device that has gone would flood a question for its hardware address
	}
	for _, seed := range o.standing.Seeds {
		if !o.self.Has(seed) {
			o.send(search, seed, message{kind: knock})
		}
	}
	for _, m := range o.remembered {
		if o.now > m.at+goneAfter && (o.chooses() || o.config.Rand.IntN(len(o.remembered)) < followerKnocks) {
			o.ask(search, m.address, message{kind: knock})
		}
	}
}

// hasTurnToAnnounce shares the rounds out among the followers. By chance alone, the only follower that another island hears could wait far longer.
func (o *Overlay) hasTurnToAnnounce() bool {
	size := o.known()
	isCalm := o.now > o.followedAt+FindsWithin && !o.jammed()
	if isCalm { // all who will have joined by now
		size = max(o.islanders, 2)
	}
	rounds := followersPart * size * o.roundsApart(size)
	if isCalm && size < 2*crowd {
		rounds = min(rounds, turnWithinRounds)
	}
	if o.announceDue += 1 / float64(rounds); o.announceDue < 1 {
		return false
	}
	o.announceDue--
	return true
}

// rankIn returns a wait of up to a span, which is shorter for a lower ID. Of many that begin to wait together, the lowest
// is well ahead of the rest, so they hear their chooser before they have flooded anything themselves.
func (o *Overlay) rankIn(span time.Duration) time.Duration {
	return time.Duration(float64(span) * max(1+math.Log(float64(o.self.id)/math.MaxUint64)/math.Log(MaxDevices), 0))
}

// yields reports whether the device keeps quiet, since it has heard a better chooser and has yet to join it. If that takes long on
// a network that is clear, the chooser is out of reach. On any other the knock is stuck in a queue, which announcements would lengthen.
func (o *Overlay) yields() bool {
	ends := o.yieldedAt + shortestYield
	return o.yielded != (contact{}) && o.prefers(o.yielded) && o.delays.clearAt < ends && o.now < ends+o.rankIn(longestYield)
}

// invites reports whether the device tells higher choosers of itself.
func (o *Overlay) invites() bool { return o.chooses() && !o.yields() }

// known is about how many devices there are.
func (o *Overlay) known() int { return max(len(o.remembered)+1, o.islanders) }

// answersFor reports whether the device is to answer an announcement for its island. All hear that at once, and most
// would flood a question for its address. The rest get word from those who do.
func (o *Overlay) answersFor(c contact) bool {
	return o.chooses() || o.isOpen(o.self.Toward(c.Address)) || o.config.Rand.IntN(o.known()) < followersAnswering
}

// hearAnnouncer tells a higher chooser of this one. If another chooser stays all the same, the network does not
// route between the two, and those who reach both must join their islands.
func (o *Overlay) hearAnnouncer(m *message) {
	if o.moved = false; m.chooser.id == o.following.chooser.id {
		return
	}
	o.spell.note(o.now)
	o.noteIsland(m.chooser.id)
	visits := true // it may be long before a follower is heard again
	if m.chooser == m.from {
		if visits = o.now > o.noteRival(m)+rivalAfter+o.patience(); o.invites() {
			o.knock(m.from)
		}
	}
	if visits && o.answersFor(m.from) {
		o.ask(talk, o.visitAt(m), message{kind: visit, echo: m.stamp})
	}
	if m.chooser != m.from {
		o.planVisit(m, o.now+rivalAfter)
	} else if visits {
		o.planVisit(m, o.now+knockEvery)
	}
}

// noteRival returns since when a chooser has been heard.
func (o *Overlay) noteRival(m *message) (since time.Duration) {
	r, known := o.rivals[m.from.id]
	if !known {
		if r.since = o.now; m.from.id < o.self.id {
			o.yielded, o.yieldedAt = m.from, o.now
		}
	} else if apart := time.Duration(m.stamp - r.stamp); apart > 0 {
		// All that a device which is alone can see of the network is whether announcements come as far apart as they left.
		o.noteUnproven((o.now - r.heardAt - apart).Abs())
	}
	if known || len(o.rivals) < maxRivals {
		o.rivals[m.from.id] = rival{r.since, o.now, m.stamp}
	}
	return r.since
}
