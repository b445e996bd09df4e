//go:build !linux

package silence

import (
	"net"
	"time"
)

// Of cannot tell. No device runs on these systems, but "cairn tak-package" shares a package with its server.
func Of(*net.TCPConn) time.Duration { return 0 }
