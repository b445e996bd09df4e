package holding

import (
	"cmp"
	"slices"
	"time"

	"example.com/cairn/internal/model/item"
	"example.com/cairn/internal/model/wire"
	"example.com/cairn/internal/storage/store"
)

const (
	// handoverLapse is how long a handover goes on after the last call.
	handoverLapse = 10 * time.Second
	// GroupsFormIn is how long after a start a member may still pass for an outsider.
	GroupsFormIn = 45 * time.Second
	// A member that has been away for less than MatesFor may only be on a break.
	MatesFor, noteMatesEvery = 30 * time.Minute, 5 * time.Second
	// mateNoteLasts spares the disk a note at each look.
	mateNoteLasts = time.Minute
	// leavesWithin is how long a device that has been called safe is expected to be switched off.
	leavesWithin = 30 * time.Minute
	// namedLeft is how many of the items that are left a report names.
	namedLeft = 10
)

// Holdup says what keeps a handover from its end.
type Holdup struct {
	Missing []string // OWNER/NAME of the first few that are left
	Leaving int      // devices in reach that do not count, since they hand over too, are low or have no sound disk
	Full    int      // devices in reach that have had no room for a copy

	// Of those that are left, so many cannot be read from the disk just now, and so many may be outdated and wait for news.
	Unreadable, Doubted int
}

// handover gets all that this device holds pinned on devices that stay. Only their own word counts, see stocktake.
type handover struct {
	*Device
	shelf *Shelf

	until, leavingUntil time.Duration
	notedMatesAt        time.Duration
	shift
}

// shift is what one handover knows.
type shift struct {
	// to, unless empty, are the devices that stay. Crews that stand together are one group, so only a person can tell.
	to     []item.DeviceID
	began  time.Duration
	holdup Holdup
	// copies were here when it began. Later ones have come from a running device, and would never let it end.
	copies            map[store.Index]store.Body
	yielding, yielded bool // a backup is taking their room, or may have
	answers           map[item.DeviceID]answerer
	shown             map[VersionID]item.DeviceID // by which
	lacking           map[VersionID]item.DeviceID // by all that stay, with one of them that has a copy, or 0

	stocktake    *stocktake
	stocktakeAt  time.Duration
	countedAt    time.Duration // when the latest stocktake of all began
	checkedUntil time.Duration
}

func newHandover(s *Shelf) *handover {
	return &handover{
		Device: s.Device, shelf: s,
		until: s.Now, leavingUntil: s.Now, notedMatesAt: wire.LongAgo,
	}
}

// Handover has devices outside this one's group, or those named, pin all that
// it holds, for as long as it is called every few seconds.
func (h *Holder) Handover(now time.Duration, to ...item.DeviceID) Progress {
	h.Now = now
	return h.spread.handover.renew(to)
}

// Holdup explains the last Progress.
func (h *Holder) Holdup() Holdup { return h.spread.handover.holdup }

// HandsOverTo returns the devices that a running handover names.
func (h *Holder) HandsOverTo(now time.Duration) []item.DeviceID {
	if ho := h.spread.handover; now < ho.until {
		return ho.to
	}
	return nil
}

// GoesWith names a device that leaves with this one, so that a handover counts it only if it is named.
func (h *Holder) GoesWith(now time.Duration, id item.DeviceID) {
	h.Now = now
	h.spread.handover.noteMate(id)
}

// Imported has a handover that is under way cover a copy that came from a file.
func (h *Holder) Imported(i store.Index) {
	if ho := h.spread.handover; ho.running() {
		ho.copies[i], _ = h.Store.Held(i)
	}
}

// Spares reports whether an item's copy must not be evicted, since it has yet to be handed over.
func (h *Holder) Spares(i store.Index) bool {
	ho := h.spread.handover
	_, listed := ho.copies[i]
	return ho.running() && !ho.yielding && listed && ho.shown[VersionID{h.KeyOf(i), h.Store.Entry(i).Version}] == 0
}

// Yielding makes room for saved data. If that fails, it tries again with no copy spared.
func (h *Holder) Yielding(makeRoom func() bool) bool {
	ho := h.spread.handover
	if made := makeRoom(); made || !ho.running() {
		return made
	}
	ho.yielding, ho.yielded = true, true
	defer func() { ho.yielding = false }()
	return makeRoom()
}

func (h *handover) running() bool { return h.Now < h.until }

func (h *handover) leaving() bool { return h.running() || h.calledSafe() }

func (h *handover) calledSafe() bool { return h.Now < h.leavingUntil }

// spares reports whether a device that leaves need find no further holder for a body. It must where that presses,
// unless a device that stays has shown the body. None has shown what came after the last "safe".
func (h *handover) spares(j job) bool {
	covered := h.shown[h.idOf(j.Body)] != 0 || h.calledSafe() && j.Since <= h.leavingUntil-leavesWithin
	return h.leaving() && (covered || !j.Presses())
}

func mateOf(id item.DeviceID) VersionID { return VersionID{Key: item.Key(id)} }

func (h *handover) noteMate(id item.DeviceID) {
	if mate := mateOf(id); !h.shelf.mates.has[mate] || h.Now > h.shelf.mates.since(mate) {
		h.shelf.mates.setSince(mate, h.Now+mateNoteLasts)
	}
}

