package api

import (
	"errors"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"example.com/cairn/internal/device/silence"
)

// socket is a client's TCP connection, below any TLS. It asks the kernel what net/http cannot know:
// when a request came, whether a slow client makes progress, and whether one is still there.
type socket struct {
	*net.TCPConn
	arrival
	reading, writing patience
	silent           atomic.Bool // its machine has stopped answering, as of the last checkPresence
}

type socketListener struct{ *net.TCPListener }

func (l socketListener) Accept() (net.Conn, error) {
	conn, err := l.AcceptTCP()
	if err != nil {
		return nil, err
	}
	s := &socket{TCPConn: conn, reading: patience{apply: conn.SetReadDeadline}, writing: patience{apply: conn.SetWriteDeadline}}
	s.noteOpening()
	return s, nil
}

// patience turns net/http's deadlines, which are for a whole request or answer, into limits on a time without progress.
type patience struct {
	apply func(time.Time) error

	mu    sync.Mutex
	lasts time.Duration // 0 without a deadline, and for one that has passed, which is meant to cut the client off
}

func (p *patience) set(deadline time.Time) error {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.lasts = max(time.Until(deadline), 0)
	return p.apply(deadline)
}

// renew reports whether it has put the deadline off.
func (p *patience) renew() bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.lasts > 0 && p.apply(time.Now().Add(p.lasts)) == nil
}

func (s *socket) SetReadDeadline(t time.Time) error  { return s.reading.set(t) }
func (s *socket) SetWriteDeadline(t time.Time) error { return s.writing.set(t) }
func (s *socket) SetDeadline(t time.Time) error {
	return errors.Join(s.reading.set(t), s.writing.set(t))
}

func (s *socket) Read(p []byte) (int, error) {
	s.beforeRead()
	s.reading.renew()
	n, err := s.TCPConn.Read(s.withinBatch(p))
	if n > 0 {
		s.afterRead(n)
	}
	return n, err
}

// Write goes by what the client has taken, since the kernel accepts more only once much of its buffer is free.
func (s *socket) Write(p []byte) (written int, _ error) {
	s.writing.renew()
	for {
		before := s.queued(unix.SIOCOUTQ)
		n, err := s.TCPConn.Write(p[written:])
		written += n
		if !errors.Is(err, os.ErrDeadlineExceeded) || s.queued(unix.SIOCOUTQ) >= before+n || !s.writing.renew() {
			return written, err
		}
	}
}

// checkPresence drops a client whose machine has gone without a word.
func (s *socket) checkPresence() {
	unheard := silence.Of(s.TCPConn) // the third resending comes after stalledAfter
	if s.silent.Store(unheard > 0); unheard >= stallTimeout {
		s.drop()
	}
}

// drop ends every request of the connection, and leaves nothing for the kernel to deliver.
func (s *socket) drop() {
	_ = s.SetLinger(0) // both fail only if it is closed already
	_ = s.Close()
}

// dropIfFrozen drops a client that has bytes waiting, and takes none of them for so long.
func (s *socket) dropIfFrozen(lasting time.Duration) {
	before := s.info()
	time.AfterFunc(lasting, func() {
		if now := s.info(); before != nil && now != nil && now.Bytes_acked == before.Bytes_acked && before.Notsent_bytes > 0 {
			s.drop()
		}
	})
}

// queued returns how many bytes are unread (SIOCINQ), or not yet taken by the client's machine (SIOCOUTQ).
func (s *socket) queued(which uint) (n int) {
	s.control(func(fd int) { n, _ = unix.IoctlGetInt(fd, which) })
	return n
}

// info returns nil for a connection that has been closed.
func (s *socket) info() (info *unix.TCPInfo) {
	s.control(func(fd int) { info, _ = unix.GetsockoptTCPInfo(fd, unix.IPPROTO_TCP, unix.TCP_INFO) })
	return info
}

// state returns one of unix.BPF_TCP_*.
func (s *socket) state() uint8 {
	if info := s.info(); info != nil {
		return info.State
	}
	return unix.BPF_TCP_CLOSE
}

// control does nothing on a connection that has been closed.
func (s *socket) control(ask func(fd int)) {
	if raw, err := s.SyscallConn(); err == nil {
		_ = raw.Control(func(fd uintptr) { ask(int(fd)) })
	}
}
