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
	sent := n.Events[:0]
	for _, e := range n.Events {
		if len(e.Frame) == 0 {
			h.fault(e.Fault, e.Pid)
		} else if h.air.send(e) {
			sent = append(sent, e)
		}
	}
	h.sent(sent)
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
	h.takeRecords(s, n)
	s.startsIn, s.done = max(s.startsIn, n.StartsIn), s.done || n.Done
	if n.Ready != nil {
		s.ready, s.from = true, record.MsOf(n.Ready.From)
		copy(h.cluster.Devices[s.first:s.end], n.Ready.Devices)
		if h.begun() {
			h.clusterFile.write(h.cluster)
		}
	}
}

func (h *hub) sent(frames []event) {
	if h.Watcher != nil {
		for _, e := range frames {
			h.Watcher.Sent(e.Device, len(e.Frame))
		}
	}
	if now := h.now(); h.records != nil && h.begun() && len(frames) > 0 {
		h.records.later(func() {
			for _, e := range frames {
				h.records.Sent(now, e.Device, e.Frame, e.Purpose)
			}
		})
	}
}

func (h *hub) takeRecords(s *seat, n *news) {
	if h.Watcher != nil {
		for _, c := range n.Claims {
			for i, holding := range c.holdings(len(h.district.Items)) {
				h.Watcher.Holds(c.Device, i, holding)
			}
		}
	}
	if h.records == nil {
		return
	}
	// A part's clock lags by the way there, so this is the whole round trip.
	transit := h.clock() - n.Sent
	for _, late := range n.Late {
		if h.records.ticksLate.add(late + transit); late+transit > lateLimit {
			s.lateTicks++
		}
	}
	// An answer can be quicker than the tick that would have opened its operation.
	opened := min(h.now()+notice, h.schedule.End-1)
	h.records.later(func() { h.records.take(n, opened) })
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
		h.records.later(func() { h.records.Fault(f) })
	}
	if h.Watcher != nil {
		h.Watcher.Fault(f)
	}
}
