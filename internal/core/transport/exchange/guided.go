package exchange

import (
	"math"
	"time"

	"example.com/cairn/internal/core/transport/air"
	"example.com/cairn/internal/core/transport/transfer"
	"example.com/cairn/internal/model/item"
	"example.com/cairn/internal/model/wire"
	"example.com/cairn/internal/model/wire/field"
	"example.com/cairn/internal/storage/store"
)

// On busy air a search ends at the neighbours. But the way to another site's item is known, so a read of one is guided: its want names
// the next hop, which waits for the item as if the read were its own. No other device acts on that want, since all who overhear
// the item would send it again. See journal/far-reads.md.

const (
	// tagVia is a further field of wire.Wants, which makes them guided.
	tagVia field.Tag = 1

	// A guided want is told again after unheardPause until the next hop is heard to pass it on, and after holderPause to one that has the item.
	// Otherwise only the item can have been lost, and mostly some of it is heard.
	unheardPause, holderPause, heardPause = 250 * time.Millisecond, 500 * time.Millisecond, 1500 * time.Millisecond
	// After triesPerHop another neighbour is preferred, and after mostTries the way has broken.
	triesPerHop, mostTries = 2, 5
	// On spare air a search takes over after guidedFor, since that finds any holder.
	guidedFor = 2 * time.Second
)

// Guide knows the ways across a site that has a link.
type Guide interface {
	// Toward returns the next hop on the way to an item, other than passOver if that costs little, and about how many good hops are left.
	// next is 0 if the item is to come over this device's link. forOthers says that the read is not of this device.
	Toward(i store.Index, passOver item.DeviceID, forOthers bool) (next item.DeviceID, hops float64, found bool)
	// Answer returns the message of kind wire.Abroad that a hearer of the item needs to use it, or nil.
	Answer(i store.Index) []byte
	// Ask seeks that message, if this device lacks it.
	Ask(i store.Index)
}

// via is the value of tagVia.
type via struct {
	to    item.DeviceID // 0 from the last on the way
	way   uint8         // that the teller has left, in the units of a want's
	heard bool          // the teller knows that the next hop has taken its want
}

const heardBit = 0x80

func (v via) field() field.List {
	var w wire.Writer
	if w.Fixed(uint64(v.to), 4); v.heard {
		v.way |= heardBit
	}
	w.Byte(v.way)
	return field.List("").With(tagVia, string(w))
}

func readVia(fields field.List) (v via, guided bool) {
	value, _ := fields.Value(tagVia)
	r := wire.NewReader([]byte(value))
	to, rest := item.DeviceID(r.Fixed(4)), r.Byte()
	return via{to, rest &^ heardBit, rest&heardBit != 0}, r.OK()
}

func wayOf(hops float64) uint8 { return uint8(min(math.Ceil(hops*goodHop), heardBit-1)) }

// guidance is this device's part in a guided read.
type guidance struct {
	via
	forOthers bool
	tries     int  // since anything was heard of the next hop, or of the item
	owed      bool // a neighbour waits to hear that this device has taken its want
	since     time.Duration
	toldAt    time.Duration
}

// guide begins that for a waiting read, if the way is known and the read is worth all of its hops.
func (x *Exchange) guide(now time.Duration, e *entry, forOthers bool) {
	bytes := x.wholeBytes(e.index)
	if x.Guide == nil || x.Plain || x.Store.IsChunk(e.index) || x.Air.Spare(now) && !isNote(bytes) { // which a route passes on piece by piece
		return
	}
	_, hops, found := x.Guide.Toward(e.index, 0, forOthers)
	if x.InReach(e.index) {
		hops = 0
	}
	if found && air.CopyGrade(e.waiting/float32(max(hops, 1)), bytes) >= x.Air.Price(now) {
		e.follow(now, forOthers)
	}
}

func (e *entry) follow(now time.Duration, forOthers bool) {
	if e.guidance == nil {
		e.guidance = &guidance{since: now, toldAt: wire.LongAgo}
	}
	e.guidance.forOthers = e.guidance.forOthers || forOthers
}

// Guided reports whether a read of an item is guided through this device.
func (x *Exchange) Guided(now time.Duration, i store.Index) bool {
	e := x.table.find(i)
	return e != nil && x.isGuided(now, e)
}

// isGuided is false for a patient read, which gets a route.
func (x *Exchange) isGuided(now time.Duration, e *entry) bool {
	g := e.guidance
	return g != nil && now < e.deadline && e.deadline <= now+patientWait && (now < g.since+guidedFor || !x.Air.Spare(now))
}

