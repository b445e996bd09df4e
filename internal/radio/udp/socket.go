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

	"golang.org/x/sys/unix"

	"example.com/cairn/internal/radio"
)

// Port is the UDP port of every device.
const Port = 7440

const (
	headerBytes = 48 // IPv6 and UDP
	// sendBufferBytes is small so that a busy channel holds frames in our queue,
	// where the node can see them, and not in the kernel's.
	sendBufferBytes = 4 * radio.MaxFrameBytes
	sendTimeout     = time.Second
)

// everyone is the all-nodes group. Every IPv6 interface is in it without being
// configured, and no router forwards it.
var everyone = netip.AddrPortFrom(netip.IPv6LinkLocalAllNodes(), Port)

// socket broadcasts and hears on one interface.
type socket struct {
	*net.UDPConn
	interfaceIndex int
}

func openSocket(iface *net.Interface) (*socket, error) {
	if need := radio.MaxFrameBytes + headerBytes; iface.MTU < need {
		return nil, fmt.Errorf("%w: %s has an MTU of %d, and a frame needs %d", ErrUnfit, iface.Name, iface.MTU, need)
	}
	if iface.Flags&net.FlagMulticast == 0 {
		return nil, fmt.Errorf("%w: %s does not carry multicast", ErrUnfit, iface.Name)
	}
	config := net.ListenConfig{Control: func(_, _ string, raw syscall.RawConn) (err error) {
		closed := raw.Control(func(fd uintptr) { err = configure(int(fd), iface) })
		return errors.Join(closed, err)
	}}
	conn, err := config.ListenPacket(context.Background(), "udp6", fmt.Sprintf("[::]:%d", Port))
	if err != nil {
		return nil, fmt.Errorf("interface %s: %w", iface.Name, err)
	}
	return &socket{conn.(*net.UDPConn), iface.Index}, nil
}

func configure(fd int, iface *net.Interface) error {
	return errors.Join(
		unix.BindToDevice(fd, iface.Name),
		unix.SetsockoptInt(fd, unix.IPPROTO_IPV6, unix.IPV6_MULTICAST_LOOP, 0),
		unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_SNDBUF, sendBufferBytes),
		unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_TIMESTAMPNS, 1),
	)
}

func (s *socket) broadcast(frame []byte) error {
	if err := s.SetWriteDeadline(time.Now().Add(sendTimeout)); err != nil {
		return err
	}
	_, err := s.WriteToUDPAddrPort(frame, everyone)
	return err
}

// hear calls heard with each frame and the time that it waited in the kernel,
// until the socket is closed.
func (s *socket) hear(heard func(frame []byte, waited time.Duration)) {
	buffer := make([]byte, radio.MaxFrameBytes)
	control := make([]byte, unix.CmsgSpace(int(unsafe.Sizeof(unix.Timespec{}))))
	arrival := (*unix.Timespec)(unsafe.Pointer(&control[unix.CmsgLen(0)]))
	for {
		n, _, flags, _, err := s.ReadMsgUDPAddrPort(buffer, control)
		if errors.Is(err, net.ErrClosed) {
			return
		}
		if err == nil && flags&unix.MSG_TRUNC == 0 {
			heard(buffer[:n], time.Since(time.Unix(arrival.Unix())))
		}
	}
}
