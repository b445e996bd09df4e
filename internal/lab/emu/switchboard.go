package emu

import (
	"context"
	"io"
	"net"
	"sync"
	"time"
)

// A link between two parts goes through the hub's port, since no other need be reachable. The part of the device that is dialled
// keeps a connection waiting there, and the hub joins the dialler's next one to it.

// pathEnd is what a connection to the hub is for, if not for a part's own talk.
type pathEnd struct {
	Link    int // its number in the scenario
	Dialled bool
}

// switchboard is the hub's side.
type switchboard struct {
	waiting sync.Map // a link's number to the net.Conn of its dialled end
}

// take closes a dialler's connection at once if the other end's part is absent, as a machine does that has nobody listening.
func (s *switchboard) take(ctx context.Context, end pathEnd, conn net.Conn) {
	_ = conn.SetDeadline(time.Time{}) // fails only for one that is closed
	if end.Dialled {
		if stale, was := s.waiting.Swap(end.Link, conn); was {
			stale.(net.Conn).Close()
		}
	} else if dialled, waits := s.waiting.LoadAndDelete(end.Link); waits {
		go bothWays(ctx, conn, dialled.(net.Conn), func(_ context.Context, to, from net.Conn) {
			if _, err := to.Write([]byte{1}); err == nil {
				_, _ = io.Copy(to, from) // however it ends, the nodes dial again
			}
		})
	} else {
		conn.Close()
	}
}

// throughHub returns a connection once the hub has joined it to the link's other end, which it says with one byte.
func (p *part) throughHub(ctx context.Context, end pathEnd) (net.Conn, error) {
	l, err := dialHub(ctx, p.Config)
	if err != nil {
		return nil, err
	}
	defer context.AfterFunc(ctx, l.close)()
	if err = l.send(hello{Terms: p.terms, Part: p.Part, Path: &end}); err == nil {
		_, err = io.ReadFull(l.conn, make([]byte, 1))
	}
	if err != nil {
		l.close()
		return nil, err
	}
	return l.conn, nil
}
