package fetch

import (
	"slices"
	"time"

	"example.com/cairn/internal/item"
	"example.com/cairn/internal/transfer"
	"example.com/cairn/internal/wire"
)

// A user may keep hundreds of items. Pulled all at once, their holders would jam the air, and a
// lost pull could not be told from one that waits its turn. So a few go at a time, and are seen through.

const (
	// keptWindow is how much air the kept items that are under way may need.
	keptWindow = 3 * time.Second
	// keptPerHop of them may go through one neighbour, which takes only so many requests.
	keptPerHop = 32
	// The others look for a turn this often, all at once, so that their pulls share a frame.
	turnEvery = 250 * time.Millisecond
	// Pulls in their turn are repeated after keptPull, and a way that has brought nothing after keptPulls of them is given up.
	keptPull, keptPulls = time.Second, 5
	// While kept items arrive, the price is mostly that of the smallest of them. The others are asked for this far below it.
	keptLeeway = 4 * transfer.Octave
	// The first keptSeeks seeks follow each other after keptSeek.
	keptSeek, keptSeeks = 3 * time.Second, 3
)

// keeping is the window of kept items that are being pulled.
type keeping struct {
	turns     []turn
	fullUntil time.Duration // an item with a way has lately had to wait, so none need be sought
	flowUntil time.Duration // one has lately arrived
}

type turn struct {
	*want
	air time.Duration
}

// keeps reports whether a want is only for the user's keeping.
func (f *Fetcher) keeps(w *want) bool {
	return !w.relayed && w.waiting == 0 && f.Valuer.Kept(w.index) && f.Store.Entry(w.index).OwnerID != f.Self
}

// leeway is how much further below the price than others a want may be.
func (f *Fetcher) leeway(now time.Duration, w *want) int {
	if now < f.keeping.flowUntil && f.keeps(w) {
		return keptLeeway
	}
	return 0
}

// admit reports whether a want that needs so much air, through via, has its turn, or can have one now.
func (k *keeping) admit(now time.Duration, w *want, via item.DeviceID, air time.Duration) bool {
	k.turns = slices.DeleteFunc(k.turns, func(t turn) bool {
		return t.due == wire.Never || t.pulled == 0 || t.want != w && now > t.pulledAt+2*keptPull+t.air
	})
	room, sameHop := keptWindow, 0
	for _, t := range k.turns {
		if t.want == w {
			return true
		}
		if room -= t.air; t.pulled == via {
			sameHop++
		}
	}
	if sameHop >= keptPerHop {
		return false
	}
	if room <= 0 && len(k.turns) >= pullsAhead {
		k.fullUntil = now + keptPull
		return false
	}
	k.turns = append(k.turns, turn{w, air})
	return true
}
