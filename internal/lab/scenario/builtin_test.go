package scenario

import (
	"io"
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/cairn/internal/lab/mobility"
	"example.com/cairn/internal/testing/longtest"
)

func mustLoad(t testing.TB, name string, settings ...string) *Scenario {
	t.Helper()
	var o Overrides
	for pair := range slices.Chunk(settings, 2) {
		if err := o.Set(pair[0], pair[1]); err != nil {
			t.Fatal(err)
		}
	}
	s, err := o.Load(name)
	if err != nil {
		t.Fatal(err)
	}
	return s
}

func mustHash(t testing.TB, s *Scenario) string {
	t.Helper()
	hash, err := s.Hash()
	if err != nil {
		t.Fatal(err)
	}
	return hash
}

func allOps(t testing.TB, s *Scenario) []Op {
	t.Helper()
	stream := s.Ops()
	ops := slices.Collect(stream.Until(s.Duration()))
	if err := stream.Close(); err != nil {
		t.Fatal(err)
	}
	return ops
}

// islands returns the count of islands in each second.
func islands(t *testing.T, s *Scenario, linkM float64) []int {
	t.Helper()
	d, err := (&mobility.Trace{Movement: s.Movement, Seconds: float64(s.Seconds)}).Describe(t.Context(), linkM, io.Discard)
	if err != nil {
		t.Fatal(err)
	}
	return d.Islands
}

// Published figures rest on these scenarios, so their content must never change.
func TestReferenceScenariosAreFixed(t *testing.T) {
	for name, want := range map[string]string{
		"small": "2126c779ac4625c1", "harbor": "d7e2a46ebd04910e", "flat": "edf2db01d010bb15",
		"waypoint": "09e86bbd0dc61ea1", "large": "3a829bff38d308af", "shift": "594be56fea7b6dd5",
	} {
		if name != "small" && !longtest.Wanted() {
			continue
		}
		if got := mustHash(t, mustLoad(t, name)); got != want {
			t.Errorf("%s has hash %s, want %s", name, got, want)
		}
	}
}

func TestEveryBuiltInSurvivesItsFolder(t *testing.T) {
	for _, b := range BuiltIns() {
		s, dir := mustLoad(t, b.Name, "crews", "2", "seconds", "60", "faults-every", "2s", "urgent-every", "9s", "seed", "7"), t.TempDir()
		if err := s.Write(dir); err != nil {
			t.Fatal(err)
		}
		again := mustLoad(t, dir)
		if mustHash(t, again) != mustHash(t, s) || !slices.Equal(again.Items, s.Items) || !slices.Equal(allOps(t, again), allOps(t, s)) {
			t.Errorf("%s differs after Write and Load", b.Name)
		}
		if CheckVacant(dir) == nil {
			t.Errorf("%s: its folder counts as vacant", b.Name)
		}
	}
}

func TestForksAreApartForFiveMinutes(t *testing.T) {
	s := mustLoad(t, "forks", "read-rate", "1")
	// No fade carries a frame further than this.
	apart := slices.DeleteFunc(islands(t, s, s.Radio.RangeM*(1+2*s.Radio.Fade)), func(n int) bool { return n != 3 })
	if len(apart) < 300 || len(apart) > 330 {
		t.Errorf("three islands for %d s", len(apart))
	}
	if good := islands(t, s, s.Radio.GoodLinkM()); good[200] != 1 || good[450] != 3 || good[620] != 1 {
		t.Errorf("islands before, during and after: %d, %d, %d", good[200], good[450], good[620])
	}
	writes := slices.DeleteFunc(allOps(t, s), func(op Op) bool { return op.Kind != Write })
	if rate := float64(len(writes)) / float64(s.Seconds); rate < 19.5 || rate > 20.5 {
		t.Errorf("%g writes a second", rate)
	}
}

