package holding

import (
	"maps"
	"slices"
	"time"

	"example.com/cairn/internal/core/replica/holding/aim"
	"example.com/cairn/internal/model/item"
	"example.com/cairn/internal/storage/store"
)

const (
	// RepairWithin is how soon a version that has lost a holder must have another.
	RepairWithin = time.Minute
	// newsFirst is how long it waits for the news after a start, which may spare the repair, less the air that its repairs need.
	newsFirst = RepairWithin / 6

	// Transfers at the pace aim.Fair take one part in fairPart of the channel, among all neighbours, or a burst of writes would shut out reads.
	// A device may save its part up for fairCredit, since few need theirs at the same time.
	fairPart, fairCredit = 8, 3 * time.Minute
	// The air counts as idle once it has been spare for so long.
	spareFor = 10 * time.Second
	// Copies are pinned as thirds about this often, so that their handshakes share frames.
	pinEvery = 15 * time.Second
	// If so many peers have not overheard a body, the others are not asked.
	triesForThird = 3
	// repairRest keeps a body that nobody would take from holding up the others.
	repairRest, topUpRest = 5 * time.Second, 30 * time.Second
	// RedirectAfter lets a transfer end that the neighbours have only just overheard.
	RedirectAfter = 5 * time.Second
)

// spread is the one loop that gets saved versions to where they should be. where.go says
// where each is, package aim what it needs, and this file takes those steps as the air allows.
type spread struct {
	*Device
	shelf      *Shelf
	partners   *Partners
	placer     *Placer
	neighbours *neighbours
	surveys    *surveys
	pleas      *pleas
	ownerless  *ownerless
	handover   *handover

	peers      []Peer                       // as of the last review
	farEnds    []Peer                       // likewise
	members    []Peer                       // the peers that could top up any version
	strangers  []item.DeviceID              // of those, see findStrangers
	seenAbroad map[store.Index]item.Version // those that another crew has had a copy of
	firstStart time.Duration
	listed     []job
	upcoming   []job // the first of those that need not wait
	underWay   []*Placement
	placed     int                       // since none was under way or waiting
	resting    map[attempt]time.Duration // that have just failed, and until when
	backlog    int                       // see Holder.Backlog
	levelAt    time.Duration             // when the device last was level, or started
	busyAt     time.Duration             // when the channel last had no air to spare
	pinAt      time.Duration             // when copies may next be pinned as thirds
	abroadAt   time.Duration             // when another crew may next be tried
	fairAt     time.Duration             // when the last transfer at that pace has been paid for
	taken      bool                      // repairs and writes had all the air at the last review. What little they leave is then for reads
	exposed    bool                      // it owns more than mostExposed with only two holders, and so has the share of all neighbours for its top-ups
	bursts     bool                      // this device had many writes under way at the last review
	settled    bool                      // see Holder.HandedOver
}

type attempt struct {
	VersionID
	aim.Step
	aim.Pace
	free, abroad bool
}

func (s *spread) attemptAt(b store.Body, n aim.Need) attempt {
	return attempt{s.idOf(b), n.Step, n.Pace, n.Free(), n.Abroad}
}

func newSpread(shelf *Shelf, partners *Partners, placer *Placer) *spread {
	d := shelf.Device
	surveys := &surveys{Device: d, shelf: shelf, neighbours: placer.neighbours, findings: map[VersionID]finding{}}
	return &spread{
		Device: d, shelf: shelf, partners: partners, placer: placer, neighbours: placer.neighbours, surveys: surveys,
		pleas:     newPleas(shelf, partners, placer),
		ownerless: newOwnerless(shelf, partners, surveys), handover: newHandover(shelf),
		resting: map[attempt]time.Duration{}, levelAt: d.Now, fairAt: d.Now, firstStart: d.firstStart(), seenAbroad: map[store.Index]item.Version{},
	}
}

func (s *spread) of(id VersionID) *Placement {
	return First(s.underWay, func(p *Placement) bool { return s.idOf(p.body) == id })
}

func (s *spread) onOffer(b store.Body) bool {
	p := s.of(s.idOf(b))
	return p != nil && len(p.Offered) > 0
}

