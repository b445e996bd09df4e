package news

import (
	"cmp"
	"slices"
	"time"

	"example.com/cairn/internal/item"
	"example.com/cairn/internal/store"
	"example.com/cairn/internal/wire"
)

const (
	// reciteEvery fits two more tries between the alarm and the end of the promised minute.
	reciteEvery = 15 * time.Second
	// A device that hears nobody begins again this soon, since it cannot learn what was lost. It takes one part in recitalPart of the channel at most.
	reciteAloneEvery = 4 * time.Second
	recitalPart      = 20
)

// recital is the telling of versions that nobody has asked for.
type recital struct {
	nextAt time.Duration
	left   []store.Index // to tell while alone, the newest last
}

// recite is called once a second.
func (n *News) recite(now time.Duration) {
	if len(n.Links.Neighbours()) == 0 && now > n.start.at+deafAfter {
		n.reciteAlone(now)
		return
	}
	// A device that cannot get level announces its own items and backups again. Doubt does not withdraw those, so a
	// neighbour that knows a newer version must get the chance to say so. Some may also be news to neighbours that seem ahead.
	if n.recital.left = nil; n.verdict.behindFor < lateAfter || now < n.recital.nextAt {
		return
	}
	n.recital.nextAt = now + reciteEvery
	for b := range n.Store.Bodies() {
		if (b.Role == store.Pinned || n.order.copied) && b.Version == n.order.version(b.Index) {
			n.volunteer(now, b.Index, now)
		}
	}
}

// reciteAlone tells the versions that are held here. The device may be deaf, among others who serve older ones and cannot ask.
func (n *News) reciteAlone(now time.Duration) {
	r := &n.recital
	if len(r.left) == 0 && now >= r.nextAt {
		r.nextAt = now + reciteAloneEvery
		for b := range n.Store.Bodies() {
			if b.Version == n.order.version(b.Index) {
				r.left = append(r.left, b.Index)
			}
		}
		slices.SortFunc(r.left, func(a, b store.Index) int { return cmp.Compare(n.Store.Entry(a).SavedAt, n.Store.Entry(b).SavedAt) })
	}
	rest := max(len(r.left)-max(n.BitsPerSecond/(8*usualNoticeBytes*recitalPart), 1), 0)
	for _, i := range slices.Backward(r.left[rest:]) {
		n.flood.add(i, now, true).forced = true
	}
	r.left = r.left[:rest]
}

// HearUnproven takes the notices of a neighbour that does not hear this device, and so cannot show that it is no recording.
// Even a recording tells of versions that were saved, but its ages are only lower bounds.
func (n *News) HearUnproven(now time.Duration, from item.DeviceID, session uint32, r *wire.Reader) {
	h := n.hearingOf(now, from, r)
	for last := (notice{}); r.More(); {
		v := readNotice(r, &last, now)
		if i, mine := n.find(v.key); r.OK() && v.Version > mine && n.canList(&v, i, mine) {
			v.guess += store.BlindGuess(session)
			n.hearNewer(now, &h, i, v)
		}
	}
}
