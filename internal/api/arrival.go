package api

import (
	"context"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"example.com/cairn/internal/core"
	"example.com/cairn/internal/radio"
)

// arrival is when a socket's request reached the machine. It is read much later if the process stood still.
type arrival struct {
	arrived atomic.Int64 // the uptime at which the last bytes had come, as of the last read
	spread  atomic.Int64 // how much earlier the first of them may have come
	// The segments so far: those that had come by the last answer and by the last read, and those sent. Reads never overlap.
	answered, received, sent uint32
	// backlog is closed, and set to nil, when the server has dealt with all that has come and asks for more.
	backlog atomic.Pointer[chan struct{}]
}

func (s *socket) beforeRead() {
	if backlog := s.backlog.Load(); backlog != nil && s.queued(unix.SIOCINQ) == 0 && s.backlog.CompareAndSwap(backlog, nil) {
		close(*backlog)
	}
}

func (s *socket) afterRead() {
	s.backlog.CompareAndSwap(nil, new(make(chan struct{})))
	if info := s.info(); info != nil {
		s.arrived.Store(int64(radio.Uptime() - time.Duration(info.Last_data_recv)*time.Millisecond))
		s.spread.Store(int64(s.spreadOf(info)))
	}
}

// spreadOf bounds how long a request took to come. The system keeps no time of its first segment, but that followed the connection's opening or its last answer.
func (a *arrival) spreadOf(info *unix.TCPInfo) time.Duration {
	if info.Data_segs_out != a.sent {
		a.answered, a.sent = a.received, info.Data_segs_out
	}
	if a.received = info.Data_segs_in; a.received-a.answered <= 1 {
		return 0
	}
	return (time.Duration(info.Last_data_sent) - time.Duration(info.Last_data_recv)) * time.Millisecond
}

func (a *arrival) awaitBacklog(ctx context.Context) {
	if backlog := a.backlog.Load(); backlog != nil {
		select {
		case <-*backlog:
		case <-ctx.Done():
		}
	}
}

// waited returns how long ago the request's head reached the machine; if it is multiplexed, at least how long. It must be called before the body is read.
func (r request) waited() time.Duration {
	if conn := r.conn(); conn != nil && conn.socket.arrived.Load() != 0 {
		return max(radio.Uptime()-time.Duration(conn.socket.arrived.Load()), 0)
	}
	return 0
}

// mayHaveComeSlowly reports whether the request's head may be much older than waited says, if it lay unread while its body came.
func (r request) mayHaveComeSlowly() bool {
	conn := r.conn()
	return conn != nil && time.Duration(conn.socket.spread.Load()) > core.AgeError
}

func (r request) multiplexed() bool { return r.ProtoMajor > 1 }
