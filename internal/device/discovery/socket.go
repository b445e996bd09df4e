package discovery

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// Port is the UDP port at which every device listens.
const Port = 7440

// maxPacketBytes is more than any packet of Cairn's.
const maxPacketBytes = 1500

// Socket carries both families on one interface.
type Socket struct {
	conn *net.UDPConn
	raw  syscall.RawConn
	zone uint32
	port int // that it sends to
}

// Listen opens the socket that hears.
func Listen(iface *net.Interface) (*Socket, error) { return ListenAt(iface, Port) }

// ListenAt opens one that hears and sends at another port.
func ListenAt(iface *net.Interface, port int) (*Socket, error) { return open(iface, port) }

// Outlet opens one that only sends. Packets for a host that has gone wait in the kernel, and fill the buffer of their socket.
// So whatever must not hold up the rest needs an outlet of its own.
func Outlet(iface *net.Interface) (*Socket, error) { return open(iface, 0) }

func open(iface *net.Interface, port int) (*Socket, error) {
	config := net.ListenConfig{Control: func(_, _ string, raw syscall.RawConn) (err error) {
		closed := raw.Control(func(fd uintptr) {
			err = errors.Join(
				unix.BindToDevice(int(fd), iface.Name),
				unix.SetsockoptInt(int(fd), unix.SOL_SOCKET, unix.SO_TIMESTAMP, 1),
				// A socket of both families hears no IPv4 group that it has not joined. Joining this one sends nothing.
				unix.SetsockoptIPMreqn(int(fd), unix.IPPROTO_IP, unix.IP_ADD_MEMBERSHIP, &unix.IPMreqn{Multiaddr: Everyone.V4.As4(), Ifindex: int32(iface.Index)}),
			)
		})
		return errors.Join(closed, err)
	}}
	conn, err := config.ListenPacket(context.Background(), "udp", fmt.Sprint(":", port))
	if err != nil {
		return nil, fmt.Errorf("interface %s: %w", iface.Name, err)
	}
	s := &Socket{conn: conn.(*net.UDPConn), zone: uint32(iface.Index), port: cmp.Or(port, Port)}
	s.raw, err = s.conn.SyscallConn()
	return s, err
}

// Send never waits: a packet for which the kernel has no room is an error.
func (s *Socket) Send(to netip.Addr, packet []byte) (err error) {
	var address unix.Sockaddr = &unix.SockaddrInet6{Port: s.port, Addr: to.As16(), ZoneId: s.zone}
	if to.Is4() {
		address = &unix.SockaddrInet4{Port: s.port, Addr: to.As4()}
	}
	closed := s.raw.Control(func(fd uintptr) { err = unix.Sendto(int(fd), packet, 0, address) })
	return errors.Join(closed, err)
}

// Hear calls heard with each packet, and how long it has waited in the kernel, until Close. The bytes are reused.
func (s *Socket) Hear(heard func(packet []byte, waited time.Duration)) {
	buffer, control := make([]byte, maxPacketBytes), make([]byte, unix.CmsgSpace(int(unsafe.Sizeof(unix.Timeval{}))))
	stamp := (*unix.Timeval)(unsafe.Pointer(&control[unix.CmsgLen(0)]))
	for {
		n, _, _, _, err := s.conn.ReadMsgUDPAddrPort(buffer, control)
		if errors.Is(err, net.ErrClosed) {
			return
		} else if err == nil {
			heard(buffer[:n], max(time.Since(time.Unix(stamp.Unix())), 0))
		}
	}
}

// Close ends Hear.
func (s *Socket) Close() { s.conn.Close() }