// review takes the next steps.
func (s *spread) review() {
	if s.Host.Level() {
		s.levelAt = s.Now
	}
	maps.DeleteFunc(s.resting, func(_ attempt, until time.Duration) bool { return s.Now >= until })
	s.peers, s.farEnds = s.Host.Peers(), s.Host.FarEnds()
	if s.neighbours.watchShift(s.peers); s.neighbours.standing(s.Self) == aim.Sound {
		s.neighbours.lowSince = s.Now
	}
	s.findStrangers()
	s.neighbours.watchRoom(s.peers)
	s.members = slices.DeleteFunc(slices.Clone(s.peers), func(peer Peer) bool { return !s.placer.mayTopUp(peer, aim.Safe) || s.placer.isShort(peer.ID) })
	s.widenView()
	s.watchFellows()
	s.shelf.checkForLowPartners()
	s.surveys.forgetOld()
	s.weigh()
	channel := s.Host.Channel()
	if s.taken = channel == Taken; channel != Spare {
		s.busyAt = s.Now
	}
	s.bursts = s.placer.writes() >= convoyFollowers
	s.reconsider(channel)
	jobs := s.jobs()
	s.narrowView(jobs, channel)
	s.measureBacklog(jobs)
	s.settled = s.neighbours.isLow() && s.isSettled(jobs)
	if jobs = slices.DeleteFunc(jobs, func(j job) bool { return s.waits(j, channel) }); len(jobs) > 0 {
		s.begin(jobs)
	}
	s.upcoming = jobs[:min(len(jobs), maxUpcoming)]
	if s.Now >= s.pinAt && !slices.ContainsFunc(s.underWay, func(p *Placement) bool { return p.ifHeard }) {
		s.pinAt = s.After(pinEvery)
	}
}

// begin takes steps in batches, once half of those under way have ended, so that they share frames and syncs.
func (s *spread) begin(jobs []job) {
	peers := s.peers
	s.survey(jobs, peers)
	s.redirect(peers)
	s.leavePoorLinks()
	before := len(s.underWay)
	loads := map[attempt]float64{} // by kind of step, since thousands may wait for the same places
	for _, j := range jobs {
		_, resting := s.resting[s.attemptAt(j.Body, j.Need)]
		if resting && len(s.shelf.awaitingOffer(j.Body)) == 0 || s.Now < s.surveys.findings[s.idOf(j.Body)].waitUntil {
			continue
		}
		kind := attempt{Step: j.Step, Pace: j.Pace, free: j.Free(), abroad: j.Abroad}
		if _, known := loads[kind]; !known {
			loads[kind] = s.load(j.Need)
		}
		if load := loads[kind]; load <= 0.5 || load < 1 && len(s.underWay) > before {
			s.take(j, peers)
			clear(loads)
		}
	}
}

// reconsider gives the placements under way their present pace, and ends the thirds that are needless or get no air.
func (s *spread) reconsider(channel Channel) {
	for _, p := range s.underWay {
		if b := s.shelf.afresh(p.body); s.shelf.Bound(b) && p.need.Abroad && s.need(b).Pace <= aim.Fair {
			p.need = s.needAbroad(b)
		} else if p.need.Abroad { // there is something more pressing
			p.need = aim.Need{}
		} else if s.shelf.Bound(b) && (p.Motive != forRelief || b.Partner == 0) { // a move outlasts its plea
			p.need = s.need(b)
		}
		switch {
		case p.Motive != forThird, p.need.Step == aim.Second && !p.ifHeard: // it goes on as a repair
		case p.need.Step != aim.Third:
			s.end(p)
		case p.need.Pace != aim.Idle:
		case channel != Spare && s.Now > p.Began+spareFor && s.placer.WaitsForAir(p):
			p.Offered = Without(p.Offered, p.peer) // which has not stored it
			s.end(p)
		}
	}
}

func (s *spread) measureBacklog(jobs []job) {
	if s.backlog == 0 && len(s.underWay) == 0 {
		s.placed = 0
	}
	s.backlog = 0
	for _, j := range jobs {
		if j.Pace == aim.Due && !j.Free() && s.of(s.idOf(j.Body)) == nil && j.Bytes <= item.MaxSealedBytes { // a large one has time of its own
			s.backlog += j.Bytes
		}
	}
}

