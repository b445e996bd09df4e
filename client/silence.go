package client

import (
	"context"
	"crypto/tls"
	"fmt"
	"io"
	"net"
	"net/http/httptrace"
	"sync"
	"sync/atomic"
	"time"
)

// stepBytes is the most of a body that counts as one step of progress.
const stepBytes = 16 << 10

var errSilent = fmt.Errorf("%w", context.DeadlineExceeded) // not the caller's own deadline

// The requests under way, of all clients, since those can share a connection.
var (
	watchedMu sync.Mutex
	watched   = map[*watchdog]bool{}
)

// watchdog ends a request when its timer runs out.
type watchdog struct {
	*time.Timer
	ctx    context.Context
	cancel context.CancelCauseFunc
	limit  time.Duration
	conn   net.Conn    // guarded by watchedMu
	moving atomic.Bool // its body or its answer has begun to cross
}

func untilSilent(ctx context.Context, limit time.Duration) *watchdog {
	w := &watchdog{limit: limit}
	ctx, w.cancel = context.WithCancelCause(ctx)
	w.Timer = time.AfterFunc(limit, func() { w.cancel(errSilent) })
	w.ctx = httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{GotConn: func(got httptrace.GotConnInfo) {
		watchedMu.Lock()
		defer watchedMu.Unlock()
		w.conn = got.Conn
	}})
	watchedMu.Lock()
	defer watchedMu.Unlock()
	watched[w] = true
	return w
}

func (w *watchdog) moved() {
	w.moving.Store(true)
	w.Reset(w.limit)
}

// end closes a silent request's connection: HTTP/2 would otherwise use that again, though it may lead nowhere.
// A request may only have waited behind another's body, so it leaves that to any other that has moved.
func (w *watchdog) end() {
	w.Stop()
	w.cancel(nil)
	watchedMu.Lock()
	defer watchedMu.Unlock()
	delete(watched, w)
	secured, ok := w.conn.(*tls.Conn)
	if !ok || context.Cause(w.ctx) != errSilent {
		return
	}
	for other := range watched {
		if other.conn == net.Conn(secured) && other.moving.Load() {
			return
		}
	}
	secured.NetConn().Close()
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
