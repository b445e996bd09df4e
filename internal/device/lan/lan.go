// Package lan decides who is a base on a camp's network, and which base a device links to.
//
// Every base announces itself. Each device links to the best base that it hears, unless it is a better one itself, so the
// links form one star. A few more make up for what that base cannot do. An announcement is only a hint: the link's handshake says who has answered. The package has no
// sockets or clock, so a process and the simulator follow the same rule.
package lan

import (
	"cmp"
	"net/netip"
	"slices"
	"time"

	"example.com/cairn/internal/model/item"
)

const (
	// AnnounceEvery lets a device that starts find its base while it listens for neighbours.
	AnnounceEvery = 500 * time.Millisecond
	// silentAfter leaves time to link to the next base within core.RedialWithin.
	silentAfter = 6 * AnnounceEvery
	// linkSilentAfter is longer than a working link is ever silent.
	linkSilentAfter = 5 * time.Second
	// A base that knows of more revoked devices has passOnWithin to tell the best one. Then devices come for the list, to each such base for a turn.
	passOnWithin, turn = 2 * time.Second, 5 * time.Second
	// BaseBudgetBytes is the budget from which a device with a radio is a base. A handheld has no memory for a camp's links.
	BaseBudgetBytes = 1_000_000_000
	// maxBases bounds the table.
	maxBases = 64
)

// Member is a device on the network.
type Member struct {
	ID          item.DeviceID
	BudgetBytes int64
	NoRadio     bool
}

// IsBase reports whether it announces itself, and takes links.
func (m Member) IsBase() bool { return m.NoRadio || m.BudgetBytes >= BaseBudgetBytes }

// Compare puts the better of two bases first: the one with more room.
func Compare(a, b Member) int {
	return cmp.Or(cmp.Compare(b.BudgetBytes, a.BudgetBytes), cmp.Compare(a.ID, b.ID))
}

// Base is what an announcement says.
type Base struct {
	Member
	Run uint32 // differs after a restart, which the connections of the last run may not have shown yet
	At  netip.AddrPort
}

// State is what may change while a base runs. Devices of 68afbae6 rank by the Member alone, so none of it moves the star's centre for long.
type State struct {
	RevokedKeys int  // that it knows of
	Full        bool // its disk has lately taken nothing
	AllSites    bool // it is enrolled to hold every site's items
}

// Finder is one device's table of bases.
type Finder struct {
	Self  Member
	State         // the device's own
	bases []heard // the best first
}

type heard struct {
	Base
	firstAt, at, restUntil time.Duration
	linkedUntil            time.Duration // it counts as heard until then, since a network can lose multicast alone
	says                   State
	revokedAt              time.Duration
}

func (h heard) isHeard(now time.Duration) bool { return now <= max(h.at+silentAfter, h.linkedUntil) }

// Hear takes another's announcement. One with the device's own ID is a twin's, which only a call can prove.
func (f *Finder) Hear(now time.Duration, b Base) {
	if f.Self.IsBase() && Compare(f.Self, b.Member) < 0 {
		return
	}
	f.bases = slices.DeleteFunc(f.bases, func(h heard) bool { return !h.isHeard(now) && now > h.restUntil })
	if at := f.find(b); at >= 0 {
		f.bases[at].at = now
		return
	}
	f.bases = append(f.bases, heard{Base: b, firstAt: now, at: now})
	slices.SortStableFunc(f.bases, func(p, q heard) int { return cmp.Or(Compare(p.Member, q.Member), cmp.Compare(p.Run, q.Run)) })
	f.bases = f.bases[:min(len(f.bases), maxBases)]
}

// HearState takes what a base that has been heard says of itself.
func (f *Finder) HearState(now time.Duration, b Base, its State) {
	if at := f.find(b); at >= 0 {
		if f.bases[at].says.RevokedKeys <= f.RevokedKeys {
			f.bases[at].revokedAt = now
		}
		f.bases[at].says = its
	}
}

// HearLink follows a packet from a base.
func (f *Finder) HearLink(now time.Duration, b Base) {
	if at := f.find(b); at >= 0 {
		f.bases[at].linkedUntil = now + linkSilentAfter
	}
}

func (f *Finder) find(b Base) int {
	return slices.IndexFunc(f.bases, func(h heard) bool { return h.Base == b })
}

// Choice returns the base to link to, if any is heard and does not rest. The best may be revoked, and will never tell,
// so one that has a longer list goes first.
func (f *Finder) Choice(now time.Duration) (best Base, found bool) {
	var ahead []Base
	for _, h := range f.bases {
		if !f.mayCall(now, h) {
			continue
		}
		if !found {
			best, found = h.Base, true
		}
		if h.says.RevokedKeys > f.RevokedKeys && now >= h.revokedAt+passOnWithin {
			ahead = append(ahead, h.Base)
		}
	}
	if ahead != nil {
		best = ahead[int(now/turn)%len(ahead)]
	}
	return best, found
}

// Choices returns the Choice, and then those to link to besides: the best that has room, if that one is full. And the bases of
// all sites link to each other, since they compare what they keep only over a link of their own.
func (f *Finder) Choices(now time.Duration) []Base {
	first, found := f.Choice(now)
	if !found {
		return nil
	}
	all, lacksRoom := []Base{first}, f.bases[f.find(first)].says.Full
	for _, h := range f.bases {
		isCalled := slices.ContainsFunc(all, func(b Base) bool { return b.ID == h.ID })
		if f.mayCall(now, h) && !isCalled && (lacksRoom && !h.says.Full || f.AllSites && h.says.AllSites) {
			all, lacksRoom = append(all, h.Base), lacksRoom && h.says.Full
		}
	}
	return all
}

func (f *Finder) mayCall(now time.Duration, h heard) bool {
	return h.isHeard(now) && now >= h.restUntil && !f.hasRestarted(h)
}

// hasRestarted reports whether a base has been silent since another run of it began. Of twins, both go on, and all choose the same.
func (f *Finder) hasRestarted(h heard) bool {
	return slices.ContainsFunc(f.bases, func(other heard) bool { return other.Member == h.Member && other.firstAt > h.at })
}

// Hears reports whether there is a base that the device would link to, even one that rests.
func (f *Finder) Hears(now time.Duration) bool {
	return slices.ContainsFunc(f.bases, func(h heard) bool { return h.isHeard(now) })
}

// Rest passes over a base until a time, after a call that has failed or a link that has ended.
func (f *Finder) Rest(b Base, until time.Duration) {
	if at := f.find(b); at >= 0 {
		f.bases[at].restUntil, f.bases[at].linkedUntil = until, 0
	}
}
