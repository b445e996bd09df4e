package news

import (
	"cmp"
	"slices"
	"strings"
	"time"

	"example.com/cairn/internal/model/item"
	"example.com/cairn/internal/model/wire"
	"example.com/cairn/internal/storage/store"
)

const (
	// Catalogs whose numbers of items are further apart than this differ too much for a sketch.
	sketchItems = 100
	maxAnswers  = 16
)

// question is what every question of a comparison begins with.
type question struct {
	from, to item.DeviceID
	items    int  // in the asker's catalog
	copied   bool // it lacks the name of whatever it lacks
	starting bool
	drowning bool // the answer is to be given again in the next hush
}

func readQuestion(from item.DeviceID, r *wire.Reader) question {
	to, size := item.DeviceID(r.Fixed(4)), int(r.Uint(8*store.MaxEntries+7))
	return question{from, to, size >> 3, size&1 != 0, size&4 != 0, size&2 != 0}
}

// takeQuestion reports whether this device is to answer. Either way, it puts off asking those who are at it already.
func (n *News) takeQuestion(now time.Duration, q question) bool {
	for _, id := range []item.DeviceID{q.from, q.to} {
		if g := n.gaps.byPeer[id]; g != nil && (id == q.to || !g.richer) {
			n.postpone(now, g, now+wire.Between(n.Rand, n.patience(), 4*n.patience()))
		}
	}
	return q.to == n.self
}

func (n *News) farFrom(q question) bool {
	return max(n.order.items()-q.items, q.items-n.order.items()) > sketchItems
}

// answer is the end of an answer, which is sent after its notices.
type answer struct {
	to      item.DeviceID
	backlog bool // its notices are in that queue
	message wire.Writer
}

func (n *News) hearAsk(now time.Duration, from item.DeviceID, r *wire.Reader) {
	q, theirs, d, parts := readQuestion(from, r), readState(r), detail(r.Byte()), partMask(r.Byte())
	if !r.OK() || d > maxDetail {
		return
	}
	if n.heardState(now, from, &theirs); !n.takeQuestion(now, q) {
		if theirs.mass == n.order.mass || n.includes(&theirs) {
			n.postponeGaps(now) // the answer will do for both
		}
		return
	}
	if missed, ok := n.missedBy(theirs); ok {
		items := make([]store.Index, len(missed))
		for at, c := range missed {
			items[at] = c.index
		}
		n.answer(now, q, items, bottom)
		for _, c := range missed {
			if waiting := n.flood.waiting[c.index]; waiting != nil && c.from == 0 {
				waiting.describe = true
			}
		}
		return
	}
	if n.farFrom(q) {
		n.answer(now, q, nil, aboveAll)
		return
	}
	n.queueSketches(d, parts)
}

func (n *News) hearWant(now time.Duration, from item.DeviceID, r *wire.Reader) {
	q := readQuestion(from, r)
	if !r.OK() || !n.takeQuestion(now, q) {
		return
	}
	var wanted, hashes []uint32
	for r.Len() >= 4 {
		hash := uint32(r.Fixed(4))
		wanted, hashes = append(wanted, hash), append(hashes, hash&^1)
	}
	for _, s := range n.order.withHashes(hashes) {
		n.flood.addAsked(s.index, now, from, len(hashes) > backlogNotices, slices.Contains(wanted, s.hash|1))
	}
}

// offer sends a neighbour the versions that its sketch lacks.
func (n *News) offer(now time.Duration, to item.DeviceID, items []store.Index) {
	for _, i := range items {
		n.flood.addAsked(i, now, to, false, false)
	}
}

// answer queues notices for an asker. Low is where its next filter should begin, or aboveAll if it should begin with those.
func (n *News) answer(now time.Duration, q question, items []store.Index, low bound) {
	// Items are numbered in the order in which they were learned, so an asker with fewer probably lacks the last names.
	unnamed := store.Index(n.Store.Len() - 2*(n.order.items()-q.items))
	if q.copied {
		unnamed = 0
	}
	names := map[store.Index]string{}
	for _, i := range items {
		if i >= unnamed {
			names[i] = n.Store.Name(i)
		}
	}
	// Like names and near versions take fewer bytes side by side.
	slices.SortStableFunc(items, func(a, b store.Index) int { return cmp.Or(strings.Compare(names[a], names[b])) })
	a := answer{to: q.from, backlog: len(items) > backlogNotices}
	for _, i := range items {
		n.flood.addAsked(i, now, q.from, a.backlog, i >= unnamed)
	}
	if !q.starting && (len(items) >= fruitfulAnswer || n.order.items() > q.items+sketchItems) {
		n.feedingAt = now
	}
	a.message.Fixed(uint64(q.from), 4)
	n.order.write(&a.message, min(max(n.digestBytes(now), askDigestBytes)+len(items)/8, maxDigestBytes))
	a.message.Uint(uint64(len(items)))
	low.write(&a.message)
	a.message.Byte(byte(b2i(n.farFrom(q))))
	if n.answers = slices.DeleteFunc(n.answers, func(old answer) bool { return old.to == q.from }); len(n.answers) < maxAnswers {
		n.answers = append(n.answers, a)
	}
}

// endAnswers tells the askers whose notices have all left.
func (n *News) endAnswers() {
	n.answers = slices.DeleteFunc(n.answers, func(a answer) bool {
		if n.flood.owes(a.to, a.backlog) {
			return false
		}
		n.Out.Add(wire.Answered, a.message)
		return true
	})
}
