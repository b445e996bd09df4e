// Package uplink is the protocol of the links that join devices over IP. Package link is about radio links.
//
// A driver opens a connection that is reliable, ordered and private, and knows who is at its far end. Over it both ends
// say hello (hello.go), find out how their catalogs differ (compare.go), and from then on tell each other every new
// version (news.go), or offer it if it may be none there (offer.go). Bodies are asked for (ask.go), and sent by class (serve.go).
// pipe.go keeps to the rate, keeps the
// path's queue short, and turns the far end's times into this device's.
//
// Nothing can go round a ring of links for ever: news is passed on only by a device to which it was new, a waiting read
// takes its deadline along, and any other want loses half of its worth on each link.
package uplink

import (
	"math/rand/v2"
	"slices"
	"time"

	"example.com/cairn/internal/core/catalog/news"
	"example.com/cairn/internal/core/catalog/revoke"
	"example.com/cairn/internal/core/catalog/sites"
	"example.com/cairn/internal/core/peers/presence"
	"example.com/cairn/internal/core/transport/transfer"
	"example.com/cairn/internal/model/identity"
	"example.com/cairn/internal/model/item"
	"example.com/cairn/internal/model/wire"
	"example.com/cairn/internal/storage/store"
)

const (
	// MaxLinks bounds the open links, and also those that are remembered through an outage.
	MaxLinks = 1024
	// MinBitsPerSecond is the lowest rate at which a link's own talk leaves it room for news.
	MinBitsPerSecond = 9600
	// RedialWithin is how soon a driver must connect once a path works again. The promised minute runs from then.
	RedialWithin = 5 * time.Second
	// RedialAfter is how long it must wait between connections, or their handshakes alone would pass the lowest rate.
	RedialAfter = handshakeBytes * 8 * time.Second / MinBitsPerSecond
)

// ID names a connection. The driver chooses it, and never uses it again.
type ID uint64

// Connection is what the driver knows of one.
type Connection struct {
	ID            ID
	Peer          identity.Peer // as it has proved
	Dialled       bool          // by this device
	BitsPerSecond int           // the most that either end may send; 0 for no limit
	LAN           bool          // the dialler has found the other end, a base, on its own network
}

// Packet is for the driver to send whole. One with an End has no bytes, and closes its connection.
type Packet struct {
	To    ID
	Bytes []byte // never changed afterwards
	End   *End
}

// End is why a connection was closed.
type End struct {
	Reason  string // for a person
	Refused bool   // so it would be again, if it were dialled at once
}

// Host is what links need from the rest of the device.
type Host interface {
	// Linked says that a link has begun to work. Its far end may be starting.
	Linked(item.DeviceID)
	// Wants yields what this device and its neighbours lack, and have no holder of in reach: all, or only what is Awaited or Urgent.
	Wants(pressing bool, yield func(Want) bool)
	// Want is Wants for one item.
	Want(i store.Index) (w Want, lacks bool)
	// Stock yields what else a base on the LAN is to fill this device with, the best first, until the link has no more place.
	Stock(yield func(store.Index) bool)
	// HearCamp takes a whole message of TellCamp's, from a base or from a device that this one stocks.
	HearCamp(from item.DeviceID, isBase bool, message []byte)
	// Fetch seeks an item by radio for a far end: for a read that waits until the deadline, or if that has passed, for its Worth.
	Fetch(i store.Index, deadline time.Duration)
	// BesideLink reports whether a neighbour has a working link.
	BesideLink() bool
	// Withholds reports whether a copy may be outdated, and so must not be sent.
	Withholds(i store.Index) bool
	// WithholdsBackup is Withholds towards a device that is to keep the version. For a chunk, of is the key of its whole.
	WithholdsBackup(ref transfer.Ref, of item.Key) bool
	// HearCustody takes a far end's message about backups, which has been on its way for so long, give or take the blur.
	HearCustody(from item.DeviceID, message []byte, heldUp, blur time.Duration) (tooNew bool)
}

// Config joins the links to the rest of a device.
type Config struct {
	Identity   *identity.Identity
	Store      *store.Store
	News       *news.News
	Sites      *sites.Sites
	Presence   *presence.Table
	Transfers  *transfer.Transfers
	Guard      *revoke.Guard
	Retirement Retirement
	Host       Host
	Rand       *rand.Rand
	Session    uint32 // this run's, as other devices know it
	StartedAt  time.Duration
	Expected   Expected
	// BudgetBytes is the room for copies. With Provident, a device whose room holds the whole catalog is a base, and fetches all of it.
	BudgetBytes int64
	Provident   bool
	Count       func(name string, n int)
}

// Uplinks is one device's links. While it has had none, it only passes on word of twins.
type Uplinks struct {
	Config
	now          time.Duration
	open         []*link
	byID         map[ID]*link
	byFarEnd     map[item.DeviceID][]*link // the earliest first
	lastToBase   *link                     // see stock.go
	resting      []*backlog                // of links that are down, the oldest first
	requested    map[item.Key][]*request   // on all links
	asking       asking
	partials     []*partial
	farLists     []*farList // the latest heard of last
	twins        twins
	guessed      []store.Index // see guessedAges
	guessedUntil time.Duration
	draft, piece wire.Writer // reused, or each byte of a fill would be allocated twice more
	packets      []Packet

	callers    []*caller
	handshakes int // that the driver is in
}

// link is one open connection.
type link struct {
	Connection
	pipe
	id       item.DeviceID // of the far end
	home     string        // its site, unless it is a base
	openedAt time.Duration
	greeting greeting

	far      *news.FarEnd // nil until both have said hello and a round trip has been timed
	backlog  *backlog     // nil until the far end has said hello
	standing standing
	told     presence.Told
	round    presence.Round
	wordsAt  time.Duration

	campParts []byte // of a message that is not yet whole

	errands  []errand // short messages that go first
	mail     mail
	asks     asks
	requests requests
	atHand   atHand
}

