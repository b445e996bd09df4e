package demand

import (
	"cmp"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"example.com/cairn/internal/lab/mobility"
	"example.com/cairn/internal/lab/scenario"
	"example.com/cairn/internal/model/item"
)

// heardRead is a read as one device learns of it.
type heardRead struct {
	second, item int32
	who          Who
}

// workload is a catalog and, for a sample of devices, the reads that each hears.
type workload struct {
	items   []scenario.Item
	heard   [][]heardRead
	paths   []mobility.Path
	seconds int
}

// overhear samples devices from a scenario. Each hears most reads within radio
// range; its members are those that were close both now and three minutes ago.
func overhear(tb testing.TB, s *scenario.Scenario, sample int) workload {
	w := workload{items: s.Items, heard: make([][]heardRead, sample), seconds: s.Seconds}
	rng := rand.New(rand.NewPCG(1, 1))
	devices := rng.Perm(s.Devices())[:sample]
	for _, d := range devices {
		w.paths = append(w.paths, s.Movement[d])
	}
	type listener struct {
		sample int
		who    Who
	}
	listeners := make([][]listener, s.Devices())
	present, past := s.Movement.Cursor(), s.Movement.Cursor()
	second := int32(-1)
	err := s.EachOp(func(op scenario.Op) bool {
		if now := int32(op.At / time.Second); now != second {
			second = now
			at, before := present.Positions(op.At), past.Positions(max(op.At-3*time.Minute, 0))
			for reader := range listeners {
				listeners[reader] = listeners[reader][:0]
				for k, d := range devices {
					reach := at[d].Distance(at[reader]) / s.Radio.RangeM
					who := Stranger
					if reader == d {
						who = Own
					} else if rng.Float64() > min(0.85, 3*(1-reach)) {
						continue
					} else if max(reach, before[d].Distance(before[reader])/s.Radio.RangeM) < 0.55 {
						who = Member
					}
					listeners[reader] = append(listeners[reader], listener{k, who})
				}
			}
		}
		if op.Kind == scenario.Read {
			for _, l := range listeners[op.Device] {
				w.heard[l.sample] = append(w.heard[l.sample], heardRead{second, int32(op.Item), l.who})
			}
		}
		return true
	})
	if err != nil {
		tb.Fatal(err)
	}
	return w
}

func (w workload) opaque() workload {
	w.items = slices.Clone(w.items)
	for i := range w.items {
		w.items[i].Name = fmt.Sprintf("%016x", item.KeyOf("", w.items[i].Name))
	}
	return w
}

func (w workload) placeless() workload {
	w.items = slices.Clone(w.items)
	for i := range w.items {
		w.items[i].Placed = false
	}
	return w
}

func (w workload) withReads(change func(heardRead) (heardRead, bool)) workload {
	w.heard = slices.Clone(w.heard)
	for d, reads := range w.heard {
		w.heard[d] = nil
		for _, r := range reads {
			if r, keep := change(r); keep {
				w.heard[d] = append(w.heard[d], r)
			}
		}
	}
	return w
}

// jumping moves each item's demand, every ten minutes at a time of its own, to an unrelated item.
func (w workload) jumping() workload {
	return w.withReads(func(r heardRead) (heardRead, bool) {
		turn := (r.second + r.item*37%600) / 600
		r.item = (r.item + turn*(1+r.item*131%7919)) % int32(len(w.items))
		return r, true
	})
}

// quiet keeps one read in thirty.
func (w workload) quiet() workload {
	rng := rand.New(rand.NewPCG(2, 2))
	return w.withReads(func(r heardRead) (heardRead, bool) { return r, rng.IntN(30) == 0 })
}

// policy is a cache that is filled at a limited pace with the items of highest
// estimate per byte, and evicts those of lowest.
type policy struct {
	fetchBy, keepBy func(*Model, int) float32
	bytesPerSecond  int
}

type ranked struct {
	perByte float32
	item    int
}

