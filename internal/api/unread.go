package api

import (
	"net/http"

	"example.com/cairn/internal/api/schema"
	"example.com/cairn/internal/core"
)

// A keyed write has its place in the order from when its head arrives, whatever becomes of the rest.

// receive completes a write from its head. It stamps one that it must refuse, and an earlier try that is still on its way.
func (s *Server) receive(w http.ResponseWriter, r request, head core.WriteRequest) (core.WriteRequest, error) {
	s.stampStalled(head.IdempotencyKey)
	if _, taken := s.uploads.LoadOrStore(head.IdempotencyKey, head); !taken {
		defer s.uploads.Delete(head.IdempotencyKey)
	}
	write := head
	err := s.parseRest(w, r, &write)
	if err != nil {
		s.stampRefused(r, head)
	}
	return write, err
}

func (s *Server) stampWithoutSlot(w http.ResponseWriter, r request) {
	if head, err := s.parseHead(w, r); err == nil {
		s.stampStalled(head.IdempotencyKey)
		s.stampRefused(r, head)
		s.awaitNote(head)
	}
}

func (s *Server) stampStalled(key string) {
	if head, stalled := s.uploads.Load(key); stalled {
		s.stampUnread(head.(core.WriteRequest))
	}
}

func (s *Server) stampRefused(r request, head core.WriteRequest) {
	if r.Header.Get(schema.HeaderIdempotency) != "" { // else its client has no key to repeat it with
		s.noteHangUp(r, &head)
		s.stampUnread(head)
	}
}

func (s *Server) stampUnread(head core.WriteRequest) {
	head.Unread = true
	s.device.Meet(head)
}
