package core

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"

	"example.com/cairn/internal/core/replica/holding"
	"example.com/cairn/internal/model/history"
	"example.com/cairn/internal/model/item"
	"example.com/cairn/internal/storage/store"
)

// lastsHorizon is the time over which Status gives the chance that a link holds.
const lastsHorizon = 5 * time.Minute

func (n *Node) nameOf(id item.DeviceID) string {
	if id == n.self {
		return n.config.Identity.Device
	}
	if name := n.presence.Name(id); name != "" {
		return name
	}
	// Few beacons carry a name, but the catalog has that of every device that has saved something.
	return cmp.Or(n.store.OwnerNamed(id), fmt.Sprintf("#%08x", uint32(id)))
}

// Level reports whether the catalog has been brought level since the start, or the last pause.
func (n *Node) Level() bool { return n.news.Level() }

// Status describes the device.
func (n *Node) Status(clock Clock) Status {
	now, custody := n.at(clock), n.keeper.Status()
	s := Status{
		Device: n.config.Identity.Device, Incident: n.config.Identity.Incident, Policy: n.config.Policy, BitsPerSecond: n.config.BitsPerSecond,
		Level: n.news.Level(), Behind: n.behind(), Backups: custody.Backups, UsedBytes: n.usedBytes(), BudgetBytes: n.config.BudgetBytes,
		Airtime: maps.Clone(n.radio.airtime), Counters: maps.Clone(n.counters), Risks: slices.Concat(custody.Risks, n.store.Problems(), n.mismatchRisks(), n.tooNewRisks(), n.keepRisks(), n.memoryRisks(), n.lastCopyRisks()),
	}
	if n.links.HasFix(now) { // after a pause, a request may come before the word that the fix is lost
		s.Place = n.beacons.place
	}
	if !s.Place.Known && now < n.beacons.toldAt+toldPlaceHolds {
		s.Place = n.beacons.told
	}
	s.OnlyHere, s.OnlyInGroup = custody.OnlyHere.Plus(n.retirements.bases.OnlyHere()), custody.OnlyInGroup
	n.describePower(&s)
	maps.Copy(s.Counters, custody.Counters)
	s.Unsettled = n.keeper.Writer.Unsettled()
	s.Revoked, s.Risks = n.revocations.List().Revoked, append(n.revocations.Risks(now), s.Risks...)
	if n.presence.HasTwin(now) {
		s.Risks = append(s.Risks, "Another running device has this one's name, so neither saves anything. Switch one of them off.")
	}
	s.Risks = append(s.Risks, n.newsRisks()...)
	s.Releases, s.Strangers = n.releases(), n.radio.strangers.count(now)
	s.Retirement = n.retirement()
	s.Risks = append(s.Risks, n.retirementRisks(s.Retirement)...)
	s.Uplinks = n.uplinks.Statuses(now)
	s.Base, s.BaseLacks = n.uplinks.Base(n.holdsWhole)
	for _, id := range n.members() {
		s.Group = append(s.Group, n.nameOf(id))
	}
	slices.Sort(s.Group)
	for _, l := range n.links.Neighbours() {
		s.Neighbours = append(s.Neighbours, Neighbour{
			Name: n.nameOf(l.ID), Member: n.member(l.ID), Age: l.Age, OneWay: l.OneWay(),
			Quality: l.Quality(), UpShare: l.UpShare, Lasts: n.links.Lasts(l.ID, lastsHorizon),
			HasFix: l.Located, Place: n.links.Place(now, l), DistanceM: l.Distance, RelativeSpeed: l.RelativeSpeed, SpatialDependence: l.SpatialDependence,
		})
	}
	for i := range store.Index(n.store.Len()) {
		if n.exists(i) && !n.store.IsChunk(i) {
			if s.Items++; n.holdsWhole(i) {
				s.Copies++
			}
		}
	}
	for _, b := range custody.Displaced {
		s.Displaced = append(s.Displaced, n.listedDisplaced(now, b))
	}
	return s
}

// DisplacedHere lists the displaced bodies that the device holds, and that readers are told of. Unlike Status, it goes through no other items.
func (n *Node) DisplacedHere(clock Clock, wanted func(Listed) bool) (all []Listed) {
	now := n.at(clock)
	for _, b := range n.keeper.ToldDisplaced() {
		if l := n.listedDisplaced(now, b); wanted(l) {
			l.Revoked = n.revocations.List().Flags(b.Commit)
			// The store doubts every earlier version that is as old as a guessed one. The holder knows how it came by this age.
			if body, isHere := n.store.Body(b.Index, b.Version); isHere {
				if t := n.keeper.Shelf.Timing(body); t.Trust == history.Measured {
					l.AgeAtLeast, l.AgeGuessed = false, store.TooBlurred(t.Blur, l.Age)
				}
			}
			all = append(all, l)
		}
	}
	return all
}

func (n *Node) listedDisplaced(now time.Duration, b holding.Displaced) Listed {
	l := n.listed(b.Index)
	l.Version, l.Held, l.Age = b.Version, b.Version, max(now-b.At, 0)
	l.Caveats = n.caveats(b.Index, b.Version, b.At)
	l.Bytes, l.Deleted, l.Type, l.Place = b.Size, b.Deleted, b.Type, b.Place
	l.Conflict = b.Conflict
	return l
}
