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

	"golang.org/x/sync/semaphore"

	"example.com/cairn/client"
	"example.com/cairn/internal/device/nap"
)

const (
	maxSessions = 64 // further clients wait
	retryAfter  = 2 * time.Second
	// stopPatience is how long a stop stores what has arrived. OpenWrt kills a node after 30 s, of which a handover takes some.
	stopPatience = 10 * time.Second
)

// Server joins TAK clients to one device.
type Server struct {
	Packages net.Listener // where data packages are served, if anywhere; from Listen
	DataDir  string       // the device's, in which it keeps what a stop has had no time for

	device *client.Client
	self   string
	log    io.Writer

	shared   *picture // of the items
	passing  *picture // positions and notices, which are no items
	chat     *chat
	sessions atomic.Int32
	joined   chan struct{} // a client has come that needs positions
	open     sync.Map      // every session
	attached sync.Map      // the uid of each session that has reported itself

	clientsAhead atomic.Int64 // the last client's clock, as a time.Duration
	behindSince  time.Time    // when the catalog began to lack news, for followDevices

	loaded     chan struct{} // closed once the items have been gone through
	markLoaded func()
	alarms     sync.Map // the keys of the emergencies that have been loaded ahead of that
	started    time.Time

	fetching *semaphore.Weighted // packages for offers
	patience time.Duration       // with a package that does not come, or that a client has stopped sending or taking

	stopPatience     time.Duration
	lookForGapsEvery time.Duration

	sharing         sync.Mutex // held while the shared picture is changed, and guards the rest
	versions        map[itemID]loaded
	unsaved         map[string]uint64 // own items that are ahead of the catalog, with their last write's ID in the outbox
	lastKey         map[string]string // of each own item's last write that is in the picture, while its version is not known
	replaced        ownLog
	pace            time.Duration
	tracks, repeats line                 // wait for their turn on the air
	repeatsAhead    int                  // have been written out of turn
	urgentAhead     int                  // likewise, of emergencies
	repeatedAt      map[string]time.Time // when each item last was
}

// NewServer returns a server for the device of that name. It reports what no client can be told to log.
func NewServer(device *client.Client, name string, log io.Writer) *Server {
	s := &Server{device: device, self: name, log: log, shared: newPicture(), passing: newPicture(), joined: make(chan struct{}, 1), loaded: make(chan struct{})}
	s.fetching, s.patience, s.pace = semaphore.NewWeighted(packagesAtOnce), stallTimeout, pace
	s.versions, s.unsaved, s.repeatedAt = map[itemID]loaded{}, map[string]uint64{}, map[string]time.Time{}
	s.lastKey, s.chat, s.lookForGapsEvery = map[string]string{}, newChat(), lookForGapsEvery
	s.stopPatience = stopPatience
	s.markLoaded = sync.OnceFunc(func() { close(s.loaded) })
	return s
}

// Serve answers the clients of a listener from Listen until stopping ends. It then stores what has arrived, so the device has to outlast it.
func (s *Server) Serve(stopping context.Context, listener net.Listener) error {
	s.started = time.Now()
	var workers, sessions sync.WaitGroup
	defer workers.Wait()
	ctx, end := context.WithCancel(context.WithoutCancel(stopping))
	defer end()
	stopping, stop := context.WithCancel(stopping)
	context.AfterFunc(stopping, func() { listener.Close() })
	workers.Go(func() { s.keepFollowing(ctx, s.follow) })
	workers.Go(func() { s.keepFollowing(ctx, s.followChat) })
	workers.Go(func() { s.fetchLacking(ctx, s.lackingWords, func(got client.Version) { s.takeWord(ctx, got) }) })
	workers.Go(func() { s.learnAlarms(ctx) })
	workers.Go(func() { s.watchOutbox(ctx) })
	workers.Go(func() { s.followDevices(ctx) })
	workers.Go(func() { s.sharePaced(stopping) })
	if s.Packages != nil {
		workers.Go(func() { s.servePackages(ctx) })
	}
	for _, path := range s.unstoredFiles(ctx) {
		s.chat.unstored.Add(1)
		sessions.Go(func() { s.report(ctx, s.storeUnstored(ctx, path)) })
	}
	defer func() {
		stop()
		defer time.AfterFunc(s.stopPatience, end).Stop()
		sessions.Wait()
		s.writeWaiting(ctx)
	}()
	for places := semaphore.NewWeighted(maxSessions); stopping.Err() == nil; {
		if conn, err := listener.Accept(); err == nil && s.awaitPlace(stopping, places) {
			sessions.Go(func() { s.attend(ctx, stopping, conn); places.Release(1) })
		} else if err == nil {
			conn.Close()
		} else if !errors.Is(err, net.ErrClosed) { // such as too many open files, which must not stop the device
			s.report(ctx, err)
			nap.For(stopping, retryAfter)
		} else if stopping.Err() == nil {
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
