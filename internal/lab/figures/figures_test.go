package main

import (
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"example.com/cairn/internal/lab/record"
	"example.com/cairn/internal/testing/longtest"
)

const root = "../../.."

func read(t *testing.T, path string) string {
	t.Helper()
	text, err := os.ReadFile(path)
	if err != nil {
		t.Fatal(err)
	}
	return string(text)
}

func keep(t *testing.T, dir string, r *run, res result) {
	t.Helper()
	res.Command = r.command
	if err := record.WriteJSON(filepath.Join(dir, r.name+".json"), res); err != nil {
		t.Fatal(err)
	}
}

func expectLines(t *testing.T, text string, patterns ...string) {
	t.Helper()
	for _, pattern := range patterns {
		if !regexp.MustCompile("(?m)^" + strings.ReplaceAll(pattern, "|", `\|`) + "$").MatchString(text) {
			t.Errorf("no line is %s in:\n%s", pattern, text)
		}
	}
}

func TestThePageHasEveryTableAndKeepsItsText(t *testing.T) {
	page, before := filepath.Join(t.TempDir(), "figures.md"), read(t, root+"/docs/figures.md")
	if err := os.WriteFile(page, []byte(before), 0o644); err != nil {
		t.Fatal(err)
	}
	empty, _ := render(tables, t.TempDir())
	if err := replaceTables(page, empty); err != nil {
		t.Fatal(err)
	}
	after, rows := read(t, page), regexp.MustCompile(`(?m)^\|.*\n`)
	if rows.ReplaceAllString(after, "") != rows.ReplaceAllString(before, "") || slices.ContainsFunc(empty, func(table string) bool { return !strings.Contains(after, table+"\n") }) {
		t.Errorf("the page became:\n%s", after)
	}
	if replaceTables(page, []string{top("No", "such table")}) == nil {
		t.Error("a table was dropped without a word")
	}
}

func TestRunsHaveTheirOwnNamesAndTheirTestsExist(t *testing.T) {
	names, sources := map[string]bool{}, map[string]string{}
	for _, r := range runsOf(tables) {
		if names[r.name] {
			t.Errorf("two runs are called %s", r.name)
		}
		names[r.name] = true
		match := regexp.MustCompile(`^go test (\S+) -\w+ (\w+)`).FindStringSubmatch(r.command)
		if match == nil {
			continue
		}
		pkg, function := match[1], match[2]
		if sources[pkg] == "" {
			files, _ := filepath.Glob(filepath.Join(root, pkg, "*_test.go"))
			for _, file := range files {
				sources[pkg] += read(t, file)
			}
		}
		if !strings.Contains(sources[pkg], "func "+function+"(") {
			t.Errorf("%s has no %s", pkg, function)
		}
	}
}

func TestTablesHideNoFailureAndNoMixOfCommits(t *testing.T) {
	dir := t.TempDir()
	quick, slow, mute, changed := story("quick", "TestA", 3), story("slow", "TestB", 1), story("mute", "TestC", 1), story("changed", "TestD", 1)
	keep(t, dir, quick, result{Commit: "aaa", Output: "took [900ms 1m2s]\ntook [1.5s]\n"})
	keep(t, dir, slow, result{Commit: "bbb", Output: "took [70]\n", Failed: true})
	keep(t, dir, mute, result{Commit: "bbb", Output: "PASS\n"})
	keep(t, dir, story("changed", "TestD", 2), result{Commit: "aaa", Output: "took [1]\n"})
	times := table{heading: []string{"What", "Figure", "Limit", "Run"}}
	for _, r := range []*run{quick, slow, mute, changed} {
		times.rows = append(times.rows, r.logged("It", `took \[(.*)\]`, "%.1f s", "1 s"))
	}
	text, err := options{dir: dir, skip: []string{"changed"}}.measure(t.Context(), []table{times})
	if err == nil || strings.Count(text, "| It |") != 2 {
		t.Fatalf("%v after:\n%s", err, text)
	}
	expectLines(t, err.Error(), "slow failed", "mute: nothing in its output matches .*")
	expectLines(t, text, "| It | 1.5 s | 1 s | `quick` |", "| It | 70.0 s, and ..its test failed.. | 1 s | `slow` |",
		"| aaa | `quick` | .*", "| bbb | `slow`, `mute` | .*", "| not played | `changed` | .*")
}

func TestMistakesShowBeforeAnythingIsPlayed(t *testing.T) {
	for want, c := range map[string]struct {
		options
		args string
	}{
		"no run is called": {options{only: []string{"other"}}, "laptop"},
		"unknown flag":     {options{}, "laptop --crows 2"},
		"GB of memory":     {options{memoryGB: 0.01}, "laptop --seconds 10"},
	} {
		c.dir = filepath.Join(t.TempDir(), "out")
		_, err := c.measure(t.Context(), []table{{rows: []row{miss(simulation("run", c.args, 1), "")}}})
		if _, absent := os.Stat(c.dir); err == nil || !strings.Contains(err.Error(), want) || absent == nil {
			t.Errorf("want %q and no folder, got %v and %v", want, err, absent)
		}
	}
}

func TestItPlaysASubsetAndThenOnlyTheRest(t *testing.T) {
	longtest.Slow(t)
	o := options{dir: t.TempDir(), memoryGB: 1, only: []string{"second"}}
	if _, err := (options{dir: o.dir}).runsLeft(tables); err != nil {
		t.Error(err)
	}
	const tiny = "laptop --crews 2 --seconds 10"
	list := []table{{rows: []row{
		miss(simulation("first", tiny, 1), "0"),
		rival(simulation("second", tiny+" --policy lru --plain", 2), "LRU"),
		(&run{name: "timed", command: "echo took 2s", coreMinutes: 1, alone: true}).logged("It", `took (\S+)`, "%.0f s", ""),
	}}}
	text, err := o.measure(t.Context(), list)
	if err != nil {
		t.Fatal(err)
	}
	second := "| `" + tiny + " --policy lru --plain` | LRU | ..[1-9].* | kept |"
	expectLines(t, text, second, "| not played | `first`, `timed` | .*")

	records := filepath.Join(o.dir, "second")
	if err := os.RemoveAll(records); err != nil {
		t.Fatal(err)
	}
	o.only = nil
	if text, err = o.measure(t.Context(), list); err != nil {
		t.Fatal(err)
	}
	expectLines(t, text, second, "| `"+tiny+"` | 32 | ..[1-9].* | kept |", "| It | 2 s | .*", "| .* | 3 | .*")
	if _, err := os.Stat(records); err == nil {
		t.Error("a run that had its result was played again")
	}
}