// errand is a message that waits for the link.
type errand struct {
	kind    kind
	payload []byte
}

// New returns a device's links, of which none is open.
func New(c Config) *Uplinks {
	u := &Uplinks{Config: c, byID: map[ID]*link{}, byFarEnd: map[item.DeviceID][]*link{}}
	u.requested, u.asking.leaders = map[item.Key][]*request{}, map[item.DeviceID][]*link{}
	u.recallCallers()
	return u
}

// Open takes a new connection.
func (u *Uplinks) Open(now time.Duration, c Connection) {
	u.now = now
	l := &link{Connection: c, pipe: newPipe(now, c.BitsPerSecond, c.LAN), id: item.IDOf(c.Peer.Device), openedAt: now, told: presence.Told{}}
	l.home, l.mail.pauses = item.HomeOf(c.Peer.Device), map[string]time.Duration{}
	clear(u.asking.leaders)
	u.byID[l.ID], u.byFarEnd[l.id] = l, append(u.byFarEnd[l.id], l)
	if u.open = append(u.open, l); len(u.open) > MaxLinks {
		u.refuse(l, "this device has too many links")
	} else if u.admits(l) {
		if u.News.Approach(now, l.id, l.inReachSince()); c.Dialled {
			u.sayHello(l)
		}
	}
}

// Close takes the word that a connection has ended.
func (u *Uplinks) Close(now time.Duration, id ID) {
	if l := u.find(id); l != nil {
		u.now = now
		u.drop(l)
	}
}

func (u *Uplinks) find(id ID) *link { return u.byID[id] }

func first[T any](list []*T, suits func(*T) bool) *T {
	if at := slices.IndexFunc(list, suits); at >= 0 {
		return list[at]
	}
	return nil
}

// without returns a new slice, so that a loop over the old one can go on.
func without[T any](list []*T, gone *T) []*T {
	return slices.DeleteFunc(slices.Clone(list), func(v *T) bool { return v == gone })
}

func (u *Uplinks) end(l *link, why End) {
	u.packets = append(u.packets, Packet{To: l.ID, End: &why})
	u.drop(l)
}

func (u *Uplinks) refuse(l *link, reason string) {
	u.Count("links_refused", 1)
	if l.backlog != nil && !l.backlog.compared {
		l.backlog = nil // its comparison may be what made no sense
	}
	u.end(l, End{reason, true})
}

// drop keeps what the far end has yet to be told, so that the next connection can go on from there.
// On a LAN devices come and go all day, and comparing anew takes a moment.
func (u *Uplinks) drop(l *link) {
	delete(u.byID, l.ID)
	clear(u.asking.leaders)
	for q := range l.requests.all {
		u.removeRequest(l, q.Ref)
	}
	if u.byFarEnd[l.id] = without(u.byFarEnd[l.id], l); len(u.byFarEnd[l.id]) == 0 {
		delete(u.byFarEnd, l.id)
	}
	if u.open = without(u.open, l); l.far != nil {
		u.News.Part(u.now, l.heardAt, l.far)
	}
	if b := l.backlog; b != nil && !l.LAN && (b.compared || b.compare.rows != nil) {
		for _, p := range slices.Backward(l.flying) {
			b.putBack(p.told...)
			b.compare.putBack(p.said)
		}
		b.withdrawOffers()
		b.downAt = l.heardAt
		u.resting = slices.DeleteFunc(u.resting, b.replaces)
		u.resting = append(u.resting[max(len(u.resting)+1-MaxLinks, 0):], b)
	}
	u.Stir()
}

func (l *link) works() bool { return l.far != nil }

// working yields the links that carry news and bodies.
func (u *Uplinks) working(yield func(*link) bool) {
	for _, l := range u.open {
		if l.far != nil && !yield(l) {
			return
		}
	}
}

// FarEnds lists the devices that a working link leads to.
func (u *Uplinks) FarEnds() (ids []item.DeviceID) {
	for l := range u.working {
		if l == first(u.byFarEnd[l.id], (*link).works) {
			ids = append(ids, l.id)
		}
	}
	return ids
}

// Working reports whether there is one.
func (u *Uplinks) Working() bool {
	return slices.ContainsFunc(u.open, (*link).works)
}

// to returns the latest working link to a device, or nil. An earlier one may be dead, and not yet known to be.
func (u *Uplinks) to(id item.DeviceID) (latest *link) {
	for _, l := range u.byFarEnd[id] {
		if l.works() {
			latest = l
		}
	}
	return latest
}

// Reaches reports whether a working link leads to a device.
func (u *Uplinks) Reaches(id item.DeviceID) bool { return u.to(id) != nil }

// RoundTrip returns the latest to a device that a working link leads to.
func (u *Uplinks) RoundTrip(id item.DeviceID) time.Duration { return u.to(id).roundTrip }

// Step sends what is due. It returns the packets, which are valid until the next call of any method, and when to step again.
func (u *Uplinks) Step(now time.Duration) (packets []Packet, wake time.Duration) {
	u.now, wake = now, wire.Never
	for _, l := range u.open {
		if l.stalled(now) {
			u.end(l, End{Reason: "the far end has stopped answering"})
		} else {
			u.admits(l)
		}
	}
	if u.handOverWaiting(); u.Working() {
		wake = u.stepAsking()
	}
	u.dropStalePartials()
	u.shareLAN()
	for _, l := range u.open {
		wake = min(wake, u.send(l))
	}
	packets, u.packets = u.packets, u.packets[:0]
	return packets, wake
}
