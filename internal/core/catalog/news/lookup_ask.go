package news

import (
	"slices"
	"time"

	"example.com/cairn/internal/model/item"
	"example.com/cairn/internal/model/wire"
	"example.com/cairn/internal/model/wire/field"
)

// askAbout asks a checker, and the others whose word is lacking.
func (n *News) askAbout(now time.Duration, open []*lookup) {
	// The token is rounded down, so a question that is passed on may have to wait for the next.
	askedAt := now - (now-n.start.at)%tokenStep
	open = slices.DeleteFunc(open, func(l *lookup) bool { return len(l.passedOn) > 0 && l.passedOn[0].heardAt > askedAt })
	if len(open) == 0 {
		return
	}
	checker := n.chooseChecker(now, slices.ContainsFunc(open, func(l *lookup) bool { return l.tries > 1 }))
	if checker == 0 {
		return
	}
	for _, l := range open {
		l.due, l.tries = now+4*n.hop()*time.Duration(1+min(l.tries/patientAfter, 3)), l.tries+1
		if l.tries > 2 { // a hidden sender may be in the way
			l.due = min(l.due, n.Air.NextHush(now))
		}
	}
	fields := n.wayField(now)
	if now-deafAfter >= n.start.joinedAt {
		fields = fields.With(tagHasWaited, "")
	}
	if n.start.streamed && (now < n.lookups.uncoveredAt+lookupLife || len(n.start.covers) == 0 || len(n.beyondAsking) > 0) {
		fields = fields.With(tagWantsCover, "")
	}
	if !n.inCrowd() {
		n.sendLookup(now, n.writeLookups(now, open, n.withUnanswered(open, checker)), fields)
		return
	}
	if first := slices.DeleteFunc(slices.Clone(open), func(l *lookup) bool { return !n.needsChecker(now, l) }); len(first) > 0 {
		n.sendLookup(now, n.writeLookups(now, first, []item.DeviceID{checker}), fields.With(tagOnlyAsked, ""))
	}
	if rest := slices.DeleteFunc(open, func(l *lookup) bool { return l.foundAt == wire.Never || !n.needsOthers(l) }); len(rest) > 0 {
		named := n.withUnanswered(rest)
		n.sendLookup(now, n.writeLookups(now, rest, named), n.wordsField(now, named)) // with no way, it names no checker
	}
}

// withUnanswered adds as many of those whose word is lacking as a question can name.
func (n *News) withUnanswered(open []*lookup, asked ...item.DeviceID) []item.DeviceID {
	for _, l := range open {
		for _, id := range n.unanswered(l) {
			if len(asked) < maxEchoes && !slices.Contains(asked, id) {
				asked = append(asked, id)
			}
		}
	}
	return asked
}

func (n *News) writeLookups(now time.Duration, open []*lookup, asked []item.DeviceID) *wire.Writer {
	w := n.beginLookup(n.tokenAt(now), asked...)
	for _, l := range open {
		n.writeLookup(w, l.key)
	}
	return w
}

func (n *News) writeLookup(w *wire.Writer, key item.Key) {
	_, mine := n.find(key)
	w.Fixed(uint64(key), 8)
	w.Uint(uint64(mine))
	w.Uint(n.followUpsSum(key))
}

func (n *News) tokenAt(now time.Duration) uint32 {
	return n.start.token + uint32((now-n.start.at)/tokenStep)
}

func (n *News) beginLookup(token uint32, asked ...item.DeviceID) *wire.Writer {
	w := n.writer()
	w.Fixed(uint64(token), 4)
	w.Uint(uint64(len(asked)))
	for _, id := range asked {
		w.Fixed(uint64(id), 4)
	}
	return w
}

func (n *News) sendLookup(now time.Duration, w *wire.Writer, fields field.List) {
	n.lookups.sentAt = now
	n.Out.AddWith(wire.Lookup, *w, fields)
}
