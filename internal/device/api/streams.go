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

// serveStream times only the waits for the client. A stream's write deadline ends it even while nothing is being written.
func serveStream(handler http.Handler, w http.ResponseWriter, r *http.Request) {
	stream := streamWriter{w, http.NewResponseController(w)}
	r.Body = streamBody{r.Body, stream.stream}
	stream.stopClock()
	defer stream.startClock() // for the rest of the answer, which net/http sends
	handler.ServeHTTP(stream, r)
}

type streamBody struct {
	io.ReadCloser
	stream *http.ResponseController
}

func (b streamBody) Read(p []byte) (int, error) {
	_ = b.stream.SetReadDeadline(time.Now().Add(stallTimeout))
	return b.ReadCloser.Read(p)
}

type streamWriter struct {
	http.ResponseWriter
	stream *http.ResponseController
}

func (w streamWriter) Unwrap() http.ResponseWriter { return w.ResponseWriter }

func (w streamWriter) startClock() { _ = w.stream.SetWriteDeadline(time.Now().Add(stallTimeout)) }
func (w streamWriter) stopClock()  { _ = w.stream.SetWriteDeadline(time.Time{}) }

func (w streamWriter) Write(p []byte) (written int, _ error) {
	defer w.stopClock()
	for part := range slices.Chunk(p, streamPartBytes) {
		w.startClock()
		n, err := w.ResponseWriter.Write(part)
		if written += n; err != nil {
			return written, err
		}
	}
	return written, nil
}

// FlushError is what http.ResponseController calls.
func (w streamWriter) FlushError() error {
	w.startClock()
	defer w.stopClock()
	return w.stream.Flush()
}
