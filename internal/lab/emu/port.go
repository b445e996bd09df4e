package emu

import (
	"fmt"
	"syscall"
)

// port is a loopback port that is kept for one device. The lab binds it without
// listening: the node can still listen on it, but while the node is down the
// kernel gives it to no other connection, so the device keeps its URL.
type port struct {
	socket, number int
}

// reservePort reserves the given port, or a free one if that is 0.
func reservePort(number int) (p port, err error) {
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
		p.release()
		return p, fmt.Errorf("reserve port %d: %w", number, err)
	}
	p.number = bound.(*syscall.SockaddrInet4).Port
	return p, nil
}

func (p port) address() string { return fmt.Sprint("127.0.0.1:", p.number) }

func (p port) release() { syscall.Close(p.socket) }
