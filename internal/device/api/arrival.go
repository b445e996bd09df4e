package api

import (
	"context"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"example.com/cairn/internal/core"
	"example.com/cairn/internal/core/write/order"
	"example.com/cairn/internal/device/radio"
)

// maxBatches is more than the requests that a socket's buffer holds unread.
const maxBatches = 4096

// batch is the bytes that came on a socket between two looks at it.
type batch struct {
	end     uint64        // the count of all bytes up to its last
	arrived time.Duration // the uptime at which that came
	spread  time.Duration // how much earlier its first may have come
	silence time.Duration // an uptime at which none of it had
}

// arrival is when a socket's requests reached the machine. They are read much later if the process stood still, or behind a slow request.
type arrival struct {
	mu     sync.Mutex
	unread []batch
	taken  uint64 // bytes read
	last   batch  // of the last read
	// The segments so far: those that had come by the last answer and by the last batch, and those sent.
	answered, received, sent uint32
	silentAt                 time.Duration // the last uptime at which nothing is known to have lain unread

	// backlog is closed, and set to nil, when the server has dealt with all that has come and asks for more.
	backlog atomic.Pointer[chan struct{}]
}

func (s *socket) beforeRead() {
	if backlog := s.backlog.Load(); backlog != nil && s.queued(unix.SIOCINQ) == 0 && s.backlog.CompareAndSwap(backlog, nil) {
		close(*backlog)
	}
}

// noteSilence learns that whatever is read from now on has yet to come, if that is so.
func (s *socket) noteSilence() {
	s.mu.Lock()
	defer s.mu.Unlock()
	now := radio.Uptime()
	if info := s.info(); info != nil && info.Bytes_received == s.taken {
		s.silentAt = now
	}
}

// noteOpening is for a connection that has just been accepted, and so has been sent nothing since it was opened.
func (s *socket) noteOpening() {
	now := radio.Uptime()
	if info := s.info(); info != nil {
		s.silentAt = now - time.Duration(info.Last_data_sent)*time.Millisecond
	}
	s.noteSilence()
}

// noteUnread dates the bytes that wait behind requests of HTTP/1, before later ones take their date from them.
func noteUnread(open *connections) {
	for _, conn := range open.all() {
		if c := conn.(*clientConn); c.handled.Load() && !c.multiplexed.Load() {
			c.socket.mu.Lock()
			c.socket.endBatch(0)
			c.socket.mu.Unlock()
		}
	}
}

// endBatch needs the lock. At least so many bytes have come in all.
func (s *socket) endBatch(atLeast uint64) {
	dated := s.taken
	if len(s.unread) > 0 {
		dated = s.unread[len(s.unread)-1].end
	}
	if info := s.info(); info != nil && max(info.Bytes_received, atLeast) > dated && len(s.unread) < maxBatches {
		arrived := radio.Uptime() - time.Duration(info.Last_data_recv)*time.Millisecond
		s.unread = append(s.unread, batch{max(info.Bytes_received, atLeast), arrived, s.spreadOf(info), s.silentAt})
	}
}

// withinBatch shortens a buffer so that all that is read into it has one date.
func (a *arrival) withinBatch(p []byte) []byte {
	a.mu.Lock()
	defer a.mu.Unlock()
	if len(a.unread) == 0 {
		return p
	}
	return p[:min(uint64(len(p)), a.unread[0].end-a.taken)]
}

func (s *socket) afterRead(bytes int) {
	s.backlog.CompareAndSwap(nil, new(make(chan struct{})))
	s.mu.Lock()
	defer s.mu.Unlock()
	s.endBatch(s.taken + uint64(bytes))
	s.taken += uint64(bytes)
	if at := slices.IndexFunc(s.unread, func(b batch) bool { return b.end >= s.taken }); at >= 0 {
		s.last = s.unread[at]
	}
	s.unread = slices.DeleteFunc(s.unread, func(b batch) bool { return b.end <= s.taken })
}

