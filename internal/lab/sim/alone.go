package sim

import (
	"sync/atomic"
	"time"

	"example.com/cairn/internal/lab/machine"
)

// lookEvery is long enough for the kernel's clock ticks to tell who had the cores.
const lookEvery = 250 * time.Millisecond

// runsInProcess counts the sets of workers that have not been stopped.
var runsInProcess atomic.Int32

// solitude knows whether a run has its cores to itself. Only then is polling free.
type solitude struct {
	alone    atomic.Bool
	lookedAt time.Time
	busy     machine.CPU
}

// look is for one goroutine, which may call it as often as it likes.
func (s *solitude) look() {
	if time.Since(s.lookedAt) >= lookEvery {
		s.lookedAt = time.Now()
		s.judge(machine.BusyTime(), runsInProcess.Load())
	}
}

// judge lets other programs have a fifth of the CPU time. A second run takes about half.
func (s *solitude) judge(busy machine.CPU, runs int32) {
	own, all := busy.Own-s.busy.Own, busy.All-s.busy.All
	s.busy = busy
	s.alone.Store(runs == 1 && 5*own >= 4*all)
}
