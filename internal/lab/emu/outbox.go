package emu

import (
	"context"
	"fmt"
	"sync"
	"time"
)

const (
	// flushEvery is well under a tick, so that a node's reply makes the next one.
	flushEvery = 4 * time.Millisecond
	// A bare hub hears from dozens of parts, and waking it for each message was a third of its work.
	bareFlushEvery = 8 * time.Millisecond
	heartbeatEvery = 100 * time.Millisecond
)

// outbox gathers a part's news for the hub. It holds at most silenceLimit's
// worth, since the part ends when the link stalls for longer.
type outbox struct {
	mu    sync.Mutex
	news  news
	dirty bool
}

func (o *outbox) add(change func(*news)) {
	o.mu.Lock()
	defer o.mu.Unlock()
	change(&o.news)
	o.dirty = true
}

// note has the hub show a sentence to the user.
func (o *outbox) note(format string, args ...any) {
	o.add(func(n *news) { n.Notes = append(n.Notes, fmt.Sprintf(format, args...)) })
}

// fail is note for something that must fail the run.
func (o *outbox) fail(err error) {
	o.add(func(n *news) { n.Failures = append(n.Failures, err.Error()) })
}

func (o *outbox) take() (n news, dirty bool) {
	o.mu.Lock()
	defer o.mu.Unlock()
	n, dirty = o.news, o.dirty
	o.news, o.dirty = news{}, false
	return n, dirty
}

// flush sends the news until ctx ends or the link fails.
func (o *outbox) flush(ctx context.Context, l *link, c *clock, every time.Duration) error {
	ticker := time.NewTicker(every)
	defer ticker.Stop()
	var last time.Time
	for ; ctx.Err() == nil; <-ticker.C {
		n, dirty := o.take()
		if !dirty && time.Since(last) < heartbeatEvery {
			continue
		}
		last, n.Sent = time.Now(), c.hub()
		if err := l.send(&n); err != nil {
			return err
		}
	}
	return nil
}
