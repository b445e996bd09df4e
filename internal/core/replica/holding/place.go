package holding

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"example.com/cairn/internal/core/replica/chunks"
	"example.com/cairn/internal/core/replica/holding/aim"
	"example.com/cairn/internal/model/history"
	"example.com/cairn/internal/model/item"
	"example.com/cairn/internal/model/wire"
	"example.com/cairn/internal/storage/store"
)

const (
	// Messages are repeated about this often, since a busy channel loses many.
	UrgentRetry = 160 * time.Millisecond
	calmRetry   = 800 * time.Millisecond
	// A placement that drags on repeats itself less often, or the repeats of many would be all that the air carries.
	retriesPerAge = 4
	SlowestRetry  = 1400 * time.Millisecond // within askLapse
	// patientRetry is for a peer that only waits for the air.
	patientRetry = 4 * time.Second // well within offerLapse
	// queuedRetry is the same for a saved version. Dozens of those wait for a minute, and their repeats took a fifth of the air.
	queuedRetry = 20 * time.Second
	// A peer is given up after this many repeats without a reply.
	AskRetries     = 3
	offerRetries   = 8
	patientRetries = 4
	// So is one that says that it is collecting, but has had no request here for this long.
	unpulledFor = 7 * time.Second
	// callOutAfter silent peers, a write asks anyone who hears: its neighbours may just have left.
	callOutAfter = 2
)

// motive says why a version is to be taken.
type motive byte

const (
	ForWrite     motive = iota // it is not saved until then
	forSafety                  // it needs a second holder
	forCopy                    // it is only a copy on a device that leaves
	forRelief                  // its backup is crowded
	forThird                   // it has two holders, and a third is to spare them a race
	forDisplaced               // it needs a second holder, or its owner needs it, though a higher version exists
)

// The terms of a request for room, which reservation describes.
const termIfHeard, termInsists, termAbroad, termLastRoom, termAtRisk, termNeeded, termUnjudged = 1, 2, 4, 8, 16, 32, 64

type refusal byte

const (
	refuseNoRoom refusal = iota + 1
	refuseSuperseded
	refuseUnknownTicket
	refuseNotNow  // as a third it would take a transfer, or a slow card's time
	refuseLeaving // it was called safe or hears a twin, so it may soon be switched off
	awaitThirds   // is never sent: the request is answered when it is repeated
)

// Placer gets versions onto other devices.
type Placer struct {
	*Device
	shelf             *Shelf
	partners          *Partners
	active            map[uint64]*Placement // by token
	shunned           map[item.DeviceID]shun
	crowded           map[item.DeviceID]time.Duration // devices that want to be rid of backups, and until when
	short             map[item.DeviceID]time.Duration // those that take no thirds
	neighbours        *neighbours
	beat, patientBeat wire.Beat
	heldBackUntil     time.Duration // after a write was refused for the room of repairs
}

// Placement asks a peer for room, offers a version once the peer accepts, and ends when any peer has stored it.
type Placement struct {
	Key       item.Key
	Size      int
	Sends     int // bytes that a write is likely to take of the air, since it may go as a delta
	Fresh     int // bytes of an unsigned large write's chunks that the version before does not have
	Motive    motive
	StandsFor item.Version                // a saved version whose claim to room an unsigned write has
	Awaited   bool                        // a client waits for it
	Urgent    bool                        // it may take the room of repairs
	Preferred []item.DeviceID             // best first
	suits     func(Peer) bool             // nil if any peer will do
	namedFar  []Peer                      // far ends that a handover names, which are as good as neighbours
	Stored    func(item.DeviceID, uint32) // is told the peer and its disk
	unsaved   bool                        // its owner is in memory and it has one disk, so a low device will do
	ifHeard   bool                        // it is only for a peer that has the body, or most of its pieces
	far       item.DeviceID               // a far end that is to pass a displaced body on to its owner, or 0
	need      aim.Need                    // of a saved version, at the last review

	token     uint64
	Began     time.Duration
	body      store.Body   // set with staged
	stagedKey item.Key     // of Staged, which takes a hash to work out
	Staged    *item.Sealed // nil while a write is unsigned
	head      []byte       // the real commit, if a parcel is staged

	turn           // the peer of the moment
	countedOn bool // the one that has stored it knows that it is

	// A round asks each peer once.
	tried              []item.DeviceID
	left               []item.DeviceID // of those, the ones that were only slow, and may be asked again
	Refusals, Silences int

	sendAt     time.Duration
	Refused    bool            // for lack of room, in any round
	Unanswered bool            // by some peer, in any round
	named      []item.DeviceID // beside the peer, see named.go
	Offered    []item.DeviceID // peers that may have stored it

	askAt, askUntil time.Duration // see AskIfStored; 0 until then
	askAfarAt       time.Duration // see askForReceipts

	heldBack         bool          // from the neighbours, whose repairs need the room
	staysOnLinkUntil time.Duration // see leaveSlowLink
}

