package plan

import (
	"math"
	"slices"
	"time"

	"example.com/cairn/internal/model/item"
	"example.com/cairn/internal/model/wire"
)

const (
	// reportEvery is how often, at most, a member says unasked that it is one.
	reportEvery = 5 * time.Second
	// reportLasts spans a lost report, at the slowest pace of beacons.
	reportLasts = 30 * time.Second
	// listEvery bounds the air that a member costs who cannot hear the answers.
	listEvery = 2 * time.Second
	// Replies are spread over a slot for each member, so that few collide and the first spares the others theirs.
	replySlot, leastReplySlots = 10 * time.Millisecond, 4
	replyGap                   = 250 * time.Millisecond
	// maxQueued bounds each list of things to say. What is left out is asked for again.
	maxQueued = 128
	roomUnit  = 16 << 10
)

// A message starts with its sender's crew, a digest of that crew's plans, and its room for forecasts. Entries follow.
const (
	// These are followed by a crew's ID, or the naming, and concern anybody who hears them.
	sayLeft byte = iota
	sayEnded
	sayNaming
	// The rest count only within a crew. These are followed by a plan's ID, or the plan.
	sayFollow
	sayAsk
	sayWithdrawn
	sayPlan
	// These make up a roll call.
	sayRoll
	sayCall
	sayHolds
)

// sharing is what a book has still to say.
type sharing struct {
	speakAt, spokeAt, listedAt time.Duration
	greet                      bool // the start of a message is an answer in itself
	tellCrew, list             bool
	toDisown                   []ID // former crews
	toAsk                      []ID
	toTell                     []ID // plans and withdrawals
}

func (b *Book) replySoon(now time.Duration) {
	if b.speakAt == wire.Never {
		b.speakAt = max(now, b.spokeAt+replyGap) + time.Duration(b.Rand.Int64N(int64(replySlot)*int64(leastReplySlots+len(b.mates))))
	}
}

func (b *Book) digest() (sum ID) {
	for at := range b.plans {
		if p := &b.plans[at]; p.Kind != Keep {
			sum ^= p.ID
		}
	}
	return sum
}

// speech packs entries into messages that each stand alone.
type speech struct {
	wire.Writer
	out         *wire.Outbox
	head, whole int // where the first entry starts, and the last whole one ends
}

// end closes the entry just written, and sends the earlier ones if it no longer fits with them.
func (s *speech) end() {
	if len(s.Writer) > wire.MaxMessageBytes {
		s.out.Add(wire.Plans, s.Writer[:s.whole])
		s.Writer = append(s.Writer[:s.head], s.Writer[s.whole:]...)
	}
	s.whole = len(s.Writer)
}

func (s *speech) say(what byte, id ID) {
	s.Byte(what)
	s.Fixed(uint64(id), 4)
	s.end()
}

// Send says what is due, and returns when more will be. A report only rides with a frame that is leaving anyway.
func (b *Book) Send(now time.Duration, out *wire.Outbox) time.Duration {
	again := b.callAgain(now)
	reporting := len(b.mates) > 0 && out.Open() && now >= b.spokeAt+reportEvery
	if !reporting && now < b.speakAt {
		return min(b.speakAt, again)
	}
	s := speech{out: out}
	s.Fixed(uint64(b.crew), 4)
	s.Fixed(uint64(b.digest()), 4)
	s.Uint(uint64(max(b.room/roomUnit+1, 0)))
	s.head, s.whole = len(s.Writer), len(s.Writer)
	if b.tellCrew || now >= b.toldAt+reportEvery && b.someUntold(now, reportLasts) {
		s.Byte(sayNaming)
		b.latest.write(&s.Writer, now)
		s.end()
		b.toldAt = now
	}
	for _, id := range b.toDisown {
		if f, _ := b.findFormer(id); f.ended {
			s.say(sayEnded, id)
		} else {
			s.say(sayLeft, id)
		}
	}
	if len(b.mates) > 0 {
		b.sayPlans(now, &s)
		b.sayRollCall(&s)
	}
	if reporting || b.greet || s.whole > s.head {
		out.Add(wire.Plans, s.Writer)
		b.spokeAt = now
	}
	b.sharing = sharing{speakAt: wire.Never, spokeAt: b.spokeAt, listedAt: b.listedAt}
	return again
}

