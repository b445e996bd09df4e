package client

import (
	"time"

	"golang.org/x/sys/unix"
)

func limitResending(socket uintptr, limit time.Duration) {
	_ = unix.SetsockoptInt(int(socket), unix.IPPROTO_TCP, unix.TCP_RXT_CONNDROPTIME, int(limit.Seconds())) // every TCP socket has it
}
