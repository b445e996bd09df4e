package emu

import (
	"context"
	"testing"
	"time"

	"example.com/cairn/internal/device/radio"
	"example.com/cairn/internal/lab/record"
	"example.com/cairn/internal/lab/scenario"
)

// The first site is a part of its own, so one link joins two parts, and the other lies within one.
func TestRunJoinsTwoSitesAndABaseByLinks(t *testing.T) { joinByLinks(t, 2) }

// The base is a part of its own, so both links pass a hub that has neither end.
func TestRunJoinsTwoSitesAndABaseBesideABareHub(t *testing.T) { joinByLinks(t, 3, "--bare-hub") }

func joinByLinks(t *testing.T, parts int, flags ...string) {
	long(t)
	s := inLine(25, 0, 10, 5000, 5010, 9000)
	s.Items = s.Items[:4]
	s.Links = []scenario.Link{{A: 1, B: 4, BitsPerS: 1e6, RoundTrip: 100 * time.Millisecond}, {A: 2, B: 4, BitsPerS: 1e6, RoundTrip: 100 * time.Millisecond}}
	s.Specials = []scenario.Special{{Device: 4, CopyBudgetBytes: 1e8, NoRadio: true}}
	s.Faults = []scenario.Fault{fault(0, scenario.Unlink, 2), fault(2, scenario.Relink, 2)}
	var reads []scenario.Op
	for second := range s.Seconds {
		reads = append(reads, scenario.Op{At: time.Duration(second) * time.Second, Client: 3, Device: 3})
	}
	s.Source = scenario.OpList(reads...)
	m := newMachines(t, s, parts)
	for part := 1; part < parts; part++ {
		m.start(t, part, flags...)
	}
	run, _ := m.start(t, 0, flags...).finished(t, m.outs[0])
	if faultsOf(run, 2) != "unlink relink" || countOps(run, func(op *record.Op) bool { return op.Device == 3 && op.Outcome == record.OK && op.Kind == record.Read }) == 0 {
		t.Errorf("no read has crossed the links, whose faults were %q", faultsOf(run, 2))
	}
}

// A base that fetched the seeded items while the other devices were starting gave them ages that were too high by that time.
func TestNothingCrossesALinkBeforeTimeZero(t *testing.T) {
	impatient, cancel := context.WithCancel(t.Context())
	cancel()
	for zero, works := range map[time.Duration]bool{0: false, 2 * time.Hour: false, time.Minute: true} {
		link := &path{part: new(part)}
		link.part.clock.follow(&tick{Sent: time.Hour, Schedule: schedule{Zero: zero}}, radio.Uptime())
		if link.awaitWorking(impatient) != works {
			t.Errorf("an hour in, with time 0 at %v, the link works: %t", zero, !works)
		}
	}
}
