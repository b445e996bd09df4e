package news

import (
	"slices"
	"time"

	"example.com/cairn/internal/model/item"
)

// Any neighbour that has echoed the greeting may have news that the checker lacks, and so must answer each lookup. Its silence says nothing.
// Beside more than fewStarts other starts, they are asked only once the checker's version has come, or each would send its own.
const fewStarts = 6

func (n *News) inCrowd() bool {
	starts := 0
	for _, l := range n.Links.Neighbours() {
		known := n.start.neighbours[l.ID]
		starts += b2i(known != nil && !known.level)
	}
	return starts > fewStarts
}

// unanswered returns the neighbours whose word on an item is lacking, or whose version has yet to come.
func (n *News) unanswered(l *lookup) []item.DeviceID {
	_, mine := n.find(l.key)
	return slices.DeleteFunc(slices.Clone(n.start.answered), func(id item.DeviceID) bool {
		theirs, answered := l.answers[id]
		return answered && theirs <= mine || n.gaps.byPeer[id] == nil
	})
}

// awaitsAnswers reports whether some such word is still waited for, as long as the whole levelling would wait for that neighbour.
func (n *News) awaitsAnswers(now time.Duration, l *lookup) bool {
	return slices.ContainsFunc(n.unanswered(l), func(id item.DeviceID) bool {
		return now < l.foundAt+n.awaitedFor(now, n.gaps.byPeer[id])
	})
}
