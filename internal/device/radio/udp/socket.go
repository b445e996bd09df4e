package udp

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"os"
	"slices"
	"sync"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/net/ipv6"
	"golang.org/x/sys/unix"

	"example.com/cairn/internal/device/radio"
)

// Port is the UDP port of every device.
const Port = 7440

const (
	headerBytes = 48 // IPv6 and UDP
	neededMTU   = radio.MaxFrameBytes + headerBytes
	// Frames carry the rare ECN mark ECT(1), as the kernel counts such packets before any firewall sees them.
	trafficClass = 1
)

// priorityOn puts frames ahead of other programs' packets in the interface's queue, which holds only one frame at a time.
// 6 is the highest that needs no privilege. But some Wi-Fi drivers send that as voice, whose short backoff makes a crew's
// frames collide, so on Wi-Fi they rely on a fair queue. Most drivers have one, and packaging/stay-joined gives one to the rest.
func priorityOn(iface *net.Interface) int {
	if slices.ContainsFunc(withLower(iface.Name), isWiFi) {
		return 0
	}
	return 6
}

// everyone is the all-nodes group. Every IPv6 interface is in it without being
// configured, and no router forwards it.
var everyone = netip.AddrPortFrom(netip.IPv6LinkLocalAllNodes(), Port)

// errHeld means that the kernel still has the frame, which may yet be sent.
var errHeld = errors.New("the kernel holds the frame")

// socket broadcasts and hears on one interface. Errors of sending pile up where they were made, so hearing has its own.
type socket struct {
	iface *net.Interface
	in    *net.UDPConn
	large largeCount

	mu     sync.Mutex
	out    *net.UDPConn // nil until the next frame needs one
	closed bool
}

func openSocket(iface *net.Interface) (*socket, error) {
	if iface.Flags&net.FlagMulticast == 0 {
		return nil, fmt.Errorf("%w: %s does not carry multicast", radio.ErrUnfit, iface.Name)
	}
	in, err := bind(iface, Port, func(fd int) error {
		return errors.Join(
			unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_TIMESTAMP, 1),
			unix.SetsockoptInt(fd, unix.IPPROTO_IPV6, unix.IPV6_RECVHOPLIMIT, 1),
		)
	})
	if err != nil {
		return nil, err
	}
	return &socket{iface: iface, in: in}, nil
}

// sender returns a socket that has no frame in the kernel.
func (s *socket) sender() (out *net.UDPConn, err error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.closed {
		return nil, net.ErrClosed
	}
	if s.out == nil {
		s.out, err = bind(s.iface, 0, func(fd int) error {
			return errors.Join(
				unix.SetsockoptInt(fd, unix.IPPROTO_IPV6, unix.IPV6_MULTICAST_LOOP, 0),
				unix.SetsockoptInt(fd, unix.IPPROTO_IPV6, unix.IPV6_TCLASS, trafficClass),
				unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_PRIORITY, priorityOn(s.iface)),
				// Without this, a frame that the interface's queue drops counts as sent.
				unix.SetsockoptInt(fd, unix.IPPROTO_IPV6, unix.IPV6_RECVERR, 1),
			)
		})
	}
	return s.out, err
}

// dropSender leaves a held frame to the kernel. Its bytes stay charged to the old socket, and so hold up no later frame.
func (s *socket) dropSender() {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.out != nil {
		s.out.Close()
		s.out = nil
	}
}

func bind(iface *net.Interface, port int, configure func(fd int) error) (*net.UDPConn, error) {
	config := net.ListenConfig{Control: func(_, _ string, raw syscall.RawConn) (err error) {
		closed := raw.Control(func(fd uintptr) { err = errors.Join(unix.BindToDevice(int(fd), iface.Name), configure(int(fd))) })
		return errors.Join(closed, err)
	}}
	conn, err := config.ListenPacket(context.Background(), "udp6", fmt.Sprintf("[::]:%d", port))
	if err != nil {
		return nil, fmt.Errorf("interface %s: %w", iface.Name, err)
	}
	return conn.(*net.UDPConn), nil
}

func (s *socket) close() {
	s.mu.Lock()
	s.closed = true
	s.mu.Unlock()
	s.in.Close()
	s.dropSender()
}

// broadcast returns once the kernel has released the frame, which a Wi-Fi driver does when it has been on the air.
// If that takes longer than patience, it returns errHeld.
func (s *socket) broadcast(frame []byte, patience time.Duration) error {
	out, err := s.sender()
	if err != nil {
		return err
	}
	raw, err := out.SyscallConn()
	if err := errors.Join(err, out.SetWriteDeadline(time.Now().Add(patience))); err != nil {
		return err
	}
	control := ipv6.ControlMessage{HopLimit: s.large.hopLimit(len(frame))}
	if _, _, err := out.WriteMsgUDPAddrPort(frame, control.Marshal(), everyone); err != nil {
		return err
	}
	// Each release signals that the socket is writable, and Go's poller reports every such signal.
	ended := raw.Write(func(fd uintptr) (done bool) {
		var charged int
		charged, err = unix.IoctlGetInt(int(fd), unix.SIOCOUTQ)
		return err != nil || charged <= 1 // some kernels keep one byte charged while they signal
	})
	if errors.Is(ended, os.ErrDeadlineExceeded) {
		s.dropSender()
		return errHeld
	}
	return errors.Join(ended, err)
}

// arrival is a frame that was heard. Its bytes are reused for the next.
type arrival struct {
	frame    []byte
	waited   time.Duration // in the kernel
	from     netip.Addr
	hopLimit int
}

// hear calls heard with each frame until the socket is closed.
func (s *socket) hear(heard func(arrival)) {
	buffer := make([]byte, radio.MaxFrameBytes)
	// The kernel puts the time of arrival first.
	control := append(make([]byte, unix.CmsgSpace(int(unsafe.Sizeof(unix.Timeval{})))), ipv6.NewControlMessage(ipv6.FlagHopLimit)...)
	stamp := (*unix.Timeval)(unsafe.Pointer(&control[unix.CmsgLen(0)]))
	for {
		n, controlBytes, flags, from, err := s.in.ReadMsgUDPAddrPort(buffer, control)
		if errors.Is(err, net.ErrClosed) {
			return
		}
		var header ipv6.ControlMessage
		if err == nil && flags&unix.MSG_TRUNC == 0 && header.Parse(control[:controlBytes]) == nil {
			heard(arrival{buffer[:n], time.Since(time.Unix(stamp.Unix())), from.Addr(), header.HopLimit})
		}
	}
}