func (a *arrival) lastRead() *batch {
	a.mu.Lock()
	defer a.mu.Unlock()
	return new(a.last)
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

// date gives a write the time at which its head reached the machine. It must be called before the body is read.
// The system's times are too coarse to rank the requests of one HTTP/1 connection, which are in order as they stand.
func (s *Server) date(r request, write *core.WriteRequest) {
	waited, unseen := s.waited(r)
	write.Arrived, write.Unseen = s.device.Time()-waited, unseen
	if conn := r.conn(); conn != nil && !conn.multiplexed.Load() {
		conn.lastWrite = max(write.Arrived, conn.lastWrite+1)
		write.Arrived, write.Connection = conn.lastWrite, conn.number
	}
}

// answering has each write's answer fix the order: no request that comes after it is dated before it.
// Only a standstill, or a hang-up within TLS, gets a request dated before its last bytes.
func (s *Server) answering(open *connections) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		if r.Method != http.MethodPut && r.Method != http.MethodDelete {
			s.ServeHTTP(w, r)
			return
		}
		noteUnread(open)
		s.ServeHTTP(w, r) // a write's answer is short, and leaves only when its handler has returned
		if now := radio.Uptime(); s.standstill.before(now, now) > 0 || s.access.Certificate != nil {
			for _, conn := range open.all() {
				conn.(*clientConn).socket.noteSilence()
			}
		}
	}
}

// waited returns how long ago a request's head reached the machine at least, and by how much more it may have.
func (s *Server) waited(r request) (atLeast, unseen time.Duration) {
	conn := r.conn()
	if conn == nil {
		return 0, 0
	}
	head := conn.parsed.Load()
	if head == nil || head.arrived == 0 {
		return 0, 0
	}
	now, arrived := radio.Uptime(), head.arrived
	spread := arrived - head.silence
	if !conn.multiplexed.Load() { // the answers on a shared connection bound nothing
		spread = min(spread, head.spread)
	}
	spread = max(spread, 0)
	if unseen = min(s.standstill.before(arrived, now), spread); unseen <= core.AgeError {
		if unseen = 0; s.endedWithBytes(r) { // in a standstill that was too short to notice
			unseen = min(core.AgeError, spread)
		}
	}
	// The system's date may be some ticks early. That would put a write before one that was answered before it was sent.
	return max(radio.Uptime()-arrived-order.AtOnce, 0), unseen
}

// endedWithBytes reports whether a connection's last bytes may be those with which the client gave a request up.
func (s *Server) endedWithBytes(r request) bool {
	conn := r.conn()
	if conn.multiplexed.Load() {
		return r.hasHungUp()
	}
	return s.access.Certificate != nil && conn.socket.state() != unix.BPF_TCP_ESTABLISHED
}

const (
	pulseEvery = core.AgeError / 4
	// backlogReadIn is how long the requests from a standstill may take to be read, while more bytes come on their connections.
	backlogReadIn = time.Second
)

// standstill is the last time in which the process read nothing, as uptimes. The kernel dates only a connection's
// last bytes. Those are a request's head while the process runs, but after a standstill the head may be much older.
type standstill struct {
	mu              sync.Mutex
	ranAt, from, to time.Duration
}

// running says that the process is.
func (s *standstill) running(now time.Duration) (from, to time.Duration) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if now-s.ranAt > core.AgeError {
		if s.ranAt >= s.to+backlogReadIn { // or else requests of the last one may still be unread
			s.from = s.ranAt
		}
		s.to = now
	}
	s.ranAt = max(s.ranAt, now)
	return s.from, s.to
}

// before returns for how long bytes may have lain unread before others that arrived at this time.
func (s *standstill) before(arrived, now time.Duration) time.Duration {
	if from, to := s.running(now); arrived < to+backlogReadIn {
		return arrived - from
	}
	return 0
}
