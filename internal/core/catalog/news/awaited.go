package news

import (
	"slices"
	"time"

	"example.com/cairn/internal/model/item"
)

// Any neighbour that has echoed the greeting may have news that the checker lacks, and so must answer each lookup.
// But where more than fewStarts start together, each would answer every read of all the others, and some answer would always be lost.
// There one level device answers for those that it keeps level with. The rest are told the version, and object if theirs is higher.
const fewStarts = 6

// awaited says whose word a lookup needs.
type awaited struct {
	crowd  bool
	groups [][]item.DeviceID // one of each must answer
	at     time.Duration     // when that was worked out
}

func (n *News) awaitedNow(now time.Duration) *awaited {
	a := &n.lookups.awaited
	if a.crowd && now < a.at+time.Second {
		return a
	}
	echoers := slices.DeleteFunc(slices.Clone(n.start.answered), func(id item.DeviceID) bool { return n.gaps.byPeer[id] == nil })
	var level []item.DeviceID
	starts := 0
	for _, l := range n.Links.Neighbours() {
		if known := n.start.neighbours[l.ID]; known != nil && known.level {
			level = append(level, l.ID)
		} else if known != nil {
			starts++
		}
	}
	*a = awaited{crowd: starts > fewStarts, at: now}
	for _, id := range echoers {
		if !a.crowd {
			a.groups = append(a.groups, []item.DeviceID{id})
		} else if slices.Contains(level, id) {
			var group []item.DeviceID
			group, level = n.linkedTo(id, level)
			a.groups = append(a.groups, group)
		}
	}
	return a
}

// linkedTo parts some neighbours into those that links among them join to one, and the rest.
func (n *News) linkedTo(first item.DeviceID, among []item.DeviceID) (joined, rest []item.DeviceID) {
	joined, rest = []item.DeviceID{first}, slices.DeleteFunc(among, func(id item.DeviceID) bool { return id == first })
	for next := 0; next < len(joined); next++ {
		rest = slices.DeleteFunc(rest, func(id item.DeviceID) bool {
			linked := n.Links.Linked(joined[next], id)
			if linked {
				joined = append(joined, id)
			}
			return linked
		})
	}
	return joined, rest
}

// answersFor reports whether a neighbour's answer does for a group. In a crowd, so does that of a checker which waits for that group itself.
func (n *News) answersFor(id item.DeviceID, group []item.DeviceID) bool {
	return slices.Contains(group, id) ||
		n.lookups.awaited.crowd && slices.ContainsFunc(group, func(member item.DeviceID) bool { return n.Links.Linked(id, member) })
}

// unanswered returns the groups whose word on an item is lacking.
func (n *News) unanswered(now time.Duration, l *lookup) (groups [][]item.DeviceID) {
	for _, group := range n.awaitedNow(now).groups {
		if !slices.ContainsFunc(l.answered, func(id item.DeviceID) bool { return n.answersFor(id, group) }) {
			groups = append(groups, group)
		}
	}
	return groups
}

// awaitsAnswers reports whether some such word is still waited for, as long as the whole levelling would wait for that neighbour.
func (n *News) awaitsAnswers(now, since time.Duration, l *lookup) bool {
	return slices.ContainsFunc(slices.Concat(n.unanswered(now, l)...), func(id item.DeviceID) bool {
		g := n.gaps.byPeer[id]
		return g != nil && now < since+n.awaitedFor(now, g)
	})
}
