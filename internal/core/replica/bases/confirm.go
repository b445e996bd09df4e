package bases

import (
	"maps"
	"math"
	"time"

	"example.com/cairn/internal/core/replica/chunks"
	"example.com/cairn/internal/core/replica/holding"
	"example.com/cairn/internal/model/item"
	"example.com/cairn/internal/model/retirement"
	"example.com/cairn/internal/model/wire"
	"example.com/cairn/internal/storage/store"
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
	b.Host.TellMate(mate, w)
	return true
}

func (b *Bases) forgetOldCalls() {
	maps.DeleteFunc(b.calls, func(_ uint64, c call) bool { return b.now > c.sentAt+answerWithin })
}

func (b *Bases) hearMate(op byte, m *holding.Heard) {
	mate, w := m.From, b.message(opReply, m.From, m.Token)
	reply := func(message []byte) { b.Host.TellMate(mate, message) }
	switch op {
	case opReply:
		if c, called := b.calls[m.Token]; called && c.to == m.From {
			delete(b.calls, m.Token)
			c.answered(&m.Reader)
		}
	case opConfirm:
		if q := readQuestion(&m.Reader); m.OK() {
			b.judge(q, m.From, false, func(verdicts []verdict) {
				writeVerdicts(&w, verdicts)
				reply(w)
			})
		}
	case opPlan:
		order, plan := retirement.ReadID(&m.Reader), m.Fixed(8)
		var serial uint32 // an earlier release does not say
		if m.More() {
			serial = uint32(m.Uint(math.MaxUint32))
		}
		drafts := b.hasRivalOf(serial)
		agrees := m.OK() && order == b.Book.Order().ID && b.Book.IsWhole() && !drafts
		if agrees {
			b.Book.NotePlan(plan)
			b.copied = draftCopy{plan: plan}
		}
		b.Holder.AfterFlush(func(err error) {
			holding.WriteFlag(&w, agrees && err == nil)
			holding.WriteFlag(&w, drafts)
			holding.WriteFlag(&w, true) // it takes a copy
			reply(w)
		})
	case opDraft:
		b.hearDraft(&m.Reader, func(taken bool) {
			holding.WriteFlag(&w, taken)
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

// confirm gives the verdicts that hold for both bases together. A stake tells the mate that this base has the body,
// and this base pins only what the mate has, so neither ends the repair of a version that the other lacks.
func (b *Bases) confirm(q question, then func([]verdict)) {
	mate := b.mate()
	own := b.lookAll(q, mate)
	finish := func(theirs []verdict) {
		agreed := q.stakedWhere(func(at int) bool { return own[at].holds() && own[at] == theirs[at] })
		b.judge(agreed, mate, true, func(pinned []verdict) {
			for at, c := range q.claims {
				if agreed.claims[at].stake != aListing {
					own[at] = pinned[at]
				}
				own[at] = b.combine(c, own[at], theirs[at])
			}
			then(own)
		})
	}
	if !b.askMate(mate, q.stakedWhere(func(at int) bool { return own[at].holds() }), finish) {
		finish(make([]verdict, len(own)))
	}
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
	case own == theirs && own.holds():
		return own
	case own == lacking && theirs == lacking && c.stake == aBody && b.Book.IsWhole():
		b.recall(i) // so that they can fetch the asker's
	case theirs >= unlisted && own < unlisted && b.Store.IsRetired(i):
		b.Host.TellRetired(b.mate(), i)
	}
	return notYet
}

// judge pins what is at stake in a question, and gives this base's verdicts once that is durable.
// The mate has those bodies, and has either pinned them already or only said that it will.
func (b *Bases) judge(q question, mate item.DeviceID, matePinned bool, then func([]verdict)) {
	verdicts, pinned := b.lookAll(q, mate), make([]item.Version, len(q.claims))
	for at, c := range q.claims {
		i, _ := b.Store.Find(c.key)
		if c.stake == aListing || !verdicts[at].holds() {
			continue
		}
		if !b.stays() { // nobody may drop anything for a base that is about to be switched off
			verdicts[at] = notYet
			continue
		}
		// The mate's word is of the claimed version. A successor that is pinned for a partner stays in that one's care.
		if held, _ := b.Store.Held(i); !b.Holder.Shelf.AtBases(held) && (verdicts[at] == kept && b.Holder.Lasts(mate) || held.Role == store.Copy) {
			if b.rest(i) && !(matePinned && verdicts[at] == kept) {
				b.mirrorOf(mate).askSoon(b.now, i)
			}
		}
		pinned[at] = b.Holder.Highest(c.key)
	}
	b.Holder.AfterFlush(func(err error) {
		for at, c := range q.claims {
			if err != nil || pinned[at] != 0 && !b.vouchesFor(c, pinned[at]) {
				verdicts[at] = notYet
			}
		}
		then(verdicts)
	})
}

func (b *Bases) stays() bool { return b.Holder.Lasts(b.Identity.DeviceID) }

// vouchesFor reports whether a version that answers a claim is pinned durably, and has been found sound in this run.
func (b *Bases) vouchesFor(c claim, version item.Version) bool {
	held := b.Holder.HeldOf(c.key)
	if held.Version != version || version == c.version && !b.Holder.Shelf.AtBases(held) || !b.Host.Durable(held) || !b.stays() {
		return false
	}
	if b.Store.IsNews(held.Index) { // somebody may be waiting. The millions that are retired wait for the sweep
		return b.Holder.ReadBack(held.Index, chunks.ThisRun)
	}
	return b.Holder.IsSound(held.Index, chunks.ThisRun)
}

func (b *Bases) lookAll(q question, mate item.DeviceID) []verdict {
	verdicts := make([]verdict, len(q.claims))
	for at, c := range q.claims {
		verdicts[at] = b.look(c, q.order, mate)
	}
	return verdicts
}

// look judges a claim by what is here, pinned or not.
func (b *Bases) look(c claim, order retirement.ID, mate item.DeviceID) verdict {
	i, _ := b.Store.Find(c.key)
	highest, isWhole := b.Holder.Highest(c.key), b.Book.IsWhole()
	switch {
	case highest < c.version && isWhole && order == b.Book.Order().ID:
		return unseen
	case highest < c.version:
		return unlisted
	case b.lacks(i):
		if mate != 0 && c.stake != aListing && (c.stake == aName || b.Store.IsRetired(i)) { // no handheld may have it. Any other is on its way already
			b.Host.WantRetired(i, mate)
		}
		return lacking
	case c.stake != aBody:
		return keptOrSpent(c, highest)
	}
	switch head := b.Holder.Shelf.BodyOf(holding.VersionID{Key: c.key, Version: highest}); {
	case head == nil:
	case highest == c.version && head.Line == c.line, highest > c.version && b.Holder.Replaces(&head.Commit, c.version, c.line):
		return keptOrSpent(c, highest)
	case isWhole:
		b.recall(i) // the item's history may have forked, and only its holders and its owner can settle that
	}
	return notYet
}

// lacks reports whether an item's highest version is not here whole. Of a deletion the catalog has all there is.
func (b *Bases) lacks(i store.Index) bool {
	e := b.Store.Entry(i)
	return !e.Deleted && b.Holder.LacksHighest(e.Key)
}

func keptOrSpent(c claim, highest item.Version) verdict {
	if highest > c.version {
		return spent
	}
	return kept
}
