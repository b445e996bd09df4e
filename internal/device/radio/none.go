package radio

import (
	"net"
	"sync"
)

// None returns the radio of a device that has none. It hears nothing, and the core gives it no frames.
func None() Radio {
	closed := make(chan struct{})
	return none{closed, sync.OnceFunc(func() { close(closed) })}
}

type none struct {
	closed chan struct{}
	close  func()
}

func (n none) Receive() (*Input, error) {
	<-n.closed
	return nil, net.ErrClosed
}

func (none) Send(*Output) error { return nil }

func (none) Problems() []string { return nil }

func (n none) Close() error {
	n.close()
	return nil
}