// hearGuided takes such a want. A device that is no nearer than its teller has lost the way since it last spoke, and keeps silent.
func (x *Exchange) hearGuided(now time.Duration, i store.Index, w want, v via) {
	if e := x.table.find(i); e != nil && e.guidance != nil && e.guidance.to == w.from {
		e.guidance.heard, e.guidance.tries = true, 0
	}
	if v.to != x.Self || x.Guide == nil || !w.waits(now) {
		return
	}
	e := x.table.entry(i)
	x.Inventory.Lacks(w.from, i)
	w.guided = true
	if e.put(now, w); x.offer(e) {
		x.Guide.Ask(i)
		x.handOnSoon(now, e)
		return
	}
	if _, hops, found := x.Guide.Toward(i, 0, true); x.InReach(i) || found && wayOf(hops) < v.way {
		x.await(now, e, min(w.waiting.Amount(), mostReads), w.deadline)
		e.follow(now, true)
		e.guidance.owed = e.guidance.owed || !v.heard
	}
}

// nextVia returns whom to name now.
func (x *Exchange) nextVia(e *entry, from source) (v via, found bool) {
	g, passOver := e.guidance, item.DeviceID(0)
	if g.tries > 0 && g.tries%triesPerHop == 0 && !g.heard {
		passOver = g.to
	}
	switch {
	case from.best != nil && from.best.quality >= usableLink && from.best.id != passOver:
		return via{to: from.best.id, way: heardBit - 1}, true
	case g.to != 0 && passOver == 0:
		return g.via, true
	}
	to, hops, found := x.Guide.Toward(e.index, passOver, g.forOthers)
	return via{to: to, way: wayOf(hops), heard: to == 0}, found
}

// tellGuided is tellNow for such a read. It takes a frame or two for each hop, so it is not held to the allowance for searching.
func (x *Exchange) tellGuided(now time.Duration, e *entry, w want, from source) time.Duration {
	g := e.guidance
	v, found := x.nextVia(e, from)
	due := g.toldAt + heardPause
	switch aired := e.airedAt > g.toldAt; {
	case e.onAir > 0 || !found || !g.owed && (v.to == 0 || g.tries >= mostTries && !aired):
		return now + unheardPause
	case aired:
		due, g.tries = now, 0
	case from.usable() && !g.owed:
		due = g.toldAt + holderPause
	case g.owed || !v.heard:
		due = g.toldAt + unheardPause
	}
	if due = max(due, x.Air.MaySayAt(now, wire.OfWants)); now < due {
		return min(due, now+unheardPause)
	}
	g.via, g.owed, g.toldAt, g.tries = v, false, now, g.tries+1
	list := wire.Writer{x.audience.frontierByte()}
	x.writeWant(now, &list, e.index, w)
	x.Out.AddWith(wire.Wants, list, v.field())
	x.Count("wants_guided", 1)
	return now + unheardPause
}

// handOnSoon has handOn look at an entry, if a guided want waits for it.
func (x *Exchange) handOnSoon(now time.Duration, e *entry) {
	if e.guidedWant(now) != nil {
		x.prompt(e, now)
	}
}

func (e *entry) guidedWant(now time.Duration) *want {
	for at := range e.wants {
		if w := &e.wants[at]; w.guided && w.stands(now) && w.waits(now) {
			return w
		}
	}
	return nil
}

// handOn sends a short item out of turn to a neighbour that has named this device, if that beats the price. Waiting for the turn took up to seconds a hop.
func (x *Exchange) handOn(now time.Duration, e *entry) {
	w, ref := e.guidedWant(now), x.ref(e.index)
	if w == nil || w.base != 0 || e.onAir > 0 || x.Air.Queued() > pushedPieces || x.Air.Jam(now) > 0 || !x.Transfers.Has(ref) || x.Host.Withholds(e.index) {
		return
	}
	needs := w.needs(transfer.Pieces(x.wholeBytes(e.index)))
	if needs > pushedPieces || air.CopyGrade(w.alone(now), needs*transfer.PieceBytes) < x.Air.Price(now) {
		return
	}
	stream := x.Transfers.Open(now, ref, 0, false)
	if stream == nil {
		return
	}
	x.dropJob(e)
	pieces := piecesFor(w.needs(transfer.Pieces(stream.Bytes())), max(float32(x.Links.Quality(w.from)), usableLink))
	var last transfer.Airing
	for stream.Left = pieces; stream.Left > 0; {
		x.addAnswer(e.index, stream, stream.Left == pieces)
		last = x.Transfers.Send(stream, 0, 0, w.from, nil)
	}
	e.airedAt, last.From = now, x.Self
	x.served(now, e, last, pieces)
	if w.spend(now); e.guidedWant(now) != nil {
		x.handOn(now, e)
	}
}

// addAnswer goes before a piece. It takes a frame of its own only before the first.
func (x *Exchange) addAnswer(i store.Index, stream *transfer.Stream, first bool) {
	if x.Guide == nil {
		return
	}
	answer := x.Guide.Answer(i)
	spare := transfer.PieceBytes - stream.Bytes()/transfer.Pieces(stream.Bytes()) - len(answer) - 4 // for rounding, and the answer's kind and length
	if answer != nil && (first || spare >= 0) {
		x.Out.Reserve(wire.MaxMessageBytes - max(spare, 0))
		x.Out.Add(wire.Abroad, answer)
	}
}
