package emu

import (
	"fmt"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"example.com/cairn/internal/lab/record"
	"example.com/cairn/internal/lab/scenario"
	"example.com/cairn/internal/testing/loopback"
)

// machines starts the parts of one run on loopback, each with folders of its own.
type machines struct {
	scenario, hub string
	outs          []string
}

func newMachines(t *testing.T, s *scenario.Scenario, parts int) *machines {
	hub := must(loopback.Reserve(0))(t)
	t.Cleanup(hub.Release)
	m := &machines{scenario: written(t, s), hub: hub.Address()}
	for range parts {
		m.outs = append(m.outs, t.TempDir())
	}
	return m
}

func (m *machines) start(t *testing.T, part int, more ...string) *lab {
	args := []string{"run", m.scenario, "--out", m.outs[part], "--hub", m.hub, "--part", fmt.Sprintf("%d/%d", part, len(m.outs))}
	return startLab(t, append(args, more...)...)
}

func TestPartDiesAndRejoinsWithItsDisks(t *testing.T) {
	t.Parallel()
	// Each part has two devices, which back each other's items up at first.
	s := inLine(16, 0, 10, 30, 40, 60, 70)
	ops := busy(s)
	s.Faults = []scenario.Fault{
		fault(1, scenario.Mute, 4), fault(4.5, scenario.Unmute, 4),
		fault(4.5, scenario.Kill, 5), fault(4.5, scenario.Snapshot, 5), fault(4.5, scenario.Start, 5),
	}
	m := newMachines(t, s, 3)
	victim, bystander, hub := m.start(t, 2), m.start(t, 1), m.start(t, 0)
	cluster := hub.cluster(t, m.outs[0])

	cluster.sleepUntil(3 * time.Second)
	victim.stop(t, syscall.SIGKILL)
	eventually(t, "the part's devices have gone", func() bool { return !slices.ContainsFunc(cluster.Devices[4:], Device.running) })
	// Any program may get a port that a dead part has left, and one may have by now.
	if other, err := net.Listen("tcp", strings.TrimPrefix(cluster.Devices[4].URL, "http://")); err == nil {
		defer other.Close()
	}
	cluster.sleepUntil(6 * time.Second)
	revived := m.start(t, 2)

	run, _ := hub.finished(t, m.outs[0])
	if bystander.exitCode(t) != 0 || revived.exitCode(t) != 0 {
		t.Error("a part failed")
	}
	for device, want := range []string{3: "", 4: "mute kill unmute start", 5: "kill snapshot start"} {
		if got := faultsOf(run, int32(device)); got != want {
			t.Errorf("device %d suffered %q, want %q", device, got, want)
		}
	}
	if want := len(s.Items) + ops; run.Ops.Len() != want || !run.Inspected {
		t.Errorf("the history has %d rows, want %d; disks inspected: %t", run.Ops.Len(), want, run.Inspected)
	}
	absent := func(op *record.Op) bool { return op.Device >= 4 && op.Start > 5000 && op.Start < 6000 }
	if n := countOps(run, func(op *record.Op) bool { return absent(op) && op.Outcome != record.Down }); n > 0 {
		t.Errorf("a dead part answered %d operations", n)
	}
	if countOps(run, func(op *record.Op) bool { return op.Device >= 4 && op.Start > 6000 && op.Item < 4 && op.Served() }) == 0 {
		t.Error("the part that rejoined served none of the others' items")
	}
	checkFloorsCross(t, run)
}

// checkFloorsCross wants each read to carry whatever its client had seen, on any machine, well before.
func checkFloorsCross(t *testing.T, run *record.Run) {
	t.Helper()
	const wellBefore = 2000
	for read := range run.Ops.All() {
		for seen := range run.Ops.All() {
			same := seen.Client == read.Client && seen.Item == read.Item
			if same && read.Served() && seen.Served() && seen.End+wellBefore < read.Sent && seen.Version > read.Min {
				t.Fatalf("%+v forgot %+v", *read, *seen)
			}
		}
	}
}

func TestSilentPartCountsAsCrashedAndMayComeBackWiped(t *testing.T) {
	long(t)
	s := inLine(15, 0, 30, 10)
	busy(s)
	m := newMachines(t, s, 3)
	hub, _, victim := m.start(t, 0), m.start(t, 1), m.start(t, 2)
	hub.cluster(t, m.outs[0]).sleepUntil(time.Second)
	// Like a machine without power, it closes no connection.
	if err := victim.Process.Signal(syscall.SIGSTOP); err != nil {
		t.Fatal(err)
	}
	m.outs[2] = t.TempDir()
	m.start(t, 2)
	if run, _ := hub.finished(t, m.outs[0]); faultsOf(run, 2) != "kill wipe start" {
		t.Errorf("the device suffered %q", faultsOf(run, 2))
	}
}

func TestHubRefusesStrangers(t *testing.T) {
	t.Parallel()
	secret := filepath.Join(t.TempDir(), "secret")
	if err := os.WriteFile(secret, []byte("sixteen bytes or more\n"), 0o600); err != nil {
		t.Fatal(err)
	}
	m := newMachines(t, inLine(1, 0, 10), 2)
	hub := m.start(t, 0, "--secret-file", secret)
	for want, args := range map[string][]string{
		"different secret":            nil,
		"the same scenario and flags": {"--secret-file", secret, "--seed", "2"},
	} {
		if part := m.start(t, 1, args...); part.exitCode(t) != 1 || !strings.Contains(part.output(), want) {
			t.Errorf("with %q the part was not told of %q", args, want)
		}
	}
	part := m.start(t, 1, "--secret-file", secret)
	if hub.finished(t, m.outs[0]); part.exitCode(t) != 0 {
		t.Error("the right part failed")
	}
}

func TestAPartThatCannotStartStopsTheHub(t *testing.T) {
	t.Parallel()
	m := newMachines(t, inLine(1, 0, 10), 2)
	taken := filepath.Join(m.outs[1], "data", "part-1", "somebody's")
	if err := os.MkdirAll(taken, 0o700); err != nil {
		t.Fatal(err)
	}
	part, hub := m.start(t, 1), m.start(t, 0)
	if hub.exitCode(t) != 1 || part.exitCode(t) != 1 || !strings.Contains(hub.output(), "part 1 cannot start: "+filepath.Dir(taken)+" holds files") {
		t.Error("the hub does not say why it has stopped")
	}
}
