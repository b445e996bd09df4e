package tak

import (
	"bytes"
	"errors"
	"io"
	"os"
	"time"

	"example.com/cairn/internal/apps/cot"
)

// maxOpening bounds the bytes that are searched for a client's first report.
const maxOpening = 32 << 10

// opened returns the client's whole stream, once it has looked ahead for who that is. A phone may send what has waited ahead of its report.
func (c *session) opened() io.Reader {
	opening := make([]byte, maxOpening)
	size, err := c.Read(opening)
	c.isBusy.Store(true)
	c.conn.SetReadDeadline(time.Now().Add(firstWord))
	defer c.conn.SetReadDeadline(time.Time{})
	report, isAwaited, isGateway := c.server.reportIn(opening[:size])
	for isAwaited && err == nil && size < maxOpening {
		var more int
		more, err = c.Read(opening[size:])
		size += more
		report, isAwaited, isGateway = c.server.reportIn(opening[:size])
	}
	c.mu.Lock()
	c.isGateway = isGateway
	c.mu.Unlock()
	if report.Element != nil {
		c.introduce(report)
	}
	held := bytes.NewReader(opening[:size])
	if err != nil && !errors.Is(err, os.ErrDeadlineExceeded) { // a second read would take a reset for a hanging up
		return held
	}
	return io.MultiReader(held, c)
}

// reportIn returns a client's first report, unless it is a gateway. One is awaited only for a word on a subject that a known client has spoken on.
func (s *Server) reportIn(opening []byte) (report event, isAwaited, isGateway bool) {
	for e, err := range cot.Events(bytes.NewReader(opening)) {
		switch {
		case err != nil || e.IsForServer() || e.IsEcho():
		case !e.IsContact():
			for _, r := range s.shared.records(keyOf(e.Subject())) {
				isAwaited = isAwaited || r.word.IsOfReported()
			}
		case report.Element == nil:
			report = e
		case report.Get("uid") != e.Get("uid"):
			isGateway = true
		}
	}
	if isGateway {
		return event{}, false, true
	}
	return report, isAwaited && report.Element == nil, false
}
