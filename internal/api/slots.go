package api

import (
	"io"
	"net/http"
	"sync"
	"time"
)

// stalledAfter is how long a request may wait for its client while another needs its slot.
const stalledAfter = time.Second

// slots bounds how many requests are open at once.
type slots struct {
	taken chan struct{}

	mu      sync.Mutex
	waiting map[*wait]bool
}

// wait is one read or write of a connection.
type wait struct {
	since       time.Time
	setDeadline func(time.Time) error
}

func newSlots(count int) *slots {
	return &slots{taken: make(chan struct{}, count), waiting: map[*wait]bool{}}
}

func (s *slots) take() bool {
	select {
	case s.taken <- struct{}{}:
		return true
	default:
		return false
	}
}

func (s *slots) free() { <-s.taken }

// limit refuses a request only if no slot is free, and none is held by a client that has stalled.
func (s *slots) limit(handle handler) handler {
	return s.limitNoting(handle, func(http.ResponseWriter, request) {})
}

// limitNoting is limit, and calls note before it refuses a request.
func (s *slots) limitNoting(handle handler, note func(http.ResponseWriter, request)) handler {
	return func(w http.ResponseWriter, r request) error {
		if !s.take() && !s.takeOver() {
			note(w, r)
			return busy(w, "The device already has %d such requests open; try again shortly.", cap(s.taken))
		}
		defer s.free()
		r.Request = r.WithContext(r.Context()) // a copy, since the server goes by its own Body
		r.Body = watchedBody{r.Body, s, http.NewResponseController(w)}
		return handle(watchedWriter{w, s}, r)
	}
}

func (s *slots) takeOver() bool {
	if !s.cutLongestStall() {
		return false
	}
	select {
	case s.taken <- struct{}{}:
		return true
	case <-time.After(stalledAfter):
		return false
	}
}

func (s *slots) cutLongestStall() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	var longest *wait
	for w := range s.waiting {
		if time.Since(w.since) >= stalledAfter && (longest == nil || w.since.Before(longest.since)) {
			longest = w
		}
	}
	delete(s.waiting, longest)
	return longest != nil && longest.setDeadline(time.Now()) == nil
}

func (s *slots) await(setDeadline func(time.Time) error) (done func()) {
	w := &wait{time.Now(), setDeadline}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.waiting[w] = true
	return func() {
		s.mu.Lock()
		defer s.mu.Unlock()
		delete(s.waiting, w)
	}
}

type watchedBody struct {
	io.ReadCloser
	slots      *slots
	connection *http.ResponseController
}

func (b watchedBody) Read(p []byte) (int, error) {
	defer b.slots.await(b.connection.SetReadDeadline)()
	return b.ReadCloser.Read(p)
}

type watchedWriter struct {
	http.ResponseWriter
	slots *slots
}

func (w watchedWriter) Unwrap() http.ResponseWriter { return w.ResponseWriter }

func (w watchedWriter) Write(p []byte) (int, error) {
	defer w.slots.await(http.NewResponseController(w.ResponseWriter).SetWriteDeadline)()
	return w.ResponseWriter.Write(p)
}

// FlushError is what http.ResponseController calls.
func (w watchedWriter) FlushError() error {
	connection := http.NewResponseController(w.ResponseWriter)
	defer w.slots.await(connection.SetWriteDeadline)()
	return connection.Flush()
}
