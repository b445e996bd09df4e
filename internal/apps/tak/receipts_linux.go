package tak

import (
	"math"
	"net"

	"golang.org/x/sys/unix"
)

// bytesOf counts what a socket has sent. If it cannot, as once that is closed, nothing will ever count as acknowledged.
func bytesOf(socket *net.TCPConn) (acknowledged, written uint64) {
	written = math.MaxInt64
	raw, err := socket.SyscallConn()
	if err != nil {
		return 0, written
	}
	raw.Control(func(fd uintptr) {
		for queued := -1; ; { // until no acknowledgement has come between the two counts
			info, err := unix.GetsockoptTCPInfo(int(fd), unix.IPPROTO_TCP, unix.TCP_INFO)
			if err != nil {
				return
			}
			if queued >= 0 && info.Bytes_acked == acknowledged {
				written = acknowledged + uint64(queued)
				return
			}
			acknowledged = info.Bytes_acked
			if queued, err = unix.IoctlGetInt(int(fd), unix.SIOCOUTQ); err != nil {
				return
			}
		}
	})
	return acknowledged, written
}
