package mesh

import (
	"errors"
	"net"
	"net/netip"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"example.com/cairn/internal/device/discovery"
	"example.com/cairn/internal/device/mesh/overlay"
)

func TestEachCauseHasOneSentence(t *testing.T) {
	const now = time.Minute
	sound, alone := overlay.State{Neighbours: 7, Rate: 2e6}, overlay.State{Rate: 1e6}
	for _, c := range []struct {
		want   string
		state  overlay.State
		change func(*observations)
	}{
		{"", sound, nil},
		{"", sound, func(s *observations) {
			s.noteSend(now, unix.EHOSTUNREACH)
			s.Silent, s.silentSince = 2, now-5*time.Second
		}},
		{"", sound, func(s *observations) { s.ceiling, s.Rate = 300_000, 300_000 }},
		{"", overlay.State{Strangers: true}, nil},
		{"is gone", alone, func(s *observations) { s.iface = nil }},
		{"is down", alone, func(s *observations) { s.iface.Flags = 0 }},
		{"no carrier", alone, func(s *observations) { s.iface.Flags = net.FlagUp }},
		{"no IP address", alone, func(s *observations) { s.address = discovery.Address{} }},
		{"Let UDP port 7440 out", alone, func(s *observations) { s.noteSend(now, errors.Join(unix.EPERM)) }},
		{"give --seed", alone, nil},
		{"client isolation", overlay.State{Rival: true}, nil},
		{"is jammed", overlay.State{Neighbours: 7, Rate: 2e6, Apart: true}, nil},
		{"is jammed", overlay.State{Rival: true, Jammed: true}, nil},
		{"", overlay.State{Neighbours: 7, Rate: 2e6, Jammed: true}, func(s *observations) { s.jammedSince = now - 5*time.Second }},
		{"does not route", overlay.State{Neighbours: 7, Silent: 1, Rate: 2e6}, nil},
		{"carries 300 kbit/s", overlay.State{Neighbours: 7, Rate: 300_000}, nil},
		{"over 1024 devices", overlay.State{Neighbours: 7, Rate: 2e6, Full: true}, nil},
		{"its seed: no such host", sound, func(s *observations) { s.unresolved = map[string]error{"base": errors.New("no such host")} }},
	} {
		s := observations{name: "eth0", ceiling: 2e6, iface: &net.Interface{Flags: net.FlagUp | net.FlagRunning}, address: discovery.Address{V4: netip.MustParseAddr("10.0.0.1")}}
		if s.note(time.Second, c.state); c.change != nil {
			c.change(&s)
		}
		if said := s.problems(now); len(said) != min(len(c.want), 1) || !strings.Contains(strings.Join(said, ""), c.want) {
			t.Errorf("for %q it says %q", c.want, said)
		}
	}
}
