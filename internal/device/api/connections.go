package api

import (
	"container/list"
	"maps"
	"net"
	"net/http"
	"slices"
	"sync"
	"syscall"
)

// connections makes room for a new connection by closing the one that has had no request for
// longest. If new ones had to wait, one client's idle connections would lock out all others.
type connections struct {
	most int

	mu   sync.Mutex
	open map[net.Conn]*list.Element // its place in idle, or nil
	idle list.List
}

// newConnections leaves half of the files that the process may open to its disk and its radio.
func newConnections() (*connections, error) {
	var files syscall.Rlimit
	err := syscall.Getrlimit(syscall.RLIMIT_NOFILE, &files)
	return &connections{most: int(min(maxConnections, files.Cur/2)), open: map[net.Conn]*list.Element{}}, err
}

func (c *connections) all() []net.Conn {
	c.mu.Lock()
	defer c.mu.Unlock()
	return slices.Collect(maps.Keys(c.open))
}

func (c *connections) track(conn net.Conn, state http.ConnState) {
	c.mu.Lock()
	defer c.mu.Unlock()
	place, open := c.open[conn]
	if place != nil {
		c.idle.Remove(place)
	}
	switch {
	case state == http.StateNew, open && state == http.StateIdle:
		c.open[conn] = c.idle.PushBack(conn)
	case open && state == http.StateActive:
		c.open[conn] = nil
	default:
		delete(c.open, conn)
	}
	if len(c.open) > c.most {
		oldest := c.idle.Remove(c.idle.Front()).(net.Conn)
		delete(c.open, oldest)
		go oldest.Close() // with TLS that writes, and may block
	}
}
