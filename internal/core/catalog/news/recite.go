package news

import (
	"cmp"
	"slices"
	"time"

	"example.com/cairn/internal/model/item"
	"example.com/cairn/internal/model/wire"
	"example.com/cairn/internal/storage/store"
)

const (
	// reciteEvery fits two tries between falling behind and the end of the promised minute.
	reciteEvery = 15 * time.Second
	// recitedWithState is how many of the versions that a lagging device has saved ride with each state.
	recitedWithState = 4
	// A device that hears nobody begins again this soon, since it cannot learn what was lost. It takes one part in recitalPart of the channel at most.
	reciteAloneEvery = 4 * time.Second
	recitalPart      = 20
)

// recital is the telling of versions that nobody has asked for.
type recital struct {
	nextAt time.Duration
	left   []store.Index // to tell, the newest last
	saved  []savedHere   // the least told first
}

// savedHere is a version that this device was the first to tell of.
type savedHere struct {
	index store.Index
	at    time.Duration
}

// lagging reports whether the device is so far behind that its neighbours may not see what it alone has.
func (n *News) lagging() bool { return n.late() || n.order.copied }

// recite is called once a second.
func (n *News) recite(now time.Duration) {
	r := &n.recital
	if len(n.Links.Neighbours()) == 0 && now > n.start.at+deafAfter && !n.NoRadio {
		n.reciteAlone(now)
	} else if !n.lagging() {
		r.left, r.saved = nil, slices.DeleteFunc(r.saved, func(s savedHere) bool { return now > s.at+maxClaim })
	}
}

func (r *recital) noteSaved(now time.Duration, i store.Index) {
	r.saved = slices.DeleteFunc(r.saved, func(s savedHere) bool { return s.index == i })
	r.saved = slices.Insert(r.saved[:min(len(r.saved), backlogNotices-1)], 0, savedHere{i, now})
}

// reciteWithState has a lagging device tell in turn the versions that it holds, since in a jam it may hear no question. What was
// saved here may be known nowhere else, so that goes whatever the jam. A neighbour that knows a newer version says so.
func (n *News) reciteWithState(now time.Duration) {
	r := &n.recital
	if !n.lagging() {
		return
	}
	told := min(len(r.saved), recitedWithState)
	for _, s := range r.saved[:told] {
		n.flood.announce(s.index, now)
	}
	r.saved = slices.Concat(r.saved[told:], r.saved[:told])
	if n.verdict.behindFor < lateAfter {
		return
	}
	n.refillRecital(now, reciteEvery, func(b store.Body) bool { return b.Role == store.Pinned || n.order.wasEmpty })
	for ; len(r.left) > 0 && n.Air.MaySayAt(now, wire.OfReminders) == now && told < backlogNotices; told++ {
		n.volunteer(now, r.left[len(r.left)-1], now)
		r.left = r.left[:len(r.left)-1]
	}
}

// refillRecital begins again once all has been told, but not within a pause of its last beginning.
func (n *News) refillRecital(now, pause time.Duration, wanted func(store.Body) bool) {
	r := &n.recital
	if len(r.left) > 0 || now < r.nextAt {
		return
	}
	r.nextAt = now + pause
	for b := range n.Store.Bodies() {
		if b.Version == n.order.version(b.Index) && wanted(b) {
			r.left = append(r.left, b.Index)
		}
	}
	slices.SortFunc(r.left, func(a, b store.Index) int { return cmp.Compare(n.Store.Entry(a).SavedAt, n.Store.Entry(b).SavedAt) })
}

// reciteAlone tells the versions that are held here. The device may be deaf, among others who serve older ones and cannot ask.
func (n *News) reciteAlone(now time.Duration) {
	r := &n.recital
	n.refillRecital(now, reciteAloneEvery, func(store.Body) bool { return true })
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
