package holding

import (
	"slices"
	"time"

	"example.com/cairn/internal/core/replica/chunks"
	"example.com/cairn/internal/core/replica/holding/aim"
	"example.com/cairn/internal/model/item"
	"example.com/cairn/internal/model/wire"
	"example.com/cairn/internal/storage/store"
)

// One transfer reaches the whole crew. So its offer names as many more members as the version lacks of aim.Safe holders.
// They reserve room and keep what they hear. Once the sender has the version pinned, it offers it to each with no asking first.

// namedFor outlasts the longest pause between two offers.
const namedFor = queuedRetry * 3 / 2

// naming is the members that an offer has named. Their ticket is that offer's token.
type naming struct {
	members []item.DeviceID
	ticket  uint64
	at      time.Duration // when that placement ended
}

// nameMembers chooses them, for an offer to the peer of the moment.
func (pl *Placer) nameMembers(p *Placement) {
	b, lacking := p.body, safeThirds
	switch p.named = nil; {
	case p.Staged.Deleted, pl.isFar(p.peer):
		return
	case p.Motive == ForWrite:
		b = pl.HeldOf(p.Key) // whose holders have the base of an edit
	case p.Motive != forSafety && p.Motive != forThird, p.need.Free(), p.ifHeard, !pl.shelf.stays():
		return
	default:
		lacking = pl.shelf.lacking(b) - 1
	}
	seat := &Placement{Size: p.Size, Motive: forThird, tried: []item.DeviceID{p.peer}}
	if p.Motive == ForWrite && b.Version != 0 {
		for _, f := range pl.shelf.others(b) {
			seat.Preferred = append(seat.Preferred, f.id)
		}
		seat.Preferred = slices.AppendSeq(seat.Preferred, pl.Host.Copies(b.Index))
	}
	seat.suits = func(peer Peer) bool {
		return pl.mayTopUp(peer, lacking-len(p.named)) && pl.canStandIn(peer.ID) && !pl.partners.isLeaving(peer.ID) &&
			(p.Motive == ForWrite || !pl.shelf.fellows.holds(b, peer.ID))
	}
	for peers := pl.Host.Peers(); len(p.named) < lacking; {
		id, found := pl.choose(seat, peers)
		if !found {
			return
		}
		p.named, seat.tried = append(p.named, id), append(seat.tried, id)
	}
}

// writeNamed adds to an offer what its listeners have missed of the request for room.
func (p *Placement) writeNamed(w *wire.Writer) {
	w.Uint(uint64(len(p.named)))
	for _, id := range p.named {
		w.Fixed(uint64(id), 4)
	}
	if len(p.named) > 0 {
		w.Fixed(uint64(p.Key), 8)
		w.Uint(uint64(p.Size))
	}
}

func readNamed(r *wire.Reader) (members []item.DeviceID, key item.Key, size int) {
	for range r.Uint(aim.Safe) {
		members = append(members, item.DeviceID(r.Fixed(4)))
	}
	if len(members) > 0 {
		key, size = item.Key(r.Fixed(8)), int(r.Uint(2*item.MaxLargeBytes))
	}
	return members, key, size
}

// noteNamed follows a placement that has ended. Each named member is offered a version once.
func (pl *Placer) noteNamed(p *Placement) {
	b, _ := pl.Store.Body(p.body.Index, p.body.Version)
	if b.Role != store.Pinned {
		return
	}
	if named := &pl.shelf.record(b).named; len(p.named) > 0 {
		*named = naming{p.named, p.token, pl.Now}
	} else {
		named.members = slices.DeleteFunc(named.members, func(id item.DeviceID) bool { return slices.Contains(p.tried, id) })
	}
}

// awaitingOffer lists the members that have been named for a body, and have yet to be offered it.
func (s *Shelf) awaitingOffer(b store.Body) []item.DeviceID { return s.namedWithin(b, offerLapse) }

func (s *Shelf) namedWithin(b store.Body, within time.Duration) []item.DeviceID {
	if !s.current(b) || s.Now >= s.record(b).named.at+within {
		return nil
	}
	return slices.DeleteFunc(slices.Clone(s.record(b).named.members), func(id item.DeviceID) bool { return s.knownToHold(b, id) })
}

// takeTicket lets a top-up skip the asking, if its peer has been named. A peer that has missed that does not know the ticket, and is then asked.
func (pl *Placer) takeTicket(p *Placement) {
	if p.ifHeard && slices.Contains(pl.shelf.awaitingOffer(p.body), p.peer) {
		p.Ticket = pl.shelf.record(p.body).named.ticket
		pl.startClock(p)
	}
}

// overhearOffer reserves the room of a third, if an offer to another device names this one.
func (in *intake) overhearOffer(m Heard) {
	_, version, timing := m.Fixed(8), ReadVersion(&m.Reader), in.readTiming(&m.Reader)
	members, key, size := readNamed(&m.Reader)
	if !m.OK() || !slices.Contains(members, in.Self) {
		return
	}
	v := in.namedBy(m.From, m.Token)
	if v == nil {
		v = &reservation{from: m.From, ticket: m.Token, key: key, size: size, motive: forThird, terms: termIfHeard, stage: listening}
		if in.openFor(m.From) >= maxOpenPerSender/2 || in.Now < in.strainedUntil || in.refusalOf(v, version) != 0 {
			return
		}
		in.reservations = append(in.reservations, v)
	}
	v.lapses, v.version, v.timing = in.Now+namedFor, version, timing
}

func (in *intake) namedBy(from item.DeviceID, ticket uint64) *reservation {
	return First(in.reservations, func(v *reservation) bool { return v.stage == listening && v.from == from && v.ticket == ticket })
}

func (in *intake) listeningFor(key item.Key) *reservation {
	return First(in.reservations, func(v *reservation) bool { return v.stage == listening && v.key == key })
}

// Listens reports whether this device has been named for an item, and so is to gather its pieces.
func (h *Holder) Listens(key item.Key) bool { return h.Intake.listeningFor(key) != nil }

// OverheardChunk has a verified chunk kept if this device listens for its item. It may have missed the list.
func (h *Holder) OverheardChunk(s *item.Sealed) {
	of, chunk, _ := item.ParseChunkName(s.Name)
	v := h.Intake.listeningFor(of)
	if v == nil || h.Chunks.Standing(s.Key()) >= chunks.Kept {
		return
	}
	if v.heard == nil {
		v.heard = h.Chunks.Claim(nil, chunks.Kept)
	}
	h.Chunks.Extend(v.heard, chunks.Part{Chunk: chunk, Key: s.Key()})
}
