package custody

import (
	"slices"
	"time"

	"example.com/cairn/internal/item"
	"example.com/cairn/internal/store"
	"example.com/cairn/internal/wire"
)

const (
	// Messages are repeated about this often, since a busy channel loses many.
	urgentRetry = 160 * time.Millisecond
	calmRetry   = 800 * time.Millisecond
	// A placement that drags on repeats itself less often, or the repeats of many would be all that the air carries.
	retriesPerAge = 4
	slowestRetry  = 1400 * time.Millisecond // within askLapse
	// patientRetry is for a peer that only waits for the air.
	patientRetry = 4 * time.Second // well within offerLapse
	// A peer is given up after this many repeats without a reply.
	askRetries     = 3
	offerRetries   = 8
	patientRetries = 4
	// So is one that says that it is collecting, but has had no request here for this long.
	unpulledFor = 7 * time.Second
	// callOutAfter silent peers, a write asks anyone who hears: its neighbours may just have left.
	callOutAfter = 2
)

// placement gets one version onto one other device. It asks a peer for room,
// offers the version once the peer accepts, and ends when any peer has stored it.
type placement struct {
	token     uint64
	key       item.Key
	size      int
	began     time.Duration
	sealed    *item.Sealed  // nil while a write is unsigned
	index     store.Index   // set with sealed
	savedAt   time.Duration // likewise
	write     *write        // nil for a backup
	preferred []item.DeviceID
	outside   bool // only devices of other groups will do
	relieves  bool // a crowded holder, so it must not crowd another

	// The peer of the moment.
	peer      item.DeviceID
	engaged   bool
	ticket    uint64       // 0 until it accepts
	working   bool         // it has said that it is collecting
	highest   item.Version // that it knows of
	sendAt    time.Duration
	retries   int           // left before it counts as silent
	collectBy time.Duration // when it counts as too slow
	pulledAt  time.Duration // when it accepted, or was last found to have a request here

	// A round asks each peer once.
	tried              []item.DeviceID
	refusals, silences int

	refused bool            // for lack of room, in any round
	offered []item.DeviceID // peers that may have stored it
	charged bool            // to the backups' share of the air
}

func (k *Keeper) beginPlacement(now time.Duration, p *placement) {
	p.token, p.began, p.sendAt = k.newToken(), now, now
}

func (p *placement) awaited() bool { return p.write != nil && len(p.write.waiters) > 0 }

func (p *placement) motive() motive {
	if p.relieves {
		return forRelief
	}
	return forSafety
}

func (k *Keeper) stage(p *placement, i store.Index, s *item.Sealed, savedAt time.Duration) {
	p.sealed, p.index, p.savedAt, p.size = s, i, savedAt, len(s.Bytes)
	var previous *item.Sealed
	if p.write != nil {
		previous = k.head(i)
	}
	k.host.Stage(s, previous)
}

// endPlacement also invites the peers that lost the race to claim, so that they can be released.
func (k *Keeper) endPlacement(now time.Duration, p *placement) {
	if p.sealed == nil {
		return
	}
	k.host.Unstage(p.key)
	held, _ := k.store.Held(p.index)
	for _, id := range p.offered {
		if id != held.Partner {
			k.prod(now, id)
		}
	}
}

// advance sends what is due. It reports false when a round has ended without success.
func (k *Keeper) advance(now time.Duration, p *placement) bool {
	if now < p.sendAt {
		k.wakeBy(p.sendAt)
		return true
	}
	if p.engaged && (p.retries == 0 || p.ticket != 0 && now >= p.collectBy) {
		if p.peer != anyone {
			p.silences++
			k.shun(now, p.peer, 0, shunSilent)
		}
		p.engaged = false
	}
	if !p.engaged && !k.engageNext(now, p) {
		return false
	}
	k.host.Send(k.request(now, p))
	p.retries--
	p.sendAt = k.repeatAt(now, p)
	k.wakeBy(p.sendAt)
	return true
}

// repeatAt returns when a placement sends its request again.
func (k *Keeper) repeatAt(now time.Duration, p *placement) time.Duration {
	retry := calmRetry
	if p.write != nil {
		retry = urgentRetry
	}
	if retry = min(max(retry, (now-p.began)/retriesPerAge), slowestRetry); retry < calmRetry {
		return now + k.jittered(retry)
	}
	return k.beat.After(now, retry, k.rand)
}

