package main

import (
	"context"
	"fmt"
	"io"
	"sync"
	"sync/atomic"
	"time"

	"example.com/cairn/internal/device/nap"
)

const (
	pollEvery   = 500 * time.Millisecond
	waitingTick = 700 * time.Millisecond
	// A log gets a line only at every so many ticks.
	ticksPerLogLine = 7
)

// showWaiting tells a person what takes so long, until stop is called. Quick work shows nothing.
func showWaiting(out io.Writer, describe func() string) (stop func()) {
	ctx, cancel := context.WithCancel(context.Background())
	var shower sync.WaitGroup
	shower.Go(func() {
		const clearLine, noWrap, wrap = "\r\x1b[K", "\x1b[?7l", "\x1b[?7h"
		terminal, began := isTerminal(out), time.Now()
		for tick := 0; nap.For(ctx, waitingTick); tick++ {
			line := fmt.Sprintf("%s (%.0f s)", asText(describe()), time.Since(began).Seconds())
			if terminal {
				if fmt.Fprint(out, clearLine, noWrap, line, wrap); tick == 0 {
					defer fmt.Fprint(out, clearLine)
				}
			} else if tick%ticksPerLogLine == 0 {
				fmt.Fprintln(out, line)
			}
		}
	})
	return sync.OnceFunc(func() { cancel(); shower.Wait() })
}

// pollUntil asks the device how far it is, and shows that, until it is done or the wait is over.
func pollUntil[P any](s *session, wait time.Duration, ask func() (_ P, done bool, _ error), describe func(P) string) (P, bool, error) {
	var latest atomic.Pointer[string]
	latest.Store(new("Asking the device"))
	defer showWaiting(s.rawLog, func() string { return *latest.Load() })()
	for giveUp := time.Now().Add(wait); ; {
		progress, done, err := ask()
		if err != nil || done || !time.Now().Before(giveUp) {
			return progress, done, err
		}
		latest.Store(new(describe(progress)))
		if !nap.For(s.ctx, pollEvery) {
			return progress, false, errInterrupted
		}
	}
}

// meter shows how much has been read from r, and lets an interrupt end the reading.
func (s *session) meter(r io.Reader, verb string) (_ io.Reader, stop func()) {
	m := &meteredReader{r: r, ctx: s.ctx}
	return m, showWaiting(s.rawLog, func() string { return verb + " " + formatBytes(m.bytes.Load()) })
}

type meteredReader struct {
	r     io.Reader
	ctx   context.Context
	bytes atomic.Int64
}

func (m *meteredReader) Read(p []byte) (int, error) {
	if err := m.ctx.Err(); err != nil {
		return 0, err
	}
	n, err := m.r.Read(p)
	m.bytes.Add(int64(n))
	return n, err
}
