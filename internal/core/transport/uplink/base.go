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
	lacking  []store.Index // still to be put in their passes, the next last
	passes   []*pass
	passedAt time.Duration
	pause    time.Duration
	lacked   int   // when it began
	spare    int64 // at least so much of the budget is left by the catalog
}

// pass is what is still to be asked for of one site's items, the next last. Each site has its own, so that links with no place hold up no others.
type pass struct {
	site     string
	lacking  []store.Index
	sortedAt time.Duration
}

func (p *pass) isOver() bool { return len(p.lacking) == 0 }

func (u *Uplinks) passOf(i store.Index) *pass {
	b, site := &u.asking.base, item.HomeOf(u.Store.Owner(i))
	p := first(b.passes, func(p *pass) bool { return p.site == site })
	if p == nil {
		p = &pass{site: site}
		b.passes = append(b.passes, p)
	}
	return p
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
		b.lacking, b.passes = nil, nil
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
	if u.Provident && u.now >= b.passedAt+b.pause && b.mayBegin() {
		u.beginPasses()
	}
	for _, i := range b.lacking {
		if p := u.passOf(i); len(p.lacking) < maxLacking {
			p.lacking = append(p.lacking, i)
		}
	}
	b.lacking = nil
	for _, linked := range []bool{true, false} { // the items of a site with no link are asked for everywhere
		for _, p := range b.passes {
			if !p.isOver() && u.isLinked(p.site) == linked {
				u.goOn(p)
			}
		}
	}
}

// mayBegin reports whether a pass is over. A device that is no base would drop the others, in which it fetches retired versions.
func (b *base) mayBegin() bool {
	if b.is && slices.ContainsFunc(b.passes, (*pass).isOver) {
		return true
	}
	return len(b.lacking) == 0 && !slices.ContainsFunc(b.passes, func(p *pass) bool { return !p.isOver() })
}

func (u *Uplinks) goOn(p *pass) {
	for ; !p.isOver(); p.lacking = p.lacking[:len(p.lacking)-1] {
		w := Want{Index: p.lacking[len(p.lacking)-1], Class: AtRisk, Reads: oldReads}
		if u.now < u.Store.Entry(w.Index).SavedAt+youngFor {
			w.Reads = youngReads
		}
		if u.lacks(w.Index) && u.hasRoomFor(w.Index) && !u.place(w) {
			u.putOwnersFirst(p)
			return
		}
	}
}

// putOwnersFirst reorders a pass that is held up, so that it goes on with the items of the devices at the far ends.
// An item whose holders are all away keeps a place on every link for askLife, and there may be thousands.
func (u *Uplinks) putOwnersFirst(p *pass) {
	if u.now < p.sortedAt+passEvery {
		return
	}
	var owned []store.Index
	away := p.lacking[:0]
	for _, i := range p.lacking {
		if u.Reaches(u.Store.Entry(i).OwnerID) {
			owned = append(owned, i)
		} else {
			away = append(away, i)
		}
	}
	p.lacking, p.sortedAt = append(away, owned...), u.now
}

// beginPasses begins those that are over.
func (u *Uplinks) beginPasses() {
	b, lacked := &u.asking.base, 0
	var found []store.Index
	u.decideBase(func(i store.Index) {
		if !u.lacks(i) {
			return
		} else if lacked++; u.passOf(i).isOver() {
			found = append(found, i)
		}
	})
	if b.is {
		slices.SortStableFunc(found, func(p, q store.Index) int { return cmp.Compare(u.Store.Entry(p).SavedAt, u.Store.Entry(q).SavedAt) })
		b.lacking = append(found, b.lacking...)
	}
	if b.pause = min(max(2*b.pause, passEvery), longestRest); lacked != b.lacked || len(u.partials) > 0 || !b.is {
		b.pause = passEvery
	}
	b.passedAt, b.lacked = u.now, lacked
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
