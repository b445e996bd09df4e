package emu

import (
	"bytes"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"runtime/debug"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"example.com/cairn/internal/lab/mobility"
	"example.com/cairn/internal/lab/record"
	"example.com/cairn/internal/lab/report"
	"example.com/cairn/internal/lab/scenario"
	"example.com/cairn/internal/testing/longtest"
)

// patience only keeps a broken test from hanging.
const patience = 2 * time.Minute

var (
	buildFolder string
	program     = sync.OnceValues(func() (string, error) {
		path := filepath.Join(buildFolder, "cairn")
		// The code under test runs in that program, so that is where races must be looked for.
		info, _ := debug.ReadBuildInfo()
		race := fmt.Sprint("-race=", slices.Contains(info.Settings, debug.BuildSetting{Key: "-race", Value: "true"}))
		if out, err := exec.Command("go", "build", race, "-ldflags=-s -w", "-o", path, "example.com/cairn/cmd/cairn").CombinedOutput(); err != nil {
			return "", fmt.Errorf("%w: %s", err, out)
		}
		return path, nil
	})
)

func TestMain(m *testing.M) {
	var err error
	if buildFolder, err = os.MkdirTemp("", "cairn-emu-test-"); err != nil {
		panic(err)
	}
	defer os.RemoveAll(buildFolder)
	m.Run()
}

func must[T any](value T, err error) func(*testing.T) T {
	return func(t *testing.T) T {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
		return value
	}
}

func long(t *testing.T) {
	longtest.Only(t, "runs in real time")
	t.Parallel()
}

func eventually(t *testing.T, what string, holds func() bool) {
	t.Helper()
	for began := time.Now(); !holds(); time.Sleep(20 * time.Millisecond) {
		if time.Since(began) > patience {
			t.Fatalf("gave up waiting until %s", what)
		}
	}
}

// lab is a running `cairn lab` command.
type lab struct {
	*exec.Cmd
	log  string
	done chan struct{}
}

func startLab(t *testing.T, args ...string) *lab {
	t.Helper()
	log := must(os.Create(filepath.Join(t.TempDir(), "log")))(t)
	defer log.Close()
	l := &lab{exec.Command(must(program())(t), append([]string{"lab"}, args...)...), log.Name(), make(chan struct{})}
	l.Stdout, l.Stderr = log, log
	if err := l.Start(); err != nil {
		t.Fatal(err)
	}
	go func() {
		defer close(l.done)
		_ = l.Wait() // the exit code tells
	}()
	t.Cleanup(func() {
		l.stop(t, syscall.SIGKILL)
		if strings.Contains(l.output(), "DATA RACE") {
			t.Error("the lab has a data race")
		}
		if t.Failed() {
			t.Logf("cairn lab %s:\n%s", strings.Join(args, " "), l.output())
		}
	})
	return l
}

func (l *lab) output() string {
	text, _ := os.ReadFile(l.log)
	return string(text)
}

func (l *lab) exitCode(t *testing.T) int {
	t.Helper()
	select {
	case <-l.done:
	case <-time.After(patience):
		t.Fatal("the lab does not end")
	}
	return l.ProcessState.ExitCode()
}

func (l *lab) stop(t *testing.T, signal syscall.Signal) (exitCode int) {
	t.Helper()
	_ = l.Process.Signal(signal) // it may have ended
	return l.exitCode(t)
}

func (l *lab) cluster(t *testing.T, out string) (c Cluster) {
	t.Helper()
	eventually(t, "cluster.json is there", func() bool {
		select {
		case <-l.done:
			t.Fatal("the lab has ended")
		default:
		}
		return readJSON(filepath.Join(out, clusterFile), &c) == nil
	})
	return c
}

// finished returns the records of a run that has kept every promise. Whether it
// is void depends on how busy the machine is, so only the exit code must agree.
func (l *lab) finished(t *testing.T, out string) (*record.Run, *report.Report) {
	t.Helper()
	code := l.exitCode(t)
	r := new(report.Report)
	if err := readJSON(filepath.Join(out, "report.json"), r); err != nil {
		t.Fatal(err)
	}
	if r.Violations > 0 || (code != 0) != r.Void {
		t.Errorf("exit code %d with %d violations, void %t", code, r.Violations, r.Void)
	}
	return must(record.Load(t.Context(), out))(t), r
}

func readJSON(path string, into any) error {
	text, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	return json.Unmarshal(text, into)
}

func (c Cluster) sleepUntil(at time.Duration) {
	time.Sleep(time.Until(time.UnixMilli(c.StartedUnixMs).Add(at)))
}

// running tells a device from a zombie, and from another process that got its pid.
func (d Device) running() bool {
	line, _ := os.ReadFile(fmt.Sprintf("/proc/%d/cmdline", d.Pid))
	return bytes.Contains(line, []byte(d.Data))
}

func (d Device) call(t *testing.T, method, path, body string) (*http.Response, string) {
	t.Helper()
	response := must(http.DefaultClient.Do(must(http.NewRequest(method, d.URL+path, strings.NewReader(body)))(t)))(t)
	defer response.Body.Close()
	return response, string(must(io.ReadAll(response.Body))(t))
}

// inLine returns a scenario of devices that stand at these metres along a line, each owning one item.
func inLine(seconds int, metres ...float64) *scenario.Scenario {
	s := &scenario.Scenario{Settings: scenario.DefaultSettings("line", seconds)}
	for device, x := range metres {
		s.Movement = append(s.Movement, mobility.Still(mobility.Point{X: x})...)
		s.Items = append(s.Items, scenario.Item{Owner: device, Name: fmt.Sprintf("notes/ü %d?#", device), Bytes: 3000, Exists: true})
	}
	return s
}

// busy has every device read ten times a second and write once. Clients wander from device to device.
func busy(s *scenario.Scenario) (ops int) {
	var list []scenario.Op
	devices := s.Devices()
	for step := range 10 * s.Seconds {
		at := time.Duration(step) * 100 * time.Millisecond
		for device := range devices {
			list = append(list, scenario.Op{At: at, Client: (device + step/3) % devices, Device: device, Item: (device + step) % devices})
			if step%10 == device%10 {
				list = append(list, scenario.Op{At: at, Kind: scenario.Write, Client: device, Device: device, Item: device, Changed: 100})
			}
		}
	}
	s.Source = scenario.OpList(list...)
	return len(list)
}

func written(t *testing.T, s *scenario.Scenario) (folder string) {
	t.Helper()
	folder = filepath.Join(t.TempDir(), "scenario")
	if err := s.Write(folder); err != nil {
		t.Fatal(err)
	}
	return folder
}

// faultsOf lists the faults that a device suffered, as they were played.
func faultsOf(run *record.Run, device int32) string {
	var kinds []string
	for f := range run.Faults.All() {
		if f.Device == device {
			kinds = append(kinds, f.Kind)
		}
	}
	return strings.Join(kinds, " ")
}

func countOps(run *record.Run, match func(*record.Op) bool) (n int) {
	for op := range run.Ops.All() {
		if match(op) {
			n++
		}
	}
	return n
}

func (d Device) paused() bool {
	status, _ := os.ReadFile(fmt.Sprintf("/proc/%d/status", d.Pid))
	return bytes.Contains(status, []byte("State:\tT"))
}
