package emu

import (
	"errors"

	"example.com/cairn/internal/lab/record"
)

// take enters one message from a part.
func (h *hub) take(m message) {
	s, n := m.seat, m.news
	if s.link != m.link {
		return
	}
	if m.err == nil && !n.within(s.first, s.end, len(h.district.Items)) {
		m.err = errors.New("it speaks of devices or items that are not its own")
	}
	if m.err != nil {
		h.vacate(s, m.err)
		return
	}
	s.heardAt = n.Sent
	for _, e := range n.Events {
		if len(e.Frame) == 0 {
			h.fault(e.Fault, e.Pid)
		} else if h.air.send(e) {
			h.sent(e)
		}
	}
	for _, device := range n.Played {
		h.played[device]++
	}
	for _, note := range n.Notes {
		h.say("%s", note)
	}
	for _, failure := range n.Failures {
		h.say("%s", failure)
		h.failures = append(h.failures, errors.New(failure))
	}
	h.takeRecords(n)
	s.startsIn, s.done = max(s.startsIn, n.StartsIn), s.done || n.Done
	if n.Ready != nil {
		s.ready, s.from = true, record.MsOf(n.Ready.From)
		copy(h.cluster.Devices[s.first:s.end], n.Ready.Devices)
		if h.begun() {
			h.clusterFile.write(h.cluster)
		}
	}
}

func (h *hub) sent(e event) {
	if h.Watcher != nil {
		h.Watcher.Sent(e.Device, len(e.Frame))
	}
	if h.records != nil && h.begun() {
		h.records.Sent(h.now(), e.Device, e.Frame, e.Purpose)
	}
}

func (h *hub) takeRecords(n *news) {
	if h.Watcher != nil {
		for _, c := range n.Claims {
			for _, holding := range c.Holdings {
				if i, ok := h.district.ItemOf(holding.Key); ok {
					h.Watcher.Holds(c.Device, i, holding)
				}
			}
		}
	}
	if h.records == nil {
		return
	}
	if len(n.Answers) > 0 {
		// An answer can be quicker than the tick that would have opened its operation.
		h.records.ledger.advance(min(h.now()+notice, h.schedule.End-1))
	}
	h.records.take(n, h.clock()-n.Sent)
	for _, a := range n.Answers {
		if h.Parts > 1 && a.Op.Version > a.Op.Min {
			h.floors = append(h.floors, floor{a.Op.Client, a.Op.Item, a.Op.Version})
		}
	}
}

func (h *hub) fault(f record.Fault, pid int) {
	h.air.apply(f, pid)
	if !h.begun() {
		return
	}
	if f.Kind == record.Start {
		h.cluster.Devices[f.Device].Pid = pid
		h.clusterFile.write(h.cluster)
	}
	if h.records != nil {
		h.records.Fault(f)
	}
	if h.Watcher != nil {
		h.Watcher.Fault(f)
	}
}
