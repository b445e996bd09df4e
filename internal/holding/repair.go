package holding

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"example.com/cairn/internal/item"
	"example.com/cairn/internal/store"
	"example.com/cairn/internal/wire"
)

const (
	// RepairWithin is how soon a version that has lost a holder must have another.
	RepairWithin = time.Minute
	// newsFirst is how long it waits for the news after a start, which may spare the repair. In a jam that can take minutes.
	newsFirst = RepairWithin / 6
	// Losses this close together count as one.
	sameLoss = 4 * time.Second

	// Enough repairs are under way at once that the air never waits for the next handshake.
	maxRepairsAtOnce  = 12
	repairBytesAtOnce = 400_000
	// smallPerRepair bodies that fit in a frame count as one: they wait for their handshakes, which share frames, and not for the air.
	smallPerRepair = 3
	// repairRest keeps a body that nobody would take from holding up the others.
	repairRest = 5 * time.Second
	// RedirectAfter lets a transfer end that the neighbours have only just overheard.
	RedirectAfter = 5 * time.Second
)

// repairs gets saved versions another holder.
type repairs struct {
	*Device
	shelf    *Shelf
	partners *Partners
	placer   *Placer
	surveys  surveys
	handover *handover

	underWay     []*Placement
	resting      map[VersionID]time.Duration // bodies whose repair has just failed, and until when
	backlog      int                         // see Holder.Backlog
	levelAt      time.Duration               // when the device last was level, or started
	dealUntil    time.Duration               // after a peer's card was found backed up
	LostNearbyAt time.Duration               // when a neighbour or partner was last found to have lost a disk
}

func newRepairs(s *Shelf, partners *Partners, placer *Placer) *repairs {
	return &repairs{
		Device: s.Device, shelf: s, partners: partners, placer: placer,
		surveys: surveys{Device: s.Device, shelf: s, findings: map[VersionID]finding{}},
		resting: map[VersionID]time.Duration{}, levelAt: s.Now, LostNearbyAt: wire.LongAgo, handover: newHandover(s),
	}
}

func (r *repairs) of(id VersionID) *Placement {
	return First(r.underWay, func(p *Placement) bool { return r.idOf(p.body) == id })
}

func (r *repairs) onOffer(b store.Body) bool {
	p := r.of(r.idOf(b))
	return p != nil && len(p.Offered) > 0
}

// needsTwo reports whether b is the highest version and no extra, or a displaced one that nobody has discarded.
func (r *repairs) needsTwo(b store.Body) bool {
	return r.shelf.current(b) && !r.shelf.isExtra(b) || r.shelf.isGuarded(b)
}

func (r *repairs) isRepaired(b store.Body) bool { return r.needsTwo(b) && !r.shelf.awaitsEvidence(b) }

// unsafe lists the bodies that have no second holder, and during a handover those that no device that stays has.
// The oldest loss comes first, and then the smallest body.
func (r *repairs) unsafe() (unsafe []store.Body) {
	for _, b := range r.shelf.Bodies() {
		if (b.Partner == 0 || r.handover.needs(b)) && r.isRepaired(b) {
			unsafe = append(unsafe, b)
		}
	}
	unsafe = append(unsafe, r.handover.lackingBeside(r.isRepaired)...)
	lostAt := func(b store.Body) time.Duration {
		if b.Partner != 0 {
			return wire.Never
		}
		return b.Since / sameLoss
	}
	slices.SortStableFunc(unsafe, func(a, b store.Body) int { return cmp.Compare(lostAt(a), lostAt(b)) })
	return unsafe
}

func (r *repairs) measureBacklog(unsafe []store.Body) {
	r.backlog = 0
	for _, b := range unsafe {
		if id := r.idOf(b); b.Partner == 0 && r.surveys.findings[id].holder == 0 && r.of(id) == nil {
			r.backlog += b.Bytes
		}
	}
}

