package news

import (
	"slices"
	"time"

	"example.com/cairn/internal/model/item"
	"example.com/cairn/internal/model/wire"
)

// encores are the questions to answer once more in the next hush, since beside hidden senders their askers can hear at no other time.
type encores struct {
	due  time.Duration
	list []encore
}

type encore struct {
	from    item.DeviceID
	kind    wire.Kind
	message []byte
}

// drowning reports whether the comparison's questions or their answers may be getting lost to interference.
func (n *News) drowning() bool {
	c := &n.compare
	g, l := n.gaps.byPeer[c.peer], n.Links.Link(c.peer)
	return g != nil && g.counts && (c.missed || g.rest > 0) && l != nil && !(l.Good() && l.Regard().Well) && !n.Links.Crowded()
}

func isQuestion(kind wire.Kind) bool {
	return kind == wire.Ask || kind == wire.Want || kind == wire.Filter
}

// noteEncore keeps a neighbour's latest question, if it is drowning.
func (n *News) noteEncore(now time.Duration, from item.DeviceID, kind wire.Kind, r wire.Reader) {
	if !isQuestion(kind) {
		return
	}
	e, whole := &n.encores, r
	e.list = slices.DeleteFunc(e.list, func(old encore) bool { return old.from == from })
	if q := readQuestion(from, &r); q.to == n.self && q.drowning && len(e.list) < maxAnswers {
		e.list, e.due = append(e.list, encore{from, kind, slices.Clone(whole.Raw(whole.Len()))}), n.Air.NextHush(now)
	}
}

func (n *News) stepEncores(now time.Duration) time.Duration {
	e := &n.encores
	if len(e.list) > 0 && now < e.due {
		return e.due
	}
	for _, again := range e.list {
		r := wire.NewReader(again.message)
		n.take(now, again.from, again.kind, &r)
	}
	e.list = nil
	return wire.Never
}
