package emu

import (
	"context"
	"sync"
	"time"

	"example.com/cairn/internal/lab/district"
	"example.com/cairn/internal/lab/record"
	"example.com/cairn/internal/lab/scenario"
)

// load sends a part's operations at their times, and never waits for an earlier answer.
type load struct {
	part     *part
	ops      *scenario.OpStream
	number   int // of the next operation, among all parts'
	requests sync.WaitGroup

	// Times are stamped under mu, so that the history agrees with the order in which floors rose.
	mu      sync.Mutex
	clients *district.Clients
}

// skip passes over the operations before t. Their edits are still made, since later bodies build on them.
func (l *load) skip(t time.Duration) {
	for op := range l.ops.Until(t - 1) {
		if l.number++; op.Kind == scenario.Write && l.part.device(op.Device) != nil {
			l.mu.Lock()
			l.clients.Begin(op)
			l.mu.Unlock()
		}
	}
}

func (l *load) play(ctx context.Context) {
	for op, more := l.ops.Next(); more; op, more = l.ops.Next() {
		number, d := l.number, l.part.device(op.Device)
		if l.number++; d == nil {
			continue
		}
		if !l.part.clock.sleepUntil(ctx, op.At) || op.At >= l.part.clock.end() {
			return
		}
		l.mu.Lock()
		row, body := l.clients.Begin(op)
		row.Sent = max(l.part.clock.stamp(), row.Start)
		l.mu.Unlock()
		l.requests.Go(func() {
			row := l.end(l.part.client.send(ctx, d, number, row, body))
			l.part.outbox.add(func(n *news) { n.Answers = append(n.Answers, answer{number, row}) })
		})
	}
}

func (l *load) floor(row record.Op) uint64 {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.clients.Floor(row)
}

func (l *load) end(row record.Op) record.Op {
	l.mu.Lock()
	defer l.mu.Unlock()
	row.End = max(l.part.clock.stamp(), row.Sent)
	return l.clients.End(row)
}

// follow takes in the ticks' floors and spot checks, all that are waiting under one lock.
func (l *load) follow(ctx context.Context, ticks <-chan *tick) {
	for first := range ticks {
		l.mu.Lock()
		l.take(ctx, first)
		for range len(ticks) {
			l.take(ctx, <-ticks)
		}
		l.mu.Unlock()
	}
}

func (l *load) take(ctx context.Context, t *tick) {
	for _, f := range t.Floors {
		if f.Item >= 0 && int(f.Item) < len(l.part.district.Items) {
			l.clients.End(record.Op{Client: f.Client, Item: f.Item, Version: f.Version})
		}
	}
	l.part.level.reach(t.Level)
	for _, probe := range t.Probes {
		go l.probe(ctx, probe)
	}
}

// probe reads a reported holding back, if its device is one of this part's.
func (l *load) probe(ctx context.Context, asked record.Op) {
	d := l.part.device(int(asked.Device))
	if d == nil || asked.Item < 0 || int(asked.Item) >= len(l.part.district.Items) {
		return
	}
	now := l.part.clock.stamp()
	row := record.Op{Kind: record.Probe, Client: asked.Client, Device: asked.Device, Item: asked.Item, Start: now, Sent: now}
	if row = l.end(l.part.client.send(ctx, d, 0, row, nil)); ctx.Err() == nil {
		l.part.outbox.add(func(n *news) { n.Probes = append(n.Probes, row) })
	}
}
