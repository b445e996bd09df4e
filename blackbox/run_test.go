package blackbox

import (
	"cmp"
	"flag"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"example.com/cairn/internal/testing/knownbug"
)

var (
	crews    = flag.Int("crews", 4, "crews of 16 devices; harbor has 40")
	load     = flag.Duration("load", 160*time.Second, "how long requests and faults last, before the calm")
	seeds    = flag.String("seed", "", "`seeds` of the scenario, the faults and the requests, played side by side; by default each plan has its own")
	budget   = flag.Int64("budget", 10_000_000, "each device's copy budget in bytes, small so that a short run evicts; harbor has 50000000")
	district = flag.Bool("district", false, "give the whole district the writes and faults of 64 devices; with 40 crews that is harbor's own load")
	written  = flag.Bool("written", false, "write harbor's items through the product before the load, instead of laying each on two disks")
	out      = flag.String("out", "", "keep the scenario, the logs and record.jsonl.gz in this new `folder`; with several plans, in one below it for each")
	binary   = flag.String("cairn", "", "run this built `binary` instead of building one")
	large    = flag.Bool("large", false, "play the plans of 640 devices, which need the machine to themselves")
	sites    = flag.Bool("sites", false, "play the plan of two linked sites")
	mesh     = flag.Bool("mesh", false, "play the usual plan over a mesh")
	replay   = flag.String("replay", "", "check this `record` again instead of making one")
)

// rare rules need a race that a run may not have. Any other idle rule means that the run proved too little.
var rare = []string{
	"displaced-lost", "condition-ignored", "repeat-forgotten", "slow-refusal",
	"dated-not-saved", "dated-overwrote", "falsely-superseded", "edit-not-restored", "repeat-left-displaced",
	"slow-restore", "displaced-one-holder", "displaced-untold", "falsely-displaced", "falsely-busy",
	"edit-erased", "conflict-untold", "needless-conflict", "falsely-behind", "falsely-hurried",
}

// drilled rules apply only in the drill.
var drilled = []string{"bound-too-high", "place-not-kept", "keep-astray", "empty-success"}

// sited rules are sure to apply only at the linked sites.
var sited = []string{"blend", "chunks-left", "bytes-left", "not-handed-over", "only-in-crew", "conflict-unsettled"}

func TestPromises(t *testing.T) {
	if os.Getenv("CAIRN_LONG") != "1" {
		t.Skip("takes 5 minutes; set CAIRN_LONG=1")
	}
	t.Parallel()
	playHarbor(t, "1,2,3", "")
}

// TestOverAMesh has the plan and the rules of TestPromises. Good links still make the islands, since packets are routed over them.
func TestOverAMesh(t *testing.T) {
	if !*mesh {
		t.Skip("takes 5 minutes; add -args -mesh")
	}
	playHarbor(t, "1", "50M")
}

func playHarbor(t *testing.T, usualSeeds, meshRate string) {
	required := slices.DeleteFunc(slices.Sorted(maps.Keys(doctorings)), func(rule string) bool { return slices.Contains(slices.Concat(rare, drilled, sited), rule) })
	if *replay != "" {
		judge(t, replayed(t), required)
		return
	}
	list := strings.Split(cmp.Or(*seeds, usualSeeds), ",")
	for _, text := range list {
		c := Config{Binary: *binary, Folder: *out, Crews: *crews, Seed: parseSeed(t, text), Load: *load, BudgetBytes: *budget, District: *district, Written: *written, Mesh: meshRate}
		if len(list) > 1 {
			c.Folder = below(*out, text)
		}
		t.Run("seed-"+text, func(t *testing.T) {
			t.Parallel()
			late := knownbug.Expect(t, 160, `^broken: slow-repair, in up to \d\d s$`) // late, but made
			judge(late, record(t, c), required)
		})
	}
}

// below names the folder of one of several plans, if they are to be kept.
func below(folder, plan string) string {
	if folder == "" {
		return ""
	}
	return filepath.Join(folder, plan)
}

func harbor(t *testing.T) Config {
	return Config{Binary: *binary, Folder: below(*out, "harbor"), Crews: 40, Seed: parseSeed(t, cmp.Or(*seeds, "21")), Load: 10 * time.Minute, BudgetBytes: 50_000_000, District: true}
}

func overload(t *testing.T) Config {
	return Config{Binary: *binary, Folder: below(*out, "overload"), Crews: 40, Seed: parseSeed(t, cmp.Or(*seeds, "7")), Load: 6 * time.Minute, BudgetBytes: 50_000_000}
}

func TestLargePlans(t *testing.T) {
	if !*large {
		t.Skip("takes 30 minutes and 25 GB of disk; add -args -large")
	}
	t.Run("harbor", func(t *testing.T) {
		judge(knownbug.Expect(t, 161, "^broken: (unreadable-at-end|not-kept)$"), record(t, harbor(t)), nil)
	})
	t.Run("overload", func(t *testing.T) {
		judge(knownbug.Expect(t, 42, "^broken: slow-repair, .*$"), record(t, overload(t)), nil)
	})
}

func TestInVirtualTime(t *testing.T) {
	if !*large {
		t.Skip("takes 25 minutes of 8 cores; add -args -large")
	}
	t.Run("harbor", func(t *testing.T) { simulate(t, harbor(t), nil) })
	t.Run("overload", func(t *testing.T) {
		// Any change draws the run anew, so these are about twice what the last one had (journal/bugs/42-overload-plan.md).
		known := map[string]int{"survives/version-lost": 210, "survives/late-repair": 20, "converged/not-erased": 400}
		simulate(knownbug.Always(t, 42, "^broken as is known: "), overload(t), known)
	})
}

