package main

import (
	"context"
	"fmt"
	"sync/atomic"
	"time"

	"example.com/cairn/client"
	"example.com/cairn/internal/device/nap"
	"example.com/cairn/internal/model/item"
)

// transferring is waiting for a read or a write of one item. It adds how far a large body has come.
func (s *session) transferring(what, owner, name string, sending bool) (stop func()) {
	ctx, cancel := context.WithCancel(s.ctx)
	var line atomic.Pointer[string]
	line.Store(&what)
	go func() { // on its own, so that a device that stalls does not stop the display
		for nap.For(ctx, pollEvery) {
			transfers, _ := s.Transfers(ctx) // the work goes on without
			for _, t := range transfers {
				if t.Sending == sending && item.Look(t.Name) == item.Look(name) && (owner == client.Me || item.Look(t.Owner) == item.Look(owner)) {
					line.Store(new(what + ": " + describeTransfer(t)))
				}
			}
		}
	}()
	stopShowing := showWaiting(s.rawLog, func() string { return *line.Load() })
	return func() { cancel(); stopShowing() }
}

func describeTransfer(t client.Transfer) string {
	done := fmt.Sprintf("%s of %s", formatBytes(int64(t.DoneBytes)), formatBytes(int64(t.Bytes)))
	if t.LeftMs == 0 {
		return done + ", waiting for the radio"
	}
	return fmt.Sprintf("%s, about %v left", done, (time.Duration(t.LeftMs)*time.Millisecond + time.Second/2).Round(time.Second))
}
