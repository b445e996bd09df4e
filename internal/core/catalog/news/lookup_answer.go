package news

import (
	"math"
	"slices"
	"time"

	"example.com/cairn/internal/model/item"
	"example.com/cairn/internal/model/wire"
	"example.com/cairn/internal/model/wire/field"
)

// What an answer says besides the version.
const (
	isSure      = 1 << iota // a level device would serve that version, and has said so since the question
	isDisplaced             // readers must be told of a displaced version
	isHeld
	foundBits = iota
)

// owedLookups are the neighbours' lookups that this device has yet to answer.
type owedLookups struct {
	list   []owedLookup
	due    time.Duration
	told   []owedLookup
	toldAt time.Duration
}

type owedLookup struct {
	token            uint32
	key              item.Key
	asked, hasWaited bool
	// Of one that has been passed on: a level device has answered since, and would serve that version.
	backed, servable, sure bool
	backer                 source
	version                item.Version // that one's
	wantsCover             bool
}

// passedOn is a neighbour's question that waits for the answer to this device's own.
type passedOn struct {
	from                  item.DeviceID
	token                 uint32
	heardAt               time.Duration
	has                   item.Version
	followUps             uint64
	forSource, wantsCover bool
}

func (o *owedLookups) add(owed owedLookup, due time.Duration) {
	if len(o.list) == 0 {
		o.due = due
	}
	if len(o.list) < keptLookups && !slices.Contains(o.list, owed) {
		o.list, o.due = append(o.list, owed), min(o.due, due)
	}
}

// repeat lets the last answers that were asked for ride with the next, if those follow soon. In a jam a quarter of them is lost.
func (o *owedLookups) repeat(now time.Duration) {
	asked := slices.DeleteFunc(slices.Clone(o.list), func(owed owedLookup) bool { return !owed.asked })
	if now < o.toldAt+confirmedFor/2 && len(o.list)+len(o.told) <= maxLookups {
		o.list = append(o.list, o.told...)
	}
	o.told, o.toldAt = asked, now
}

// hearLookup has every neighbour tell its higher versions, unless another does so first. Those that are asked answer besides, and so does one holder.
// The first of them is the checker, if the asker has a way. A checker that is starting itself answers once its own has.
func (n *News) hearLookup(now time.Duration, from item.DeviceID, fields field.List, r *wire.Reader) {
	token, named := uint32(r.Fixed(4)), make([]item.DeviceID, r.Uint(maxEchoes))
	for at := range named {
		named[at] = item.DeviceID(r.Fixed(4))
	}
	way, _ := fields.Value(tagWay)
	asked := slices.Contains(named, n.self)
	checks, due := asked && named[0] == n.self && way != "", n.objectionDue(now)
	if asked && r.OK() && !r.More() {
		n.oweEcho(token, now+n.turn(0, 0.125)) // see AskForEcho
	}
	if !asked && fields.Has(tagOnlyAsked) {
		return
	} else if checks {
		due = now + n.hop()
	}
	if value, wants := fields.Value(tagWantsPedigree); wants && asked {
		age := wire.NewReader([]byte(value))
		n.wantPedigree(now, now-age.Age(tokenStep))
	}
	wantsCover := asked && (fields.Has(tagWantsCover) || fields.Has(tagWantsPedigree))
	for r.More() {
		key, theirs, theirFollowUps := item.Key(r.Fixed(8)), item.Version(r.Uint(uint64(item.MaxVersion))), r.Uint(math.MaxUint64)
		if !r.OK() {
			return
		}
		if checks && !n.start.level && n.passOn(now, key, passedOn{from, token, now, theirs, theirFollowUps, fields.Has(tagForSource), wantsCover}) {
			continue
		}
		n.tellHigher(key, theirs, theirFollowUps, from, due)
		if i, mine := n.find(key); asked || mine >= max(theirs, 1) && n.Items.Holds(i) {
			n.lookups.owed.add(owedLookup{token: token, key: key, asked: asked, hasWaited: asked && fields.Has(tagHasWaited), wantsCover: wantsCover}, due)
		}
	}
}

// objectionDue lets the checker speak first, and falls within the time that the asker leaves for others.
func (n *News) objectionDue(now time.Duration) time.Duration {
	return now + n.hop() + n.turn(0, 0.125)
}

// tellHigher queues what another device lacks of an item and its follow-ups.
func (n *News) tellHigher(key item.Key, theirs item.Version, theirFollowUps uint64, to item.DeviceID, due time.Duration) {
	if i, mine := n.find(key); mine > theirs {
		n.flood.addAsked(i, due, to, false, true)
	}
	if n.followUpsSum(key) != theirFollowUps {
		for _, followUp := range n.followUps(key) {
			n.flood.addAsked(followUp, due, to, false, true)
		}
	}
}

