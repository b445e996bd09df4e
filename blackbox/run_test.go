package blackbox

import (
	"flag"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"testing"
	"time"
)

var (
	crews    = flag.Int("crews", 4, "crews of 16 devices; harbor has 40")
	load     = flag.Duration("load", 160*time.Second, "how long requests and faults last, before the calm")
	seed     = flag.Uint64("seed", 1, "seed of the scenario, the faults and the requests")
	budget   = flag.Int64("budget", 10_000_000, "each device's copy budget in bytes, small so that a short run evicts; harbor has 50000000")
	district = flag.Bool("district", false, "give the whole district the writes and faults of 64 devices; with 40 crews that is harbor's own load")
	out      = flag.String("out", "", "keep the scenario, the logs and record.jsonl.gz in this new `folder`")
	binary   = flag.String("cairn", "", "run this built `binary` instead of building one")
	replay   = flag.String("replay", "", "check this `record` again instead of making one")
)

func TestPromises(t *testing.T) {
	if os.Getenv("CAIRN_LONG") != "1" {
		t.Skip("takes over 4 minutes; set CAIRN_LONG=1")
	}
	r := record(t)
	verdict := Check(r)
	t.Logf("%s\n%s", r.Summary(), verdict)
	if broken := verdict.Broken(); len(broken) > 0 {
		t.Errorf("broken: %v", broken)
	}
	// These need a race that a run may not have. Any other idle rule means that the run proved too little.
	rare := []string{
		"displaced-lost", "condition-ignored", "repeat-forgotten", "slow-refusal",
		"dated-not-saved", "dated-overwrote", "falsely-superseded", "edit-not-restored", "repeat-left-displaced",
		"slow-restore", "displaced-one-holder", "displaced-untold", "falsely-displaced", "falsely-busy",
	}
	for rule := range doctorings {
		if verdict[rule] == nil && !slices.Contains(rare, rule) {
			t.Errorf("the run never put %s to the test", rule)
		}
	}
}

func record(t *testing.T) *Record {
	if *replay != "" {
		r, err := Load(*replay)
		if err != nil {
			t.Fatal(err)
		}
		return r
	}
	c := Config{Binary: *binary, Folder: *out, Crews: *crews, Seed: *seed, Load: *load, BudgetBytes: *budget, District: *district}
	if c.Folder == "" {
		c.Folder = t.TempDir()
	}
	if c.Binary == "" {
		c.Binary = filepath.Join(t.TempDir(), "cairn")
		if said, err := exec.Command("go", "build", "-o", c.Binary, "../cmd/cairn").CombinedOutput(); err != nil {
			t.Fatalf("go build: %v\n%s", err, said)
		}
	}
	r, err := Run(c)
	if err != nil {
		t.Fatal(err)
	}
	if err := r.Save(filepath.Join(c.Folder, "record.jsonl.gz")); err != nil {
		t.Fatal(err)
	}
	return r
}
