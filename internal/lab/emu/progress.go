package emu

import (
	"fmt"
	"slices"
	"time"

	"example.com/cairn/internal/lab/record"
	"example.com/cairn/internal/lab/report"
)

const (
	progressEvery  = 10 * time.Second
	latePartsShown = 5
	lateLimit      = report.VoidAboveMs * time.Millisecond
)

// progress counts what has happened since the last line.
type progress struct {
	reads, missed  int
	writes, stored int
}

func (p *progress) count(op record.Op, deadline time.Duration) {
	if op.Kind.Writes() {
		p.writes++
		if op.Outcome == record.Saved {
			p.stored++
		}
		return
	}
	p.reads++
	if op.Missed(record.MsOf(deadline)) {
		p.missed++
	}
}

func (h *hub) showProgress() {
	if h.clock() < max(h.shownAt, h.schedule.Zero)+progressEvery {
		return
	}
	if !h.begun() {
		for _, s := range h.seats {
			if s.link == nil {
				h.say("waiting for part %d to join %s", s.number, h.Hub)
			}
		}
	} else if h.records != nil && !h.over {
		h.say("%s", h.progressLine())
		h.showWhoIsLate()
	}
	if h.begun() && h.hopelesslyLate() {
		h.say("this machine cannot keep up, and the lab is %.0f s behind: stop it, and close other programs or play fewer --crews", h.behind().Seconds())
	}
	h.shownAt = h.clock()
}

// showWhoIsLate tells which machines to replace, if a run of several is on its way to being void.
func (h *hub) showWhoIsLate() {
	if h.Parts == 1 || h.records.ticksLate.p99() <= lateLimit/2 {
		return
	}
	worst := slices.SortedFunc(slices.Values(h.seats), func(a, b *seat) int { return b.lateTicks - a.lateTicks })
	var line string
	for _, s := range worst[:min(len(worst), latePartsShown)] {
		line += fmt.Sprintf(", %d at part %d", s.lateTicks, s.number)
	}
	h.say("     the air itself is %v late at p99; ticks over %v late: %d at the usual part%s", h.records.airLate.p99(), lateLimit, worst[len(worst)/2].lateTicks, line)
}

func (h *hub) progressLine() string {
	running := 0
	for _, pid := range h.air.pids {
		if pid != 0 {
			running++
		}
	}
	h.records.mu.Lock()
	defer h.records.mu.Unlock()
	p := h.records.progress
	h.records.progress = progress{}
	return fmt.Sprintf("%4d of %d s: %d devices up, %d reads, miss %s, %d of %d writes saved, ticks up to %v late; p99 so far: ticks %v, load %v",
		h.now()/time.Second, h.district.Seconds, running, p.reads, report.Share(p.missed, p.reads),
		p.stored, p.writes, h.records.ticksLate.takeWorst(), h.records.ticksLate.p99(), h.records.opsLate.p99())
}
