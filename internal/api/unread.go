package api

import (
	"net/http"

	"example.com/cairn/internal/api/schema"
	"example.com/cairn/internal/core"
)

// A keyed write has its place in the order from when its head arrives, whatever becomes of the rest.

// receive completes a write from its head.
func (s *Server) receive(w http.ResponseWriter, r request, head core.WriteRequest) (core.WriteRequest, error) {
	s.stampHead(r, head)
	write := head
	err := s.parseRest(w, r, &write)
	if err != nil {
		s.stampRefused(r, head)
	}
	return write, err
}

func (s *Server) stampWithoutSlot(w http.ResponseWriter, r request) {
	if head, err := s.parseHead(w, r); err == nil {
		s.stampRefused(r, head)
		s.awaitNote(r, head)
	}
}

func (s *Server) stampRefused(r request, head core.WriteRequest) {
	if r.hasKey() {
		s.noteHangUp(r, &head)
		s.stampHead(r, head)
	}
}

func (s *Server) stampHead(r request, head core.WriteRequest) {
	if head.Unread = true; r.hasKey() {
		head.Abandoned = head.Abandoned || head.Multiplexed && s.device.Undatable(head) // so its place spans the pause
		s.outbox.Stamp(head, s.device)
	}
}

// hasKey reports whether the client has chosen the key. It learns any other only from the answer, and that one dates its repeats.
func (r request) hasKey() bool { return r.Header.Get(schema.HeaderIdempotency) != "" }
