package api

import (
	"flag"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/google/go-cmp/cmp"
)

var update = flag.Bool("update", false, "write counters.txt again")

func TestEveryCounterInTheSourceIsScrapedAtZeroFromTheStart(t *testing.T) {
	counting := regexp.MustCompile(`(?:\b[cC]ount\w*\(|\b[cC]ounters\[)"(\w+)"`)
	var names []string
	for _, path := range slices.Concat(must(filepath.Glob("../../*/*.go")), must(filepath.Glob("../../*/*/*.go")), must(filepath.Glob("../../*/*/*/*.go"))) {
		if !strings.HasSuffix(path, "_test.go") && !strings.HasPrefix(path, "../../lab/") {
			for _, match := range counting.FindAllSubmatch(must(os.ReadFile(path)), -1) {
				names = append(names, string(match[1]))
			}
		}
	}
	slices.Sort(names)
	if names = slices.Compact(names); *update {
		counterNames = strings.Join(names, "\n") + "\n"
		if err := os.WriteFile("counters.txt", []byte(counterNames), 0o666); err != nil {
			t.Fatal(err)
		}
	}
	if diff := cmp.Diff(strings.Fields(counterNames), names); diff != "" {
		t.Fatalf("\"go test ./internal/device/api -run Counter -update\" makes this change to counters.txt:\n%s", diff)
	}
	r, _ := newScripted(t, Access{})
	scraped := r.want(200, "GET /metrics", "").Body.String()
	for _, name := range names {
		if !strings.Contains(scraped, "\ncairn_"+name+"_total 0\n") {
			t.Errorf("%s is missing", name)
		}
	}
	if !strings.Contains(scraped, `cairn_airtime_seconds_total{purpose="data"} 0`) {
		t.Error("airtime is missing")
	}
}
