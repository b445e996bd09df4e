package mesh

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"net"
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"example.com/cairn/internal/device/discovery"
	"example.com/cairn/internal/device/mesh/overlay"
)

const (
	// slowRate is a little more than a crew's devices get of 6 Mbit/s of unicast. See journal/mesh.md.
	slowRate = 750_000
	// lately outlasts the time in which a device that has gone is noticed and replaced.
	lately = 12 * time.Second
)

// observations are what the radio has seen of its interface and the network.
type observations struct {
	name       string
	ceiling    int
	iface      *net.Interface
	unusable   error
	address    discovery.Address
	networks   discovery.Networks
	revoked    bool
	unresolved map[string]error

	overlay.State
	refusal                              error
	refusedAt                            time.Duration
	aloneSince, silentSince, jammedSince time.Duration // or 0
}

func (s *observations) note(now time.Duration, state overlay.State) {
	since := func(began time.Duration, holds bool) time.Duration {
		if !holds {
			return 0
		}
		return cmp.Or(began, now)
	}
	s.State, s.aloneSince, s.silentSince = state, since(s.aloneSince, state.Neighbours == 0), since(s.silentSince, state.Silent > 0)
	s.jammedSince = since(s.jammedSince, state.Jammed)
}

// noteSend passes over what only means that one host has gone.
func (s *observations) noteSend(now time.Duration, err error) {
	if err != nil && !errors.Is(err, unix.EAGAIN) && !errors.Is(err, unix.EHOSTUNREACH) {
		s.refusal, s.refusedAt = err, now
	}
}

// problems has a sentence for each cause. One that explains the others stands alone.
func (s *observations) problems(now time.Duration) (problems []string) {
	say := func(format string, args ...any) {
		problems = append(problems, fmt.Sprintf("Interface %s ", s.name)+fmt.Sprintf(format, args...))
	}
	lasting := func(since time.Duration) bool { return since != 0 && now > since+lately }
	switch refused := s.refusal != nil && now < s.refusedAt+lately; {
	case s.revoked:
		return nil // the core says so
	case s.iface == nil:
		say("is gone: its adapter is unplugged, or its driver has failed.")
	case s.unusable != nil:
		say("cannot be opened: %v.", s.unusable)
	case s.iface.Flags&net.FlagUp == 0:
		say("is down.")
	case s.iface.Flags&net.FlagRunning == 0:
		say("has no carrier: its cable is out, or it has joined no network.")
	case s.address == discovery.Address{}:
		say("has no IP address.")
	case refused && errors.Is(s.refusal, unix.EPERM):
		say("cannot send, as a firewall refuses its packets. Let UDP port %d out.", discovery.Port)
	case refused && lasting(s.aloneSince):
		say("cannot send: %v.", s.refusal)
	case s.Apart || s.Jammed && (s.Rival || lasting(s.jammedSince) || lasting(s.aloneSince) || lasting(s.silentSince)):
		say("is on a network that is jammed: its packets wait for seconds, so devices cannot find each other, and reads are refused if that lasts. Switch some devices off, and start them one at a time.")
	case lasting(s.aloneSince) && s.Strangers && !s.Rival: // the node reports a wrong key
	case lasting(s.aloneSince) && s.Rival:
		say("hears another device's announcements, but cannot exchange packets with it. Switch off client isolation on the access point, give both addresses in one network, and let UDP port %d in.", discovery.Port)
	case lasting(s.aloneSince):
		say("has found no other device. If some are on this network, let UDP port %d in; where multicast does not pass, give --seed.", discovery.Port)
	case s.Rival || lasting(s.silentSince):
		say("reaches some devices that cannot reach each other, so the network does not route between all. On a bare ad hoc radio, use --interface.")
	}
	if s.Neighbours > s.Silent && s.Rate < min(slowRate, s.ceiling) {
		say("is on a network that is too slow or too busy: with %d neighbours it carries %d kbit/s of frames, and Cairn needs %d. Writes and reads may fail, and outdated copies may be served for over a minute. "+
			"Raise the network's rate, or run Cairn beneath it with --interface.", s.Neighbours, s.Rate/1000, slowRate/1000)
	}
	if s.Full {
		say("is on a network with over %d devices, and the rest are not joined to them.", overlay.MaxDevices)
	}
	for _, host := range slices.Sorted(maps.Keys(s.unresolved)) {
		if err := s.unresolved[host]; err != nil {
			say("cannot find the address of its seed: %v.", err)
		}
	}
	return problems
}