// waits reports whether a step is not to begin yet.
func (s *spread) waits(j job, channel Channel) bool {
	switch named := len(s.shelf.awaitingOffer(j.Body)) > 0; {
	case !s.Host.Level():
		return j.Pace != aim.Due && !(j.Short && j.Presses()) || s.Now+s.airtime(s.backlog) < s.levelAt+newsFirst
	case j.Step != aim.Third:
		return false
	case j.Abroad && s.Now < s.abroadAt, j.Pace == aim.Fair && !j.Free() && s.Now < s.fairAt, s.Store.Writing(j.Index), channel == Jammed || s.Host.Twin() || s.handover.spares(j) || s.Now < s.StartedAt+claimsWithin && j.Pace < aim.Soon && !named:
		return true
	case s.bursts && !j.AtRisk && IsSmall(j.Bytes): // their handshakes would take more air than the writes do
		return true
	case j.Pace == aim.Soon && !j.Free(), named: // what those have overheard is soon gone
		return false
	case j.Pace == aim.Idle && j.Free():
		return channel == Taken || s.Now < s.pinAt || channel != Spare && s.copies(j.Body) == plenty
	}
	return channel == Taken || j.Pace == aim.Idle && s.Now < s.busyAt+spareFor
}

// survey asks the neighbours for the bodies whose holders this device may not know. A partner that only seemed silent answers too.
func (s *spread) survey(jobs []job, peers []Peer) {
	var bodies []store.Body
	for _, j := range jobs {
		if j.Step == aim.Pin || len(peers) > 0 && j.Step != aim.Move && (j.Step != aim.Third || j.AtRisk) {
			bodies = append(bodies, j.Body)
		}
	}
	if len(bodies) > 0 {
		s.surveys.ask(bodies)
	}
}

// take begins a step, if it has a place and some peer will do.
func (s *spread) take(j job, peers []Peer) {
	b, found := j.Body, s.surveys.findings[s.idOf(j.Body)]
	switch {
	case j.Step == aim.Pin:
		s.ownerless.adopt(b)
	case j.Step == aim.Third && !j.Abroad && s.surveys.stillPinned(found) && s.placer.canStandIn(found.holder):
		s.noteHolder(b, found.holder, found.countedOn)
		delete(s.surveys.findings, s.idOf(b))
		s.reviewBy(s.Now + surveyWait) // it may need one more
	case len(peers) > 0 && s.of(s.idOf(b)) == nil:
		if p := s.prepare(j, peers); p != nil {
			s.start(b, p)
		}
	}
}

func (s *spread) noteHolder(b store.Body, id item.DeviceID, countedOn bool) {
	if s.shelf.confirm(b, id, countedOn); countedOn {
		s.tellOfFellow(b, id)
	}
}

// canStandIn reports whether a neighbour is fit to be a further holder.
func (pl *Placer) canStandIn(id item.DeviceID) bool {
	return pl.neighbours.standing(id) == aim.Sound && pl.shelf.lasts(pl.shelf.fellowNow(id))
}

// prepare returns the placement for a step, or nil if no peer will do.
func (s *spread) prepare(j job, peers []Peer) *Placement {
	b, found := j.Body, s.surveys.findings[s.idOf(j.Body)]
	p := &Placement{Size: b.Bytes, Motive: forSafety, Preferred: []item.DeviceID{found.holder}, need: j.Need}
	if owner := s.Store.Entry(b.Index).OwnerID; findPeer(peers, owner).Quality >= GoodLink || !s.shelf.current(b) {
		p.Preferred = append(p.Preferred, owner)
	}
	switch {
	case j.Abroad:
		s.aimAbroad(p, j)
	case j.Step == aim.Third:
		s.aimAtThird(p, j)
	case j.Step == aim.Move:
		p.Motive, p.Preferred = forRelief, slices.Collect(s.Host.Copies(b.Index))
	case s.handover.needs(b):
		p.suits = func(peer Peer) bool { return s.handover.takes(peer, b, s.underWay) }
		p.namedFar = s.handover.namedFarEnds()
		peers = slices.Concat(peers, p.namedFar)
		if p.Preferred = append(p.Preferred, s.handover.lacking[s.idOf(b)]); s.shelf.isExtra(b) {
			p.Motive = forCopy
		}
	}
	_, chosen := s.placer.chooseOrFar(p, peers, s.placer.lastResorts(p))
	if !chosen && p.suits != nil && j.Step == aim.Second { // it settles for a device that leaves too
		p.suits = nil
		_, chosen = s.placer.chooseOrFar(p, peers, s.placer.lastResorts(p))
	}
	if !chosen {
		return nil
	}
	return p
}

