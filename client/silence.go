package client

import (
	"context"
	"fmt"
	"io"
	"net"
	"net/http/httptrace"
	"sync/atomic"
	"time"
)

// stepBytes is the most of a body that counts as one step of progress.
const stepBytes = 16 << 10

var errSilent = fmt.Errorf("%w", context.DeadlineExceeded) // not the caller's own deadline

// untilSilent returns a request's context, which ends when the timer runs out. So does its connection:
// HTTP/2 would otherwise use that again, though it may lead nowhere.
func untilSilent(ctx context.Context, limit time.Duration) (_ context.Context, silence *time.Timer, done func()) {
	ctx, cancel := context.WithCancelCause(ctx)
	var used atomic.Pointer[net.Conn]
	silence = time.AfterFunc(limit, func() { cancel(errSilent) })
	traced := httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{GotConn: func(got httptrace.GotConnInfo) { used.Store(&got.Conn) }})
	return traced, silence, func() {
		silence.Stop()
		if conn := used.Load(); conn != nil && context.Cause(ctx) == errSilent {
			beneath(*conn).Close()
		}
		cancel(nil)
	}
}

// movingBody reports each part of a body that goes or comes.
type movingBody struct {
	io.ReadCloser
	moved func()
}

func (b movingBody) Read(p []byte) (int, error) {
	defer b.moved()
	return b.ReadCloser.Read(p[:min(len(p), stepBytes)])
}
