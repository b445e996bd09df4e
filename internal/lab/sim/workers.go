package sim

import (
	"sync/atomic"
	"time"
)

// pollFor is how long a goroutine of a lone run polls before it sleeps. It outlasts nearly
// every tick's slowest node, since waking a sleeper can take as long as a whole tick.
const pollFor = 4 * time.Millisecond

// workers runs one job for every index, round after round, on a fixed set of
// goroutines. Each begins with the same share every round, which keeps its
// nodes in its core's cache, and then helps the others.
type workers struct {
	job      func(index int)
	shares   []share
	count    int64
	round    atomic.Int64
	finished atomic.Int64 // jobs, over all rounds
	stopped  atomic.Bool
	solitude solitude
}

type share struct {
	from, to int64
	next     atomic.Int64
	sleeper  sleeper
	_        [88]byte // keeps shares on separate cache lines
}

// sleeper lets one goroutine wait for a condition that others make true.
type sleeper struct {
	asleep atomic.Bool
	alarm  chan struct{}
}

func (s *sleeper) await(poll bool, ready func() bool) {
	for began := time.Now(); !ready(); {
		if poll && time.Since(began) < pollFor {
			offerCore() // the one that it waits for may need it
			continue
		}
		s.asleep.Store(true)
		if !ready() || !s.asleep.Swap(false) {
			<-s.alarm
		}
	}
}

func (s *sleeper) wake() {
	if s.asleep.Load() && s.asleep.Swap(false) {
		s.alarm <- struct{}{}
	}
}

// startWorkers counts the caller of run as one of the goroutines.
func startWorkers(goroutines, count int, job func(index int)) *workers {
	w := &workers{job: job, shares: make([]share, goroutines), count: int64(count)}
	for i := range w.shares {
		s := &w.shares[i]
		s.from, s.to = int64(i*count/goroutines), int64((i+1)*count/goroutines)
		s.next.Store(s.to)
		s.sleeper.alarm = make(chan struct{}, 1)
	}
	runsInProcess.Add(1)
	for i := 1; i < goroutines; i++ {
		go w.serve(i)
	}
	return w
}

func (w *workers) serve(self int) {
	for seen := int64(0); !w.stopped.Load(); {
		w.shares[self].sleeper.await(w.solitude.alone.Load(), func() bool { return w.round.Load() != seen || w.stopped.Load() })
		seen = w.round.Load()
		w.work(self)
	}
}

func (w *workers) work(self int) {
	var done int64
	for i := range w.shares {
		s := &w.shares[(self+i)%len(w.shares)]
		for s.next.Load() < s.to {
			if index := s.next.Add(1) - 1; index < s.to {
				w.job(int(index))
				done++
			}
		}
	}
	if done > 0 && w.finished.Add(done)%w.count == 0 {
		w.shares[0].sleeper.wake()
	}
}

// run returns once the job has been done for every index. It does not wait for
// goroutines that took no job, so one that the system has put aside costs nothing.
func (w *workers) run() {
	if len(w.shares) == 1 {
		for index := range int(w.count) {
			w.job(index)
		}
		return
	}
	w.solitude.look()
	for i := range w.shares {
		w.shares[i].next.Store(w.shares[i].from)
	}
	goal := w.round.Add(1) * w.count
	w.wakeHelpers()
	w.work(0)
	w.shares[0].sleeper.await(w.solitude.alone.Load(), func() bool { return w.finished.Load() == goal })
}

func (w *workers) wakeHelpers() {
	for i := 1; i < len(w.shares); i++ {
		w.shares[i].sleeper.wake()
	}
}

func (w *workers) stop() {
	if !w.stopped.Swap(true) {
		runsInProcess.Add(-1)
	}
	w.wakeHelpers()
}