// turn is a placement's exchange with one peer.
type turn struct {
	peer       item.DeviceID
	engaged    bool
	Ticket     uint64       // 0 until it accepts
	working    bool         // it has said that it is collecting
	lastRoom   bool         // it was asked to go past its share
	waited     bool         // for the air, when that was last looked at
	Highest    item.Version // that it knows of
	Clock      int64        // its wall clock, in Unix seconds
	retries    int          // left before it counts as silent
	tries      int          // of the present one, see scheduleRepeat
	collectBy  time.Duration
	answeredAt time.Duration // when it last said that it is collecting
	pulledAt   time.Duration // when it accepted, or was last found to have a request here
}

func newPlacer(s *Shelf, partners *Partners) *Placer {
	return &Placer{
		Device: s.Device, shelf: s, partners: partners,
		active: map[uint64]*Placement{}, shunned: map[item.DeviceID]shun{}, crowded: map[item.DeviceID]time.Duration{},
		short: map[item.DeviceID]time.Duration{}, neighbours: s.neighbours, heldBackUntil: s.Now,
	}
}

func (pl *Placer) Begin(p *Placement) {
	p.token, p.Began, p.sendAt = pl.NewToken(), pl.Now, pl.Now
	pl.active[p.token] = p
	pl.WakeBy(pl.Now)
}

// Stage lets the peer pull a body, as a delta from previous if it can. Previous may be nil.
// No device sends a version that it knows is superseded, so a displaced one travels in a parcel:
// its bytes under a commit of this device's own, which is never saved.
func (pl *Placer) Stage(p *Placement, b store.Body, s, previous *item.Sealed) {
	p.body, p.Staged, p.Size = b, s, len(s.Bytes)+pl.Chunks.Count(chunks.Parts(s)).Stored
	if p.Motive == forDisplaced {
		parcel := item.Commit{Name: fmt.Sprintf("parcel %x %x", p.Key, s.Version), Version: s.Version, Mark: history.MarkOf(&s.Commit)}
		p.Staged, p.head = pl.Identity.Seal(parcel, s.Body()), s.Head()
	}
	if p.stagedKey = p.Staged.Key(); p.Motive == ForWrite && pl.goesWhole(p) {
		previous = nil
	}
	if p.needsStaging() {
		pl.Emit(Stage{p.Staged, previous})
	}
	pl.startClock(p)
}

func (m motive) isRepair() bool { return m == forSafety || m == forDisplaced }

func (p *Placement) isRepair() bool { return p.Motive.isRepair() }

// needsStaging is false for the catalog's version, which anybody may pull. So it can be repaired beside a write of the same item.
func (p *Placement) needsStaging() bool { return p.Motive == ForWrite || p.Motive == forDisplaced }

// End also has the peers that lost the race compare, so that they can be released.
func (pl *Placer) End(p *Placement) {
	delete(pl.bookings.byToken, p.token)
	if delete(pl.active, p.token); p.Staged == nil {
		return
	}
	if pl.noteNamed(p); p.needsStaging() {
		pl.Emit(Unstage{p.stagedKey})
	}
	b, _ := pl.Store.Body(p.body.Index, p.body.Version)
	for _, id := range p.Offered {
		if id != b.Partner {
			pl.partners.AskToCompare(id)
		}
	}
}

