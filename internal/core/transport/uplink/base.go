package uplink

import (
	"cmp"
	"slices"
	"time"

	"example.com/cairn/internal/model/item"
	"example.com/cairn/internal/storage/store"
)

// A base is a device whose budget holds the whole catalog. On links that have nothing better to carry, it fetches
// all that it lacks, the newest first: those versions have the fewest holders, and all at one site.

const (
	// A pass over the catalog begins no sooner than passEvery after the last, and twice as late after each that brought nothing.
	passEvery = 10 * time.Second
	// For youngFor, a version is worth youngReads to the radio at the far site. Later it gets only idle air.
	youngFor             = time.Hour
	youngReads, oldReads = 2, 0.1
	// maxLacking bounds the list of a base whose links are too slow for the new versions. The next pass finds the rest.
	maxLacking = store.MaxItems
)

type base struct {
	is       bool
	lacking  []store.Index // still to ask for in this pass, the next last
	passedAt time.Duration
	sortedAt time.Duration
	pause    time.Duration
	lacked   int   // when it began
	spare    int64 // at least so much of the budget is left by the catalog
}

func (b *base) learned(i store.Index, bytes int64) {
	if b.spare -= bytes; b.is && len(b.lacking) < maxLacking {
		b.lacking = append(b.lacking, i)
	}
}

// IsBase reports whether the budget was last found to hold the whole catalog.
func (u *Uplinks) IsBase() bool { return u.asking.base.is }

// reviewBase runs in an outage too. A base evicts no chunks, so one that is outgrown would have no room for its own reads.
func (u *Uplinks) reviewBase() {
	if b := &u.asking.base; b.is && b.spare < 0 {
		u.decideBase(func(store.Index) {})
	}
}

func (u *Uplinks) decideBase(each func(store.Index)) {
	b := &u.asking.base
	b.spare = u.survey(each)
	if b.is = b.spare >= 0; !b.is {
		b.lacking = nil
	}
}

func (u *Uplinks) lacks(i store.Index) bool {
	held, _ := u.Store.Held(i)
	e := u.Store.Entry(i)
	return held.Version < e.Version && !e.Deleted
}

func (u *Uplinks) hasRoomFor(i store.Index) bool {
	return u.bytesOf(i) <= min(u.BudgetBytes-u.Store.UsedBytes(), u.Store.RoomSoon())
}

func (u *Uplinks) fillBase() {
	b := &u.asking.base
	if len(b.lacking) == 0 && u.now >= b.passedAt+b.pause && u.Provident {
		u.beginPass()
	}
	for ; len(b.lacking) > 0; b.lacking = b.lacking[:len(b.lacking)-1] {
		w := Want{Index: b.lacking[len(b.lacking)-1], Class: AtRisk, Reads: oldReads}
		if u.now < u.Store.Entry(w.Index).SavedAt+youngFor {
			w.Reads = youngReads
		}
		if u.lacks(w.Index) && u.hasRoomFor(w.Index) && !u.place(w) {
			u.putOwnersFirst()
			return
		}
	}
}

// putOwnersFirst reorders a pass that is held up, so that it goes on with the items of the devices at the far ends.
// An item whose holders are all away keeps a place on every link for askLife, and there may be thousands.
func (u *Uplinks) putOwnersFirst() {
	b := &u.asking.base
	if u.now < b.sortedAt+passEvery {
		return
	}
	var owned []store.Index
	away := b.lacking[:0]
	for _, i := range b.lacking {
		if u.Reaches(u.Store.Entry(i).OwnerID) {
			owned = append(owned, i)
		} else {
			away = append(away, i)
		}
	}
	b.lacking, b.sortedAt = append(away, owned...), u.now
}

func (u *Uplinks) beginPass() {
	b := &u.asking.base
	u.decideBase(func(i store.Index) {
		if u.lacks(i) {
			b.lacking = append(b.lacking, i)
		}
	})
	slices.SortStableFunc(b.lacking, func(p, q store.Index) int { return cmp.Compare(u.Store.Entry(p).SavedAt, u.Store.Entry(q).SavedAt) })
	if b.pause = min(max(2*b.pause, passEvery), longestRest); len(b.lacking) != b.lacked || len(u.partials) > 0 || !b.is {
		b.pause = passEvery
	}
	b.passedAt, b.lacked = u.now, len(b.lacking)
}

// survey returns what the whole catalog leaves of the budget. It yields each item, until that is negative.
func (u *Uplinks) survey(each func(store.Index)) (spare int64) {
	spare = u.BudgetBytes
	for i := range store.Index(u.Store.Len()) {
		if e := u.Store.Entry(i); e.Version == 0 || e.Deleted || u.Store.IsChunk(i) || u.Store.IsRetired(i) && !item.IsBase(u.Identity.Device) {
			continue
		}
		if spare -= u.roomFor(i); spare < 0 {
			break
		}
		each(i)
	}
	return spare
}

// roomFor is how much of the budget an item takes, with its chunks.
func (u *Uplinks) roomFor(i store.Index) int64 {
	e := u.Store.Entry(i)
	if e.OwnerID == u.Identity.DeviceID {
		return 0
	}
	return u.bytesOf(i) + int64(e.ChunkBytes())
}
