package search

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"example.com/cairn/internal/lab/check"
	"example.com/cairn/internal/lab/record"
	"example.com/cairn/internal/lab/report"
	"example.com/cairn/internal/lab/scenario"
	"example.com/cairn/internal/lab/sim"
	"example.com/cairn/internal/storage/store"
)

// Play runs a plan and checks it. Its records go to dir, unless that is empty.
// A node's panic is an error.
func (p *Plan) Play(dir string) (*report.Report, error) {
	s, err := sim.New(p.Scenario, sim.Options{Dir: dir, Policy: p.Policy, Plain: p.Plain, TableRows: p.TableRows, Workers: 1})
	if err != nil {
		return nil, err
	}
	defer s.Close()
	g := &game{Sim: s, plan: p, logs: map[int][]byte{}, large: map[record.Digest][]byte{}, settled: map[int]bool{}, toldOfDisplaced: map[int]bool{}}
	if p.Holders {
		g.watch = watchHolders(g)
	}
	g.levels, g.office = watchLevels(g), watchOffice(g)
	if g.watchImages(); p.BacklogAt > 0 {
		g.holdBacklogs()
	}
	g.playRequests()
	g.runTo(p.Storm + lastQueued)
	s.QueuesHeld = true // a write that waits for room may be saved at any time, and would end the calm
	if g.runTo(p.Duration()); p.Wide {
		g.aftermath()
	}
	g.office.checkRetired()
	for n := range g.audited {
		g.readEverywhere(n)
	}
	r, err := s.Finish(true)
	if err == nil {
		found := len(r.Details)
		r.Details = slices.DeleteFunc(r.Details, g.wasOnImage)
		r.Excused += found - len(r.Details)
		r.Details = slices.DeleteFunc(r.Details, g.hasForgottenBase)
		r.Add(g.findings...)
	}
	return r, err
}

// game is a plan that is being played. It checks what the records cannot show.
type game struct {
	*sim.Sim
	plan            *Plan
	awaited         []awaited
	large           map[record.Digest][]byte // the bodies, by their lists
	lastLarge       []byte
	logs            map[int][]byte // by item, see growth.go
	settled         map[int]bool   // by item in conflict: its owner has saved a new write
	followed        []*followed    // in the order of their first requests
	toldOfDisplaced map[int]bool   // by item: its last final read was
	watch           *watch         // nil unless the plan is for that
	rotten          []int          // devices on which a chunk was damaged
	onImages        []*onImage
	replaced        []store.BodyFile // see followImages
	levels          *levels
	office          *office
	findings        []check.Finding
}

type awaited struct {
	call *sim.Call
	then func()
}

func (g *game) flag(promise check.Promise, rule string, device, item int, format string, args ...any) {
	g.findings = append(g.findings, check.Finding{
		Promise: promise, Rule: rule, At: record.MsOf(g.Now()), Device: int32(device), Item: int32(item), Detail: fmt.Sprintf(format, args...),
	})
}

// when has runTo do something in the step in which a call ends.
func (g *game) when(call *sim.Call, then func()) { g.awaited = append(g.awaited, awaited{call, then}) }

func (g *game) runTo(at time.Duration) {
	g.RunUntil(at-g.Now(), func() bool {
		g.checkOrder()
		g.followImages()
		g.levels.check()
		g.office.step()
		g.awaited = slices.DeleteFunc(g.awaited, func(a awaited) bool {
			if a.call.Done {
				a.then()
			}
			return a.call.Done
		})
		return false
	})
}

func (g *game) running(yield func(device int) bool) {
	for device := range g.Devices() {
		if g.Node(device) != nil && !yield(device) {
			return
		}
	}
}

func (g *game) audited(yield func(item int) bool) {
	for n := 0; n < len(g.Items) && yield(n); n += 1 + len(g.Items)/maxAudited {
	}
}

func (g *game) playRequests() {
	type request struct {
		at   time.Duration
		send func()
	}
	var requests []request
	for _, w := range g.plan.Writes {
		var first *sim.Call
		for _, sending := range w.Sendings {
			requests = append(requests, request{w.At + sending.After, func() { first = cmp.Or(first, g.send(w, sending, first)) }})
		}
	}
	for _, r := range g.plan.Ranges {
		requests = append(requests, request{r.At, func() { g.readRange(r) }})
	}
	for _, t := range g.plan.Troubles {
		requests = append(requests, request{t.At, func() { t.play(g.Sim) }})
	}
	for _, d := range g.plan.deeds {
		requests = append(requests, request{d.at, func() { d.do(g) }})
	}
	slices.SortStableFunc(requests, func(a, b request) int { return cmp.Compare(a.at, b.at) })
	for _, next := range requests {
		g.runTo(next.at)
		next.send()
	}
}

// send makes one request for a write. first is nil for the first.
func (g *game) send(w Write, sending Sending, first *sim.Call) (call *sim.Call) {
	if w.LargeBytes > 0 && w.Kind != scenario.Delete {
		g.writeLarge(w, sending)
		return nil
	}
	if first == nil {
		call = w.begin(g)
		g.office.watchWrite(call)
	} else if call = g.Repeat(first); w.Dated {
		call.WriteRequest.Guessed = w.Guessed
	} else {
		call.WriteRequest.RepeatAfter = 0
	}
	call.Queue, call.HangUpAfter, call.SocketTimed = sending.Queue, sending.HangUpAfter, true
	if call.InPieces = sending.InPieces; first == nil && g.plan.Order {
		g.follow(w, call)
	}
	return call
}

