package main

import (
	"bufio"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"example.com/cairn/internal/lab/browsertest"
	"example.com/cairn/internal/lab/mobility"
	"example.com/cairn/internal/lab/scenario"
	"example.com/cairn/internal/testing/longtest"
)

// inARow writes a scenario whose devices stand so many metres apart. The first owns one item.
func inARow(t *testing.T, devices int, apartM float64, seconds int, change func(*scenario.Scenario)) (dir string) {
	longtest.Only(t, "needs Chromium")
	var places []mobility.Point
	for n := range devices {
		places = append(places, mobility.Point{X: apartM * float64(n)})
	}
	sc := scenario.Scenario{
		Settings: scenario.DefaultSettings("row", seconds), Movement: mobility.Still(places...),
		Items: []scenario.Item{{Name: "note", Bytes: 3000, Exists: true}}, Source: scenario.OpList(),
	}
	change(&sc)
	dir = t.TempDir()
	if err := sc.Write(dir); err != nil {
		t.Fatal(err)
	}
	return dir
}

// compared runs lab compare, and returns its folder, what it printed and the text of its page.
func compared(t *testing.T, args ...string) (out, printed, page string) {
	out = t.TempDir()
	said, err := exec.CommandContext(t.Context(), "cairn", append([]string{"lab", "compare", "--out", out}, args...)...).CombinedOutput()
	if err != nil {
		t.Fatalf("%v: %s", err, said)
	}
	tab := browsertest.Open(t, "file://"+filepath.Join(out, "comparison.html"))
	if page, err = chromedp.Run(tab.Context, chromedp.Evaluate[string]("document.body.innerText")); err != nil {
		t.Fatal(err)
	}
	return out, string(said), page
}

func figureOfRun(t *testing.T, out, run, key string) float64 {
	var figures map[string]any
	text, err := os.ReadFile(filepath.Join(out, run, "report.json"))
	if err != nil || json.Unmarshal(text, &figures) != nil {
		t.Fatalf("%v: %s", err, text)
	}
	return figures[key].(float64)
}

func TestPagesGiveNoMissWithoutReads(t *testing.T) {
	_, printed, page := compared(t, inARow(t, 3, 50, 20, func(*scenario.Scenario) {}), "--policies", "cairn,lru", "--sweep", "range=100,150")
	for _, text := range []string{printed, page} {
		if !strings.Contains(text, "no read was scored") || strings.Contains(text, "0.0% miss") || strings.Contains(text, "miss 0.0%") || strings.Contains(text, "0.0 to 0.0") {
			t.Error(text)
		}
	}
}

// The last device reads once, when it is off the air, and has the item only under a policy that fetches ahead.
func TestPagesNameNoWinnerOnOneRead(t *testing.T) {
	dir := inARow(t, 3, 50, 60, func(sc *scenario.Scenario) {
		sc.Source = scenario.OpList(scenario.Op{At: 50 * time.Second, Device: 2})
		sc.Faults = []scenario.Fault{{At: 45 * time.Second, Kind: scenario.Mute, Device: 2}}
	})
	out, printed, page := compared(t, dir, "--policies", "cairn,lru", "--seeds", "2")
	for _, seed := range []string{"1", "2"} {
		if figureOfRun(t, out, "cairn-seed"+seed, "miss") >= figureOfRun(t, out, "lru-seed"+seed, "miss") {
			t.Fatalf("cairn must lead on every seed for this test to mean anything:\n%s", printed)
		}
	}
	for _, text := range []string{printed, page} {
		if !strings.Contains(text, "may be chance") || strings.Contains(text, " wins") {
			t.Error(text)
		}
	}
}

func TestPagesGiveTheLongestTimeToConvergeOfAnySeed(t *testing.T) {
	const seeds = 12
	dir := inARow(t, 3, 50, 120, func(sc *scenario.Scenario) {
		sc.Source = scenario.OpList(scenario.Op{At: 15 * time.Second, Device: 2}, scenario.Op{At: 30 * time.Second, Kind: scenario.Write, Changed: 100})
		sc.Faults = []scenario.Fault{{At: 25 * time.Second, Kind: scenario.Mute, Device: 2}, {At: 50 * time.Second, Kind: scenario.Unmute, Device: 2}}
	})
	out, printed, page := compared(t, dir, "--policies", "cairn", "--seeds", fmt.Sprint(seeds), "--loss", "0.6") // so that the seeds differ by seconds
	var longest, mean float64
	for seed := range seeds {
		took := figureOfRun(t, out, fmt.Sprint("cairn-seed", seed+1), "converge_s")
		longest, mean = max(longest, took), mean+took/seeds
	}
	t.Logf("the longest is %v and the mean %.1f", longest, mean)
	if longest <= mean+0.5 {
		t.Fatalf("the seeds must differ for this test to mean anything: the longest is %v and the mean %v", longest, mean)
	}
	if !strings.Contains(page, fmt.Sprintf("Longest time to converge\t%.0f s", longest)) || !strings.Contains(printed, fmt.Sprintf(" %.1f ", longest)) {
		t.Errorf("the longest is %v:\n%s\n%s", longest, printed, page)
	}
}

func TestTheLiveMapAndTheReportCountTheSameIslands(t *testing.T) {
	dir := inARow(t, 5, 100, 20, func(sc *scenario.Scenario) {
		sc.Faults = []scenario.Fault{{At: time.Second, Kind: scenario.Mute, Device: 1}, {At: time.Second, Kind: scenario.Kill, Device: 4}}
	})
	out := t.TempDir()
	tab := browsertest.Open(t, "about:blank") // first, as a browser can take longer to start than the run lasts
	run := exec.CommandContext(t.Context(), "cairn", "lab", "run", dir, "--out", out, "--map", "--force")
	said, err := run.StdoutPipe()
	if run.Stderr = run.Stdout; err != nil || run.Start() != nil {
		t.Fatal("the lab does not start", err)
	}
	lines, url, found := bufio.NewScanner(said), "", false
	for !found && lines.Scan() {
		_, url, found = strings.Cut(lines.Text(), "Live map: ")
	}
	tab.Do(chromedp.Navigate(url))
	tab.Await(`document.querySelector("#time").textContent.startsWith("0:1")`)
	onMap, err := chromedp.Run(tab.Context, chromedp.Evaluate[string](`document.querySelector("#islands").textContent`))
	if err != nil || onMap != "3" {
		t.Errorf("the map has %s islands (%v)", onMap, err)
	}
	for lines.Scan() {
	}
	_ = run.Wait() // a busy machine voids the run, which changes no island

	tab = browsertest.Open(t, "file://"+filepath.Join(out, "report.html"))
	tab.Await(`(time => (time.value = 12, time.oninput(), document.querySelector(".readout").textContent.includes("At 0:12")))(document.querySelector(".time"))`)
	if text, err := chromedp.Run(tab.Context, chromedp.Evaluate[string](`document.querySelector(".readout").textContent`)); err != nil || !strings.Contains(text, "islands: 3") {
		t.Errorf("the report has %q (%v)", text, err)
	}
}