func (b *Book) sayPlans(now time.Duration, s *speech) {
	for _, id := range b.toAsk {
		s.say(sayAsk, id)
	}
	for _, id := range b.toTell {
		if p := b.find(id); p != nil {
			s.Byte(sayPlan)
			p.write(&s.Writer, now)
			s.end()
		} else if slices.Contains(b.withdrawn, id) {
			s.say(sayWithdrawn, id)
		}
	}
	for _, p := range b.plans {
		if b.list && p.Kind != Keep {
			s.say(sayFollow, p.ID)
			b.listedAt = now
		}
	}
}

// Hear takes a neighbour's message.
func (b *Book) Hear(now time.Duration, from item.DeviceID, r *wire.Reader) {
	crew, digest, room := ID(r.Fixed(4)), ID(r.Fixed(4)), int64(r.Uint(math.MaxInt64/roomUnit))
	if !r.OK() {
		return
	}
	if f, _ := b.findFormer(crew); f.ended {
		b.toDisown = addID(b.toDisown, crew)
		b.replySoon(now)
	}
	for r.More() && b.hearOfCrews(now, from, r) {
	}
	m := b.mate(from)
	if m == nil || crew != b.crew {
		return
	}
	b.changed = b.changed || !m.joined || m.left
	m.joined, m.left, m.heardAt, m.room = true, false, now, (room-1)*roomUnit
	listed := false
	for r.More() {
		what := r.Byte()
		b.hearFromMate(now, m, what, r)
		listed = listed || what == sayFollow
	}
	if same := digest == b.digest(); same && listed {
		b.list, b.listedAt = false, now
	} else if !same && now >= b.listedAt+listEvery {
		b.list = true
		b.replySoon(now)
	}
}

// hearOfCrews takes the next entry if it concerns more than its sender's crew, as the first ones do.
func (b *Book) hearOfCrews(now time.Duration, from item.DeviceID, r *wire.Reader) (taken bool) {
	before := *r
	switch what := r.Byte(); what {
	case sayNaming:
		if n := readNaming(r, now); r.OK() {
			b.hearNaming(now, n)
		}
	case sayLeft:
		b.hearLeft(from, ID(r.Fixed(4)))
	case sayEnded:
		b.hearEnded(ID(r.Fixed(4)))
	default:
		*r = before
		return false
	}
	return true
}

func (b *Book) hearFromMate(now time.Duration, m *mate, what byte, r *wire.Reader) {
	switch what {
	case sayPlan:
		if p := readPlan(r, now); r.OK() {
			b.hearPlan(now, p)
		}
	case sayFollow, sayAsk, sayWithdrawn:
		if id := ID(r.Fixed(4)); r.OK() {
			b.hearOfPlan(now, what, id)
		}
	case sayRoll, sayCall:
		b.hearCall(now, what, r)
	case sayHolds:
		b.hearHolds(now, m, r)
	default:
		r.Fail()
	}
}

func (b *Book) hearOfPlan(now time.Duration, what byte, id ID) {
	p := b.find(id)
	switch withdrawn := slices.Contains(b.withdrawn, id); {
	case p != nil && p.Kind == Keep:
	case what == sayWithdrawn:
		if b.settle(id); !withdrawn {
			b.remember(id)
			b.drop(func(p Plan) bool { return p.ID == id })
		}
	case withdrawn, what == sayAsk && p != nil:
		b.queue(now, &b.toTell, id)
	case what == sayFollow && p == nil:
		b.queue(now, &b.toAsk, id)
	}
}

func (b *Book) hearPlan(now time.Duration, p Plan) {
	if slices.Contains(b.withdrawn, p.ID) {
		b.queue(now, &b.toTell, p.ID)
	} else if b.settle(p.ID); p.Kind != Keep && !p.ended(now) && b.find(p.ID) == nil {
		b.follow(p)
	}
}

func (b *Book) queue(now time.Duration, ids *[]ID, id ID) {
	if len(*ids) < maxQueued {
		*ids = addID(*ids, id)
		b.replySoon(now)
	}
}

// settle forgets what was to be said of a plan, since a member has just said it.
func (b *Book) settle(id ID) { b.toAsk, b.toTell = withoutID(b.toAsk, id), withoutID(b.toTell, id) }
