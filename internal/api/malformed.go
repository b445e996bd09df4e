package api

import (
	"bufio"
	"bytes"
	"crypto/tls"
	"encoding/json"
	"errors"
	"io"
	"net"
	"net/http"
	"sync/atomic"

	"example.com/cairn/internal/api/schema"
)

// net/http refuses malformed requests by itself, in plain text, and has no hook for that. So the
// connections replace what it writes while no handler has a request. They hide TLS from it, which would be in the way.
type jsonListener struct {
	net.Listener
	incident string
}

type jsonConn struct {
	net.Conn
	incident          string
	handled, notHTTP1 atomic.Bool
}

type jsonConnKey struct{}

func (l jsonListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return &jsonConn{Conn: conn, incident: l.incident}, nil
}

// notingHandled lets all through that is written on a request's connection, until that is idle again.
func notingHandled(handler http.Handler) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		conn := r.Context().Value(jsonConnKey{}).(*jsonConn)
		conn.handled.Store(true)
		conn.notHTTP1.Store(r.ProtoMajor > 1)
		handler.ServeHTTP(w, r)
	}
}

func (c *jsonConn) Read(p []byte) (int, error) {
	n, err := c.Conn.Read(p)
	if unsecured, ok := errors.AsType[tls.RecordHeaderError](err); ok && unsecured.Conn != nil {
		_ = c.refuse(unsecured.Conn, http.StatusBadRequest, "This device takes only HTTPS.")
	}
	return n, err
}

func (c *jsonConn) Write(p []byte) (int, error) {
	if !c.handled.Load() && !c.notHTTP1.Load() {
		if answer, err := http.ReadResponse(bufio.NewReader(bytes.NewReader(p)), nil); err == nil {
			return len(p), c.refuse(c.Conn, answer.StatusCode, "The request is not HTTP that this device can take: "+answer.Status+".")
		}
	}
	return c.Conn.Write(p)
}

// CloseWrite lets a client that is still sending read its refusal.
func (c *jsonConn) CloseWrite() error {
	if halves, ok := c.Conn.(interface{ CloseWrite() error }); ok {
		return halves.CloseWrite()
	}
	return nil
}

func (c *jsonConn) refuse(to io.Writer, status int, detail string) error {
	refusal := schema.Error{Error: schema.BadRequest, Detail: detail}
	if status == http.StatusRequestHeaderFieldsTooLarge {
		refusal.Error = schema.TooLarge
	}
	body, err := json.Marshal(refusal)
	if err != nil {
		return err
	}
	return (&http.Response{
		StatusCode: status, ProtoMajor: 1, ProtoMinor: 1, Close: true, ContentLength: int64(len(body)), Body: io.NopCloser(bytes.NewReader(body)),
		Header: http.Header{"Content-Type": {"application/json"}, schema.HeaderIncident: {c.incident}},
	}).Write(to)
}
