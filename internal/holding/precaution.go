package holding

import (
	"slices"
	"time"

	"example.com/cairn/internal/item"
	"example.com/cairn/internal/store"
	"example.com/cairn/internal/wire"
)

// A disk with much on it cannot be repaired in a minute, whatever the schedule. So once a disk has been lost nearby, the partners of
// a heavily burdened device move backups off it, and more while it is silent, as it is before it comes back with an empty disk.

const (
	// The air that a lost disk may cost. Losses overlap, and strangers take half of the air.
	// Moving from a lower burden took more air from repairs than it saved them (journal/needs.md).
	bearable, bearableSilent = RepairWithin * 7 / 15, RepairWithin / 4
	// Most incidents lose no disk, so precautions are taken only for this long after a neighbour has lost a disk.
	waryFor = 10 * time.Minute
	// Among more neighbours than mostWatched so many beacons are lost that silence shows nothing.
	mostWatched = 64
	// burdenUnit is the step in which beacons tell a burden.
	burdenUnit = 100_000
)

// Burden is what a neighbour's latest beacon said of its disk.
type Burden struct {
	Bytes    int           // that its loss would leave on one device
	Shared   int           // of those, on this one
	SilentAt time.Duration // when it is overdue, unless it may just have walked away
}

// AppendBeacon tells how much would have to be repaired if this disk were lost.
func (h *Holder) AppendBeacon(w *wire.Writer) {
	bytes := 0
	for _, shared := range h.Shelf.sharedBytes() {
		bytes += shared
	}
	w.Uint(uint64(bytes / burdenUnit))
}

// ReadBeacon takes a neighbour's. overdue is when the lack of any further word would be a sign of trouble, or wire.Never.
func (h *Holder) ReadBeacon(from item.DeviceID, r *wire.Reader, overdue time.Duration) {
	if bytes := burdenUnit * int(r.Uint(1<<20)); r.OK() {
		SetBounded(h.Placer.Burdens, from, Burden{bytes, h.Shelf.sharedBytes()[from], overdue})
	}
}

// risk is the air that a partner's loss would take. Its other partners are taken to have got as far as this device.
func (r *repairs) risk(id item.DeviceID) time.Duration {
	b := r.placer.Burdens[id]
	return r.airtime(int(float64(b.Bytes) * min(float64(r.shelf.sharedBytes()[id])/float64(max(b.Shared, 1)), 1)))
}

// silent leaves out a device of which word has since come, directly or through others.
func (r *repairs) silent(id item.DeviceID) bool {
	b, known := r.placer.Burdens[id]
	last, _, _, _ := r.Host.Word(id)
	return known && r.Now > b.SilentAt && last < b.SilentAt && r.Now > last+askLapse
}

// wary reports whether a disk has lately been lost nearby.
func (r *repairs) wary(peers []Peer) bool {
	for _, peer := range peers {
		_, lostAt := r.Host.Starts(peer.ID)
		r.LostNearbyAt = max(r.LostNearbyAt, lostAt)
	}
	return r.Now < r.LostNearbyAt+waryFor
}

// forestall gives new holders to this device's part of what a partner's loss would leave too long to repair.
func (r *repairs) forestall() {
	var peers []Peer
	for _, p := range r.partners.list {
		_, lostAt := r.Host.Starts(p.id)
		if r.LostNearbyAt = max(r.LostNearbyAt, lostAt); r.risk(p.id) <= r.bearable(p.id) {
			continue
		} else if peers == nil {
			peers = r.Host.Peers()
		}
		if !r.wary(peers) || len(peers) > mostWatched {
			return
		}
		r.relieve(p.id, peers)
	}
}

func (r *repairs) bearable(id item.DeviceID) time.Duration {
	if r.silent(id) {
		return bearableSilent
	}
	return bearable
}

// relieve moves the excess, largest body first. A live partner keeps its own items, and must be in reach to be released of the others.
// Nothing is moved off it beside another group, whose air that would take.
func (r *repairs) relieve(id item.DeviceID, peers []Peer) {
	silent := r.silent(id)
	if !silent && slices.ContainsFunc(peers, func(p Peer) bool { return !p.Member && p.Quality >= GoodLink }) {
		return
	}
	excess := int(float64(r.shelf.sharedBytes()[id]) * (1 - float64(r.bearable(id))/float64(r.risk(id))))
	for _, b := range r.sharedWith(id) {
		if count, bytes := r.load(true); count >= maxRepairsAtOnce || bytes >= repairBytesAtOnce || excess <= 0 {
			return
		} else if !silent && (!r.Owns(b.Index) || findPeer(peers, id).Quality < GoodLink) {
			continue
		}
		excess -= b.Bytes
		p := &Placement{against: id, Size: b.Bytes, Motive: forSafety, Preferred: []item.DeviceID{r.Host.Holder(b.Index)}}
		p.suits = func(peer Peer) bool {
			return peer.ID != id && !r.silent(peer.ID) && !r.partners.isLeaving(peer.ID) &&
				(silent || peer.Member && r.airtime(r.placer.burden(peer.ID)) < bearableSilent)
		}
		if _, chosen := r.placer.choose(p, peers); chosen {
			r.start(b, p)
		}
	}
}

// sharedWith lists what a partner holds too, largest first. Its own items come last, since after a loss they must go back to it anyway.
func (r *repairs) sharedWith(id item.DeviceID) []store.Body {
	var others, its []store.Body
	for _, b := range slices.Backward(r.shelf.Bodies()) {
		if b.Partner != id || !r.shelf.current(b) {
			continue
		} else if r.Store.Entry(b.Index).OwnerID == id {
			its = append(its, b)
		} else {
			others = append(others, b)
		}
	}
	return append(others, its...)
}

// Burden is what a neighbour last told, with what this device has since given it or taken from it.
func (pl *Placer) burden(id item.DeviceID) int {
	b := pl.Burdens[id]
	return b.Bytes + pl.shelf.sharedBytes()[id] - b.Shared
}

// endPrecautions ends those that are needed no more. Where the partner has lost its disk, they go on as repairs.
func (r *repairs) endPrecautions() {
	for _, p := range r.underWay {
		if p.against == 0 {
			continue
		} else if r.shelf.Find(r.idOf(p.body)).Partner == 0 {
			p.against, p.suits = 0, nil
		} else if !r.silent(p.against) && (!r.Owns(p.body.Index) || r.risk(p.against) <= bearable) {
			r.end(p)
		}
	}
}