// hearWorking waits patiently for a peer that has just answered. A repeat that it does not answer is soon followed by the next.
func (k *Keeper) hearWorking(now time.Duration, p *placement) {
	k.charge(now, p)
	if p.working, p.retries = true, offerRetries; p.awaited() {
		return
	}
	p.retries = patientRetries
	if p.write == nil || now > p.began+retriesPerAge*calmRetry {
		p.sendAt = k.patientBeat.After(now, patientRetry, k.rand)
	}
	if k.host.Pulled(p.key) {
		p.pulledAt = now
	} else if p.write == nil && now > p.pulledAt+unpulledFor {
		p.collectBy, p.sendAt = now, now
	}
}

func (k *Keeper) request(now time.Duration, p *placement) []byte {
	var version item.Version
	if p.sealed != nil {
		version = p.sealed.Version
	}
	if p.ticket == 0 {
		w := message(opAsk, p.peer, p.token)
		w.Fixed(uint64(p.key), 8)
		writeVersion(&w, version)
		w.Uint(uint64(p.size))
		w.Byte(byte(p.motive()))
		return w
	}
	if !slices.Contains(p.offered, p.peer) {
		p.offered = append(p.offered, p.peer)
	}
	w := message(opOffer, p.peer, p.token)
	w.Fixed(p.ticket, 8)
	writeVersion(&w, version)
	writeFlag(&w, p.write == nil)
	writeAge(&w, now-p.savedAt)
	return w
}

func (k *Keeper) engageNext(now time.Duration, p *placement) bool {
	p.ticket, p.working = 0, false
	id, found := k.choosePeer(now, p, k.host.Peers())
	if p.awaited() && k.host.Alone() {
		found = false // links outlast a silence, and asking each in turn would take seconds
	}
	if p.awaited() && !slices.Contains(p.tried, anyone) && (!found || p.silences >= callOutAfter) {
		id, found = anyone, true
	}
	if found {
		p.peer, p.engaged, p.retries = id, true, askRetries
		p.tried = append(p.tried, id)
	}
	return found
}

func (k *Keeper) nextRound(now time.Duration, p *placement) {
	p.tried, p.refusals, p.silences = nil, 0, 0
	p.sendAt = now + k.jittered(calmRetry)
	k.wakeBy(p.sendAt)
}

func (k *Keeper) placementOf(token uint64) *placement {
	for _, w := range k.writes {
		if p := w.placement; p != nil && p.token == token {
			return p
		}
	}
	for _, p := range k.backups {
		if p.token == token {
			return p
		}
	}
	return nil
}

func (k *Keeper) hearReply(now time.Duration, from item.DeviceID, token uint64, kind op, r *wire.Reader) {
	p := k.placementOf(token)
	if p == nil {
		return
	}
	switch fromPeer := p.engaged && from == p.peer; {
	case kind == opAccept && p.ticket == 0:
		if ticket, highest := r.Fixed(8), readVersion(r); r.OK() {
			k.accepted(now, p, from, ticket, highest)
		}
	case kind == opRefuse && fromPeer:
		k.refused(now, p, refusal(r.Byte()))
	case kind == opWorking && fromPeer:
		k.hearWorking(now, p)
	case kind == opStored && p.sealed != nil:
		if version, in := readVersion(r), readIncarnation(r); r.OK() && version == p.sealed.Version {
			k.stored(now, p, from, in)
		}
	}
}

func (k *Keeper) accepted(now time.Duration, p *placement, from item.DeviceID, ticket uint64, highest item.Version) {
	p.peer, p.engaged, p.ticket, p.highest = from, true, ticket, highest
	p.sendAt, p.pulledAt, p.retries, p.working = now, now, offerRetries, false
	if p.write != nil {
		p.collectBy = now + 3*time.Second + 4*k.airtime(p.size)
	} else {
		p.collectBy = now + 40*time.Second + 20*k.airtime(p.size) // smaller repairs go first
	}
	p.collectBy += min(now-p.began, time.Minute) // another peer would only start again on the same busy air
}

func (k *Keeper) refused(now time.Duration, p *placement, why refusal) {
	switch why {
	case refuseUnknownTicket: // the peer has restarted, or its reservation ran out
		p.ticket, p.working = 0, false
		return
	case refuseNoRoom:
		p.refusals++
		p.refused = true
		if p.motive() != forSafety { // it may still have room for what must go somewhere
			k.noteCrowded(now, p.peer)
		} else {
			k.shun(now, p.peer, p.size, shunFull)
		}
		p.sendAt = now
	default:
		// The news of the newer version is on its way, and will end this placement.
		p.sendAt = now + calmRetry
	}
	p.engaged, p.ticket = false, 0
}

func (k *Keeper) stored(now time.Duration, p *placement, by item.DeviceID, in incarnation) {
	k.met(now, by, in)
	if p.write != nil {
		k.settle(now, p.write, by, in.disk)
	} else {
		k.backedUp(now, p, by, in.disk)
	}
}