// passOn looks an item up for a neighbour, and reports whether this device can.
func (n *News) passOn(now time.Duration, key item.Key, p passedOn) bool {
	if _, best := n.bestWay(now, func(item.DeviceID) int { return 0 }); best == noWay || n.awaitsFarEnds(now, nil) {
		return false
	}
	l := n.lookUp(now, key)
	if p.wantsCover {
		n.lookups.uncoveredAt = now
	}
	if len(l.passedOn) == 0 {
		l.due, l.tries = min(l.due, now), 0
	}
	if len(l.passedOn) < maxEchoes {
		l.passedOn = append(l.passedOn, p)
	}
	return true
}

// answerPassedOn answers the neighbours' questions that are older than a level device's word. They can then date that word by their own tokens.
func (n *News) answerPassedOn(now time.Duration, l *lookup) {
	l.passedOn = slices.DeleteFunc(l.passedOn, func(p passedOn) bool { return now > p.heardAt+confirmedFor*2 })
	if !n.hasFound(l) {
		return
	}
	i, mine := n.find(l.key)
	backed := (l.writable || n.start.streamed && len(n.unanswered(l)) == 0) && !n.Overlooked(now, l.key) && !n.Items.AwaitsDisplaced()
	l.passedOn = slices.DeleteFunc(l.passedOn, func(p passedOn) bool {
		if l.backedAt < p.heardAt || !backed && !p.forSource {
			return false
		}
		n.tellHigher(l.key, p.has, p.followUps, p.from, now)
		owed := owedLookup{token: p.token, key: l.key, asked: true, backed: backed, wantsCover: p.wantsCover}
		owed.servable = backed && mine > 0 && l.sureAt >= p.heardAt && !n.mayBeBeyondBackers(l, n.Store.Entry(i))
		owed.sure = owed.servable && l.confirmedAt >= p.heardAt
		for _, b := range l.backers {
			if b.askedAt >= p.heardAt && b.version == mine {
				owed.backer, owed.version = b.source, b.version
			}
		}
		n.lookups.owed.add(owed, now)
		return true
	})
}

// answerLookups returns when more answers will be due. Those that are asked for go whatever the jam, since they end the questions.
func (n *News) answerLookups(now time.Duration) time.Duration {
	o := &n.lookups.owed
	if len(o.list) == 0 {
		return wire.Never
	} else if now < o.due {
		return o.due
	}
	o.repeat(now)
	var backed, servable [(maxLookups + 7) / 8]byte
	var backers wire.Writer
	var covers []source
	w, caughtUp, count := n.writer(), n.start.level && !n.catchingUp(now), min(len(o.list), maxLookups)
	for at, owed := range o.list[:count] {
		i, mine := n.find(owed.key)
		flags, level := 0, caughtUp || owed.hasWaited && n.Level() && !n.Items.AwaitsDisplaced()
		if n.start.level {
			owed.backer, owed.version = n.ownSource(), mine
		}
		if mine > 0 {
			sure := owed.sure || level && !n.Doubts(n.Store.Entry(i).OwnerID)
			flags = isSure*b2i(sure) | isDisplaced*b2i(n.Items.Displaced(i)) | isHeld*b2i(n.Items.Holds(i))
		}
		backed[at/8] |= byte(b2i(level || owed.backed)) << (at % 8)
		servable[at/8] |= byte(b2i(owed.servable && !owed.sure)) << (at % 8)
		if owed.wantsCover && owed.backer != 0 {
			covers = append(covers, owed.backer)
		}
		backers.Fixed(uint64(owed.backer)*uint64(b2i(owed.version == mine)), 8)
		w.Fixed(uint64(owed.token), 4)
		w.Fixed(uint64(owed.key), 8)
		w.Uint(uint64(mine)<<foundBits | uint64(flags))
		w.Uint(n.followUpsSum(owed.key))
	}
	fields := n.foundFields(now, backed[:(count+7)/8]).With(tagBackers, string(backers))
	if servable != [len(servable)]byte{} {
		fields = fields.With(tagServable, string(servable[:]))
	}
	n.Out.AddWith(wire.Found, *w, fields)
	for _, by := range covers {
		n.tellCover(now, by)
	}
	if o.list = slices.Delete(o.list, 0, count); len(o.list) > 0 {
		return now
	}
	return wire.Never
}

func (n *News) foundFields(now time.Duration, backed []byte) field.List {
	fields := n.wayField(now).With(tagBacked, string(backed))
	if sum := n.Items.DisplacedSum(); sum != 0 {
		var displaced wire.Writer
		displaced.Fixed(uint64(sum), 4)
		fields = fields.With(tagDisplaced, string(displaced))
	}
	return fields
}
