//go:build !linux

package tak

import (
	"math"
	"net"
)

// bytesOf counts nothing as acknowledged. These systems only make a phone's package, and run no server.
func bytesOf(*net.TCPConn) (acknowledged, written uint64) { return 0, math.MaxInt64 }
