package stories

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"runtime"
	"testing"
	"time"

	"example.com/cairn/internal/core"
	"example.com/cairn/internal/lab/record"
	"example.com/cairn/internal/lab/scenario"
	"example.com/cairn/internal/lab/simtest"
	"example.com/cairn/internal/model/identity"
	"example.com/cairn/internal/model/item"
)

var weeksNames = flag.Int("names", 1_000_000, "how many names the rest of the incident makes in BenchmarkTwoWeeksWithOrders")

// BenchmarkTwoWeeksWithOrders plays 28 shifts of a few minutes each. Two pairs of handhelds take turns beside a van. The rest of the
// incident's writes, of which 13 in 100 are deletions, are imported at a base. Each day ends with an order for all before that day.
func BenchmarkTwoWeeksWithOrders(b *testing.B) {
	const days, notesAShift, farOwners = 14, 40, 5000
	pairs := [2][]int{{0, 1}, {2, 3}}
	for b.Loop() {
		sc := crewAndBases(simtest.Together, notes(2*days*notesAShift, 500)...)
		sc.Seconds, sc.CopyBudgetBytes = 100_000, 2_000_000
		for n := range sc.Items {
			sc.Items[n].Exists, sc.Items[n].Owner = false, pairs[n/notesAShift%2][n%2]
		}
		sc.Links[0].BitsPerS, sc.Links[1].BitsPerS, sc.Links[1].RoundTrip = 20_000_000, 200_000_000, 20*time.Millisecond
		s := story{simtest.Begin(b, sc)}
		rest := s.newRest(farOwners)
		s.Play(pairs[1][0], scenario.Kill)
		s.Play(pairs[1][1], scenario.Kill)
		var first [2]footprint
		retired := 0
		for day := range days {
			dawn, writtenAtDawn := s.Now(), rest.written
			for turn, pair := range pairs {
				for _, device := range pair {
					s.Play(device, scenario.Start)
				}
				began := s.Now()
				s.Within(10*time.Minute, "the pair is level", func() bool {
					items := s.Status(crewVan).Items
					return s.Status(pair[0]).Items == items && s.Status(pair[1]).Items == items
				})
				fmt.Printf("level in %v; %d doubts so far\n", s.Now()-began, s.Counters()["doubts"])
				for n := range notesAShift {
					rest.write(*weeksNames / (2 * days * notesAShift))
					number := (2*day+turn)*notesAShift + n
					s.Expect(s.Write(0, s.Items[number].Owner, number, 500), record.Saved)
					s.RunFor(2 * time.Second)
				}
				if s.RunFor(20 * time.Second); turn == 1 {
					s.retireBefore(dawn, pair)
					rest.expectAtBothBases(retired, writtenAtDawn, 2*day*notesAShift)
					retired = writtenAtDawn
				}
				kept := s.Status(pair[0]).Retirement
				for _, device := range pair {
					s.Play(device, scenario.Kill)
				}
				f := s.footprintOf(pair[0])
				if first[turn].heap == 0 || day == 1 && turn == 0 { // which is the first day on which it has a day behind it
					first[turn] = f
				}
				starts := raceStarts(f, first[turn])
				fmt.Printf("day %2d, shift %d, at %v: %v; starts of %v; %+v; %d doubts so far\n", day+1, turn+1, s.Now(), f, starts, kept, s.Counters()["doubts"])
				if 2*f.heap > 3*first[turn].heap || 2*f.log > 3*first[turn].log || 2*starts[0] > 3*starts[1] {
					b.Errorf("on day %d a handheld has %v, after %v", day+1, f, first[turn])
				}
			}
		}
		rest.expectAtBothBases(0, retired, 2*(days-1)*notesAShift)
		running := liveHeap()
		s.Play(crewVan, scenario.Kill)
		fmt.Printf("%d names; the van, which has never restarted, had %.1f MB of heap\n", rest.written+len(s.Items), float64(running-liveHeap())/1e6)
		s.End()
	}
}

func (s story) retireBefore(dawn time.Duration, pair []int) {
	var planning *core.RetirePlanning
	s.Within(2*time.Minute, "the bases are ready", func() bool {
		planning, _ = s.PlanRetirement(firstBase, core.Retiring{OlderThan: s.Now() - dawn, Final: true})
		return planning != nil
	})
	s.Within(10*time.Minute, "the draft is ready", func() bool { return planning.Done })
	d := planning.Draft
	if fmt.Printf("order %d has %d bytes, retires %d and spares %d; %v\n", d.Serial, len(d.Text), d.Versions, d.Unconfirmed, planning.Err); d.Text == nil {
		return
	}
	if err := s.GiveOrder(firstBase, s.Office.SignOrder(d.Text)); err != nil {
		s.T.Fatal(err)
	}
	began := s.Now()
	s.Within(time.Minute, "the order has come", func() bool { return s.Status(pair[0]).Retirement.Order == d.Serial })
	fmt.Printf("it came in %v\n", s.Now()-began)
	s.RunFor(40 * time.Second)
}

