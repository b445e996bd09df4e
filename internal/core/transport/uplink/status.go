package uplink

import (
	"slices"
	"time"

	"example.com/cairn/internal/storage/store"
)

// Status describes a link.
type Status struct {
	ID                       ID // 0 while it is down
	Device                   string
	LAN                      bool
	Working                  bool
	Problem                  string // why an open one does not work
	For                      time.Duration
	BitsPerSecond            int // its limit, or 0
	RoundTrip                time.Duration
	Behind                   time.Duration // how long the far end may have had an edit that has not arrived here
	NewsToSend, NewsToCome   int
	WantedHere, WantedThere  int // bodies that have been asked for
	SentBytes, ReceivedBytes uint64
}

// Statuses describes the open links, and then those that are down and remembered.
func (u *Uplinks) Statuses(now time.Duration) (links []Status) {
	for _, l := range u.open {
		s := Status{
			ID: l.ID, Device: l.Peer.Device, LAN: l.LAN, Working: l.far != nil, For: now - l.openedAt, BitsPerSecond: l.bitsPerSecond, RoundTrip: l.roundTrip,
			NewsToCome: l.standing.toCome, WantedThere: len(l.requests.of), SentBytes: l.sentBytes, ReceivedBytes: l.receivedBytes,
		}
		for _, a := range l.asks.open {
			if a.stands(now) {
				s.WantedHere++
			}
		}
		if s.Working {
			s.Behind, s.NewsToSend = l.far.Behind(now), l.backlog.size()
		} else if l.roundTrip > maxRoundTrip {
			s.Problem = tooSlow
		}
		links = append(links, s)
	}
	for _, b := range u.resting {
		links = append(links, Status{Device: b.peer.Device, For: now - b.downAt, Behind: now - b.downAt, NewsToSend: b.size()})
	}
	for _, c := range u.callers {
		if !slices.ContainsFunc(links, func(s Status) bool { return s.Device == c.Device }) {
			links = append(links, Status{Device: c.Device, For: now - c.linkedAt, Behind: now - c.linkedAt})
		}
	}
	return links
}

// Base reports whether the device fetches everything over its links, and how many versions it still lacks.
func (u *Uplinks) Base(holdsWhole func(store.Index) bool) (is bool, lacking int) {
	count := func(i store.Index) {
		if !holdsWhole(i) {
			lacking++
		}
	}
	if len(u.open)+len(u.resting) == 0 || !u.Provident || u.survey(count) < 0 {
		return false, 0
	}
	return true, lacking
}