// best returns the 200 items of highest score among those whose held is as given, best first.
func best(held []bool, want bool, score func(int) float32) (top []ranked) {
	const count = 200
	floor := float32(math.Inf(-1))
	trim := func() {
		slices.SortFunc(top, func(a, b ranked) int { return cmp.Compare(b.perByte, a.perByte) })
		top = top[:min(len(top), count)]
	}
	for i := range held {
		if held[i] != want {
			continue
		}
		if s := score(i); s > floor {
			if top = append(top, ranked{s, i}); len(top) == 2*count {
				trim()
				floor = top[count-1].perByte
			}
		}
	}
	trim()
	return top
}

// miss returns the percentage of the sampled devices' reads that are not in their caches, in the second half of the run.
func (w workload) miss(p policy) float64 {
	const cacheBytes, fetchEvery = 50_000_000, 10
	var missed, tried float64
	for device, reads := range w.heard {
		m := New()
		for i, it := range w.items {
			m.Add(i, it.Name, it.Place())
		}
		held, room, allowance := make([]bool, len(w.items)), cacheBytes, 0
		for second := range int32(w.seconds) {
			now := time.Duration(second) * time.Second
			at := w.paths[device].At(float64(second))
			m.Fix(now, scenario.Place(at.X, at.Y))
			m.Tick(now)
			if second%fetchEvery == 0 {
				allowance = min(allowance, 0) + fetchEvery*p.bytesPerSecond
				worst := best(held, true, func(i int) float32 { return -p.keepBy(m, i) / float32(w.items[i].Bytes) })
				for _, r := range best(held, false, func(i int) float32 { return p.fetchBy(m, i) / float32(w.items[i].Bytes) }) {
					if allowance <= 0 || room < 0 && (len(worst) == 0 || r.perByte < -worst[0].perByte) {
						break
					}
					size := w.items[r.item].Bytes
					held[r.item], room, allowance = true, room-size, allowance-size
					for ; room < 0 && len(worst) > 0; worst = worst[1:] {
						held[worst[0].item], room = false, room+w.items[worst[0].item].Bytes
					}
				}
			}
			for ; len(reads) > 0 && reads[0].second == second; reads = reads[1:] {
				r := reads[0]
				m.Observe(int(r.item), r.who)
				if r.who == Own && int(second) >= w.seconds/2 {
					if tried++; !held[r.item] {
						missed++
					}
				}
			}
		}
	}
	return 100 * missed / tried
}

// BenchmarkMiss reports the miss, in percent, of caches that are given 25 or 80 KB
// a second to fill by each estimate. Run it with -benchtime 1x.
func BenchmarkMiss(b *testing.B) {
	const sample = 20
	load := func(name string) workload {
		s, err := scenario.Load(name)
		if err != nil {
			b.Fatal(err)
		}
		return overhear(b, s, sample)
	}
	harbor := load("harbor")
	for _, c := range []struct {
		name string
		workload
	}{
		{"harbor", harbor}, {"waypoint", load("waypoint")}, {"flat", load("flat")},
		{"opaque", harbor.opaque()}, {"placeless", harbor.placeless()}, {"opaque-placeless", harbor.opaque().placeless()},
		{"jumping", harbor.jumping()}, {"quiet", harbor.quiet()},
	} {
		b.Run(c.name, func(b *testing.B) {
			for _, kilobytes := range []int{25, 80} {
				for name, p := range map[string]policy{
					"own":    {(*Model).ownRate, (*Model).ownRate, 1000 * kilobytes},
					"pooled": {(*Model).pooledRate, (*Model).pooledRate, 1000 * kilobytes},
					"blend":  {(*Model).Rate, (*Model).LongRate, 1000 * kilobytes},
				} {
					b.ReportMetric(c.miss(p), fmt.Sprintf("%s@%d", name, kilobytes))
				}
			}
		})
	}
}

// ownRate and pooledRate are the plain decayed counts that the blend has to beat.
func (m *Model) ownRate(i int) float32    { return m.plainRate(i, own) }
func (m *Model) pooledRate(i int) float32 { return m.plainRate(i, pooled) }

func (m *Model) plainRate(i, tally int) float32 {
	return m.counts.Get(i)[tally] / (m.unit[tally] * float32(max(m.span[tally], 1)))
}
