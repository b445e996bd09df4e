package overlay

import (
	"maps"
	"slices"
	"time"

	"example.com/cairn/internal/device/discovery"
	"example.com/cairn/internal/device/mesh/choice"
)

// On a mesh that floods, all hear an announcement, and few may answer it. Where the network does not route between all,
// one device may be the only one to hear it. So a chooser tells which islands it hears, and each follower visits any other.
const (
	maxIslandsTold = 16
	maxPlanned     = 128
)

// planned is a visit to an announcer.
type planned struct {
	announcement message
	dueAt, until time.Duration
}

func (o *Overlay) noteIsland(chooser choice.ID) {
	if _, known := o.islands[chooser]; known || len(o.islands) <= maxIslandsTold {
		o.islands[chooser] = o.now
	}
}

// islandsHeard is for a seating. It tells nothing if there are too many.
func (o *Overlay) islandsHeard() (islands []choice.ID, told bool) {
	if len(o.islands) > maxIslandsTold {
		return nil, false
	}
	return slices.Sorted(maps.Keys(o.islands)), true
}

// mustVisit reports whether the joining of an island falls to this device.
func (o *Overlay) mustVisit(island choice.ID) bool {
	return o.chooses() || o.now < o.toldAt+2*reportEvery && !slices.Contains(o.toldIslands, island)
}

// planVisit leaves time for the islands to become one, and for the chooser to tell of the other.
func (o *Overlay) planVisit(m *message, dueAt time.Duration) {
	at := slices.IndexFunc(o.planned, func(p planned) bool { return p.announcement.from.id == m.from.id })
	if at >= 0 {
		o.planned[at] = planned{*m, min(dueAt, o.planned[at].dueAt), o.now + freshFor}
	} else if len(o.planned) < maxPlanned {
		o.planned = append(o.planned, planned{*m, dueAt, o.now + freshFor})
	}
}

// payVisits sends each once, when its address has a turn.
func (o *Overlay) payVisits() {
	maps.DeleteFunc(o.islands, func(_ choice.ID, at time.Duration) bool { return o.now > at+spellLasts })
	o.planned = slices.DeleteFunc(o.planned, func(p planned) bool {
		switch m := &p.announcement; {
		case o.now < p.dueAt:
			return false
		case o.now > p.until || o.jammed() || m.chooser.id == o.following.chooser.id || !o.mustVisit(m.chooser.id):
			return true
		case m.check != o.present.Check:
			return !o.entertainHinted(m) || o.ask(talk, o.sender(m).Address, message{kind: knock})
		default:
			return o.isGuest(m.from.id) || o.ask(talk, o.visitAt(m), message{kind: visit, echo: m.stamp})
		}
	})
}

// visitAt leaves out an announcer's first address in one family where a further one in the other is known to be near.
func (o *Overlay) visitAt(m *message) discovery.Address {
	at := o.sender(m).Address
	if at.V6 != m.from.V6 && (m.ipv6 || !o.standing.Networks.Contain(at.V4)) {
		return discovery.Address{V6: at.V6}
	}
	return at
}
