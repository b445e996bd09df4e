package api

import (
	"io"
	"net/http"
	"slices"
	"time"
)

// The deadlines of an HTTP/2 stream never reach the socket, so these put them off while the client makes progress.
// That fails only for a stream that has ended, which the next read or write finds.

// streamPartBytes is the least that a client must take within stallTimeout: one frame.
const streamPartBytes = 16 << 10

type streamBody struct {
	io.ReadCloser
	stream *http.ResponseController
}

func (b streamBody) Read(p []byte) (int, error) {
	_ = b.stream.SetReadDeadline(time.Now().Add(stallTimeout))
	_ = b.stream.SetWriteDeadline(time.Now().Add(answerTimeout))
	return b.ReadCloser.Read(p)
}

type streamWriter struct{ http.ResponseWriter }

func (w streamWriter) Unwrap() http.ResponseWriter { return w.ResponseWriter }

func (w streamWriter) Write(p []byte) (written int, _ error) {
	for part := range slices.Chunk(p, streamPartBytes) {
		_ = http.NewResponseController(w.ResponseWriter).SetWriteDeadline(time.Now().Add(stallTimeout))
		n, err := w.ResponseWriter.Write(part)
		if written += n; err != nil {
			return written, err
		}
	}
	return written, nil
}