// TestWrittenItemsAreNotLost has the faults of the overload plan, whose repairs no channel could carry in time.
// It demands that no saved version is lost all the same, and takes no excuse.
func TestWrittenItemsAreNotLost(t *testing.T) {
	if !*large {
		t.Skip("takes 20 minutes of 8 cores; add -args -large")
	}
	c := overload(t)
	c.Written = true
	s, err := Simulate(prepared(t, c))
	if err != nil {
		t.Fatal(err)
	}
	if t.Logf("%s\nexcused: %v", s.Output, s.Excused); s.Reads == 0 || s.Writes == 0 || s.Violations == nil || s.Excused == nil {
		t.Error("nothing was played or judged")
	}
	if s.UnsavedFirst > 1000 { // a twentieth of the items
		t.Errorf("%d writes were not saved before the first fault, which leaves too little to lose", s.UnsavedFirst)
	}
	for _, rule := range []string{"survives/version-lost", "survives/displaced-lost"} {
		if n := s.Violations[rule] + s.Excused[rule]; n > 0 {
			t.Errorf("%s, %d times", rule, n)
		}
	}
}

// simulate tells apart the rules that are broken no more often than is known.
func simulate(t testing.TB, c Config, known map[string]int) {
	s, err := Simulate(prepared(t, c))
	if err != nil {
		t.Fatal(err)
	}
	if t.Log(s.Output); s.Reads == 0 || s.Writes == 0 || s.Violations == nil {
		t.Error("nothing was played or judged")
	}
	for _, rule := range slices.Sorted(maps.Keys(s.Violations)) {
		if times := s.Violations[rule]; times > known[rule] {
			t.Errorf("broken: %s, %d times", rule, times)
		} else {
			t.Errorf("broken as is known: %s, %d times", rule, times)
		}
	}
}

func TestLinkedSites(t *testing.T) {
	if !*sites {
		t.Skip("takes 4 minutes; add -args -sites")
	}
	required := append([]string{"still-serving", "still-undeleted", "slow-repair", "queued-lost"}, sited...)
	if *replay != "" {
		judge(t, replayed(t), required)
		return
	}
	for text := range strings.SplitSeq(cmp.Or(*seeds, "1,2,3"), ",") {
		t.Run("seed-"+text, func(t *testing.T) {
			t.Parallel()
			judge(t, record(t, Sites(*binary, below(*out, text), parseSeed(t, text))), required)
		})
	}
}

func parseSeed(t *testing.T, text string) uint64 {
	seed, err := strconv.ParseUint(text, 10, 64)
	if err != nil {
		t.Fatalf("-seed: %v", err)
	}
	return seed
}

func TestDrill(t *testing.T) {
	if os.Getenv("CAIRN_LONG") != "1" {
		t.Skip("takes 4 minutes; set CAIRN_LONG=1")
	}
	t.Parallel()
	required := append([]string{"repeat-forgotten", "not-kept"}, drilled...)
	if *replay != "" {
		judge(t, replayed(t), required)
		return
	}
	judge(t, record(t, Drill(*binary, *out)), required)
}

func judge(t testing.TB, r *Record, required []string) {
	verdict := Check(r)
	t.Logf("%s\n%s", r.Summary(), verdict)
	t.Cleanup(func() {
		if t.Failed() {
			sayLast(t, breaches(r, verdict)...)
		}
	})
	for _, rule := range verdict.Broken() {
		if rule == "slow-repair" {
			t.Errorf("broken: %s, in up to %d s", rule, verdict[rule].Longest/second)
			continue
		}
		if verdict[rule].Shares == nil {
			t.Errorf("broken: %s", rule)
			continue
		}
		for _, breach := range verdict[rule].Broken { // only some of these are known bugs
			t.Errorf("broken: %s: %s", rule, breach)
		}
	}
	for _, rule := range required {
		if verdict[rule] == nil {
			t.Errorf("the run never put %s to the test", rule)
		}
	}
}

func replayed(t *testing.T) *Record {
	r, err := Load(*replay)
	if err != nil {
		t.Fatal(err)
	}
	return r
}

// prepared gives a plan a folder and a binary, if the flags have not.
func prepared(t testing.TB, c Config) Config {
	if c.Folder == "" {
		c.Folder = t.TempDir()
	}
	if c.Binary == "" {
		c.Binary = filepath.Join(t.TempDir(), "cairn")
		if said, err := exec.Command("go", "build", "-o", c.Binary, "../cmd/cairn").CombinedOutput(); err != nil {
			t.Fatalf("go build: %v\n%s", err, said)
		}
	}
	return c
}

func record(t *testing.T, c Config) *Record {
	c = prepared(t, c)
	r, err := Run(c)
	if err != nil {
		t.Fatal(err)
	}
	if err := r.Save(filepath.Join(c.Folder, "record.jsonl.gz")); err != nil {
		t.Fatal(err)
	}
	if *out == "" {
		t.Cleanup(func() { keepIfFailed(t, r) })
	}
	return r
}

// keepIfFailed saves a record from its test's folder, since real timing does not repeat.
func keepIfFailed(t *testing.T, r *Record) {
	if !t.Failed() {
		return
	}
	folder, err := os.MkdirTemp("", "cairn-blackbox-")
	path := filepath.Join(folder, "record.jsonl.gz")
	if err == nil {
		err = r.Save(path)
	}
	if err != nil {
		t.Fatalf("keeping the record: %v", err)
	}
	sayLast(t, "check it again with -replay "+path)
}
