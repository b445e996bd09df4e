package client

import (
	"time"

	"golang.org/x/sys/unix"
)

func limitResending(socket uintptr, limit time.Duration) {
	_ = unix.SetsockoptInt(int(socket), unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, int(limit.Milliseconds())) // every TCP socket has it
	// A body that merely fills the system's buffer would seem to have gone, and its device to be silent.
	_ = unix.SetsockoptInt(int(socket), unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, stepBytes)
}
