package api

import (
	"bufio"
	"bytes"
	"crypto/tls"
	"encoding/json"
	"errors"
	"io"
	"net/http"

	"example.com/cairn/internal/device/api/schema"
)

// writeUnhandled replaces what net/http writes while no handler has a request. It refuses malformed
// requests by itself, in plain text, and has no hook for that.
func (c *clientConn) writeUnhandled(p []byte) (int, error) {
	if answer, err := http.ReadResponse(bufio.NewReader(bytes.NewReader(p)), nil); err == nil {
		return len(p), c.refuse(c.Conn, answer.StatusCode, "The request is not HTTP that this device can take: "+answer.Status+".")
	}
	return c.Conn.Write(p)
}

// refuseUnsecured answers a read that failed because the client does not speak TLS.
func (c *clientConn) refuseUnsecured(err error) {
	if unsecured, ok := errors.AsType[tls.RecordHeaderError](err); ok && unsecured.Conn != nil {
		_ = c.refuse(unsecured.Conn, http.StatusBadRequest, "This device takes only HTTPS.")
	}
}

func (c *clientConn) refuse(to io.Writer, status int, detail string) error {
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