// aimAtThird prefers those who were named, and then those who have a copy.
// Only haste takes a device of another group, which would soon be out of reach of audits and edits.
func (s *spread) aimAtThird(p *Placement, j job) {
	p.Motive, p.Preferred = forThird, slices.AppendSeq(append(s.shelf.awaitingOffer(j.Body), p.Preferred[0]), s.Host.Copies(j.Index))
	hastes, lacking := j.AtRisk && j.Pace > aim.Idle, s.shelf.lacking(j.Body)
	p.ifHeard = j.Free() && !hastes
	p.unsaved = s.shelf.lacksSecondDisk(j.Index)
	p.suits = func(peer Peer) bool {
		lastResort := p.unsaved && s.neighbours.standing(peer.ID) == aim.Fading && !s.placer.isShort(peer.ID)
		return !s.shelf.knownToHold(j.Body, peer.ID) && (hastes || s.placer.mayTopUp(peer, lacking)) &&
			(s.placer.canStandIn(peer.ID) || lastResort) && (!s.partners.isLeaving(peer.ID) || j.Presses()) && (!p.ifHeard || len(p.tried)-p.Refusals < triesForThird)
	}
}

// redirect turns a repair that drags on to a neighbour who has got a copy since it began.
func (s *spread) redirect(peers []Peer) {
	for _, p := range s.underWay {
		if id := s.Host.Holder(p.body.Index); id != 0 && p.need.Pace >= aim.Soon && p.Motive != forDisplaced && !slices.Contains(p.Preferred, id) {
			p.Preferred = slices.Insert(p.Preferred, 0, id) // it has overheard the transfer, and is next if the peer fails
		}
		holder := s.surveys.findings[s.idOf(p.body)].holder
		if holder == 0 || p.Motive == forRelief || p.Motive == forThird || s.Now < p.Began+RedirectAfter || slices.Contains(p.tried, holder) {
			continue
		}
		p.Preferred = []item.DeviceID{holder, s.Store.Entry(p.body.Index).OwnerID}
		if id, _ := s.placer.choose(p, peers); id == holder {
			p.engaged, p.sendAt = false, s.Now
		}
	}
}

// placeOn makes one neighbour a body's partner.
func (s *spread) placeOn(id item.DeviceID, b store.Body) {
	p := &Placement{Motive: forSafety, suits: func(peer Peer) bool { return peer.ID == id }}
	if !s.shelf.current(b) && s.isFar(id) {
		p.far = id
	}
	if len(s.underWay) < maxRepairsAtOnce+claimsPerMessage {
		s.start(b, p)
	}
}

// hearWanted sends a displaced body one hop towards its owner, and reports whether it is here.
func (s *spread) hearWanted(m *Heard) bool {
	b := s.shelf.Find(readVersionID(&m.Reader))
	if !m.OK() || !s.shelf.Bound(b) || s.shelf.current(b) {
		return false
	}
	// A link that carries requests may still be too poor for a body, so one that drags on gives way to a way round.
	owner := s.Store.Entry(b.Index).OwnerID
	if p := s.of(s.idOf(b)); p != nil && p.peer == owner && m.via != owner && s.Now > p.Began+RedirectAfter {
		s.end(p)
	}
	s.placeOn(m.via, b)
	return true
}

func (s *spread) start(b store.Body, p *Placement) {
	if p.Key = s.KeyOf(b.Index); !s.shelf.current(b) && b.Role != store.Copy {
		p.Motive = forDisplaced
	}
	if s.of(s.idOf(b)) != nil || s.awaitsOwnCard(b) || p.Motive != forDisplaced && (s.owner.AboutToReplace(p.Key) || s.withheld(b)) {
		return
	}
	if sealed, slow := s.shelf.readSoon(b); slow {
		s.reviewBy(s.Now + UrgentRetry)
	} else if s.shelf.ifWhole(b, sealed) != nil {
		p.Stored = func(by item.DeviceID, disk uint32) { s.stored(p, by, disk) }
		if p.Motive != forThird {
			p.need = s.need(b)
			s.shelf.markThird(s.idOf(b), false) // whoever takes it counts on this device
		}
		s.placer.Begin(p)
		s.placer.Stage(p, b, sealed, nil)
		s.underWay = append(s.underWay, p)
	}
}