// review finds second holders for the unsafe bodies. Those that a neighbour has a copy of cost no air, and go first.
func (r *repairs) review() {
	unsafe := r.unsafe()
	r.endPrecautions()
	if r.measureBacklog(unsafe); r.Host.Level() {
		r.levelAt = r.Now
	} else if r.Now < r.levelAt+newsFirst {
		return
	} else {
		unsafe = slices.DeleteFunc(unsafe, func(b store.Body) bool { return b.Partner != 0 })
	}
	if len(unsafe) == 0 {
		if r.Host.Level() {
			r.forestall()
		}
		return
	}
	peers := r.Host.Peers()
	if len(peers) == 0 {
		return
	}
	maps.DeleteFunc(r.resting, func(_ VersionID, until time.Duration) bool { return r.Now >= until })
	r.surveys.ask(unsafe)
	r.redirect(peers)
	r.watchCards(peers)
	for _, copied := range []bool{true, false} {
		for _, b := range unsafe {
			if count, bytes := r.load(false); count >= maxRepairsAtOnce || !copied && bytes >= repairBytesAtOnce {
				break
			}
			found := r.surveys.findings[r.idOf(b)]
			if _, resting := r.resting[r.idOf(b)]; copied == (found.holder != 0) && !resting && r.Now >= found.waitUntil {
				r.try(b, found.holder, peers)
			}
		}
	}
}

// load leaves out moves and precautions, so that they never take a repair's place, and repairs whose peer has stopped asking, up to a limit.
func (r *repairs) load(withPrecautions bool) (count, bytes int) {
	small := 0
	for _, p := range r.underWay {
		if p.Motive != forRelief && (p.against == 0 || withPrecautions) && (r.Now < p.Began+askLapse || r.Host.Pulled(p.Staged.Key())) {
			if bytes += p.Size; p.Size <= wire.MaxMessageBytes {
				small++
			} else {
				count++
			}
		}
	}
	return max(count+small/smallPerRepair, len(r.underWay)-2*maxRepairsAtOnce), bytes
}

// try starts a repair if some peer will do. In a handover, a body with no second holder settles for one within the group.
func (r *repairs) try(b store.Body, holder item.DeviceID, peers []Peer) {
	p := &Placement{Size: b.Bytes, Motive: forSafety, Preferred: []item.DeviceID{holder, r.Store.Entry(b.Index).OwnerID}}
	if r.handover.needs(b) {
		p.suits = func(peer Peer) bool { return r.handover.takes(peer, b, r.underWay) }
		p.Preferred = append(p.Preferred, r.handover.lacking[r.idOf(b)])
		if r.shelf.isExtra(b) {
			p.Motive = forCopy
		}
	} else if r.Now < r.dealUntil {
		r.deal(p, peers) // if none has room, the usual one will do
	}
	_, chosen := r.placer.choose(p, peers)
	if !chosen && p.suits != nil && b.Partner == 0 {
		p.suits = nil
		_, chosen = r.placer.choose(p, peers)
	}
	if chosen {
		r.start(b, p)
	}
}

// redirect turns a repair that drags on to a neighbour who has got a copy since it began.
func (r *repairs) redirect(peers []Peer) {
	for _, p := range r.underWay {
		holder := r.surveys.findings[r.idOf(p.body)].holder
		if holder == 0 || p.Motive == forRelief || r.Now < p.Began+RedirectAfter || slices.Contains(p.tried, holder) {
			continue
		}
		p.Preferred = []item.DeviceID{holder, r.Store.Entry(p.body.Index).OwnerID}
		if id, _ := r.placer.choose(p, peers); id == holder {
			p.engaged, p.sendAt = false, r.Now
		}
	}
}

// placeOn makes one neighbour a body's partner.
func (r *repairs) placeOn(id item.DeviceID, b store.Body) {
	if len(r.underWay) < maxRepairsAtOnce+claimsPerMessage {
		r.start(b, &Placement{Motive: forSafety, suits: func(peer Peer) bool { return peer.ID == id }})
	}
}