func (h *handover) noteMates() {
	for _, peer := range h.Host.Peers() {
		if peer.Member {
			h.noteMate(peer.ID)
		}
	}
	for mate := range h.shelf.mates.has {
		if until := h.shelf.mates.since(mate); h.Now > until+MatesFor {
			h.shelf.mates.set(mate, false)
		} else if until > h.Now+mateNoteLasts { // device time has started again
			h.shelf.mates.setSince(mate, h.Now)
		}
	}
	h.notedMatesAt = h.Now
}

// namedFarEnds count beside the neighbours. A link may be metered, so only a person can choose it for all that a device holds.
func (h *handover) namedFarEnds() []Peer {
	return slices.DeleteFunc(h.Host.FarEnds(), func(p Peer) bool { return !slices.Contains(h.to, p.ID) })
}

func (h *handover) peers() []Peer { return append(h.Host.Peers(), h.namedFarEnds()...) }

// mayStay reports whether a peer is worth asking. It may still answer that it is leaving.
func (h *handover) mayStay(peer Peer) bool {
	if len(h.to) > 0 {
		return peer.Quality >= usableLink && slices.Contains(h.to, peer.ID)
	}
	return peer.Quality >= usableLink && h.Now >= h.StartedAt+GroupsFormIn && !peer.Member && !h.shelf.mates.has[mateOf(peer.ID)]
}

// takes reports whether a peer has said that it stays, and may be given a body beside the copies that are on their way.
func (h *handover) takes(peer Peer, b store.Body, underWay []*Placement) bool {
	a := h.answers[peer.ID]
	for _, p := range underWay {
		if p.Motive == forCopy && p.body.Index != b.Index && (!p.engaged || p.peer == peer.ID) {
			a.roomForCopies -= p.Size
		}
	}
	return h.mayStay(peer) && a.stays && (!h.shelf.isExtra(b) || b.Bytes <= a.roomForCopies || peer.ID == h.Store.Entry(b.Index).OwnerID)
}

// needs reports whether a body is to be placed on a device that stays.
func (h *handover) needs(b store.Body) bool {
	if !h.running() {
		return false
	}
	_, lacking := h.lacking[h.idOf(b)]
	return lacking
}

// placed takes note that a device has just synced a body.
func (h *handover) placed(b store.Body, by item.DeviceID) {
	if a := h.answers[by]; h.running() && a.stays {
		a.roomForCopies -= b.Bytes
		h.answers[by], h.shown[h.idOf(b)] = a, by
		if delete(h.lacking, h.idOf(b)); len(h.lacking) == 0 {
			h.stocktakeAt = h.Now
		}
	}
}

// renew keeps a handover going, or starts one.
func (h *handover) renew(to []item.DeviceID) Progress {
	if !h.running() || !slices.Equal(to, h.to) {
		h.shift = shift{
			to: to, answers: map[item.DeviceID]answerer{}, shown: map[VersionID]item.DeviceID{}, lacking: map[VersionID]item.DeviceID{},
			began: h.Now, countedAt: h.Now, stocktakeAt: h.Now, checkedUntil: h.Now,
		}
		h.listCopies()
		h.WakeBy(h.Now)
	}
	h.until = h.Now + handoverLapse
	h.noteMates()
	report := h.report()
	if report.Left == 0 {
		h.leavingUntil = h.Now + leavesWithin
		h.listCopies() // for whoever asks again
	}
	return report
}

func (h *handover) report() (report Progress) {
	h.holdup = Holdup{Unreadable: h.Store.Strays()}
	cargo := h.cargo()
	left := h.unshown(cargo)
	if len(left) == 0 && h.Now >= h.checkedUntil {
		left = cargo
	}
	report.Items = len(h.shown) + len(h.unshown(cargo))
	for _, b := range h.shelf.Bodies() {
		if b.Role == store.Pending {
			left = append(left, b)
		}
	}
	smallestCopy := 0
	for _, b := range left {
		if report.BytesLeft += int64(b.Bytes); len(h.holdup.Missing) < namedLeft {
			h.holdup.Missing = append(h.holdup.Missing, h.Store.Owner(b.Index)+"/"+h.Store.Name(b.Index))
		}
		if _, here := h.Store.Body(b.Index, b.Version); !here && h.Store.Misses(b.Index, b.Version) {
			h.holdup.Unreadable++
		} else if h.Host.Doubts(b.Index) {
			h.holdup.Doubted++
		}
		if h.shelf.isExtra(b) && h.needs(b) {
			smallestCopy = min(cmp.Or(smallestCopy, b.Bytes), b.Bytes)
		}
	}
	report.Left = len(left) + h.Store.Strays()
	report.Items = max(report.Items, report.Left)
	for _, peer := range h.peers() {
		switch a, answered := h.answers[peer.ID]; {
		case !h.mayStay(peer):
		case answered && !a.stays:
			h.holdup.Leaving++
		case answered && smallestCopy > max(a.roomForCopies, 0):
			h.holdup.Full++
			fallthrough
		default:
			report.Outsiders++
		}
	}
	return report
}

func (h *handover) unshown(bodies []store.Body) []store.Body {
	return slices.DeleteFunc(slices.Clone(bodies), func(b store.Body) bool { return h.shown[h.idOf(b)] != 0 })
}

func (h *handover) review() {
	if h.Now < h.notedMatesAt+noteMatesEvery && !h.running() {
		return
	}
	h.shelf.reviewHandedOver()
	if h.noteMates(); !h.running() {
		h.shift = shift{}
	}
}

// Progress says how much that only this device's group holds is still to be copied out.
type Progress struct {
	Items, Left int
	BytesLeft   int64
	Outsiders   int // devices of other groups in reach
}
