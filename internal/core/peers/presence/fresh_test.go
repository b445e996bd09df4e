package presence

import (
	"math/rand/v2"
	"testing"
	"time"

	"pgregory.net/rapid"

	"example.com/cairn/internal/model/item"
	"example.com/cairn/internal/model/wire"
)

var ada, ben = item.IDOf("ada"), item.IDOf("ben")

// newTable returns a table whose disk has the same number as its device.
func newTable(name string, seed uint64) *Table {
	return New(name, Disk{uint32(item.IDOf(name)), 1}, rand.New(rand.NewPCG(seed, uint64(item.IDOf(name)))))
}

// sender numbers and stamps frames as one start of a device does.
type sender struct {
	id      item.DeviceID
	counter uint64
}

func start(id item.DeviceID, session uint32) *sender { return &sender{id, uint64(session) << 32} }

func (s *sender) frame(clock time.Duration) wire.Header {
	s.counter++
	return wire.Header{From: s.id, Counter: s.counter, Stamp: (clock % wire.StampPeriod).Truncate(wire.StampUnit)}
}

// meet has a table hear enough of a sender to take it as live.
func meet(t *Table, now time.Duration, s *sender) {
	t.Judge(now, s.frame(now))
	t.Judge(now, s.frame(now))
}

func TestOnlyTimelyFirstHearingsAreLive(t *testing.T) {
	s := start(ben, 1)
	first, second, overtaken, fourth := s.frame(0), s.frame(time.Second), s.frame(2*time.Second), s.frame(2*time.Second)
	late, next := s.frame(3*time.Second), s.frame(9*time.Second)
	s = start(ben, 2)
	restarted, running := s.frame(0), s.frame(time.Second)

	table := newTable("ada", 1)
	for _, step := range []struct {
		what  string
		at    time.Duration
		frame wire.Header
		want  Verdict
	}{
		{"the first frame", 0, first, Unproven},
		{"its duplicate", 0, first, Stale},
		{"the second frame", time.Second, second, Live},
		{"its duplicate", time.Second, second, Stale},
		{"a frame after a gap", 2 * time.Second, fourth, Live},
		{"the one that it overtook", 2 * time.Second, overtaken, Stale},
		{"a frame 5 s late", 8 * time.Second, late, Stale},
		{"the next on time", 9 * time.Second, next, Live},
		{"the first after a quick restart", 10 * time.Second, restarted, Stale},
		{"the second after it", 11 * time.Second, running, Live},
		{"a replay of the earlier session", 12 * time.Second, next, Stale},
		{"a replay an hour later", time.Hour, running, Stale},
	} {
		if got := table.Judge(step.at, step.frame); got != step.want {
			t.Errorf("at %v, %s has verdict %d, want %d", step.at, step.what, got, step.want)
		}
	}
	if last, _, session, _ := table.Word(ben); last != 11*time.Second || session != 2 {
		t.Errorf("last word at %v of session %d; stale frames must not count", last, session)
	}
}

func TestARunningSenderStaysLiveAndItsReplaysStale(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		// The sender's clock starts near its wrap, and drifts as a poor crystal does.
		zero := wire.StampPeriod - time.Duration(rapid.Int64Range(0, int64(time.Hour)).Draw(t, "before the wrap"))
		perMillion := time.Duration(rapid.IntRange(-200, 200).Draw(t, "drift"))
		table, s, sent := newTable("ada", 1), start(ben, 1), time.Duration(0)
		var heard []wire.Header
		for _, gapMs := range rapid.SliceOfN(rapid.IntRange(500, 3_600_000), 2, 60).Draw(t, "gaps") {
			sent += time.Duration(gapMs) * time.Millisecond
			now := sent + time.Duration(rapid.IntRange(0, 500).Draw(t, "delay"))*time.Millisecond
			h := s.frame(zero + sent + sent/1_000_000*perMillion)
			if heard = append(heard, h); table.Judge(now, h) != Live && len(heard) > 1 {
				t.Fatalf("frame %d is not live", len(heard))
			}
			if replay := rapid.SampledFrom(heard).Draw(t, "replay"); table.Judge(now, replay) != Stale {
				t.Fatalf("a replay of frame %d is not stale", uint32(replay.Counter))
			}
		}
	})
}

func TestAFramesWaitIsMeasured(t *testing.T) {
	table, s := newTable("ada", 1), start(ben, 1)
	meet(table, time.Second, s)
	for i, wait := range []time.Duration{0, 700 * time.Millisecond, 300 * time.Millisecond, 0} {
		sent := time.Duration(i+2) * 1030 * time.Millisecond
		h := s.frame(sent)
		if table.Judge(sent+wait, h); (table.Lag(sent+wait, h) - wait).Abs() > wire.StampUnit/2 {
			t.Errorf("a wait of %v was measured as %v", wait, table.Lag(sent+wait, h))
		}
	}
}

func TestAFullTableForgetsTheDeviceUnheardOfForLongest(t *testing.T) {
	table := newTable("ada", 1)
	for id := range item.DeviceID(MaxDevices + 1) {
		meet(table, time.Duration(id)*time.Second, start(id+1, 1))
	}
	for id, want := range map[item.DeviceID]bool{1: false, 2: true, MaxDevices + 1: true} {
		if _, _, _, known := table.Word(id); known != want {
			t.Errorf("device %d: known is %v", id, known)
		}
	}
}