// Advance sends what is due. It reports false when a round has ended without success.
func (pl *Placer) Advance(p *Placement) bool {
	if pl.Now < p.sendAt {
		pl.WakeBy(p.sendAt)
		return true
	}
	pl.leaveSlowLink(p)
	waits := pl.WaitsForAir(p)
	if waits {
		p.pulledAt, p.collectBy = pl.Now, max(p.collectBy, pl.Now+SlowestRetry)
	}
	// A small write that was waiting at the last look may still be in the radio, or in its keeper's convoy.
	justSent := p.waited && p.engaged && p.working && p.Motive == ForWrite && IsSmall(p.Size)
	if p.waited = waits; (waits || justSent) && pl.Now < p.answeredAt+p.Motive.patience() {
		p.sendAt = pl.After(p.Motive.retry())
		pl.WakeBy(p.sendAt)
		return true
	}
	if p.engaged && (p.retries == 0 || p.Ticket != 0 && pl.Now >= p.collectBy) {
		if p.engaged = false; p.peer != Anyone {
			p.Silences, p.Unanswered = p.Silences+1, true
			pl.shun(p.peer, shun{until: pl.Now + shunSilent})
		}
	}
	if !p.engaged && !pl.engageNext(p) {
		return false
	}
	firstOffer := p.Ticket != 0 && !slices.Contains(p.Offered, p.peer)
	if firstOffer {
		pl.nameMembers(p)
	}
	if pl.say(pl.request(p), p.Awaited); firstOffer && p.Motive == ForWrite {
		pl.Emit(Push{VersionID{p.Key, p.body.Version}, p.peer, slices.Contains(p.Preferred, p.peer)})
	}
	pl.scheduleRepeat(p)
	return true
}

// scheduleRepeat counts a request, and sets when the next is due. A repair takes about ten round trips, so on a lossy link each of
// its repeats is split into several. The peer has as long as any to answer, and its reservation outlasts the losses.
func (pl *Placer) scheduleRepeat(p *Placement) {
	tries := 1
	if p.isRepair() && len(pl.active) <= maxRepairsAtOnce {
		tries = pl.Host.TriesFor(p.peer)
	}
	if p.tries++; p.tries >= tries {
		p.retries, p.tries = p.retries-1, 0
	}
	p.sendAt = pl.Now + (pl.repeatAt(p)-pl.Now)/time.Duration(tries)
	pl.WakeBy(p.sendAt)
}

// AskIfStored takes the place of Advance once news says that some device has the version. It repeats
// the offer for a moment, to the peer that was taking it, and reports whether an answer is still awaited.
func (pl *Placer) AskIfStored(p *Placement) bool {
	if p.askUntil == 0 {
		p.askAt, p.askUntil, p.askAfarAt = pl.Now, pl.Now+SlowestRetry, pl.Now+SlowestRetry
	}
	if pl.askForReceipts(p); !p.engaged || p.Ticket == 0 || pl.Now >= p.askUntil {
		return false
	}
	if pl.Now >= p.askAt {
		pl.broadcast(pl.request(p))
		p.askAt = pl.After(max(UrgentRetry, pl.Host.Patience()))
	}
	pl.WakeBy(min(p.askAt, p.askUntil))
	return true
}

// WaitsForAir reports whether a version only needs its turn to be sent, which neither a repeat nor another peer would hasten.
func (pl *Placer) WaitsForAir(p *Placement) bool {
	if !p.engaged || !p.working || !pl.isPulled(p) {
		return false
	} else if p.Motive == ForWrite {
		peers := pl.peersOf(p)
		peer := findPeer(peers, p.peer)
		return peer.Quality >= GoodLink && !pl.isOutpaced(p, peer, peers)
	}
	last, _, _, _ := pl.Host.Word(p.peer)
	return pl.Now < last+patientRetry || pl.neighbours.onTime(p.peer)
}

func (m motive) retry() time.Duration {
	if m == ForWrite {
		return UrgentRetry
	}
	return calmRetry
}

// patience is how long a placement that waits for the air says nothing. Its peer holds the room for longer.
func (m motive) patience() time.Duration {
	if m == ForWrite {
		return patientRetry
	}
	return queuedRetry
}

// repeatAt returns when a placement sends its request again.
func (pl *Placer) repeatAt(p *Placement) time.Duration {
	if p.Motive != ForWrite && pl.isFar(p.peer) { // a link loses only what has waited for it that long
		return pl.After(askLapse + 2*findPeer(pl.peersOf(p), p.peer).RoundTrip)
	}
	retry := p.Motive.retry()
	if pl.isFar(p.peer) {
		retry = farRetry
	}
	slowest, byAge := SlowestRetry, (pl.Now-p.Began)/retriesPerAge
	if p.Awaited && byAge < SlowestRetry {
		slowest, byAge = slowest/2, min(byAge, 2*UrgentRetry) // its few seconds must hold several tries, and a second peer
	}
	retry = max(retry, byAge)
	if retry = min(max(retry, pl.Host.Patience()), slowest); retry < calmRetry {
		return pl.After(retry)
	}
	return pl.beat.After(pl.Now, retry, pl.Rand)
}

