// Package loopback keeps a port for a device that stops and starts again.
package loopback

import (
	"fmt"
	"syscall"
)

// Port is bound without listening. The node can still listen on it, but while the node
// is down the kernel gives it to no other connection, so the device keeps its URL.
type Port struct {
	Number int
	socket int
}

// Reserve reserves the given port, or a free one if that is 0.
func Reserve(number int) (p Port, err error) {
	p.socket, err = syscall.Socket(syscall.AF_INET, syscall.SOCK_STREAM|syscall.SOCK_CLOEXEC, 0)
	if err != nil {
		return p, fmt.Errorf("reserve a port: %w", err)
	}
	var bound syscall.Sockaddr
	if err = syscall.SetsockoptInt(p.socket, syscall.SOL_SOCKET, syscall.SO_REUSEADDR, 1); err == nil {
		err = syscall.Bind(p.socket, &syscall.SockaddrInet4{Addr: [4]byte{127, 0, 0, 1}, Port: number})
	}
	if err == nil {
		bound, err = syscall.Getsockname(p.socket)
	}
	if err != nil {
		p.Release()
		return p, fmt.Errorf("reserve port %d: %w", number, err)
	}
	p.Number = bound.(*syscall.SockaddrInet4).Port
	return p, nil
}

// Address gives HOST:PORT.
func (p Port) Address() string { return fmt.Sprint("127.0.0.1:", p.Number) }

// Release lets the port go.
func (p Port) Release() { syscall.Close(p.socket) }