func (s *spread) step() {
	for _, p := range s.underWay {
		if b := s.shelf.afresh(p.body); !s.stillCallsFor(p, b) {
			s.end(p)
		} else if !s.placer.Advance(p) {
			s.giveUp(p)
		}
	}
}

// stillCallsFor reports whether a body, as it is now, is what a placement was begun for.
func (s *spread) stillCallsFor(p *Placement, b store.Body) bool {
	if p.Motive != forDisplaced && s.withheld(b) {
		return false
	}
	if !s.shelf.Bound(b) {
		return b.Role == p.body.Role && (s.handover.isCurrentCopy(b) || s.shelf.listed(b)) && s.handover.needs(b)
	}
	return s.shelf.current(b) != (p.Motive == forDisplaced)
}

func (s *spread) stored(p *Placement, by item.DeviceID, disk uint32) {
	s.placed++
	if b := s.shelf.afresh(p.body); p.Motive == forThird || p.need.Step == aim.Third && b.Partner != 0 {
		if s.shelf.Bound(b) {
			s.noteHolder(b, by, p.countedOn)
		}
		if p.need.Pace == aim.Fair && !p.need.Free() && !p.ifHeard {
			s.payFor(p)
		}
		p.Offered = Without(p.Offered, by) // it has lost no race
		s.Counters["thirds_made"]++
	} else if s.handover.placed(p.body, by); s.shelf.Bound(b) {
		if b.Partner != 0 && b.Partner != by && s.Owns(b.Index) {
			s.partners.AskToCompare(b.Partner)
		}
		b.Partner, b.PartnerDisk, b.Since = by, disk, s.Now
		_ = s.shelf.Update(b) // after an error the next review finds it unsafe, and the same peer has it
		s.Counters["backups_made"]++
	}
	delete(s.surveys.findings, s.idOf(p.body))
	s.end(p)
	s.reviewBy(s.Now) // the next may start
}

// payFor counts a transfer against this device's share of the air.
func (s *spread) payFor(p *Placement) {
	if cost := s.airtime(p.Size) * fairPart; s.exposed {
		s.fairAt = s.Now + cost
	} else {
		s.fairAt = max(s.fairAt, s.Now-fairCredit) + cost*time.Duration(len(s.peers)+1)
	}
}

// endNeedless ends an item's repairs whose bodies have been given a partner meanwhile.
func (s *spread) endNeedless(i store.Index) {
	for _, p := range s.underWay {
		if p.body.Index == i && p.suits == nil && s.shelf.afresh(p.body).Partner != p.body.Partner {
			s.end(p)
		}
	}
}

// endAll makes way for a write, which may spare the repairs.
func (s *spread) endAll(key item.Key) {
	for _, p := range s.underWay {
		if p.stagedKey == key {
			s.end(p)
		}
	}
}

func (s *spread) end(p *Placement) {
	if s.underWay = Without(s.underWay, p); p.Motive == forThird {
		p.Offered = slices.DeleteFunc(p.Offered, s.shelf.isAbroad) // one that has stored it says so when they next meet
	}
	s.placer.End(p)
}

// giveUp ends a placement that has failed. Its body rests, unless it comes to need something else.
func (s *spread) giveUp(p *Placement) {
	rest := repairRest
	if p.Motive == forThird && p.need.Pace == aim.Idle && (!p.ifHeard || s.isCopied(p.body)) { // or a copy may yet be fetched
		rest = auditEvery
	} else if p.Motive == forThird && !p.need.AtRisk && !p.need.Abroad {
		rest = topUpRest
	}
	if p.need.Abroad && p.Silences > 0 {
		s.abroadAt = s.After(abroadRest)
	}
	if s.end(p); p.Motive != forThird || p.need.Step == aim.Third {
		failed := s.attemptAt(p.body, p.need)
		failed.free = failed.free || p.ifHeard
		s.resting[failed] = s.Now + rest
	}
}

// awaitsOwnCard reports whether a body that has come from elsewhere is not yet pinned on this disk. Whoever took it would count this
// device as its second holder, and end its own repair. A disk that hangs says so in its audits, and may have the last copy in memory.
func (s *spread) awaitsOwnCard(b store.Body) bool {
	onDisk, there := s.Store.OnDisk(b.Index, b.Version)
	return (!there || onDisk.Role == store.Copy && b.Role != store.Copy) && !s.Store.Hung()
}
