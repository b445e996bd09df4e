package plan

import (
	"cmp"
	"hash/crc32"
	"math"
	"slices"
	"strings"
	"time"

	"example.com/cairn/internal/model/item"
	"example.com/cairn/internal/model/wire"
)

// Inventories are hints that lag, and outlast their senders. So a crew's readiness rests on a roll call instead:
// while somebody wants to know, each member says which of the selected versions it holds, in about a bit for each.
const (
	// answerLasts is how long a member's word counts.
	answerLasts = 3 * time.Second
	// CallPatience is how long to wait for the members. A word is asked for anew when it has that long left.
	CallPatience = answerLasts / 2
	callEvery    = CallPatience / 4
	// An answer comes in parts by the top bits of the keys, so that a catalog that differs in one item spoils only one part.
	partItems, maxPartBits = 256, 12
	maxPartBytes           = 1000
	checkBytes             = 3
)

// Entry is one item of a selection, as this device's catalog has it.
type Entry struct {
	Key     item.Key
	Version item.Version
	Held    bool
}

// Member is one device of the crew.
type Member struct {
	Name   string
	Here   bool // it has just spoken as a member, or is this device
	Joined bool // it has done so at some time
	Held   int  // how many of a selection's items it has just said that it holds
}

type rollCall struct {
	calls    []*call
	roll     request // for a word from members, whatever they hold
	toAnswer []Selection
	calledAt time.Duration // when a member last asked about any selection
}

// request is a question to some members.
type request struct {
	of     uint64 // a bit for each that is to be asked in the next message
	sentAt time.Duration
	open   bool // somebody waits for its answers, so it is to go once more
}

// call is a selection that somebody here has lately asked about.
type call struct {
	Selection
	request
	tag      uint32
	wantedAt time.Duration
	answers  map[*mate][]part
}

type part struct {
	at    time.Duration
	check uint64 // of the versions that the bits stand for
	held  []byte
}

func newRollCall() rollCall {
	return rollCall{roll: request{sentAt: wire.LongAgo}, calledAt: wire.LongAgo}
}

func tagOf(s Selection) uint32 {
	var w wire.Writer
	WriteSelection(&w, s)
	return crc32.ChecksumIEEE(w)
}

func (b *Book) findCall(s Selection) *call {
	if at := slices.IndexFunc(b.calls, func(c *call) bool { return c.Selection == s }); at >= 0 {
		return b.calls[at]
	}
	return nil
}

// Call asks the members in reach for a fresh word, and what they hold of some canonical selections.
// It reports whether all have answered. Until then, call it again several times a second.
func (b *Book) Call(now time.Duration, selections ...Selection) (answered bool) {
	b.roll.open = !b.askRoll(now)
	answered = !b.roll.open
	for _, s := range selections {
		c := b.findCall(s)
		if c == nil {
			c = &call{Selection: s, request: request{sentAt: wire.LongAgo}, tag: tagOf(s), answers: map[*mate][]part{}}
			b.calls = append(b.calls, c)
		}
		c.wantedAt, b.calledAt = now, now
		c.open = !b.askHeld(now, c)
		answered = answered && !c.open
	}
	return answered
}

// callAgain repeats the open requests that are due, and returns when the next one is.
func (b *Book) callAgain(now time.Duration) time.Duration {
	next := wire.Never
	due := func(r *request) bool {
		if !r.open {
			return false
		}
		if r.open = now < r.sentAt+callEvery; r.open {
			next = min(next, r.sentAt+callEvery)
		}
		return !r.open
	}
	if due(&b.roll) {
		b.askRoll(now)
	}
	for _, c := range b.calls {
		if due(&c.request) {
			b.askHeld(now, c)
		}
	}
	return next
}

// fresh reports whether a word will still count after a whole call.
func fresh(now, at time.Duration) bool { return at >= now-(answerLasts-CallPatience) }

func (b *Book) askRoll(now time.Duration) (all bool) {
	return b.ask(now, &b.roll, func(m *mate) bool { return fresh(now, m.heardAt) })
}

func (b *Book) askHeld(now time.Duration, c *call) (all bool) {
	return b.ask(now, &c.request, func(m *mate) bool {
		parts := c.answers[m]
		return len(parts) > 0 && !slices.ContainsFunc(parts, func(p part) bool { return !fresh(now, p.at) })
	})
}

// Awaited reports whether somebody in the crew has lately asked how ready it is.
func (b *Book) Awaited(now time.Duration) bool { return now <= b.calledAt+reportLasts }

func (b *Book) ask(now time.Duration, r *request, hasAnswered func(*mate) bool) (all bool) {
	var of uint64
	for _, m := range b.mates {
		if b.inReach(m) && !hasAnswered(m) {
			of |= 1 << m.number
		}
	}
	if of != 0 && now >= r.sentAt+callEvery {
		// A member that has missed its naming would not know that it is meant.
		b.tellCrew = b.tellCrew || now >= b.toldAt+callEvery && b.someUntold(now, answerLasts)
		r.of, r.sentAt, b.speakAt = of, now, now
	}
	return of == 0
}

