package crewtest

import (
	"context"
	"io"
	"net"
	"sync"

	"example.com/cairn/internal/device/node"
)

// Link has a running device listen, and others dial it, until the function that it returns cuts their links. Each can do so once in a run.
func (d *Device) Link(diallers ...*Device) (cut func()) {
	listener := must(net.Listen("tcp", "127.0.0.1:0"))
	ctx, cancel := context.WithCancel(context.Background())
	var ends sync.WaitGroup
	ends.Go(func() { check(d.node.Link(ctx, node.Links{Listener: listener, Log: io.Discard})) })
	for _, dialler := range diallers {
		ends.Go(func() {
			check(dialler.node.Link(ctx, node.Links{Dial: []string{listener.Addr().String()}, Log: io.Discard}))
		})
	}
	return func() {
		cancel()
		ends.Wait()
	}
}