// hearWanted sends a displaced body one hop towards its owner, and reports whether it is here.
func (r *repairs) hearWanted(m *Heard) bool {
	b := r.shelf.Find(readVersionID(&m.Reader))
	if !m.OK() || !r.shelf.Bound(b) || r.shelf.current(b) {
		return false
	}
	// A link that carries requests may still be too poor for a body, so one that drags on gives way to a way round.
	owner := r.Store.Entry(b.Index).OwnerID
	if p := r.of(r.idOf(b)); p != nil && p.peer == owner && m.via != owner && r.Now > p.Began+RedirectAfter {
		r.end(p)
	}
	r.placeOn(m.via, b)
	return true
}

func (r *repairs) start(b store.Body, p *Placement) {
	if p.Key = r.KeyOf(b.Index); !r.shelf.current(b) && b.Role != store.Copy {
		p.Motive = forDisplaced
	}
	if r.of(r.idOf(b)) != nil || r.awaitsOwnCard(b) || p.Motive != forDisplaced && (r.owner.AboutToReplace(p.Key) || r.withheld(b)) {
		return
	}
	if s := r.shelf.Read(b); s != nil {
		p.Stored = func(by item.DeviceID, disk uint32) { r.stored(p, by, disk) }
		r.placer.Begin(p)
		r.placer.Stage(p, b, s, nil)
		r.underWay = append(r.underWay, p)
	}
}

// withheld reports whether a version may be outdated, and can wait for the news. One with no second holder cannot: it may be the last copy.
func (r *repairs) withheld(b store.Body) bool {
	return r.Host.Doubts(b.Index) && (b.Partner != 0 || !r.shelf.Bound(b))
}

func (r *repairs) step() {
	for _, p := range r.underWay {
		if b := r.shelf.Find(r.idOf(p.body)); !r.stillCallsFor(p, b) {
			r.end(p)
		} else if !r.placer.Advance(p) {
			r.resting[r.idOf(b)] = r.Now + repairRest
			r.end(p)
		}
	}
}

// stillCallsFor reports whether a body, as it is now, is what a placement was begun for.
func (r *repairs) stillCallsFor(p *Placement, b store.Body) bool {
	if p.Motive != forDisplaced && r.withheld(b) {
		return false
	}
	if !r.shelf.Bound(b) {
		return b.Role == p.body.Role && (r.handover.isCurrentCopy(b) || r.shelf.listed(b)) && r.handover.needs(b)
	}
	return r.shelf.current(b) != (p.Motive == forDisplaced)
}

func (r *repairs) stored(p *Placement, by item.DeviceID, disk uint32) {
	r.handover.placed(p.body, by)
	if b := r.shelf.Find(r.idOf(p.body)); r.shelf.Bound(b) {
		if b.Partner != 0 && b.Partner != by && r.Owns(b.Index) {
			r.partners.AskToCompare(b.Partner)
		}
		b.Partner, b.PartnerDisk, b.Since = by, disk, r.Now
		_ = r.shelf.Update(b) // after an error the next review finds it unsafe, and the same peer has it
		r.Counters["backups_made"]++
	}
	delete(r.surveys.findings, r.idOf(p.body))
	r.end(p)
	r.reviewBy(r.Now) // the next may start
}

// endNeedless ends an item's repairs whose bodies have been given a partner meanwhile.
func (r *repairs) endNeedless(i store.Index) {
	for _, p := range r.underWay {
		if p.body.Index == i && p.suits == nil && r.shelf.Find(r.idOf(p.body)).Partner != p.body.Partner {
			r.end(p)
		}
	}
}

// endAll makes way for a write, which may spare the repairs.
func (r *repairs) endAll(key item.Key) {
	for _, p := range r.underWay {
		if p.Staged.Key() == key {
			r.end(p)
		}
	}
}

func (r *repairs) end(p *Placement) {
	r.underWay = Without(r.underWay, p)
	r.placer.End(p)
}