func (b *Book) sayRollCall(s *speech) {
	if b.roll.of != 0 {
		s.Byte(sayRoll)
		s.Uint(b.roll.of)
		s.end()
	}
	for _, c := range b.calls {
		if c.of != 0 {
			s.Byte(sayCall)
			s.Uint(c.of)
			WriteSelection(&s.Writer, c.Selection)
			s.end()
		}
		c.of = 0
	}
	for _, selection := range b.toAnswer {
		sayHeld(s, tagOf(selection), b.Catalog(selection))
	}
	b.roll.of, b.toAnswer = 0, nil
}

func (b *Book) hearCall(now time.Duration, what byte, r *wire.Reader) {
	of := r.Uint(math.MaxUint64)
	var s Selection
	if what == sayCall {
		s, b.calledAt = ReadSelection(r), now
	}
	if !r.OK() || of>>slices.Index(b.latest.names, b.Device)&1 == 0 {
		return
	}
	if what == sayCall && !slices.Contains(b.toAnswer, s) && len(b.toAnswer) < maxQueued {
		b.toAnswer = append(b.toAnswer, s)
	}
	b.greet = true
	b.replySoon(now)
}

// split returns the positions of the entries in each part, in order of key, and each part's check.
func split(entries []Entry, parts int) (positions [][]int, checks []uint64) {
	positions, checks = make([][]int, parts), make([]uint64, parts)
	for at, e := range entries {
		number := uint64(e.Key) >> (64 - maxPartBits) * uint64(parts) >> maxPartBits
		positions[number] = append(positions[number], at)
		checks[number] ^= item.Rendezvous(e.Key^item.Key(uint64(e.Version)*0xd6e8feb86659fd93), 0) >> (64 - 8*checkBytes)
	}
	for _, p := range positions {
		slices.SortFunc(p, func(a, b int) int { return cmp.Compare(entries[a].Key, entries[b].Key) })
	}
	return positions, checks
}

func sayHeld(s *speech, tag uint32, entries []Entry) {
	positions, checks := split(entries, min(len(entries)/partItems+1, 1<<maxPartBits))
	for number, part := range positions {
		var held []byte
		for bit, at := range part[:min(len(part), 8*maxPartBytes)] {
			if entries[at].Held {
				held = append(held, make([]byte, bit/8+1-len(held))...)
				held[bit/8] |= 1 << (bit % 8)
			}
		}
		s.Byte(sayHolds)
		s.Fixed(uint64(tag), 4)
		s.Uint(uint64(len(positions)))
		s.Uint(uint64(number))
		s.Fixed(checks[number], checkBytes)
		s.Bytes(held)
		s.end()
	}
}

// hearHolds also takes the answers to other members' calls, so that many who look cost no more air than one.
func (b *Book) hearHolds(now time.Duration, m *mate, r *wire.Reader) {
	tag, parts, number := uint32(r.Fixed(4)), int(r.Uint(1<<maxPartBits)), int(r.Uint(1<<maxPartBits))
	p := part{now, r.Fixed(checkBytes), r.Bytes(maxPartBytes)}
	at := slices.IndexFunc(b.calls, func(c *call) bool { return c.tag == tag })
	if !r.OK() || number >= parts || at < 0 {
		return
	}
	answers := b.calls[at].answers
	if len(answers[m]) != parts {
		answers[m] = slices.Repeat([]part{{at: wire.LongAgo}}, parts)
	}
	p.held = slices.Clone(p.held)
	answers[m][number] = p
}

// Crew returns the members by name, and who named them. There are none until somebody has.
func (b *Book) Crew(now time.Duration) (members []Member, by string) {
	if members, _ = b.Count(now, Selection{}, nil); b.crew == 0 {
		return nil, ""
	}
	return members, b.latest.names[0]
}

// Count takes a selection's entries. It returns the crew, and for each entry whether this device or a member holds it.
func (b *Book) Count(now time.Duration, s Selection, entries []Entry) (members []Member, inCrew []bool) {
	self := Member{Name: b.Device, Here: true, Joined: true}
	inCrew = make([]bool, len(entries))
	for at, e := range entries {
		if inCrew[at] = e.Held; e.Held {
			self.Held++
		}
	}
	if b.crew == 0 {
		return nil, inCrew
	}
	members = []Member{self}
	c := b.findCall(s)
	for _, m := range b.mates {
		if m.left {
			continue
		}
		member := Member{Name: m.name, Here: now <= m.heardAt+answerLasts, Joined: m.joined}
		if c != nil {
			member.Held = countHeld(c.answers[m], now-answerLasts, entries, inCrew)
		}
		members = append(members, member)
	}
	slices.SortFunc(members, func(a, b Member) int { return strings.Compare(a.Name, b.Name) })
	return members, inCrew
}

// countHeld marks the entries that a member has lately said that it holds, and counts them.
func countHeld(parts []part, since time.Duration, entries []Entry, marks []bool) (count int) {
	if len(parts) == 0 {
		return 0
	}
	positions, checks := split(entries, len(parts))
	for number, p := range parts {
		if p.at < since || p.check != checks[number] {
			continue
		}
		for bit, at := range positions[number] {
			if bit/8 < len(p.held) && p.held[bit/8]>>(bit%8)&1 != 0 {
				marks[at] = true
				count++
			}
		}
	}
	return count
}
