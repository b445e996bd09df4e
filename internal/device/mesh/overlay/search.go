package overlay

import (
	"cmp"
	"net/netip"
	"slices"
	"time"

	"example.com/cairn/internal/device/discovery"
)

const (
	// All the followers together announce in one round of followersPart.
	followersPart = 3
	// followerKnocks is about the most that one of them sends in a round.
	followerKnocks = 4
	// Every device repeats a flood, so an island announces itself less often for each crowd in it. A device that starts,
	// or a crew that arrives, finds it by its own announcements. Only two large islands take longer to meet.
	crowd, mostCrowds = 16, 3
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
	known := len(o.remembered) + 1
	if o.announcements++; o.chooses() || o.config.Rand.IntN(followersPart*known*o.roundsApart(known)) == 0 {
		from := o.self.Address
		if from.V6.IsValid() && o.announcements%2 == 0 {
			from.V4 = netip.Addr{}
		}
		o.send(talk, from.Toward(discovery.Everyone), message{kind: announce})
	}
	if len(o.standing.Seeds) == 0 {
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

func (o *Overlay) knock(at contact) {
	to := o.self.Toward(at.Address)
	if _, lately := o.knocked[to]; !lately && len(o.knocked) < maxKnocks {
		o.knocked[to] = o.now
		o.ask(talk, at.Address, message{kind: knock})
	}
}

// hearAnnouncer tells a higher chooser of this one. If another chooser stays all the same, the network does not
// route between the two, and those who reach both must join their islands.
func (o *Overlay) hearAnnouncer(m *message) {
	if m.chooser.id == o.following.chooser.id {
		return
	} else if m.chooser != m.from {
		o.ask(talk, m.from.Address, message{kind: visit, echo: m.stamp}) // it may be long before it is heard again
		return
	}
	if o.chooses() {
		o.knock(m.from)
	}
	r, known := o.rivals[m.from.id]
	if !known && len(o.rivals) == maxRivals {
		return
	} else if !known {
		r.since = o.now
	}
	if o.rivals[m.from.id] = (rival{r.since, o.now}); o.now > r.since+rivalAfter {
		o.ask(talk, m.from.Address, message{kind: visit, echo: m.stamp})
	}
}

// hearOtherKey lets frames pass between two devices of which one lacks a revocation, so that their cores can hand it over.
func (o *Overlay) hearOtherKey(m *message) {
	if (m.kind == knock || o.chooses() || len(o.standing.Seeds) > 0) && o.entertain(m.from) && m.kind == knock {
		o.reply(talk, m, message{kind: announce})
	}
}
