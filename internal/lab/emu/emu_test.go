package emu

import (
	"strings"
	"testing"
	"time"

	"example.com/cairn/internal/lab/medium"
	"example.com/cairn/internal/lab/record"
	"example.com/cairn/internal/lab/scenario"
)

func TestCheckWantsASecretBeyondLoopback(t *testing.T) {
	for _, c := range []struct {
		part, parts       int
		hub, secret, want string
	}{
		{0, 1, "", "", ""},
		{1, 2, "127.0.0.1:7441", "", ""},
		{1, 2, "localhost:7441", "", ""},
		{0, 2, "0.0.0.0:7441", "", "--secret-file"},
		{0, 2, ":7441", "", "--secret-file"},
		{1, 2, "hub.example:7441", "short", "--secret-file"},
		{1, 2, "hub.example:7441", "sixteen bytes or more", ""},
		{1, 2, "hub.example", "", "HOST:PORT"},
		{0, 2, "", "", "go together"},
		{2, 2, "localhost:7441", "", "numbered from 0"},
		{0, 4, "localhost:7441", "", "cannot be shared"},
	} {
		config := Config{Scenario: inLine(1, 0, 1, 2), Part: c.part, Parts: c.parts, Hub: c.hub, Secret: c.secret}
		if err := config.Check(); (err == nil) != (c.want == "") || err != nil && !strings.Contains(err.Error(), c.want) {
			t.Errorf("%+v: %v", c, err)
		}
	}
}

func TestPreflightSaysWhatIsShortAndWhatWouldFit(t *testing.T) {
	c := &Config{Scenario: inLine(1800, make([]float64, 640)...), Parts: 1}
	ample := Machine{Cores: 32, OpenFiles: 20_000, MemoryBytes: 64e9, DiskBytes: 80e9}
	for want, shrink := range map[string]func(*Machine){
		"10 cores and this machine has 2. 128 devices would fit": func(m *Machine) { m.Cores = 2 },
		"open files":   func(m *Machine) { m.OpenFiles = 1024 },
		"GB of memory": func(m *Machine) { m.MemoryBytes = 4e9 },
		"GB of disk":   func(m *Machine) { m.DiskBytes = 1e8 },
	} {
		small := ample
		shrink(&small)
		if err := small.Preflight(c); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("want %q, got %v", want, err)
		}
		if err := small.Preflight(&Config{Scenario: c.Scenario, Parts: 20}); err != nil {
			t.Errorf("a twentieth does not fit: %v", err)
		}
	}
	if err := ample.Preflight(c); err != nil {
		t.Error(err)
	}
}

func TestFrameCrossesToAPartOnceAndWakesNobodyElse(t *testing.T) {
	s := inLine(1, 0, 10, 20, 30, 40, 5000)
	s.Radio.Loss = 0
	a := newAir(s)
	for device := range int32(6) {
		a.apply(record.Fault{Kind: record.Start, Device: device}, 100+int(device))
	}
	a.apply(record.Fault{Kind: record.Kill, Device: 3}, 0)
	a.apply(record.Fault{Kind: record.Mute, Device: 4}, 0)
	a.Send(0, []byte("hello"), "beacon")
	a.step()
	var sent tick
	new(sorter).fill(&sent, a, share{1, 6})
	if d := sent.Deliveries; len(sent.Frames) != 1 || len(d) != 2 || d[0].Pid != 101 || d[1].Pid != 102 || len(d[1].Frames) != 1 {
		t.Errorf("the tick is %+v", sent)
	}
}

func TestClockFollowsADriftingHubThroughJitterAndIsNeverAhead(t *testing.T) {
	const leastDelay = 2 * time.Millisecond
	for _, drift := range []float64{-200e-6, 200e-6} {
		var c clock
		hubAt := func(uptime time.Duration) time.Duration {
			return time.Duration(float64(uptime)*(1+drift)) - 100*time.Hour
		}
		for n := range 100_000 {
			sent := 200*time.Hour + time.Duration(n)*medium.Tick
			arrived := sent + leastDelay + time.Duration(n%7)*3*time.Millisecond
			c.follow(&tick{Sent: hubAt(sent), Schedule: schedule{Zero: time.Second}}, arrived)
			if behind := hubAt(arrived) - time.Second - c.at(arrived); behind < 0 || behind > leastDelay+time.Millisecond {
				t.Fatalf("drift %v, tick %d: behind by %v", drift, n, behind)
			}
		}
	}
}

func TestLatenessIsThe99thPercentile(t *testing.T) {
	var l lateness
	for range 990 {
		l.add(3 * time.Millisecond)
	}
	for range 10 {
		l.add(time.Hour)
	}
	if got := l.p99(); got != 3*time.Millisecond {
		t.Errorf("with 1%% late: %v", got)
	}
	l.add(150 * time.Millisecond)
	if got := l.p99(); got != 150*time.Millisecond {
		t.Errorf("with more late: %v", got)
	}
}

func TestRunRefusesFaultsThatNeedTheSimulator(t *testing.T) {
	c := Config{Scenario: inLine(1, 0, 1), Parts: 1}
	c.Scenario.Faults = []scenario.Fault{{Kind: scenario.Crash}}
	if err := c.Check(); err == nil || !strings.Contains(err.Error(), "lab sim") {
		t.Error(err)
	}
}