func TestLeaversTakeEveryCopyWithThem(t *testing.T) {
	s := mustLoad(t, "leavers", "read-rate", "100")
	everyone := make([]int, s.Devices())
	for i := range everyone {
		everyone[i] = i
	}
	if backup := nearest(s.Movement, everyone, 0, 0); backup >= CrewSize {
		t.Errorf("the backups are on device %d, which stays", backup)
	}
	reach := islands(t, s, s.Radio.RangeM*(1+2*s.Radio.Fade))
	if gone := slices.Index(reach, 2); gone < s.MeasureFromS-leavingS || gone > s.MeasureFromS {
		t.Errorf("the crew is out of reach from %d s; scoring starts at %d s", gone, s.MeasureFromS)
	}
	ops := allOps(t, s)
	first := ops[slices.IndexFunc(ops, func(op Op) bool { return strings.HasPrefix(s.Items[op.Item].Name, "leavers/") })]
	if notice := s.MeasureFrom() - first.At; notice > time.Minute || notice < 59*time.Second {
		t.Errorf("the maps are first read %v before scoring", notice)
	}
}

func TestLayouts(t *testing.T) {
	for _, c := range []struct {
		name    string
		linkM   float64
		islands int
	}{{"storms", 105, 40}, {"storms", 150, 1}, {"road", 105, 1}} {
		got := islands(t, mustLoad(t, c.name, "seconds", "60", "items", "200"), c.linkM)
		if slices.Min(got) != c.islands || slices.Max(got) != c.islands {
			t.Errorf("%s at %g m: %d to %d islands, want %d", c.name, c.linkM, slices.Min(got), slices.Max(got), c.islands)
		}
	}
	if low, high := mustLoad(t, "crowd", "seconds", "60", "items", "200").Movement.Bounds(); high.X-low.X > 101 || high.Y-low.Y > 101 {
		t.Errorf("crowd spans %v to %v", low, high)
	}
}

func TestJumpsChangeTheHottestItem(t *testing.T) {
	s := mustLoad(t, "jumps", "crews", "2", "seconds", "840", "read-rate", "30")
	reads := [2][]int{make([]int, len(s.Items)), make([]int, len(s.Items))}
	for _, op := range allOps(t, s) {
		reads[op.At/(7*time.Minute)][op.Item]++
	}
	hottest := slices.Index(reads[0], slices.Max(reads[0]))
	if before, after := reads[0][hottest], reads[1][hottest]; after > before/5 {
		t.Errorf("the hottest item had %d reads, then %d", before, after)
	}
}

func TestRandomFaultsAreValidAndOfEveryKind(t *testing.T) {
	for _, seed := range []string{"1", "2", "3"} {
		s := mustLoad(t, "laptop", "seed", seed, "seconds", "900", "faults-every", "10s")
		states, seen, began := make([]deviceState, s.Devices()), map[FaultKind]bool{}, map[int]time.Duration{}
		for _, f := range s.Faults {
			if err := states[f.Device].apply(f.Kind); err != nil {
				t.Fatalf("seed %s: %+v: %v", seed, f, err)
			}
			seen[f.Kind] = true
			if ends := f.Kind == Start || f.Kind == Resume || f.Kind == Unmute || f.Kind == Skew && f.Skew == 0; !ends {
				began[f.Device] = f.At
			} else if lasted := f.At - began[f.Device]; lasted < 5*time.Second || lasted > time.Minute {
				t.Errorf("seed %s: %+v ends a fault of %v", seed, f, lasted)
			}
		}
		if len(seen) != len(processKinds)-3 || seen[LowBattery] || seen[Deafen] || seen[Undeafen] { // a new kind would change every seed's faults
			t.Errorf("seed %s has only %v", seed, seen)
		}
	}
}

