package core

import (
	"slices"
	"time"

	"example.com/cairn/internal/model/item"
	"example.com/cairn/internal/storage/store"
)

// A transfer's pace is that of about its last paceOver. One that has not moved for stalledAfter has none.
const paceOver = 10 * time.Second

// Transfer is a large version on its way to or from this device.
type Transfer struct {
	Owner, Name string
	Sending     bool // it is a write, and not yet saved
	Bytes, Done int
	Left        time.Duration // at its pace so far, or 0 if it has none
}

type meterKey struct {
	item    store.Index
	sending bool
}

// meter has what a transfer lacked when that last changed, oldest first.
type meter []reading

type reading struct {
	at      time.Duration
	lacking int
}

func (m meter) moving(now time.Duration) bool {
	return len(m) > 1 && now < m[len(m)-1].at+stalledAfter
}

func (m meter) with(now time.Duration, lacking int) meter {
	if last := len(m) - 1; last >= 0 && lacking == m[last].lacking && (last > 0 || now < m[last].at+stalledAfter) && now < m[last].at+paceOver {
		return m
	} else if last >= 0 && lacking >= m[last].lacking { // it has begun again, or stood still
		m = nil
	}
	for len(m) > 1 && m[1].at < now-paceOver {
		m = m[1:]
	}
	return append(m, reading{now, lacking})
}

func (m meter) left(now time.Duration) time.Duration {
	if !m.moving(now) {
		return 0
	}
	first, last := m[0], m[len(m)-1]
	return time.Duration(float64(now-first.at) * float64(last.lacking) / float64(first.lacking-last.lacking))
}

// underWay calls note for each transfer whose progress is known.
func (n *Node) underWay(note func(k meterKey, bytes, lacking int)) {
	for _, u := range n.keeper.Writer.Uploads() {
		i, known := n.store.Find(u.Key)
		lacking, pulled := n.exchange.Lacking(n.now, u.Key)
		if !pulled {
			lacking, pulled = n.uplinks.Lacking(u.Key)
		}
		if known && pulled {
			note(meterKey{i, true}, u.Bytes, min(lacking, u.Bytes))
		}
	}
	var noted []store.Index
	for _, f := range n.fetching.list {
		t := n.chunks.Count(f.parts)
		if t.Lacking > 0 && (f.ahead || n.now < f.wantedUntil) && f.version == n.store.Entry(f.item).Version && !slices.Contains(noted, f.item) {
			note(meterKey{f.item, false}, t.Here+t.Lacking, t.Lacking)
			noted = append(noted, f.item)
		}
	}
}

func (n *Node) meterTransfers() {
	last := n.meters
	n.meters = map[meterKey]meter{}
	n.underWay(func(k meterKey, _, lacking int) { n.meters[k] = last[k].with(n.now, lacking) })
}

// Transfers lists the large versions that are being saved from this device, or fetched to it.
func (n *Node) Transfers(clock Clock) (all []Transfer) {
	now := n.at(clock)
	n.underWay(func(k meterKey, bytes, lacking int) {
		all = append(all, Transfer{n.store.Owner(k.item), n.store.Name(k.item), k.sending, bytes, bytes - lacking, n.meters[k].left(now)})
	})
	return all
}

func (n transferHost) Awaited(key item.Key) bool { return len(n.reads.waiting[key]) > 0 }