// footprint is what a start from a device's disk takes.
type footprint struct {
	heap, log int
	start     func() (*core.Node, time.Duration) // from the disk as it was then
}

func (f footprint) String() string {
	return fmt.Sprintf("%.1f MB of heap, %.1f MB of log", float64(f.heap)/1e6, float64(f.log)/1e6)
}

func liveHeap() int {
	var memory runtime.MemStats
	runtime.GC()
	runtime.GC() // which empties the pools
	runtime.ReadMemStats(&memory)
	return int(memory.HeapAlloc)
}

// starter starts a device from what it has synced by now, as often as it is called.
func (s story) starter(device int) func() (*core.Node, time.Duration) {
	synced, clock := s.Disk(device).Synced(), s.Clock(device)
	return func() (*core.Node, time.Duration) {
		config := core.Config{Identity: s.Identities[device], Disk: synced.Copy(), Unwatched: true, BudgetBytes: s.Device(device).CopyBudgetBytes}
		began := time.Now()
		node, err := core.Start(config, clock)
		if err != nil {
			s.T.Fatal(err)
		}
		return node, time.Since(began)
	}
}

func (s story) footprintOf(device int) footprint {
	log, _ := s.Disk(device).Synced().ReadFile("log")
	f := footprint{log: len(log), start: s.starter(device)}
	before := liveHeap()
	node, _ := f.start()
	f.heap = liveHeap() - before
	runtime.KeepAlive(node)
	return f
}

// raceStarts times two in turns, so that the machine's other work slows both alike, and returns the best of each.
func raceStarts(a, b footprint) (best [2]time.Duration) {
	best = [2]time.Duration{time.Hour, time.Hour}
	runtime.GC()
	for range 7 {
		for at, f := range []footprint{a, b} {
			_, took := f.start()
			best[at] = min(best[at], took.Round(time.Millisecond))
		}
	}
	return best
}

// restOfIncident stands for the devices that are not played.
type restOfIncident struct {
	story
	owners  []*identity.Identity
	written int
}

func (s story) newRest(owners int) *restOfIncident {
	r, random := &restOfIncident{story: s}, rand.NewChaCha8([32]byte{})
	for n := range owners {
		id, err := s.Office.Enroll(fmt.Sprint("far-", n), random)
		if err != nil {
			s.T.Fatal(err)
		}
		r.owners = append(r.owners, id)
	}
	return r
}

func (r *restOfIncident) nth(n int) (owner *identity.Identity, name string, deleted bool) {
	return r.owners[n%len(r.owners)], fmt.Sprintf("block-%03d/note-%07d", n%199, n), item.Scramble(uint64(n))%100 < 13
}

func (r *restOfIncident) write(count int) {
	clock := r.Clock(firstBase)
	for range count {
		owner, name, deleted := r.nth(r.written)
		r.written++
		c, body := item.Commit{Name: name, Version: item.Version(clock.Wall.Unix())<<item.VersionRandomBits + item.Version(r.written%1000), Deleted: deleted, Mark: 1}, []byte(name)
		if deleted {
			body = nil
		}
		if _, err := r.Node(firstBase).Import(clock, owner.Seal(c, body).Bytes, 0); err != nil {
			r.T.Fatal(err)
		}
	}
}

// expectAtBothBases reads some of the rest's names, and the handhelds' first notes, at each base alone and from only what it has synced.
func (r *restOfIncident) expectAtBothBases(from, to, notes int) {
	for _, base := range []int{firstBase, secondBase} {
		node, _ := r.starter(base)()
		clock := r.Clock(base)
		for range 50 { // until it has stopped waiting for neighbours
			clock.Running += 100 * time.Millisecond
			node.Step(clock)
		}
		read := func(owner, name string) *item.Sealed {
			node.Read(clock, 1, core.ReadRequest{Owner: owner, Name: name, HasFloor: true})
			results := node.Step(clock).Reads
			if len(results) != 1 || results[0].Sealed == nil {
				r.T.Fatalf("base %d answers a read of %s/%s with %+v", base, owner, name, results)
			}
			return results[0].Sealed
		}
		for n := from; n < to; n++ {
			owner, name, deleted := r.nth(n)
			if got := read(owner.Device, name); got.Deleted != deleted || !deleted && string(got.Body()) != name {
				r.T.Fatalf("base %d has another version of %s/%s", base, owner.Device, name)
			}
		}
		for n := range notes {
			read(r.Owner(n), r.Items[n].Name)
		}
	}
}
