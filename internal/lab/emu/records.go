package emu

import (
	"errors"
	"fmt"
	"time"

	"example.com/cairn/internal/core"
	"example.com/cairn/internal/lab/district"
	"example.com/cairn/internal/lab/record"
	"example.com/cairn/internal/lab/report"
)

// records is what the hub keeps for the report.
type records struct {
	*district.Recorder
	district *district.District
	ledger   *ledger
	end      time.Duration

	ticksLate, opsLate  lateness
	usage               []usage // by device
	storedBytes         []int64 // by device
	cpuAtZero, cpuAtEnd time.Duration
}

func newRecords(c *Config, d *district.District) (*records, error) {
	recorder, err := d.NewRecorder(c.Out, c.Policy, c.Plain, true)
	if err != nil {
		return nil, err
	}
	return &records{
		Recorder: recorder, district: d, ledger: newLedger(d),
		usage: make([]usage, d.Devices()), storedBytes: make([]int64, d.Devices()),
	}, nil
}

// begin records time 0, at which the seeded items have the given age.
func (r *records) begin(age time.Duration, a *air) {
	r.FirstWrites(age)
	r.Second(a.Medium, a.movement.Positions(0))
	r.cpuAtZero = ownCPU()
}

// take records news that was so long on its way.
func (r *records) take(n *news, transit time.Duration) {
	for _, c := range n.Claims {
		r.Reported(c.At, c.Device, c.Holdings, c.Regroups)
		for _, h := range c.Holdings {
			if i, ok := r.district.ItemOf(h.Key); ok && h.Fetched && h.State == core.Serving {
				r.storedBytes[c.Device] += int64(r.district.Items[i].Bytes)
			}
		}
	}
	for _, a := range n.Answers {
		if r.ledger.answer(a) {
			r.opsLate.add(time.Duration(a.Op.Sent-a.Op.Start) * time.Millisecond)
		}
		if a.Op.Kind == record.Write && a.Op.Outcome == record.Saved {
			r.storedBytes[a.Op.Device] += int64(r.district.Items[a.Op.Item].Bytes)
		}
	}
	for _, probe := range n.Probes {
		r.Op(probe)
	}
	// A part's clock lags by the way there, so transit is the whole round trip.
	for _, late := range n.Late {
		r.ticksLate.add(late + transit)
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

// finish closes the files of a run that has been played, and checks it.
func (h *hub) finish() (*report.Report, error) {
	err := errors.Join(h.failure(), h.clusterFile.close())
	r := h.records
	if r == nil {
		return nil, err
	}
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
