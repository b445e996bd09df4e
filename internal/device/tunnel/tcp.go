package tunnel

import (
	"cmp"
	"context"
	"errors"
	"net"
	"os"
	"slices"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// connectWithin is for each address, and over twice the slowest round trip that a link uses. A new try finds a path that
	// has come back sooner than a longer wait would.
	connectWithin = 6 * time.Second
	// maxSegmentBytes keeps packets within 1280 bytes, which every IPv6 path must carry. Tunnels in satellite and mobile
	// networks drop larger ones, often without a word, and TCP then repeats them for ever.
	maxSegmentBytes = 1280 - 40 - 20
	// forwardWithin is what a port forwarder is given, beyond the round trip, to find that nothing is behind it.
	forwardWithin = 200 * time.Millisecond
	// kernelTick is the coarsest of the clocks by which Linux times a connection.
	kernelTick = 10 * time.Millisecond
	// noKeepAlive leaves it to the core, which knows what keeping a link alive costs.
	noKeepAlive = -1
)

func limitSegments(_, _ string, raw syscall.RawConn) (err error) {
	closed := raw.Control(func(fd uintptr) {
		err = syscall.SetsockoptInt(int(fd), syscall.IPPROTO_TCP, syscall.TCP_MAXSEG, maxSegmentBytes)
	})
	return errors.Join(closed, err)
}

// Listen takes calls at an address, for Accept.
func Listen(address string) (net.Listener, error) {
	config := net.ListenConfig{KeepAlive: noKeepAlive, Control: limitSegments}
	return config.Listen(context.Background(), "tcp", address)
}

// ListenBeside takes those of a listener's calls that come in on an interface, and answers there whatever the routing table says.
// The port is opened to sharing only now that the first has it, so a second node still finds it taken.
func ListenBeside(first net.Listener, iface string) (net.Listener, error) {
	share := func(raw syscall.RawConn) (err error) {
		closed := raw.Control(func(fd uintptr) { err = unix.SetsockoptInt(int(fd), unix.SOL_SOCKET, unix.SO_REUSEPORT, 1) })
		return errors.Join(closed, err)
	}
	raw, err := first.(syscall.Conn).SyscallConn()
	if err != nil {
		return nil, err
	} else if err := share(raw); err != nil {
		return nil, err
	}
	config := net.ListenConfig{KeepAlive: noKeepAlive, Control: func(network, address string, raw syscall.RawConn) (err error) {
		closed := raw.Control(func(fd uintptr) { err = syscall.BindToDevice(int(fd), iface) })
		return errors.Join(closed, err, share(raw), limitSegments(network, address, raw))
	}}
	return config.Listen(context.Background(), "tcp", first.Addr().String())
}

// Waited returns how long all that has been read has at least been on this machine. The kernel takes it in even while the process stands still.
func (c *Conn) Waited() (waited time.Duration) {
	if c.socket != nil {
		_ = c.socket.Control(func(fd uintptr) { // it fails only once the connection is closed
			if info, err := unix.GetsockoptTCPInfo(int(fd), unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
				waited = max(time.Duration(info.Last_data_recv)*time.Millisecond-kernelTick, 0)
			}
		})
	}
	return waited
}

// FarEnd is a HOST:PORT that one goroutine dials again and again.
type FarEnd struct {
	Interface string // if not empty, calls go by this one, whatever the routing table says

	address string
	lookUp  func(ctx context.Context, host string) ([]string, error)
	fresh   chan answer // of the lookup that is under way, or nil
	known   []string    // the host's addresses
	worked  string      // the one that last answered
}

type answer struct {
	addresses []string
	err       error
}

// NewFarEnd makes no connection yet.
func NewFarEnd(address string) *FarEnd {
	return &FarEnd{address: address, lookUp: net.DefaultResolver.LookupHost}
}

// addresses waits for a name server only until one has answered. From then on each try uses the last answer while it asks for
// the next, since a name server behind a satellite can be slow, or down while the far end is not.
func (f *FarEnd) addresses(ctx context.Context, host string) ([]string, error) {
	if f.fresh == nil {
		f.fresh = make(chan answer, 1)
		go func(fresh chan<- answer) {
			addresses, err := f.lookUp(ctx, host) // within the system's own limits
			fresh <- answer{addresses, err}
		}(f.fresh)
	}
	if len(f.known) == 0 || len(f.fresh) > 0 {
		got := <-f.fresh
		if f.fresh = nil; got.err == nil {
			f.known = got.addresses
		} else if len(f.known) == 0 {
			return nil, got.err
		}
	}
	if at := slices.Index(f.known, f.worked); at > 0 {
		f.known[0], f.known[at] = f.known[at], f.known[0]
	}
	return f.known, nil
}

// Dial connects, for Call. After ErrHungUp it should be wary: it then first waits a moment for the same to happen again, which
// costs a sixth of the bytes of a handshake.
func (f *FarEnd) Dial(ctx context.Context, wary bool) (net.Conn, error) {
	host, port, err := net.SplitHostPort(f.address)
	if err != nil {
		return nil, err
	}
	addresses, failure := f.addresses(ctx, host)
	dialer := net.Dialer{Timeout: connectWithin, KeepAlive: noKeepAlive, Control: f.prepare}
	for _, address := range addresses {
		began := time.Now()
		conn, err := dialer.DialContext(ctx, "tcp", net.JoinHostPort(address, port))
		if err != nil {
			failure = cmp.Or(failure, err)
			continue
		}
		if f.worked = address; wary && !staysOpen(conn, min(time.Since(began), connectWithin/2)+forwardWithin) {
			return nil, errors.Join(ErrHungUp, conn.Close())
		}
		return conn, nil
	}
	return nil, failure
}

func (f *FarEnd) prepare(network, address string, raw syscall.RawConn) error {
	if f.Interface != "" {
		_ = raw.Control(func(fd uintptr) { _ = syscall.BindToDevice(int(fd), f.Interface) }) // before Linux 5.7 only root may
	}
	return limitSegments(network, address, raw)
}

// staysOpen loses nothing by reading, since a device that is called never speaks first.
func staysOpen(conn net.Conn, wait time.Duration) bool {
	unset := conn.SetReadDeadline(time.Now().Add(wait))
	_, err := conn.Read(make([]byte, 1))
	return errors.Is(err, os.ErrDeadlineExceeded) && errors.Join(unset, conn.SetReadDeadline(time.Time{})) == nil
}
