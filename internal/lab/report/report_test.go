package report

import (
	"encoding/json"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"reflect"
	"runtime"
	"strings"
	"testing"
	"time"

	"github.com/google/go-cmp/cmp"
	"github.com/google/go-cmp/cmp/cmpopts"

	"example.com/cairn/internal/lab/check"
	"example.com/cairn/internal/lab/record"
)

func must[T any](t testing.TB) func(T, error) T {
	return func(value T, err error) T {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
		return value
	}
}

// smallRun records a run whose figures can be counted by hand. Devices 0 to 3
// stand in a row, 100 m apart, and device 4 is alone. Device 0 owns both items
// and device 1 has the backups. It is scored from 10 s.
func smallRun(t *testing.T, dir, name string) *Report {
	w := must[*record.Writer](t)(record.NewWriter(dir, record.Setup{Scenario: name, Policy: "cairn", Devices: 5, MeasureFrom: 10_000,
		ReadDeadline: 5000, RangeM: 150, BudgetBytes: 1e6, Items: []record.Item{{Bytes: 1000}, {Bytes: 100_000}}}))
	w.Positions(func(device int) (x, y float64) { return []float64{0, 100, 200, 300, 900}[device], 0 })
	hold := func(at record.Ms, device, item int32, version uint64, state record.State) {
		w.Holding(record.Holding{At: at, Device: device, Item: item, Version: version, State: state,
			Pinned: device < 2, Fetched: device >= 2 && state == record.Serving})
	}
	save := func(at, end record.Ms, item int32, version uint64) {
		hold(end, 1, item, version, record.Serving)
		hold(end, 0, item, version, record.Serving)
		w.Op(record.Op{Kind: record.Write, Outcome: record.Saved, Start: at, Sent: at, End: end, Item: item, Version: version, Digest: record.Digest(version)})
	}
	read := func(at, took record.Ms, device, item int32, outcome record.Outcome) {
		op := record.Op{Start: at, Sent: at, End: at + took, Client: device, Device: device, Item: item, Outcome: outcome}
		if outcome == record.OK {
			op.Version, op.Digest, op.Age = 1, 1, at
		}
		w.Op(op)
	}
	save(0, 0, 0, 1)
	save(0, 0, 1, 1)
	hold(1000, 2, 0, 1, record.Serving)
	hold(1000, 3, 0, 1, record.Serving)
	read(2000, 0, 2, 0, record.OK) // not scored, but it is device 2's first
	read(11_000, 0, 2, 0, record.OK)
	read(12_000, 500, 3, 0, record.OK)
	read(13_000, 100, 4, 0, record.NoHolder)
	read(14_000, 900, 2, 1, record.ChannelBusy)
	read(15_000, 5001, 3, 1, record.OK)
	hold(20_001, 3, 1, 1, record.Serving)
	hold(21_000, 3, 1, 1, record.Evicted)
	hold(22_000, 3, 1, 1, record.Serving)
	save(30_000, 30_500, 0, 2)
	read(31_000, 0, 2, 0, record.OK) // outdated
	hold(37_500, 2, 0, 2, record.Serving)
	hold(32_000, 3, 0, 1, record.Retired)
	w.Op(record.Op{Kind: record.Write, Outcome: record.Unconfirmed, Start: 40_000, Sent: 40_000, End: 45_000, Item: 1, Digest: 7})
	w.Regroup(record.Regroup{At: 5000})
	w.Regroup(record.Regroup{At: 50_000})
	w.Air(record.Air{Second: 0, Purpose: "beacon", Time: time.Hour})
	w.Air(record.Air{Second: 20, Purpose: "beacon", Time: time.Second})
	w.Air(record.Air{Second: 20, Purpose: "data", Time: time.Second})
	w.Air(record.Air{Second: 21, Purpose: "data", Time: 2 * time.Second})
	w.Idle(record.Idle{Second: 0, Time: time.Second})
	w.Idle(record.Idle{Second: 20, Time: 400 * time.Millisecond})
	w.Idle(record.Idle{Second: 21})
	w.Burst(record.Burst{At: 500, Device: 1, Time: time.Hour})               // not scored
	w.Burst(record.Burst{At: 19_000, Device: 2, Item: 1, Time: time.Second}) // device 3 gets it, and its read is answered
	w.Burst(record.Burst{At: 25_000, Device: 2, Time: time.Second})          // device 1 gets the new version
	w.Burst(record.Burst{At: 36_000, Device: 1, Time: 2 * time.Second})      // device 2 gets it
	w.Burst(record.Burst{At: 50_000, Device: 2, Time: time.Second})          // device 3 stays retired
	w.Burst(record.Burst{At: 50_000, Device: 0, Item: 1, Time: time.Second}) // only device 1 is in range
	return must[*Report](t)(Finish(w, record.Ending{End: 130_000, LateP99Ms: 101}))
}

