package uplink

import (
	"cmp"
	"slices"
	"time"

	"example.com/cairn/internal/item"
	"example.com/cairn/internal/store"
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
	pause    time.Duration
	lacked   int // when it began
}

func (b *base) learned(i store.Index) {
	if b.is && len(b.lacking) < maxLacking {
		b.lacking = append(b.lacking, i)
	}
}

// IsBase reports whether the budget was last found to hold the whole catalog.
func (u *Uplinks) IsBase() bool { return u.asking.base.is }

func (u *Uplinks) lacks(i store.Index) bool {
	held, _ := u.Store.Held(i)
	e := u.Store.Entry(i)
	return held.Version < e.Version && !e.Deleted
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
		if u.lacks(w.Index) && u.bytesOf(w.Index) <= min(u.BudgetBytes-u.Store.UsedBytes(), u.Store.Room()) && !u.place(w) {
			return
		}
	}
}

func (u *Uplinks) beginPass() {
	b := &u.asking.base
	if b.is = u.survey(func(i store.Index) { b.lacking = append(b.lacking, i) }); !b.is {
		b.lacking = nil
	}
	slices.SortStableFunc(b.lacking, func(p, q store.Index) int { return cmp.Compare(u.Store.Entry(p).SavedAt, u.Store.Entry(q).SavedAt) })
	if b.pause = min(max(2*b.pause, passEvery), longestRest); len(b.lacking) != b.lacked || len(u.partials) > 0 || !b.is {
		b.pause = passEvery
	}
	b.passedAt, b.lacked = u.now, len(b.lacking)
}

// survey reports whether the budget holds the whole catalog. It yields what is lacking, until it finds that it does not.
func (u *Uplinks) survey(lacking func(store.Index)) bool {
	var bytes int64
	for i := range store.Index(u.Store.Len()) {
		if e := u.Store.Entry(i); e.Version == 0 || e.Deleted || u.Store.IsChunk(i) {
			continue
		} else if e.OwnerID != u.Identity.DeviceID {
			if bytes += u.bytesOf(i); e.Size > item.MaxBodyBytes {
				bytes += int64(e.Size)
			}
		}
		if bytes > u.BudgetBytes {
			return false
		} else if u.lacks(i) {
			lacking(i)
		}
	}
	return true
}