func (pl *Placer) request(p *Placement) []byte {
	if p.Ticket == 0 {
		w := Message(OpAsk, p.peer, p.token)
		VersionID{p.Key, cmp.Or(p.body.Version, p.StandsFor)}.Write(&w)
		w.Uint(uint64(p.Size))
		w.Byte(byte(p.Motive))
		var terms byte
		if pl.partners.isLeaving(p.peer) && p.Motive != forThird || p.unsaved { // choose has then found no other
			terms |= termInsists
		}
		if p.lastRoom = pl.needsLastRoom(p); p.lastRoom { // likewise, or it has the version before
			terms |= termLastRoom
		}
		if p.need.Presses() {
			terms |= termAtRisk
		}
		if p.need.Short {
			terms |= termNeeded
		}
		if p.ifHeard {
			terms |= termIfHeard
		}
		if p.need.Abroad {
			terms |= termAbroad
		}
		if p.Motive == forDisplaced && p.need.Step == aim.HandOver && !pl.shelf.listed(p.body) {
			terms |= termUnjudged
		}
		if w.Byte(terms); p.Fresh > 0 && p.Staged == nil {
			w.Uint(uint64(p.Fresh))
		}
		return w
	}
	if !slices.Contains(p.Offered, p.peer) {
		p.Offered = append(p.Offered, p.peer)
	}
	w := Message(OpOffer, p.peer, p.token)
	w.Fixed(p.Ticket, 8)
	WriteVersion(&w, p.body.Version)
	pl.WriteTiming(&w, pl.shelf.Timing(p.body))
	if p.writeNamed(&w); p.Motive == forThird {
		pl.shelf.standFast(p.body) // its taker will give way on the word of this device
		pl.shelf.tellFellows(&w, p.body, p.peer)
	} else if p.head != nil {
		w.Fixed(uint64(p.stagedKey), 8)
		w.Raw(p.head)
	}
	return w
}

func (pl *Placer) needsLastRoom(p *Placement) bool {
	return p.Motive == ForWrite && pl.isPastShare(p.peer, p.Size) && pl.mayTakeLastRoom(p) || p.isRepair() && pl.allPastShare(p.Size)
}

func (pl *Placer) engageNext(p *Placement) bool {
	peers := append(pl.Host.Peers(), p.namedFar...)
	if p.far != 0 {
		peers = []Peer{{ID: p.far, Quality: 1}}
	}
	far, heldBack := pl.lastResorts(p), pl.takesRoomOfRepairs(p, peers)
	if p.heldBack = p.heldBack || heldBack; heldBack {
		peers = nil
	}
	id, found := pl.chooseOrFar(p, peers, far)
	if heldBack && !found {
		p.Ticket, p.Refusals, p.Refused = 0, p.Refusals+1, true
		pl.heldBackUntil = pl.Now + TurnedAwayFor
		return false
	}
	if p.Awaited && pl.Host.Alone() {
		found = false // links outlast a silence, and asking each in turn would take seconds
	}
	if p.Awaited && !slices.Contains(p.tried, Anyone) && (!found || p.Silences >= callOutAfter && findPeer(far, id).ID == 0) {
		id, found = Anyone, true
	}
	if p.Ticket, p.working = 0, false; found {
		pl.engage(p, id, append(peers, far...))
	}
	return found
}

func (pl *Placer) engage(p *Placement, id item.DeviceID, peers []Peer) {
	p.turn, p.tried, p.left = turn{peer: id, engaged: true, retries: AskRetries}, append(Without(p.tried, id), id), Without(p.left, id)
	if p.Motive == ForWrite && id != Anyone && slices.Contains(p.Preferred, id) {
		p.retries *= 2 // any other would need the whole body instead of a delta
	} else if p.need.Abroad && p.need.Pace == aim.Fair && findPeer(peers, id).Quality >= GoodLink {
		p.retries *= 2 // it may be the only stranger with room, and the meeting may not outlast abroadRest
	}
	p.retries = p.retries*pl.triesBesideLink(p) + int(findPeer(peers, id).RoundTrip/(SlowestRetry/2))
	pl.takeTicket(p)
}

func (pl *Placer) NextRound(p *Placement) {
	p.tried, p.Refusals, p.Silences, p.sendAt = nil, 0, 0, pl.After(calmRetry)
	pl.WakeBy(p.sendAt)
}

