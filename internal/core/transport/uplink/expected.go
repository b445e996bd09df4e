package uplink

import (
	"slices"
	"time"

	"example.com/cairn/internal/model/identity"
	"example.com/cairn/internal/model/item"
	"example.com/cairn/internal/model/wire"
)

// A start waits for the links that may be about to work, since a far end may have what an old disk has forgotten.

const (
	// connectsWithin allows a far end to find its last connection dead, to pause, and to shake hands over the slowest path.
	connectsWithin = 15 * time.Second
	// findsBaseWithin is several announcements, and no longer than a start listens for neighbours.
	findsBaseWithin = 2 * time.Second
	// A device that has dialled this one is forgotten when it has not done so for forgetAfter of one run.
	forgetAfter = 24 * time.Hour
	callersNote = "link-callers"
)

// Expected is the links that a device's driver keeps up.
type Expected struct {
	Dials   int  // so many addresses
	Listens bool // and any device may dial it
	LAN     bool // it dials a base if it hears one
}

// caller is a device that has dialled this one, in this run or an earlier one.
type caller struct {
	identity.Peer
	linkedAt time.Duration // last, or the start
}

func (u *Uplinks) recallCallers() {
	for r := wire.NewReader(u.Store.Note(callersNote)); u.Expected.Listens && r.More(); {
		c := caller{identity.Peer{Device: r.String(item.MaxOwnerBytes)}, u.StartedAt}
		if copy(c.Key[:], r.Raw(len(c.Key))); r.OK() {
			u.callers = append(u.callers, &c)
		}
	}
}

func (u *Uplinks) reviewCallers(now time.Duration) {
	before := slices.Clone(u.callers)
	for l := range u.working {
		if c := first(u.callers, func(c *caller) bool { return c.Peer == l.Peer }); c != nil {
			c.linkedAt = now
		} else if !l.Dialled && !l.LAN && len(u.callers) < MaxLinks {
			u.callers = append(u.callers, &caller{l.Peer, now})
		}
	}
	u.callers = slices.DeleteFunc(u.callers, func(c *caller) bool { return now > c.linkedAt+forgetAfter || u.Guard.List().Revokes(c.Device, c.Key) })
	if slices.Equal(before, u.callers) {
		return
	}
	var w wire.Writer
	for _, c := range u.callers {
		w.String(c.Device)
		w.Raw(c.Key[:])
	}
	u.Store.SetNote(callersNote, w)
}

func (u *Uplinks) isMissing(c *caller) bool {
	return !slices.ContainsFunc(u.open, func(l *link) bool { return l.Peer == c.Peer })
}

// Shaking takes the word that so many more connections, or fewer, are being set up.
func (u *Uplinks) Shaking(more int) { u.handshakes += more }

// Connecting reports whether a link that has been dialled since a time may be about to work.
func (u *Uplinks) Connecting(now, since time.Duration) bool {
	undialled := u.Expected.Dials
	for _, l := range u.open {
		if l.far == nil && now < min(l.openedAt, since+connectsWithin)+levelWithin {
			return true
		} else if l.Dialled && !l.LAN {
			undialled--
		}
	}
	return u.Expected.LAN && now < since+findsBaseWithin ||
		now < since+RedialWithin && (u.Expected.Listens || undialled > 0) ||
		now < since+connectsWithin && (u.handshakes > 0 || slices.ContainsFunc(u.callers, u.isMissing))
}
