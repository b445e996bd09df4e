package bases

import (
	"maps"
	"time"

	"example.com/cairn/internal/core/replica/holding"
	"example.com/cairn/internal/model/item"
	"example.com/cairn/internal/model/retirement"
	"example.com/cairn/internal/model/wire"
)

// maxCalls bounds the questions that a base has under way. Those beyond are asked again.
const maxCalls = 256

// call is a message to the mate.
type call struct {
	to       item.DeviceID
	sentAt   time.Duration
	answered func(*wire.Reader)
}

// firstMate returns "" if there is none.
func (b *Bases) firstMate() (name string, session uint32) {
	for name, session = range b.Host.Mates {
		break
	}
	return name, session
}

func (b *Bases) mate() item.DeviceID {
	if name, _ := b.firstMate(); name != "" {
		return item.IDOf(name)
	}
	return 0
}

// callMate reports whether there is one. The answer may never come.
func (b *Bases) callMate(mate item.DeviceID, op byte, write func(*wire.Writer), answered func(*wire.Reader)) bool {
	token := b.Holder.NewToken()
	if mate == 0 || len(b.calls) >= maxCalls {
		return false
	}
	w := b.message(op, mate, token)
	write(&w)
	b.calls[token] = call{mate, b.now, answered}
	b.Holder.Send(mate, w, false)
	return true
}

func (b *Bases) forgetOldCalls() {
	maps.DeleteFunc(b.calls, func(_ uint64, c call) bool { return b.now > c.sentAt+answerWithin })
}

func (b *Bases) hearMate(op byte, m *holding.Heard, reply func([]byte)) {
	w := b.message(opReply, m.From, m.Token)
	switch op {
	case opReply:
		if c, called := b.calls[m.Token]; called && c.to == m.From {
			delete(b.calls, m.Token)
			c.answered(&m.Reader)
		}
	case opConfirm:
		if q := readQuestion(&m.Reader); m.OK() {
			b.judge(q, m.From, func(verdicts []verdict) {
				writeVerdicts(&w, verdicts)
				reply(w)
			})
		}
	case opPlan:
		order, plan := retirement.ReadID(&m.Reader), m.Fixed(8)
		agrees := m.OK() && order == b.Book.Order().ID && b.Book.IsWhole()
		if agrees {
			b.Book.NotePlan(plan)
		}
		b.Holder.AfterFlush(func(err error) {
			holding.WriteFlag(&w, agrees && err == nil)
			reply(w)
		})
	case opWhole:
		order, session := retirement.ReadID(&m.Reader), uint32(m.Fixed(4))
		if m.OK() && order == b.Book.Order().ID && session == b.Holder.Incarnation().Session {
			b.Book.NoteWhole()
			b.Host.WholeChanged()
			b.Store.Flush()
		}
	}
}

func (b *Bases) hearSettle(m *holding.Heard, reply func([]byte)) {
	q, asker, token := readQuestion(&m.Reader), m.From, m.Token
	if !m.OK() {
		return
	}
	b.confirm(q, func(verdicts []verdict) {
		w := b.message(opSettled, asker, token)
		writeVerdicts(&w, verdicts)
		b.Identity.Attest(&w, statement(token, q, verdicts))
		reply(w)
	})
}

// confirm has both bases judge a question, and gives the verdicts that hold for the two together.
func (b *Bases) confirm(q question, then func([]verdict)) {
	b.judge(q, b.mate(), func(own []verdict) {
		finish := func(theirs []verdict) {
			for at, c := range q.claims {
				own[at] = b.combine(c, own[at], theirs[at])
			}
			then(own)
		}
		if !b.askMate(b.mate(), q, finish) {
			finish(make([]verdict, len(own)))
		}
	})
}

func (b *Bases) askMate(mate item.DeviceID, q question, then func([]verdict)) bool {
	return b.callMate(mate, opConfirm, q.write, func(r *wire.Reader) {
		if verdicts := readVerdicts(r, len(q.claims)); r.OK() {
			then(verdicts)
		}
	})
}

func (b *Bases) combine(c claim, own, theirs verdict) verdict {
	switch i, _ := b.Store.Find(c.key); {
	case own == unseen || theirs == unseen && own == unlisted:
		return unseen
	case own == theirs && (own == kept || own == spent):
		return own
	case own == lacking && theirs == lacking && c.stake == aBody && b.Book.IsWhole():
		b.recall(i) // so that they can fetch the asker's
	case theirs >= unlisted && own < unlisted && b.Store.IsRetired(i):
		b.Host.TellRetired(b.mate(), i)
	}
	return notYet
}

// judge pins what a question asks about, and gives this base's verdicts once that is durable.
func (b *Bases) judge(q question, mate item.DeviceID, then func([]verdict)) {
	verdicts, pinned := make([]verdict, len(q.claims)), make([]item.Version, len(q.claims))
	for at, c := range q.claims {
		verdicts[at] = b.judgeClaim(c, q.order, mate)
		pinned[at] = b.Holder.Highest(c.key)
	}
	b.Holder.AfterFlush(func(err error) {
		for at, c := range q.claims {
			held := b.Holder.HeldOf(c.key)
			counted := c.stake != aListing && (verdicts[at] == kept || verdicts[at] == spent)
			if err != nil || counted && (held.Version != pinned[at] || !b.Holder.Shelf.AtBases(held) || !b.Host.Durable(held)) {
				verdicts[at] = notYet
			}
		}
		then(verdicts)
	})
}

func (b *Bases) judgeClaim(c claim, order retirement.ID, mate item.DeviceID) verdict {
	i, _ := b.Store.Find(c.key)
	highest, isWhole := b.Holder.Highest(c.key), b.Book.IsWhole()
	switch {
	case highest < c.version && isWhole && order == b.Book.Order().ID:
		return unseen
	case highest < c.version:
		return unlisted
	case c.stake == aListing:
		return kept
	}
	if held, _ := b.Store.Held(i); c.stake == aName && b.Holder.Shelf.AtBases(held) { // which needs no reading
		return keptOrSpent(c, highest)
	}
	head := b.Holder.Rest(i)
	switch {
	case head == nil && b.Holder.LacksHighest(c.key):
		if mate != 0 && (c.stake == aName || b.Store.IsRetired(i)) { // no handheld may have it. Any other is on its way already
			b.Host.WantRetired(i, mate)
		}
		return lacking
	case head == nil:
	case c.stake == aName, highest == c.version && head.Line == c.line, highest > c.version && b.Holder.Replaces(head, c.version, c.line):
		return keptOrSpent(c, highest)
	case isWhole:
		b.recall(i) // the item's history may have forked, and only its holders and its owner can settle that
	}
	return notYet
}

func keptOrSpent(c claim, highest item.Version) verdict {
	if highest > c.version {
		return spent
	}
	return kept
}
