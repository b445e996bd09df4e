// Package tak serves the stream of Cursor on Target events that ATAK and other TAK clients expect of a server.
// What they make becomes items, so it crosses splits. It needs only a device's public API. docs/tak.md is its manual.
package tak

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/net/netutil"
	"golang.org/x/sync/semaphore"

	"example.com/cairn/client"
	"example.com/cairn/internal/nap"
)

const (
	maxSessions = 64 // further clients wait
	retryAfter  = 2 * time.Second
)

// Server joins TAK clients to one device.
type Server struct {
	Packages net.Listener // where data packages are served, if anywhere; from Listen

	device *client.Client
	self   string
	log    io.Writer

	shared    *picture // of the items
	positions *picture // which are no items
	sessions  atomic.Int32
	joined    chan struct{} // a client has come that needs positions
	attached  sync.Map      // the uid of each session that has reported itself

	loaded     chan struct{} // closed once the items have been gone through
	markLoaded func()

	fetching *semaphore.Weighted // packages for offers
	patience time.Duration       // with a package that does not come, or that a client has stopped sending or taking

	sharing sync.Mutex // held while an event is ordered and written
	paced   []*entry   // wait for their turn on the air
}

// NewServer returns a server for the device of that name. It reports what no client can be told to log.
func NewServer(device *client.Client, name string, log io.Writer) *Server {
	s := &Server{device: device, self: name, log: log, shared: newPicture(), positions: newPicture(), joined: make(chan struct{}, 1), loaded: make(chan struct{})}
	s.fetching, s.patience = semaphore.NewWeighted(packagesAtOnce), stallTimeout
	s.markLoaded = sync.OnceFunc(func() { close(s.loaded) })
	return s
}

// Serve answers the clients of a listener until ctx ends.
func (s *Server) Serve(ctx context.Context, listener net.Listener) error {
	var workers sync.WaitGroup
	defer workers.Wait()
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	listener = netutil.LimitListener(listener, maxSessions)
	context.AfterFunc(ctx, func() { listener.Close() })
	workers.Go(func() { s.followItems(ctx) })
	workers.Go(func() { s.followDevices(ctx) })
	workers.Go(func() { s.sharePaced(ctx) })
	if s.Packages != nil {
		workers.Go(func() { s.servePackages(ctx) })
	}
	for ctx.Err() == nil {
		switch conn, err := listener.Accept(); {
		case err == nil:
			workers.Go(func() { s.attend(ctx, conn) })
		case !errors.Is(err, net.ErrClosed): // such as too many open files, which must not stop the device
			s.report(ctx, err)
			nap.For(ctx, retryAfter)
		case ctx.Err() == nil:
			return err
		}
	}
	return nil
}

func (s *Server) report(ctx context.Context, err error) {
	if err != nil && ctx.Err() == nil {
		fmt.Fprintln(s.log, "TAK:", err)
	}
}
