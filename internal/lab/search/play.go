package search

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"example.com/cairn/internal/lab/record"
	"example.com/cairn/internal/lab/report"
	"example.com/cairn/internal/lab/scenario"
	"example.com/cairn/internal/lab/sim"
)

// Play runs a plan and checks it. Its records go to dir, unless that is empty.
// A node's panic is an error.
func (p *Plan) Play(dir string) (*report.Report, error) {
	s, err := sim.New(p.Scenario, sim.Options{Dir: dir, Policy: p.Policy, Plain: p.Plain, Workers: 1})
	if err != nil {
		return nil, err
	}
	defer s.Close()
	p.playWrites(s)
	s.RunFor(p.Storm + lastQueued - s.Now())
	s.QueuesHeld = true // a write that waits for room may be saved at any time, and would end the calm
	s.RunFor(p.Duration() - s.Now())
	for n := 0; n < len(p.Items); n += 1 + len(p.Items)/maxAudited {
		p.readEverywhere(s, n)
	}
	return s.Finish(true)
}

func (p *Plan) playWrites(s *sim.Sim) {
	type request struct {
		Sending
		at    time.Duration
		write int
	}
	var requests []request
	for n, w := range p.Writes {
		for _, sending := range w.Sendings {
			requests = append(requests, request{sending, w.At + sending.After, n})
		}
	}
	slices.SortStableFunc(requests, func(a, b request) int { return cmp.Compare(a.at, b.at) })
	firsts := make([]*sim.Call, len(p.Writes))
	for _, next := range requests {
		s.RunFor(next.at - s.Now())
		w, call := p.Writes[next.write], firsts[next.write]
		if call == nil {
			call = w.begin(s)
			firsts[next.write] = call
		} else if call = s.Repeat(call); w.Dated {
			call.WriteRequest.Guessed = w.Guessed
		} else {
			call.WriteRequest.RepeatAfter = 0
		}
		call.Queue, call.HangUpAfter, call.SocketTimed = next.Queue, next.HangUpAfter, true
	}
}

// begin sends a write for the first time.
func (w Write) begin(s *sim.Sim) (call *sim.Call) {
	if w.Kind == scenario.Delete {
		call = s.Delete(w.Client, w.Device, w.Item)
	} else {
		call = s.Write(w.Client, w.Device, w.Item, w.Changed)
	}
	if !w.NamesVersion {
		call.WriteRequest.SentOver = 0
	}
	return call
}

// readEverywhere reads an item on one running device after another.
func (p *Plan) readEverywhere(s *sim.Sim, item int) {
	for device := range p.Devices() {
		if s.Node(device) != nil {
			call := s.Read(0, device, item)
			call.Kind, call.ReadRequest.Wait = record.Audit, auditWait
			s.Await(call)
		}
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
	Excused  int       `json:"excused"`  // losses and wrong ages that the promises allow
	Failures []Failure `json:"failures"` // by seed, once the search has ended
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
	Dir     string // for the records of a single seed, or empty
	// Progress, if set, is called after each seed, one call at a time. The failure may be nil.
	Progress func(played int, failure *Failure)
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
			r, err := NewPlan(seed).Play(s.Dir)
			mutex.Lock()
			defer mutex.Unlock()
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
