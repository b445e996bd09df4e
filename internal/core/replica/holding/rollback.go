package holding

import (
	"slices"
	"time"

	"example.com/cairn/internal/model/wire"
	"example.com/cairn/internal/storage/store"
)

const (
	maxRuns = 4
	// runSlop is how long a partner may have been running, and taking backups, before its count was heard.
	runSlop = 10 * time.Second
)

// run is one start of a partner on its disk.
type run struct {
	starts  uint16
	session uint32
	since   time.Duration // when this device first had word of it
}

func writeRuns(w *wire.Writer, runs []run) {
	for _, r := range runs {
		w.Fixed(uint64(r.starts), 2)
		w.Fixed(uint64(r.session), 4)
		w.Int(int64(r.since))
	}
}

func readRuns(r *wire.Reader) (runs []run) {
	for r.More() && len(runs) < maxRuns {
		runs = append(runs, run{uint16(r.Fixed(2)), uint32(r.Fixed(4)), time.Duration(r.Int())})
	}
	return runs
}

// watchForRollback gives up what was placed with a partner in the runs that its disk has forgotten.
// An audit would find the same, but needs a way there and back.
func (ps *Partners) watchForRollback(p *partner) {
	_, _, session, _ := ps.Host.Word(p.id)
	starts, lostAt := ps.Host.Starts(p.id)
	if starts == 0 || slices.ContainsFunc(p.runs, func(r run) bool { return r.session == session }) {
		return
	}
	forgotten := slices.IndexFunc(p.runs, func(r run) bool { return int16(r.starts-starts) >= 0 })
	if last := len(p.runs) - 1; forgotten < 0 && last >= 0 && lostAt > p.runs[last].since {
		forgotten = last // it has restarted since, and others saw the count go back
	}
	if forgotten >= 0 {
		since := p.runs[forgotten].since - runSlop
		ps.giveUp(p, func(b store.Body) bool { return b.Since >= since })
		p.runs = p.runs[:forgotten]
	}
	if len(p.runs) == maxRuns {
		p.runs[1].since = p.runs[0].since // a loss of either then counts for both
		p.runs = p.runs[1:]
	}
	p.runs = append(p.runs, run{starts, session, ps.Now})
	ps.note(p)
}