func TestFigures(t *testing.T) {
	want := &Report{
		Reads: 6, Writes: 2, Miss: 3. / 6, MissLarge: 1, MissHot: 1. / 4, MissWorstTenth: 1, MissFirstRead: 3. / 4,
		MissByReason:  map[string]float64{"no-holder": 1. / 6, "channel-busy": 1. / 6, "late": 1. / 6},
		MissToldP50Ms: 900, MissToldP90Ms: 5001, MissToldP99Ms: 5001,
		Within100Ms: 2. / 6, Within1S: 3. / 6, Fresh: 2. / 6, Accessible: 5. / 6,
		SavedWithin5S: 1. / 2, LinkedWrites: 2, ConvergeS: 7, Refreshed: 1. / 2, OutdatedCopies: 2, SavedVersions: 1,
		Regroups: 1, Refetched: 1. / 2, LargeReads: 2, FirstReads: 4, FetchedBytes: 200_000,
		Airtime: map[string]float64{"beacon": 0.25, "data": 0.75}, AirSeconds: map[string]float64{"beacon": 1, "data": 3},
		AirLedger: map[string]float64{"idle": 0.2, "beacon": 0.2, "read": 0.1, "backup": 0.1, "never-read": 0.2, "unfinished": 0.1, "already-held": 0.1},
		LateP99Ms: 101, Void: true, Policy: "cairn", Scenario: "row", Devices: 5, Seconds: 130, MeasureFromS: 10,
		Trials:       map[check.Promise]int{check.Saved: 2, check.Whole: 5, check.Backwards: 1, check.Converged: 2, check.Survives: 0, check.Budget: 1, check.Holdings: 0},
		MissByMinute: []float64{3. / 7},
		MissByCause: []Cause{
			{"channel-busy", copyNeighbour, "100KB+", 1, 1. / 6},
			{"late", copyIsland, "100KB+", 1, 1. / 6},
			{"no-holder", copyNone, "<20KB", 1, 1. / 6},
		},
	}
	got := smallRun(t, "", "row")
	if diff := cmp.Diff(want, got, cmpopts.IgnoreFields(Report{}, "Result", "Build", "VoidReason", "Series", "scene"), cmpopts.EquateApprox(0, 1e-9)); diff != "" {
		t.Error(diff)
	}
	if got.Violations != 0 || got.Series.Islands[0] != 2 || got.Series.Misses[13] != 1 {
		t.Errorf("%d islands, %d misses in second 13, %s", got.Series.Islands[0], got.Series.Misses[13], got.Verdict(5))
	}
	for _, text := range []string{"50.00%", "VOID", "42.9", "channel-busy  neighbour", "violations: 0", "not tested by this run: survives, true-holdings"} {
		if !strings.Contains(got.Summary(), text) {
			t.Errorf("the summary lacks %q:\n%s", text, got.Summary())
		}
	}
}

func TestFiles(t *testing.T) {
	dir := t.TempDir()
	smallRun(t, dir, `</script><img src=x>`)
	var keys map[string]any
	if err := json.Unmarshal(must[[]byte](t)(os.ReadFile(filepath.Join(dir, "report.json"))), &keys); err != nil {
		t.Fatal(err)
	}
	for key := range strings.FieldsSeq(`reads writes miss miss_large miss_hot miss_worst_tenth miss_first_read miss_by_reason
		within_100ms within_1s fresh accessible saved_within_5s converge_s refreshed regroups_per_10min refetched airtime air_ledger
		violations violation_details late_p99_ms void build policy seed scenario_hash`) {
		if keys[key] == nil {
			t.Errorf("report.json lacks %s", key)
		}
	}
	page := string(must[[]byte](t)(os.ReadFile(filepath.Join(dir, "report.html"))))
	if strings.Contains(page, "<img") || strings.Contains(page, "ZgotmplZ") || !strings.Contains(page, "&lt;img") {
		t.Error("the scenario's name is not kept as text, or the template refused a value")
	}
}