func TestNoticeComesBeforeACrewReadsOfItsNextBlock(t *testing.T) {
	s := mustLoad(t, "notice", "crews", "4", "seconds", "1200")
	ops := allOps(t, s)
	if !slices.Equal(ops, allOps(t, mustLoad(t, "harbor", "crews", "4", "seconds", "1200"))) || len(s.Forecasts) == 0 {
		t.Fatalf("the operations are not harbor's, or there are %d forecasts", len(s.Forecasts))
	}
	for _, f := range s.Forecasts {
		shareFrom := func(from time.Duration) float64 {
			var named, all float64
			for _, op := range ops {
				if op.Device/CrewSize == f.Device/CrewSize && op.At >= from && op.At < from+20*time.Second {
					if all++; s.Items[op.Item].At.Distance(f.Near) <= f.WithinM {
						named++
					}
				}
			}
			return named / all
		}
		if change := f.At + 5*time.Minute; change < s.Duration() && (shareFrom(change-20*time.Second) > 0.3 || shareFrom(change) < 0.5) {
			t.Errorf("%+v covers %.2f of the crew's reads, then %.2f", f, shareFrom(change-20*time.Second), shareFrom(change))
		}
	}
	dir := t.TempDir()
	if err := s.Write(dir); err != nil || !slices.Equal(mustLoad(t, dir).Forecasts, s.Forecasts) {
		t.Errorf("the forecasts differ after Write and Load: %v", err)
	}
}

func TestUrgentWritesLeaveTheRestAlone(t *testing.T) {
	s := mustLoad(t, "laptop", "urgent-every", "10s", "urgent-bytes", "10KB")
	ops := allOps(t, s)
	rest := slices.DeleteFunc(slices.Clone(ops), func(op Op) bool { return s.Items[op.Item].Urgent && op.Changed == 10_000 })
	if added := len(ops) - len(rest); added < 40 || added > 56 || !slices.Equal(rest, allOps(t, mustLoad(t, "laptop"))) {
		t.Errorf("%d urgent writes, or the other operations have changed", added)
	}
	if !slices.IsSortedFunc(ops, func(a, b Op) int { return int(a.At - b.At) }) {
		t.Error("the operations are out of order")
	}
}

func TestOverrides(t *testing.T) {
	s := mustLoad(t, "laptop", "range", "75", "rate", "500k", "budget", "1.5MB", "loss", "0", "seconds", "2m", "backoff-slots", "16")
	want := Radio{BackoffSlots: 16, BitsPerS: 500_000, Fade: 0.1, PositionErrorM: 5, RangeM: 75, SenseRangeM: 125}
	if s.Radio != want || s.CopyBudgetBytes != 1_500_000 || s.Seconds != 120 || s.MeasureFromS != 60 {
		t.Errorf("settings %+v", s.Settings)
	}
	for _, bad := range [][2]string{
		{"loss", "2"}, {"loss", "NaN"}, {"range", "0"}, {"seconds", "0"}, {"measure-from", "480"}, {"crews", "1"},
		{"items", "3"}, {"read-rate", "-1"}, {"faults-every", "0s"}, {"budget", "lots"}, {"colour", "red"},
	} {
		var o Overrides
		if o.Set(bad[0], bad[1]) == nil {
			if _, err := o.Load("laptop"); err == nil {
				t.Errorf("%s %s was accepted", bad[0], bad[1])
			}
		}
	}
}

func BenchmarkReadOps(b *testing.B) {
	dir := b.TempDir()
	if err := mustLoad(b, "small").Write(dir); err != nil {
		b.Fatal(err)
	}
	s, ops := mustLoad(b, dir), 0
	for b.Loop() {
		if err := s.EachOp(func(Op) bool { ops++; return true }); err != nil {
			b.Fatal(err)
		}
	}
	b.ReportMetric(float64(ops)/b.Elapsed().Seconds(), "ops/s")
}

func TestNoBuiltInHidesAnother(t *testing.T) {
	seen := map[string]bool{}
	for _, b := range BuiltIns() {
		if seen[b.Name] {
			t.Errorf("two scenarios are named %s", b.Name)
		}
		seen[b.Name] = true
	}
}
