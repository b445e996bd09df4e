package udp

import (
	"errors"
	"fmt"
	"net"
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"example.com/cairn/internal/core"
)

const (
	// lately spans several beacons, which are all that an idle device sends or hears.
	lately = 12 * time.Second
	// fewestFrames is how many must have met a fate before it is taken for a pattern.
	fewestFrames = 2
	// A driver's drops are named once they are one packet in droppedShare.
	droppedShare = 5
	// Large frames are named when so many are missed for each that is heard, in more gaps than an outage or a restart leaves.
	missedPerLarge, fewestGaps = 20, 3
	// stalledAfter is a wait for the air that no fair channel explains.
	stalledAfter = 3 * time.Second
)

// traffic is what the radio has seen of its own frames since it was opened.
type traffic struct {
	heard, accepted, refused      uint64
	largeHeard, largeMissed, gaps uint64    // gaps are the frames that told of missed ones
	refusal                       error     // the latest
	heldSince                     time.Time // when the kernel took the first of the frames that it has not released, or zero
	rate                          int
}

func (t *traffic) noteSend(err error) {
	switch err {
	case errHeld:
		return
	case nil:
		t.accepted++
	default:
		t.refused, t.refusal = t.refused+1, err
	}
	t.heldSince = time.Time{}
}

func (t *traffic) noteArrival(frameBytes, largeMissed int) {
	if t.heard++; frameBytes > largeAbove {
		t.largeHeard++
	}
	if largeMissed > 0 {
		t.largeMissed, t.gaps = t.largeMissed+uint64(largeMissed), t.gaps+1
	}
}

type look struct {
	at time.Time
	interfaceState
	traffic
}

// diagnosis names the causes that cut a device off.
type diagnosis struct {
	name  string
	looks []look // the latest, since the interface was last out of order
}

// look returns a sentence for each cause.
func (d *diagnosis) look(now time.Time, state interfaceState, t traffic) (problems []string) {
	say := func(format string, args ...any) { problems = append(problems, blame(d.name, format, args...)) }
	if state.Interface != nil && state.MTU < neededMTU {
		say("has an MTU of %d and a full frame needs %d, so large items are lost. Set it to 1500.", state.MTU, neededMTU)
	}
	if outage := state.outage(); outage != "" {
		say("%s", outage)
		d.looks = nil // it explains the frames that were lost meanwhile
		return problems
	}
	problems = append(problems, state.problems(d.name)...)
	if len(d.looks) > 0 && d.looks[0].Index != state.Index {
		d.looks = nil
	}
	d.looks = append(d.looks, look{now, state, t})
	for len(d.looks) > 1 && now.Sub(d.looks[1].at) >= lately {
		d.looks = d.looks[1:]
	}
	then := d.looks[0]
	accepted, refused, heard := t.accepted-then.accepted, t.refused-then.refused, t.heard-then.heard
	sent, dropped := state.sent-then.sent, state.dropped-then.dropped

	switch {
	case !t.heldSince.IsZero() && now.Sub(t.heldSince) > stalledAfter:
		say("has held one frame for %.0f s without sending it: the channel is never free, a program is scanning for networks, or the driver has stalled.", now.Sub(t.heldSince).Seconds())
	case dropped >= fewestFrames && dropped*droppedShare >= sent+dropped:
		say("dropped %d of the last %d packets in its driver.", dropped, sent+dropped)
	case refused >= fewestFrames:
		say("dropped %d of the last %d frames: %s.", refused, refused+accepted, explain(t.refusal))
	case now.Sub(then.at) >= lately && accepted >= fewestFrames && sent == 0 && state.sent > 0:
		say("dropped the last %d frames: it took them, but counts none as sent. See \"tc -s qdisc\".", accepted)
	}
	if heard == 0 && d.looksWithStoppedFrames() >= fewestFrames {
		say("receives frames, but a firewall drops them. Let UDP port %d in.", Port)
	}
	if large, missed := t.largeHeard-then.largeHeard, t.largeMissed-then.largeMissed; state.MTU >= neededMTU &&
		t.gaps-then.gaps >= fewestGaps && missed >= (large+1)*missedPerLarge {
		say("hears small frames, but missed %d of its neighbours' last %d large frames. Check for a small MTU on the way, or a weak signal.", missed, missed+large)
	}
	if t.rate < core.MinBitsPerSecond {
		say("sends at a measured rate of %d kbit/s. Below %d kbit/s, outdated copies may be served for over a minute.", t.rate/1000, core.MinBitsPerSecond/1000)
	}
	return problems
}

// looksWithStoppedFrames counts looks, not frames, as those of the latest may only be waiting to be heard.
func (d *diagnosis) looksWithStoppedFrames() (count int) {
	for i, l := range d.looks[1:] {
		if before := d.looks[i]; l.marked > before.marked && l.stopped > before.stopped {
			count++
		}
	}
	return count
}

func explain(refusal error) string {
	switch {
	case errors.Is(refusal, unix.EPERM):
		return fmt.Sprintf("a firewall refuses them. Let UDP port %d out", Port)
	case errors.Is(refusal, unix.ENOBUFS):
		return "its queue is full, or refuses their size. See \"tc -s qdisc\""
	case errors.Is(refusal, unix.ENETUNREACH):
		return "it has no route for multicast. Take it down and up again"
	}
	return refusal.Error()
}

// outage says why the interface can carry no frame at all, or is empty. Each cause brings those after it, so the first is the true one.
func (s *interfaceState) outage() string {
	has := func(flag uint64) func(uint64) bool { return func(flags uint64) bool { return flags&flag != 0 } }
	lacks := func(flag uint64) func(uint64) bool { return func(flags uint64) bool { return flags&flag == 0 } }
	switch {
	case s.Interface == nil:
		return fmt.Sprintf("is gone: its adapter is unplugged, or its driver has failed (%v).", s.unusable)
	case s.unusable != nil:
		return fmt.Sprintf("cannot be opened: %v.", s.unusable)
	case s.hardBlocked:
		return "is switched off by the device's radio switch."
	case s.softBlocked:
		return "is switched off, as in flight mode. Run \"rfkill unblock wlan\"."
	case s.Flags&net.FlagUp == 0:
		return "is down."
	case s.Flags&net.FlagRunning == 0 && s.dormant:
		return "is dormant, as a wpa_supplicant or a network manager holds it or has left it. Stop any that runs on it, set its mode to default, and take it down and up."
	case s.Flags&net.FlagRunning == 0 && s.wireless:
		return "has no carrier: it is in no ad hoc network. See \"systemctl status cairn-radio@*\"."
	case s.Flags&net.FlagRunning == 0:
		return "has no carrier."
	case s.ipv6Off:
		return "has IPv6 switched off (disable_ipv6)."
	case len(s.addressFlags) == 0:
		return "has no link-local IPv6 address. Keep network managers off it, set its addrgenmode to eui64, and take it down and up."
	case slices.ContainsFunc(s.addressFlags, lacks(unix.IFA_F_TENTATIVE)):
		return ""
	case slices.ContainsFunc(s.addressFlags, has(unix.IFA_F_DADFAILED)):
		return "cannot use its IPv6 address, as it is a duplicate. Two devices probably have the same hardware address."
	}
	return "cannot use its IPv6 address yet, as it is tentative. Linux takes a few seconds to check a new one."
}
