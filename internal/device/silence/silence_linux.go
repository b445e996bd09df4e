package silence

import (
	"net"
	"time"

	"golang.org/x/sys/unix"
)

// Of returns for how long a connection's other end has been unheard, or 0 unless it has left three resendings or two probes unanswered.
func Of(conn *net.TCPConn) (unheard time.Duration) {
	raw, err := conn.SyscallConn()
	if err != nil {
		return 0
	}
	_ = raw.Control(func(fd uintptr) { // it fails only once the connection is closed
		if info, err := unix.GetsockoptTCPInfo(int(fd), unix.IPPROTO_TCP, unix.TCP_INFO); err == nil && (info.Retransmits > 2 || info.Probes > 1) {
			unheard = time.Duration(max(info.Last_ack_recv, 1)) * time.Millisecond
		}
	})
	return unheard
}
