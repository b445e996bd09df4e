package emu

import (
	"errors"
	"io/fs"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"example.com/cairn/internal/lab/record"
	"example.com/cairn/internal/lab/scenario"
)

func fault(seconds float64, kind scenario.FaultKind, device int) scenario.Fault {
	return scenario.Fault{At: time.Duration(seconds * float64(time.Second)), Kind: kind, Device: device}
}

func TestRunPlaysEveryFaultAndRecordsEveryOperation(t *testing.T) {
	t.Parallel()
	s, out := inLine(12, 0, 10, 30, 40, 60, 70), t.TempDir()
	ops := busy(s)
	s.Faults = []scenario.Fault{
		fault(1, scenario.Kill, 0), fault(1, scenario.Snapshot, 0), fault(1, scenario.Start, 0),
		fault(2, scenario.Pause, 2), fault(2, scenario.Mute, 3),
		{At: 3 * time.Second, Kind: scenario.Skew, Device: 1, Skew: -time.Hour},
		fault(3, scenario.Kill, 4), fault(4, scenario.Wipe, 4),
		fault(4, scenario.Resume, 2), fault(5, scenario.Unmute, 3),
		fault(6, scenario.Start, 4), fault(6, scenario.Deafen, 3), fault(8, scenario.Undeafen, 3),
		fault(7, scenario.Kill, 0), fault(7, scenario.Rollback, 0), fault(7, scenario.Start, 0),
	}
	l := startLab(t, "run", written(t, s), "--out", out)
	before := l.cluster(t, out)
	run, _ := l.finished(t, out)

	for device, want := range []string{"kill snapshot start kill rollback start", "skew", "pause resume", "mute unmute deafen undeafen", "kill wipe start", ""} {
		if got := faultsOf(run, int32(device)); got != want {
			t.Errorf("device %d suffered %q, want %q", device, got, want)
		}
	}
	if want := len(s.Items) + ops; run.Ops.Len() != want {
		t.Errorf("the history has %d rows, want %d", run.Ops.Len(), want)
	}
	for what, match := range map[string]func(*record.Op) bool{
		"went to a dead device":   func(op *record.Op) bool { return op.Device == 4 && op.Outcome == record.Down },
		"was served after a wipe": func(op *record.Op) bool { return op.Device == 4 && op.Start > 6000 && op.Served() },
		"was saved":               func(op *record.Op) bool { return op.Start > 0 && op.Outcome == record.Saved },
		"carried a floor":         func(op *record.Op) bool { return op.Min > 0 },
	} {
		if countOps(run, match) == 0 {
			t.Errorf("no operation %s", what)
		}
	}
	if u := run.Usage; !run.Inspected || run.Bodies.Len() == 0 || run.Probes.Len() == 0 || u.CPUMean == 0 || u.PrivateMeanBytes == 0 {
		t.Errorf("%d bodies, %d spot checks, usage %+v", run.Bodies.Len(), run.Probes.Len(), u)
	}

	if run.Members.Len() < s.Devices() {
		t.Errorf("the groups at the end have %d members", run.Members.Len())
	}

	var after Cluster
	if err := readJSON(filepath.Join(out, clusterFile), &after); err != nil {
		t.Fatal(err)
	}
	if was, is := before.Devices[4], after.Devices[4]; was.Pid == is.Pid || was.URL != is.URL || was.Data != is.Data {
		t.Errorf("a restart turned %+v into %+v", was, is)
	}
	if _, err := os.Stat(filepath.Join(out, "data")); !errors.Is(err, fs.ErrNotExist) || slices.ContainsFunc(after.Devices, Device.running) {
		t.Errorf("data folders (%v) or processes are left", err)
	}
}

func TestInterruptedRunIsVoidButReports(t *testing.T) {
	t.Parallel()
	s, out := inLine(600, 0, 10), t.TempDir()
	busy(s)
	l := startLab(t, "run", written(t, s), "--out", out, "--keep-data")
	cluster := l.cluster(t, out)
	cluster.sleepUntil(time.Second)
	l.stop(t, syscall.SIGINT)
	if _, r := l.finished(t, out); !r.Void || r.Reads == 0 {
		t.Errorf("void %t after %d reads", r.Void, r.Reads)
	}
	if files, err := os.ReadDir(cluster.Devices[0].Data); len(files) == 0 {
		t.Errorf("the data was not kept: %v", err)
	}
}

