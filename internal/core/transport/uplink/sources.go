package uplink

import (
	"slices"

	"example.com/cairn/internal/model/item"
	"example.com/cairn/internal/storage/store"
)

// Each far end that is asked searches its site by radio. So an item is asked for where it is likely to be, and elsewhere only once that has failed.

// maxLongShots is how many of a class's places on a link may go to the items of another site than its own, while that site has a link.
// A courier may have the only copy in reach. But where most far reads miss, each site would be searched for those of all the others.
const maxLongShots = maxAsks / 8

// sources returns the links on which to ask, or none for all: the others are left alone until one that leads to the owner has failed, or keeps a read waiting.
func (u *Uplinks) sources(w Want, c *claim) []*link {
	if p := u.partialOf(c.Ref); p != nil && u.find(p.from) != nil {
		return []*link{u.find(p.from)}
	}
	failed := func(l *link) bool {
		return l.asks.inVain(u.now, c.Ref) || c.class >= Awaited && l.idlesOn(u.now, c.Ref)
	}
	untried := func(l *link) bool { return l != nil && l.works() && u.requestOf(l.id, c.Key) == nil && !failed(l) }
	if u.Stocks(w.Index) {
		return []*link{u.toBase()}
	}
	if via := u.asking.via; int(w.Index) < len(via) && untried(u.to(via[w.Index])) {
		return []*link{u.to(via[w.Index])}
	}
	if l := u.to(u.Store.Entry(w.Index).OwnerID); l != nil && l.LAN && untried(l) { // all at a camp have heard of each other, so each would seem to lead there
		return []*link{l}
	}
	if likely := u.leadersTo(w.Index); !slices.ContainsFunc(likely, failed) && slices.ContainsFunc(likely, untried) {
		return likely
	}
	return nil
}

// leadersTo returns the links whose far end is an item's owner or has told of it, or else those to its site.
func (u *Uplinks) leadersTo(i store.Index) []*link {
	owner := u.Store.Entry(i).OwnerID
	leaders, listed := u.asking.leaders[owner]
	if listed {
		return leaders
	}
	var ofSite []*link
	home := item.HomeOf(u.Store.Owner(i))
	for _, l := range u.open {
		if l.id == owner || l.told.LeadsTo(owner) {
			leaders = append(leaders, l)
		} else if home != "" && l.home == home {
			ofSite = append(ofSite, l)
		}
	}
	if len(leaders) == 0 {
		leaders = ofSite
	}
	u.asking.leaders[owner] = leaders
	return leaders
}

// noteLeader comes before a link's word of a device is taken.
func (u *Uplinks) noteLeader(l *link, to item.DeviceID) {
	if !l.told.LeadsTo(to) {
		delete(u.asking.leaders, to)
	}
}

func (u *Uplinks) isLinked(site string) bool {
	return slices.ContainsFunc(u.open, func(l *link) bool { return l.works() && l.home == site })
}

// linkedHome returns the site of a want's item, if asking at others is a long shot. It never is for a hazard, or for a base's passes, which wait their turn.
func (u *Uplinks) linkedHome(w Want) string {
	if home := item.HomeOf(u.Store.Owner(w.Index)); w.Class != AtRisk && w.Class < Urgent && u.isLinked(home) {
		return home
	}
	return ""
}

func isLongShot(l *link, home string, leaders []*link) bool {
	return home != "" && l.home != "" && l.home != home && !slices.Contains(leaders, l)
}
