package emu

import "time"

const (
	latenessStep  = 100 * time.Microsecond
	latenessSteps = 100_000 // anything later counts as 10 s
)

// lateness is a histogram of how far behind the lab was.
type lateness struct {
	counts [latenessSteps + 1]uint32
	total  int
	worst  time.Duration // since takeWorst
}

func (l *lateness) add(d time.Duration) {
	l.counts[min(max(d, 0)/latenessStep, latenessSteps)]++
	l.total++
	l.worst = max(l.worst, d)
}

func (l *lateness) takeWorst() (worst time.Duration) {
	worst, l.worst = l.worst, 0
	return worst.Round(time.Millisecond)
}

func (l *lateness) p99() time.Duration {
	beyond := l.total
	for step, count := range l.counts[:] {
		if beyond -= int(count); beyond*100 <= l.total {
			return time.Duration(step) * latenessStep
		}
	}
	return latenessSteps * latenessStep
}
