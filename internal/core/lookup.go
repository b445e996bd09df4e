package core

import (
	"slices"

	"example.com/cairn/internal/model/item"
	"example.com/cairn/internal/storage/store"
)

// lookedUp is the news.Items of a node.
type lookedUp struct{ *Node }

func (n lookedUp) Displaced(i store.Index) bool { return n.keeper.Displaced(n.store.Entry(i).Key) != 0 }

func (n lookedUp) DisplacedSum() uint32 { return n.keeper.NoticesSum() }

func (n lookedUp) HearDisplacedSum(from item.DeviceID, sum uint32, vouches bool) {
	n.keeper.HearNoticesSum(n.now, from, sum, vouches)
}

func (n lookedUp) ForgoDisplaced(of func(item.DeviceID) bool) { n.keeper.ForgoNotices(of) }

func (n lookedUp) AwaitsDisplaced() bool { return n.keeper.AwaitsNotices(n.now) }

func (n lookedUp) FollowUps(i store.Index) []store.Index {
	return slices.DeleteFunc(slices.Clone(n.followUpsTo(n.store.Name(i))), func(followUp store.Index) bool { return !n.store.IsNews(followUp) })
}

func (n lookedUp) Holds(i store.Index) bool { return n.inventory.Holds(i) && !n.withholds(i) }

// Checked has doubt judged anew, without waiting for the next tick.
func (n lookedUp) Checked(i store.Index) {
	if n.doubted != nil && n.doubted.are.has(i) {
		n.doubted.forget(i)
		n.holdings.touch(i)
	}
	n.stir(n.store.Entry(i).Key)
}

func (n custodyHost) LevelIn(key item.Key) bool {
	return n.news.LevelToWrite(n.now, key) && !n.startedWithoutOrder() && n.knowsOwnAbroad(key)
}

func (n lookedUp) HeldBy(id item.DeviceID, i store.Index) { n.inventory.NoteHolder(id, i) }
