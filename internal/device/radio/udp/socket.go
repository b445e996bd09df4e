package udp

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/netip"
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
	// priority puts frames ahead of other programs' packets in the interface's queue, which holds only one frame at a time.
	// It is the highest that needs no privilege, and does not change how Wi-Fi contends for the air.
	priority = 6
)

// everyone is the all-nodes group. Every IPv6 interface is in it without being
// configured, and no router forwards it.
var everyone = netip.AddrPortFrom(netip.IPv6LinkLocalAllNodes(), Port)

// socket broadcasts and hears on one interface. Errors of sending pile up where they were made, so hearing has its own.
type socket struct {
	in, out        *net.UDPConn
	interfaceIndex int
	large          largeCount
}

func openSocket(iface *net.Interface) (*socket, error) {
	if iface.Flags&net.FlagMulticast == 0 {
		return nil, fmt.Errorf("%w: %s does not carry multicast", ErrUnfit, iface.Name)
	}
	in, err := bind(iface, Port, func(fd int) error {
		return errors.Join(
			unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_TIMESTAMPNS, 1),
			unix.SetsockoptInt(fd, unix.IPPROTO_IPV6, unix.IPV6_RECVHOPLIMIT, 1),
		)
	})
	if err != nil {
		return nil, err
	}
	out, err := bind(iface, 0, func(fd int) error {
		return errors.Join(
			unix.SetsockoptInt(fd, unix.IPPROTO_IPV6, unix.IPV6_MULTICAST_LOOP, 0),
			unix.SetsockoptInt(fd, unix.IPPROTO_IPV6, unix.IPV6_TCLASS, trafficClass),
			unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_PRIORITY, priority),
			// Without this, a frame that the interface's queue drops counts as sent.
			unix.SetsockoptInt(fd, unix.IPPROTO_IPV6, unix.IPV6_RECVERR, 1),
		)
	})
	if err != nil {
		return nil, errors.Join(err, in.Close())
	}
	return &socket{in: in, out: out, interfaceIndex: iface.Index}, nil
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
	s.in.Close()
	s.out.Close()
}

// broadcast returns once the kernel has released the frame, which a Wi-Fi driver does when it has been on the air.
func (s *socket) broadcast(frame []byte) error {
	raw, err := s.out.SyscallConn()
	if err != nil {
		return err
	}
	control := ipv6.ControlMessage{HopLimit: s.large.hopLimit(len(frame))}
	if _, _, err := s.out.WriteMsgUDPAddrPort(frame, control.Marshal(), everyone); err != nil {
		return err
	}
	// Each release signals that the socket is writable, and Go's poller reports every such signal.
	closed := raw.Write(func(fd uintptr) (done bool) {
		var charged int
		charged, err = unix.IoctlGetInt(int(fd), unix.SIOCOUTQ)
		return err != nil || charged <= 1 // some kernels keep one byte charged while they signal
	})
	return errors.Join(closed, err)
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
	control := append(make([]byte, unix.CmsgSpace(int(unsafe.Sizeof(unix.Timespec{})))), ipv6.NewControlMessage(ipv6.FlagHopLimit)...)
	stamp := (*unix.Timespec)(unsafe.Pointer(&control[unix.CmsgLen(0)]))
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
