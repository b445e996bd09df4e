package bases

import (
	"slices"
	"time"

	"example.com/cairn/internal/core/replica/holding"
	"example.com/cairn/internal/model/item"
	"example.com/cairn/internal/model/sparse"
	"example.com/cairn/internal/model/wire"
	"example.com/cairn/internal/storage/store"
)

// In a handover a base counts as any holder does: only by what it says while that runs. A pin for which it does not answer is woken.

const (
	// A handover that has not been renewed for handoverLapse has ended.
	handoverLapse = 10 * time.Second
	// A mate that has shown everything is asked again after shownFor.
	shownFor = 5 * time.Second
	// wakeAtOnce bounds what one call adds to the pins that are looked after one by one.
	wakeAtOnce = 5000
)

type leaving struct {
	calledAt time.Duration
	shown    sparse.Set    // of an owner's pins
	shownAt  time.Duration // when a base last found that its mates had shown all, or wire.Never while they are asked
}

func (b *Bases) isLeaving() bool { return b.now < b.leaving.calledAt+handoverLapse }

// HandOver makes cargo of the pins at rest that no other base is known to have. It returns those that must wait for a later call.
func (b *Bases) HandOver(now time.Duration, to []item.DeviceID) (left holding.Amount) {
	b.now = now
	renew := b.leaveToBases
	if b.isBase {
		renew = b.leaveToMates
	}
	pins, asks := renew(to)
	b.leaving.calledAt = now
	for at, pin := range pins {
		if at < wakeAtOnce && !asks {
			b.wake(pin.Index)
		} else {
			left = b.add(left, pin)
		}
	}
	return left
}

// leaveToBases returns the pins that an owner has yet to be shown, and whether two bases can be asked.
func (b *Bases) leaveToBases([]item.DeviceID) (pins []store.Body, asks bool) {
	if !b.isLeaving() {
		b.leaving.shown = nil
		b.LookAgain()
	}
	return slices.Collect(b.unshown), b.inReach() && b.way.flags == whole|paired
}

func (b *Bases) unshown(yield func(store.Body) bool) {
	for pin := range b.resting {
		if !b.leaving.shown.Has(int(pin.Index)) && !yield(pin) {
			return
		}
	}
}

// leaveToMates is the same for a base.
func (b *Bases) leaveToMates(named []item.DeviceID) (pins []store.Body, asks bool) {
	l, mates := &b.leaving, b.staying(named)
	if !b.isLeaving() || l.shownAt < b.now-shownFor {
		l.shownAt = wire.Never
		for _, m := range mates {
			for pin := range b.resting {
				m.askSoon(b.now, pin.Index)
			}
		}
	}
	if pins = b.unmatched(mates); len(pins) == 0 {
		l.shownAt = min(l.shownAt, b.now)
	}
	return pins, len(mates) > 0
}
