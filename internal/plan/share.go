package plan

import (
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"example.com/cairn/internal/item"
	"example.com/cairn/internal/wire"
)

const (
	// reportEvery is how often, at most, a device lists the group's plans that it follows.
	reportEvery = 5 * time.Second
	// reportLasts spans several lost reports.
	reportLasts = time.Minute
	// strayFor is how long a device follows a plan that is not its group's. Groups split and rejoin within it.
	strayFor = 10 * time.Minute
	// maxListed is how many plans a report or a list of things to do may name.
	maxListed = 64
)

// What an entry of a message says. All but the last are followed by an ID.
const (
	sayFollow byte = iota
	sayGave        // follows it, and is its author
	sayAsk
	sayWithdrawn
	sayPlan
)

// sharing is what a book knows of the members' books, and has still to say to them.
type sharing struct {
	device    string
	rand      *rand.Rand
	members   []item.DeviceID // this device included
	reports   map[item.DeviceID]report
	reportDue time.Duration
	toAsk     []ID
	toTell    []ID // plans and withdrawals
	// Answers wait for the next tick, whose phase differs between devices. So the first to be heard spares the others theirs.
	toAnswer []ID
}

// report lists the plans that a member follows.
type report struct {
	at  time.Duration
	ids []ID
}

// Tick takes the group's members, and ends the plans that have run out or been left behind. Call it once a second.
func (b *Book) Tick(now time.Duration, members []item.DeviceID) {
	b.members = members
	maps.DeleteFunc(b.reports, func(_ item.DeviceID, r report) bool { return now > r.at+reportLasts })
	for at := range b.plans {
		if f := &b.plans[at]; f.Kind == Keep || b.isGroups(f.ID, b.isMember(item.IDOf(f.Author))) {
			f.backedAt = now
		}
	}
	b.drop(func(f followed) bool { return f.ended(now) || now > f.backedAt+strayFor })
	for _, id := range b.toAnswer {
		b.toTell = addID(b.toTell, id)
	}
	b.toAnswer = nil
}

func (b *Book) isMember(id item.DeviceID) bool { return slices.Contains(b.members, id) }

// isGroups reports whether a plan belongs to this device's group.
func (b *Book) isGroups(id ID, authorIsMember bool) bool {
	followers := 0
	if b.find(id) != nil {
		followers++
	}
	for _, member := range b.members {
		if slices.Contains(b.reports[member].ids, id) {
			followers++
		}
	}
	return authorIsMember || 2*followers > len(b.members)
}

// Send says what is new at once. Reports and questions ride with a frame that is leaving anyway.
func (b *Book) Send(now time.Duration, out *wire.Outbox) {
	batch := wire.NewBatch(wire.Plans)
	say := func(what byte, id ID) {
		batch.Byte(what)
		batch.Fixed(uint64(id), 4)
		batch.End(out)
	}
	if out.Open() && now >= b.reportDue {
		b.reportDue = now + reportEvery
		for _, f := range b.plans {
			switch {
			case f.Kind == Keep:
			case f.Author == b.device:
				say(sayGave, f.ID)
			default:
				say(sayFollow, f.ID)
			}
		}
	}
	if out.Open() {
		for _, id := range b.toAsk {
			say(sayAsk, id)
		}
		b.toAsk = nil
	}
	// Withdrawals go first, since they may make room for the plans.
	for _, id := range b.toTell {
		if slices.Contains(b.withdrawn, id) {
			say(sayWithdrawn, id)
		}
	}
	for _, id := range b.toTell {
		if p := b.find(id); p != nil {
			batch.Byte(sayPlan)
			p.write(&batch.Writer, now)
			batch.End(out)
		}
	}
	b.toTell = nil
	batch.Flush(out)
}

// Hear takes a neighbour's message.
func (b *Book) Hear(now time.Duration, from item.DeviceID, r *wire.Reader) {
	var follows, gave []ID
	for r.More() {
		what := r.Byte()
		if what == sayPlan {
			if p := readPlan(r, now); r.OK() {
				b.hearPlan(now, p)
			}
			continue
		}
		switch id := ID(r.Fixed(4)); {
		case !r.OK() || what > sayPlan || len(follows) > maxListed:
			return
		case what == sayGave:
			follows, gave = append(follows, id), append(gave, id)
		case what == sayFollow:
			follows = append(follows, id)
		case what == sayAsk && b.shares(id):
			b.toAnswer = addID(b.toAnswer, id)
		case what == sayWithdrawn:
			b.hearWithdrawal(id)
		}
	}
	if len(follows) > 0 {
		b.hearReport(now, from, follows, gave)
	}
}

func (b *Book) shares(id ID) bool {
	p := b.find(id)
	return p != nil && p.Kind != Keep
}

func (b *Book) hearReport(now time.Duration, from item.DeviceID, follows, gave []ID) {
	member := b.isMember(from)
	if member {
		b.reports[from] = report{now, follows}
	}
	for _, id := range follows {
		switch {
		case slices.Contains(b.withdrawn, id):
			b.toAnswer = addID(b.toAnswer, id)
		case member && b.find(id) == nil && len(b.toAsk) < maxListed && b.isGroups(id, slices.Contains(gave, id)):
			b.toAsk = addID(b.toAsk, id)
		}
	}
}

func (b *Book) hearPlan(now time.Duration, p Plan) {
	if slices.Contains(b.withdrawn, p.ID) {
		b.toAnswer = addID(b.toAnswer, p.ID)
		return
	}
	b.settle(p.ID)
	if p.Kind != Keep && !p.ended(now) && b.find(p.ID) == nil && b.isGroups(p.ID, b.isMember(item.IDOf(p.Author))) {
		b.follow(now, p)
	}
}

func (b *Book) hearWithdrawal(id ID) {
	if b.settle(id); b.shares(id) {
		b.remember(id)
		b.drop(func(f followed) bool { return f.ID == id })
	}
}

// settle forgets what was to be said of a plan, since a neighbour has just said it.
func (b *Book) settle(id ID) {
	is := func(other ID) bool { return other == id }
	b.toAsk, b.toAnswer = slices.DeleteFunc(b.toAsk, is), slices.DeleteFunc(b.toAnswer, is)
}