// busyRun records random traffic in which caches miss some news, so that it breaks promises too.
func busyRun(t testing.TB, dir string, devices, items, seconds, readsPerSecond int) *Report {
	random := rand.New(rand.NewPCG(1, 2))
	setup := record.Setup{Devices: devices, MeasureFrom: record.Ms(seconds * 500), ReadDeadline: 5000, RangeM: 150, BudgetBytes: 1e9}
	for i := range items {
		setup.Items = append(setup.Items, record.Item{Owner: int32(i % devices), Bytes: 1000 + random.Int32N(150_000)})
	}
	w := must[*record.Writer](t)(record.NewWriter(dir, setup))
	newest, savedAt, held := make([]uint64, items), make([]record.Ms, items), make([]uint64, items*devices)
	hold := func(at record.Ms, device, item int32, pinned bool) {
		held[int(item)*devices+int(device)] = newest[item]
		w.Holding(record.Holding{At: at, Device: device, Item: item, Version: newest[item], State: record.Serving, Pinned: pinned, Fetched: !pinned})
	}
	save := func(at record.Ms, item int32) {
		newest[item], savedAt[item] = newest[item]+1<<40+random.Uint64N(1<<20), at
		owner := setup.Items[item].Owner
		hold(at, (owner+1)%int32(devices), item, true)
		hold(at, owner, item, true)
		w.Op(record.Op{Kind: record.Write, Outcome: record.Saved, Start: at, Sent: at, End: at, Device: owner, Item: item,
			Version: newest[item], Digest: record.Digest(newest[item] * 0x9e3779b97f4a7c15)})
	}
	for item := range int32(items) {
		save(0, item)
	}
	popular := rand.NewZipf(random, 1.05, 10, uint64(items-1))
	for second := range seconds {
		w.Positions(func(device int) (x, y float64) {
			crew, spread := float64(device/16), 1.2-math.Cos(float64(second)/60)
			return (60*math.Sqrt(crew)*math.Cos(crew*2.4))*spread + float64(device%4*9), (60*math.Sqrt(crew)*math.Sin(crew*2.4))*spread + float64(device%16*3)
		})
		save(record.Ms(second*1000+1), int32(popular.Uint64()))
		for i := range readsPerSecond {
			at, device, item := record.Ms(second*1000+1+i*999/readsPerSecond), random.Int32N(int32(devices)), int32(popular.Uint64())
			op := record.Op{Start: at, Sent: at, End: at, Client: device, Device: device, Item: item, Outcome: record.NoHolder}
			if current := held[int(item)*devices+int(device)] == newest[item]; current || random.IntN(2) == 0 {
				if !current {
					hold(at, device, item, false)
				}
				op.Outcome, op.Version, op.Digest, op.Age = record.OK, newest[item], record.Digest(newest[item]*0x9e3779b97f4a7c15), at-savedAt[item]
			}
			w.Op(op)
		}
	}
	return must[*Report](t)(Finish(w, record.Ending{End: record.Ms(seconds * 1000)}))
}

func TestTheResultDependsOnTheRecordsAlone(t *testing.T) {
	dir := t.TempDir()
	parallel := busyRun(t, dir, 48, 300, 200, 600)
	if parallel.ByPromise[check.Converged] == 0 || parallel.Violations != parallel.ByPromise[check.Converged] {
		t.Fatalf("only convergence should be broken, but %s", parallel.Verdict(5))
	}
	if again := check.Run(must[*record.Run](t)(record.Load(t.Context(), dir))); !reflect.DeepEqual(again, parallel.Result) {
		t.Errorf("from the files: %s", cmp.Diff(parallel.Result, again))
	}
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	if diff := cmp.Diff(parallel, busyRun(t, "", 48, 300, 200, 600), cmpopts.IgnoreUnexported(Report{}), cmp.AllowUnexported(Series{}, timedCause{}, cause{})); diff != "" {
		t.Errorf("on one core: %s", diff)
	}
}

func BenchmarkTinyRun(b *testing.B) {
	for b.Loop() {
		busyRun(b, "", 12, 30, 300, 5)
	}
}

func BenchmarkDistrict(b *testing.B) {
	for b.Loop() {
		busyRun(b, b.TempDir(), 640, 20_000, 1800, 3000)
	}
}
