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
	clients map[*socket]int // how many slots each holds
}

// wait is one read or write of a connection.
type wait struct {
	since       time.Time
	setDeadline func(time.Time) error
	client      *clientConn
}

func newSlots(count int) *slots {
	return &slots{taken: make(chan struct{}, count), waiting: map[*wait]bool{}, clients: map[*socket]int{}}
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
	return s.limitOr(handle, func(w http.ResponseWriter, r request) error {
		note(w, r)
		return busy(w, "The device already has %d such requests open; try again shortly.", cap(s.taken))
	})
}

// limitOr is limit, with a refusal of the caller's.
func (s *slots) limitOr(handle, refuse handler) handler {
	return func(w http.ResponseWriter, r request) error {
		if !s.take() && !s.takeOver() {
			return refuse(w, r)
		}
		defer s.free()
		client := r.conn()
		if client != nil {
			s.count(client.socket, 1)
			defer s.count(client.socket, -1)
		}
		r.Request = r.WithContext(r.Context()) // a copy, since the server goes by its own Body
		r.Body = watchedBody{r.Body, s, client, http.NewResponseController(w)}
		return handle(watchedWriter{w, s, client}, r)
	}
}

func (s *slots) count(client *socket, change int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.clients[client] += change; s.clients[client] == 0 {
		delete(s.clients, client)
	}
}

func (s *slots) takeOver() bool {
	if !s.cutLongestStall() && !s.dropSilentClient() {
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
	if longest == nil {
		return false
	}
	delete(s.waiting, longest)
	if c := longest.client; c != nil && c.multiplexed.Load() {
		c.socket.dropIfFrozen(stalledAfter / 2) // a stream ends only once the frame that says so has been written
	}
	return longest.setDeadline(time.Now()) == nil
}

func (s *slots) dropSilentClient() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	for client := range s.clients {
		if client.silent.Swap(false) {
			client.drop()
			return true
		}
	}
	return false
}

func (s *slots) await(client *clientConn, setDeadline func(time.Time) error) (done func()) {
	w := &wait{time.Now(), setDeadline, client}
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
	client     *clientConn
	connection *http.ResponseController
}

func (b watchedBody) Read(p []byte) (int, error) {
	defer b.slots.await(b.client, b.connection.SetReadDeadline)()
	return b.ReadCloser.Read(p)
}

type watchedWriter struct {
	http.ResponseWriter
	slots  *slots
	client *clientConn
}

func (w watchedWriter) Unwrap() http.ResponseWriter { return w.ResponseWriter }

func (w watchedWriter) Write(p []byte) (int, error) {
	defer w.slots.await(w.client, http.NewResponseController(w.ResponseWriter).SetWriteDeadline)()
	return w.ResponseWriter.Write(p)
}

// FlushError is what http.ResponseController calls.
func (w watchedWriter) FlushError() error {
	connection := http.NewResponseController(w.ResponseWriter)
	defer w.slots.await(w.client, connection.SetWriteDeadline)()
	return connection.Flush()
}