// begin sends a write for the first time.
func (w Write) begin(g *game) (call *sim.Call) {
	if w.Kind == scenario.Delete {
		call = g.Delete(w.Client, w.Device, w.Item)
	} else {
		call = g.Write(w.Client, w.Device, w.Item, w.Changed)
		g.addLine(call)
	}
	if !w.NamesVersion {
		call.WriteRequest.SentOver, call.WriteRequest.Keyless = 0, true
	}
	return call
}

// readEverywhere reads an item on one running device after another.
func (g *game) readEverywhere(item int) {
	for device := range g.running {
		g.audit(device, item)
	}
}

func (g *game) audit(device, item int) {
	call := g.Read(0, device, item)
	if call.Kind, call.ReadRequest.Wait = record.Audit, auditWait; g.plan.isLarge(item) {
		call.ReadRequest.Wait = largeWait
	}
	g.checkLarge(g.Await(call), sim.Span{0, math.MaxInt32})
	g.toldOfDisplaced[item] = call.ReadResult.Displaced != 0
	if g.settled[item] && call.ReadResult.Conflict {
		g.flag(check.Survives, "conflict-unsettled", device, item, "flags version %d, which its owner wrote to settle the conflict", call.Version)
	}
}

const (
	// lastQueued is how far into the calm the outboxes go on.
	lastQueued = 20 * time.Second
	// auditWait is long enough for the largest item to cross the longest chain.
	auditWait = 20 * time.Second
	// Of more items than this, the final reads take a sample. The disks are inspected for all.
	maxAudited = 20
)

// Failure is a seed that broke a promise, or that could not be played to its end.
type Failure struct {
	Seed     uint64   `json:"seed"`
	Findings []string `json:"findings"`
}

// Totals sums up the seeds played so far.
type Totals struct {
	Seeds    int       `json:"seeds"`
	Reads    int       `json:"reads"`
	Writes   int       `json:"writes"`
	Retired  int       `json:"retired,omitempty"` // versions that orders have
	Excused  int       `json:"excused"`           // losses and wrong ages that the promises allow
	Failures []Failure `json:"failures"`          // by seed, once the search has ended
}

func (t *Totals) add(seed uint64, r *report.Report, err error) *Failure {
	t.Seeds++
	failure := Failure{Seed: seed}
	if err != nil {
		failure.Findings = []string{err.Error()}
	} else {
		t.Reads, t.Writes, t.Excused = t.Reads+r.Reads, t.Writes+r.Writes, t.Excused+r.Excused
		for _, finding := range r.Details {
			failure.Findings = append(failure.Findings, finding.String())
		}
	}
	if len(failure.Findings) == 0 {
		return nil
	}
	t.Failures = append(t.Failures, failure)
	return &failure
}

// Search says which seeds to play.
type Search struct {
	First   uint64
	Seeds   int
	Workers int
	Wide    bool   // as in Plan
	Order   bool   // as in Plan
	Holders bool   // as in Plan
	Growth  bool   // as in Plan
	Chain   bool   // each plan gets a chain of linked sites
	Shift   bool   // some devices of each plan have been off for hours
	Stream  bool   // the same, and they lack thousands of versions
	Sites   bool   // each plan gets sites whose news stays there
	Retire  bool   // each plan gets two bases, and orders of the office
	Mesh    bool   // the radios are a routed mesh
	Dir     string // for the records of a single seed, or empty
	// Progress, if set, is called after each seed, one call at a time. The failure may be nil.
	Progress func(played int, failure *Failure)
}

// Replay returns the command that plays one of the seeds again.
func (s Search) Replay(seed uint64) string {
	command := fmt.Sprintf("cairn lab search --first %d --seeds 1", seed)
	for _, flag := range []struct {
		name string
		on   bool
	}{
		{"wide", s.Wide}, {"order", s.Order}, {"chain", s.Chain}, {"sites", s.Sites}, {"holders", s.Holders}, {"growth", s.Growth},
		{"shift", s.Shift}, {"stream", s.Stream}, {"retire", s.Retire}, {"mesh", s.Mesh},
	} {
		if flag.on {
			command += " --" + flag.name
		}
	}
	return command
}

// Run plays the seeds, until ctx ends.
func (s Search) Run(ctx context.Context) Totals {
	totals := Totals{Failures: []Failure{}}
	var group errgroup.Group
	var mutex sync.Mutex
	group.SetLimit(s.Workers)
	for n := 0; n < s.Seeds && ctx.Err() == nil; n++ {
		group.Go(func() error {
			seed := s.First + uint64(n)
			plan := newPlan(seed, s.Wide)
			if s.Order {
				plan = plan.withOrder()
			}
			if s.Chain {
				plan = plan.chained()
			}
			if s.Sites {
				plan = plan.withSites()
			}
			if plan.Growth = s.Growth; s.Holders {
				plan = plan.withHolders()
			}
			if s.Shift || s.Stream {
				plan = plan.withShift(s.Stream)
			}
			if s.Retire {
				plan = plan.withRetirements()
			}
			if s.Mesh {
				plan.Radio.UnicastBitsPerS = 50_000_000
			}
			r, err := plan.Play(s.Dir)
			mutex.Lock()
			defer mutex.Unlock()
			totals.Retired += plan.retired
			if failure := totals.add(seed, r, err); s.Progress != nil {
				s.Progress(totals.Seeds, failure)
			}
			return nil
		})
	}
	_ = group.Wait() // errors are failures
	slices.SortFunc(totals.Failures, func(a, b Failure) int { return cmp.Compare(a.Seed, b.Seed) })
	return totals
}
