package emu

import (
	"slices"
	"time"

	"example.com/cairn/internal/lab/district"
	"example.com/cairn/internal/lab/record"
	"example.com/cairn/internal/lab/scenario"
)

// ledger makes sure that each operation of the scenario gets exactly one row, in
// the scenario's order, even if the part that was to send it has died.
type ledger struct {
	ops     *scenario.OpStream
	clients *district.Clients
	open    []entry // from the oldest operation without an answer
	written int     // the number of open[0]
	// overrun has what a part sent past the end of an interrupted run, before it had heard of that end.
	overrun []answer
}

type entry struct {
	row      record.Op // as it stands if no answer ever comes
	answered bool
}

func newLedger(d *district.District) *ledger { return &ledger{ops: d.Ops(), clients: d.NewClients()} }

// advance opens the operations that are due by t.
func (l *ledger) advance(t time.Duration) {
	for op := range l.ops.Until(t) {
		row, _ := l.clients.Begin(op)
		l.open = append(l.open, entry{row: row})
	}
}

// answer enters an outcome, and reports whether its operation was open.
func (l *ledger) answer(a answer) bool {
	i := a.Number - l.written
	if i >= len(l.open) {
		l.overrun = append(l.overrun, a)
	}
	if i < 0 || i >= len(l.open) || l.open[i].answered {
		return false
	}
	l.open[i] = entry{a.Op, true}
	return true
}

// settle passes on the rows that are final: those answered, and those that
// giveUp says never will be. It may complete such a row.
func (l *ledger) settle(giveUp func(*record.Op) bool, write func(record.Op)) {
	for len(l.open) > 0 && (l.open[0].answered || giveUp(&l.open[0].row)) {
		write(l.open[0].row)
		l.open, l.written = l.open[1:], l.written+1
	}
}

// settleOverrun passes on the last rows, once every part has sent its own.
func (l *ledger) settleOverrun(write func(record.Op)) {
	slices.SortFunc(l.overrun, func(a, b answer) int { return a.Number - b.Number })
	for _, a := range l.overrun {
		write(a.Op)
	}
}