func TestRunSparesAFolderThatIsNotItsOwn(t *testing.T) {
	t.Parallel()
	data := t.TempDir()
	precious := filepath.Join(data, "part-0", "thesis")
	if err := os.MkdirAll(precious, 0o700); err != nil {
		t.Fatal(err)
	}
	l := startLab(t, "run", written(t, inLine(1, 0, 10)), "--out", t.TempDir(), "--data", data)
	code := l.exitCode(t)
	if _, err := os.Stat(precious); code != 1 || err != nil || !strings.Contains(l.output(), "did not put there") {
		t.Errorf("exit code %d, %v", code, err)
	}
}

func TestSmallDistrictKeepsItsPromisesUnderRandomFaults(t *testing.T) {
	long(t)
	out := t.TempDir()
	l := startLab(t, "run", "small", "--seconds", "90", "--faults-every", "3s", "--out", out)
	l.cluster(t, out).sleepUntil(90 * time.Second)
	run, r := l.finished(t, out)
	if run.Faults.Len() == 0 || r.Reads == 0 || r.Miss == 1 {
		t.Errorf("%d faults, %d reads, miss %v", run.Faults.Len(), r.Reads, r.Miss)
	}
}

func TestDemoServesItsMapAndReportsWhenStopped(t *testing.T) {
	long(t)
	out := t.TempDir()
	l := startLab(t, "demo", "--crews", "2", "--items", "100", "--out", out)
	l.cluster(t, out).sleepUntil(time.Second)
	_, rest, _ := strings.Cut(l.output(), "Live map: ")
	url, _, _ := strings.Cut(rest, "/\n")
	_, layout := (Device{URL: url}).call(t, http.MethodGet, "/layout", "")
	_, rest, _ = strings.Cut(layout, `"picture":"`)
	rescuer, _, _ := strings.Cut(rest, "/#/map")
	for began, board := time.Now(), ""; !strings.Contains(board, `"kind":"victim"`); time.Sleep(100 * time.Millisecond) {
		if _, board = (Device{URL: rescuer}).call(t, http.MethodGet, "/v1/board?wait=0&min=0", ""); time.Since(began) > 2*time.Minute {
			t.Fatalf("the rescuer's board has %s", board)
		}
	}
	if response, body := (Device{URL: url}).call(t, http.MethodPost, "/devices/3/kill", ""); response.StatusCode != http.StatusNoContent {
		t.Errorf("the map answers %s %s", response.Status, body)
	}
	if code := l.stop(t, syscall.SIGINT); code != 0 || !strings.Contains(l.output(), "report.html") || strings.Contains(l.output(), "interrupted") {
		t.Fatalf("exit code %d, or no report, or a void one", code)
	}
	if got := faultsOf(must(record.Load(t.Context(), out))(t), 3); got != "kill" {
		t.Errorf("the device suffered %q", got)
	}
}

func TestRunGivesForecastsAndMarksUrgentWrites(t *testing.T) {
	t.Parallel()
	s, out := inLine(10, 0, 10), t.TempDir()
	s.Items = append(s.Items, scenario.Item{Name: "gas", Bytes: 45, Urgent: true})
	s.Source = scenario.OpList(scenario.Op{At: 4 * time.Second, Kind: scenario.Write, Item: len(s.Items) - 1, Changed: 45})
	s.Forecasts = []scenario.Forecast{{At: time.Second, Lasts: time.Minute, Device: 1, WithinM: 123}}
	l := startLab(t, "run", written(t, s), "--out", out)
	cluster := l.cluster(t, out)
	cluster.sleepUntil(7 * time.Second)
	if _, plans := cluster.Devices[1].call(t, http.MethodGet, "/v1/next", ""); !strings.Contains(plans, ":123") {
		t.Errorf("the device expects %s", plans)
	}
	if response, _ := cluster.Devices[1].call(t, http.MethodGet, "/v1/items/d000/gas?min=0", ""); response.Header.Get("Cairn-Urgent") != "true" {
		t.Errorf("the item is read with %s %v", response.Status, response.Header)
	}
	if _, r := l.finished(t, out); r.Urgent == nil || r.Urgent.Reached != 1 {
		t.Errorf("urgent writes: %+v", r.Urgent)
	}
}
