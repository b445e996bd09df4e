package exchange

import (
	"slices"
	"time"
)

// regainsAtOnce keeps the air full, and leaves out a device to which repairs are bringing them anyway.
const regainsAtOnce = 2

// regain pulls this device's own items from the neighbours that hold them, so that they go after repairs but before all copies.
// Each pull lasts while pieces come, and is then made anew to the best holder of the moment.
func (x *Exchange) regain(now time.Duration) {
	x.pulls = slices.DeleteFunc(x.pulls, func(p *pull) bool {
		if !p.regain {
			return false
		}
		i, _ := x.Store.Find(p.Key)
		progress, _ := x.Transfers.Progress(p.Ref)
		return x.upToDate(i) || x.ref(i) != p.Ref || now > max(p.since, progress.At)+errandLife
	})
	others := 0 // of other owners' items, which may wait long for the air
	for _, p := range x.pulls {
		if i, known := x.Store.Find(p.Key); known && x.Store.Entry(i).OwnerID != x.Self {
			others++
		}
	}
	for _, e := range x.table.entries {
		if len(x.pulls)-others >= regainsAtOnce {
			return
		} else if !x.lost(e) {
			continue
		}
		ref, holder := x.ref(e.index), x.source(now, e.index).best
		pulled := slices.ContainsFunc(x.pulls, func(p *pull) bool { return p.Key == ref.Key })
		if !pulled && holder != nil && holder.quality >= usableLink && x.Host.Worth(e.index).Own > 0 {
			x.pulls = append(x.pulls, &pull{Ref: ref, from: holder.id, regain: true, due: now, since: now, began: now})
		}
	}
}

// lost reports whether an item is this device's own, and is to be got back.
func (x *Exchange) lost(e *entry) bool {
	return e.pursued && x.Store.Entry(e.index).OwnerID == x.Self && !x.upToDate(e.index)
}

// justLost reports whether such an item is still taken to be on a neighbour, as its backup nearly always is.
// Inventories need seconds to show that, and meanwhile every neighbour would pass so strong a want on.
func (x *Exchange) justLost(now time.Duration, e *entry) bool {
	return x.lost(e) && now < e.pursuedAt+spreadFor/2 && (e.inVain == 0 || !x.Air.Spare(now))
}
