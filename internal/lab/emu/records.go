package emu

import (
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"example.com/cairn/internal/core"
	"example.com/cairn/internal/lab/district"
	"example.com/cairn/internal/lab/record"
	"example.com/cairn/internal/lab/report"
)

// probeBacklog is how many spot checks may wait for a tick. One is drawn each second.
const probeBacklog = 8

// records is what the hub keeps for the report.
type records struct {
	clerk
	ticksLate           lateness
	airLate             lateness // the share of that which had passed when the hub had played a tick
	cpuAtZero, cpuAtEnd time.Duration
	end                 time.Duration

	// The clerk tells the hub through these.
	probes   chan record.Op
	settled  atomic.Bool // the run's time is up, and no operation is open
	mu       sync.Mutex
	opsLate  lateness
	progress progress

	// The rest is the clerk's until it is dismissed.
	*district.Recorder
	district    *district.District
	watcher     Watcher
	ledger      *ledger
	usage       []usage // by device
	storedBytes []int64 // by device
}

// presence is what the ledger must know of a seat.
type presence struct {
	end          int
	ready        bool
	from, lostAt record.Ms
}

func newRecords(c *Config, d *district.District) (*records, error) {
	recorder, err := d.NewRecorder(c.Out, c.Policy, c.Plain, true)
	if err != nil {
		return nil, err
	}
	return &records{
		clerk: newClerk(), probes: make(chan record.Op, probeBacklog),
		Recorder: recorder, district: d, watcher: c.Watcher, ledger: newLedger(d),
		usage: make([]usage, d.Devices()), storedBytes: make([]int64, d.Devices()),
	}, nil
}

// begin records time 0, at which the seeded items have the given age.
func (r *records) begin(age time.Duration, a *air) {
	r.later(func() { r.FirstWrites(age) })
	r.second(a)
	r.cpuAtZero = ownCPU()
}

func (r *records) second(a *air) {
	totals, positions := a.Totals(), slices.Clone(a.movement.Positions(a.Now()))
	r.later(func() { r.Second(totals, positions) })
}

// step brings the records up to the air's time, in a run that sends no operation from end on.
func (r *records) step(a *air, end time.Duration, parts []presence) {
	now := a.Now()
	r.end, r.cpuAtEnd = now, ownCPU()
	if now%time.Second == 0 {
		r.second(a)
	}
	r.later(func() {
		r.ledger.advance(min(now, end-1))
		r.ledger.settle(func(op *record.Op) bool { return r.givesUp(op, now, parts) }, r.op)
		r.settled.Store(now >= end && len(r.ledger.open) == 0)
		if now%time.Second == 0 && len(r.probes) < cap(r.probes) {
			if probe, ok := r.Probe(now); ok {
				r.probes <- probe
			}
		}
	})
}

// givesUp reports whether no answer to an operation can come, and if so ends its row.
func (r *records) givesUp(op *record.Op, now time.Duration, parts []presence) bool {
	p := parts[slices.IndexFunc(parts, func(p presence) bool { return int(op.Device) < p.end })]
	// A part that rejoins names a time ahead, but its message may be a moment on the way.
	absent := (!p.ready || op.Start < p.from) && now.Seconds() > op.Start.Seconds()+silenceLimit.Seconds()
	overdue := now.Seconds() > op.Start.Seconds()+(r.district.ReadDeadline()+time.Minute).Seconds()
	op.End = max(op.Start, p.lostAt)
	return absent || overdue
}

func (r *records) op(op record.Op) {
	r.Op(op)
	if r.watcher != nil {
		r.watcher.Op(op)
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	r.progress.count(op, r.district.ReadDeadline())
}

// take records a part's news, whose answers may be to the operations up to a time.
func (r *records) take(n *news, opened time.Duration) {
	for _, c := range n.Claims {
		for i, h := range c.holdings(len(r.district.Items)) {
			if r.Holds(c.At, c.Device, i, h); h.Fetched && h.State == core.Serving {
				r.storedBytes[c.Device] += int64(r.district.Items[i].Bytes)
			}
		}
		r.Reported(c.At, c.Device, nil, c.Regroups)
	}
	if len(n.Answers) > 0 {
		r.ledger.advance(opened)
	}
	for _, a := range n.Answers {
		if r.ledger.answer(a) {
			r.mu.Lock()
			r.opsLate.add(time.Duration(a.Op.Sent-a.Op.Start) * time.Millisecond)
			r.mu.Unlock()
		}
		if a.Op.Kind == record.Write && a.Op.Outcome == record.Saved {
			r.storedBytes[a.Op.Device] += int64(r.district.Items[a.Op.Item].Bytes)
		}
	}
	for _, probe := range n.Probes {
		r.Op(probe)
	}
	for _, u := range n.Usage {
		r.usage[u.Device].add(u)
	}
	for _, g := range n.Groups {
		r.Group(g.Device, g.Members)
	}
	for _, b := range n.Bodies {
		r.Body(b)
	}
}

// late is how far the lab fell behind its ticks or its schedule, whichever was worse.
func (r *records) late() time.Duration { return max(r.ticksLate.p99(), r.opsLate.p99()) }

func (r *records) abandon() error {
	r.dismiss()
	return errors.Join(r.ledger.ops.Close(), r.Abandon())
}

// finish closes the files of a run that has been played, and checks it.
func (h *hub) finish() (*report.Report, error) {
	err := errors.Join(h.failure(), h.clusterFile.close())
	r := h.records
	if r == nil {
		return nil, err
	}
	r.dismiss()
	r.ledger.settleOverrun(func(op record.Op) {
		r.Op(op)
		r.end = max(r.end, time.Duration(op.End)*time.Millisecond)
	})
	ending := record.Ending{
		End:       record.MsOf(r.end),
		LateP99Ms: float64(r.late()) / float64(time.Millisecond),
		Inspected: h.allSeats(func(s *seat) bool { return s.done }),
		Usage:     summarise(r.usage, r.storedBytes),
	}
	ending.Usage.LabCores = (r.cpuAtEnd - r.cpuAtZero).Seconds() / r.end.Seconds()
	early := h.schedule.End < h.district.Duration()
	if ending.Stopped = early && h.MayStop; early && !h.MayStop {
		ending.Void = fmt.Sprintf("interrupted after %d of %d s", h.schedule.End/time.Second, h.district.Seconds)
	}
	if failure := h.failure(); failure != nil && ending.Void == "" {
		ending.Void = failure.Error()
	}
	h.say("checking the records")
	result, finishErr := report.Finish(r.Writer, ending)
	return result, errors.Join(err, r.ledger.ops.Close(), finishErr)
}
