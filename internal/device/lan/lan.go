// Package lan decides who is a base on a camp's network, and which base a device links to.
//
// Every base announces itself. Each device links to the best base that it hears, unless it is a better one itself, so the
// links form one star. An announcement is only a hint: the link's handshake says who has answered. The package has no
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

// Finder is one device's table of bases.
type Finder struct {
	Self  Member
	bases []heard // the best first
}

type heard struct {
	Base
	at, restUntil time.Duration
}

// Hear takes an announcement.
func (f *Finder) Hear(now time.Duration, b Base) {
	if b.ID == f.Self.ID || f.Self.IsBase() && Compare(f.Self, b.Member) < 0 {
		return
	}
	f.bases = slices.DeleteFunc(f.bases, func(h heard) bool { return now > max(h.at+silentAfter, h.restUntil) })
	if at := f.find(b); at >= 0 {
		f.bases[at].at = now
		return
	}
	f.bases = append(f.bases, heard{Base: b, at: now})
	slices.SortStableFunc(f.bases, func(p, q heard) int { return Compare(p.Member, q.Member) })
	f.bases = f.bases[:min(len(f.bases), maxBases)]
}

func (f *Finder) find(b Base) int {
	return slices.IndexFunc(f.bases, func(h heard) bool { return h.Base == b })
}

// Choice returns the base to link to, if any is heard and does not rest. Of one base's runs, that is the last to be heard of.
func (f *Finder) Choice(now time.Duration) (best Base, found bool) {
	for _, h := range f.bases {
		if now <= h.at+silentAfter && now >= h.restUntil && (!found || h.Member == best.Member) {
			best, found = h.Base, true
		}
	}
	return best, found
}

// Hears reports whether there is a base that the device would link to, even one that rests.
func (f *Finder) Hears(now time.Duration) bool {
	return slices.ContainsFunc(f.bases, func(h heard) bool { return now <= h.at+silentAfter })
}

// Rest passes over a base until a time, after a call that has failed or a link that has ended.
func (f *Finder) Rest(b Base, until time.Duration) {
	if at := f.find(b); at >= 0 {
		f.bases[at].restUntil = until
	}
}