func (pl *Placer) hear(m *Heard) {
	p := pl.active[m.Token]
	if p == nil {
		return
	}
	switch fromPeer := p.engaged && m.From == p.peer; {
	case m.Op == opAccept && p.Ticket == 0:
		if ticket, highest, clock := m.Fixed(8), ReadVersion(&m.Reader), m.Uint(item.LatestClockSecond); m.OK() {
			p.turn = turn{peer: m.From, engaged: true, Ticket: ticket, Highest: highest, Clock: int64(clock), retries: offerRetries}
			p.retries *= pl.triesBesideLink(p)
			if pl.startClock(p); p.Motive != forThird {
				pl.shelf.receipts.meet(m.From)
			}
			pl.confirmRoom(p)
		}
	case m.Op == opRefuse && fromPeer:
		pl.hearRefusal(p, refusal(m.Byte()))
	case m.Op == opWorking && fromPeer && p.Staged != nil:
		pl.hearWorking(p)
	case m.Op == OpStored && slices.Contains(p.Offered, m.From):
		if version, in, leaves := ReadVersion(&m.Reader), readIncarnation(&m.Reader), ReadFlag(&m.Reader); m.OK() && version == p.body.Version {
			if _, p.countedOn = m.Fixed(8), ReadFlag(&m.Reader); p.Motive != forThird && !pl.shelf.receipts.check(m, VersionID{p.Key, version}) {
				p.sendAt = min(p.sendAt, pl.After(UrgentRetry)) // the offer, once the introduction has come
				return
			}
			pl.partners.met(m.From, in, leaves)
			p.Stored(m.From, in.Disk)
		}
	}
}

// startClock sets when the peer of the moment counts as too slow.
func (pl *Placer) startClock(p *Placement) {
	allowed := 40*time.Second + 20*pl.airtime(p.Size) // smaller repairs go first
	if p.Motive == ForWrite {
		allowed = 3*time.Second + 4*pl.airtime(p.Size)
	}
	p.sendAt, p.pulledAt = pl.Now, pl.Now
	p.collectBy = pl.Now + allowed + min(pl.Now-p.Began, time.Minute) // another peer would only start again on the same busy air
}

// hearWorking waits patiently for a peer that has just answered. A repeat that it does not answer is soon followed by the next.
func (pl *Placer) hearWorking(p *Placement) {
	if p.working, p.retries, p.answeredAt = true, offerRetries, pl.Now; p.Awaited || pl.neighbours.holder(pl.Self).IsEnding() {
		return
	}
	p.retries = patientRetries * pl.triesBesideLink(p)
	// A lost receipt holds up a write's answer, or the next holder of a version that is short of two.
	brisk := (p.Motive == ForWrite || p.need.Short) && pl.Now <= p.Began+retriesPerAge*calmRetry
	if !brisk && (p.Motive == ForWrite || !pl.isPulled(p)) {
		p.sendAt = pl.patientBeat.After(pl.Now, patientRetry, pl.Rand)
	}
	if pl.isPulled(p) {
		p.pulledAt = pl.Now
	} else if p.Motive != ForWrite && pl.Now > p.pulledAt+unpulledFor {
		if _, another := pl.choose(p, pl.peersOf(p), Without(p.tried, p.peer)...); another || !p.isRepair() { // or it would only shun the one card that there is
			p.collectBy, p.sendAt = pl.Now, pl.Now
		}
	} else if p.Motive != ForWrite {
		p.sendAt = min(p.sendAt, p.pulledAt+unpulledFor)
	}
}

func (pl *Placer) hearRefusal(p *Placement, why refusal) {
	switch p.Ticket, p.working = 0, false; why {
	case refuseUnknownTicket: // the peer has restarted, or its reservation ran out
		return
	case refuseNotNow:
		p.sendAt = pl.Now
	case refuseLeaving:
		pl.partners.noteLeaving(p.peer)
		fallthrough
	case refuseNoRoom:
		p.Refusals, p.Refused, p.sendAt = p.Refusals+1, true, pl.Now
		if p.Motive == forRelief { // it may still have room for what must go somewhere
			pl.noteCrowded(p.peer)
		} else if p.Motive == forThird {
			pl.noteShort(p.peer)
		} else {
			pl.shun(p.peer, shun{p.Size, pl.Now + ShunFull, p.Motive == ForWrite || p.isRepair() && why == refuseNoRoom && !p.lastRoom})
		}
		if why == refuseNoRoom && p.lastRoom && p.isRepair() {
			pl.shelf.swap.offeredUntil = pl.Now + swapFor
		}
		if why == refuseNoRoom && !p.lastRoom && pl.needsLastRoom(p) { // only this has shown that it is past its share
			p.tried = Without(p.tried, p.peer)
		}
	default:
		p.sendAt = pl.Now + calmRetry // the news of the newer version is on its way, and will end this placement
	}
	p.engaged = false
}
