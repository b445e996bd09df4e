package client

import (
	"time"

	"golang.org/x/sys/windows"
)

func limitResending(socket uintptr, limit time.Duration) {
	_ = windows.SetsockoptInt(windows.Handle(socket), windows.IPPROTO_TCP, windows.TCP_MAXRT, int(limit.Seconds())) // every TCP socket has it
}
