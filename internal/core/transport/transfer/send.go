package transfer

import (
	"time"

	"example.com/cairn/internal/core/transport/air"
	"example.com/cairn/internal/core/transport/erasure"
	"example.com/cairn/internal/model/item"
	"example.com/cairn/internal/model/wire"
)

// Stream is the sending of one encoding of one version.
type Stream struct {
	// Left is how many more pieces are to be sent. The caller sets it, and Send counts it down.
	Left int

	blob
	own     int          // the blob's own pieces still to be sent, which are cheaper to decode
	heard   []heardPiece // in place of a blob, if the version is not here whole
	next    int          // the next of the sums of them
	relayed *relayed     // or nil
}

// Open begins to send a version, as deltas from base unless that is 0. It returns nil if the version has gone.
// untouched says that no listener is thought to have any of its pieces.
func (t *Transfers) Open(now time.Duration, ref Ref, base Base, untouched bool) *Stream {
	s := &Stream{}
	if t.DeltaBytes(ref, base) > 0 {
		c := t.deltas.find(ref)
		s.blob = newBlob(ref, deltaChain, c.encode(c.from(base)))
	} else if whole, ok := t.loadBlob(now, ref); ok && t.sendable(ref) {
		s.blob = whole
	} else {
		return nil
	}
	const sumsInARow = 4096
	if s.next = s.count() + t.Rand.IntN(erasure.MaxPieces-s.count()-sumsInARow); untouched {
		s.own = s.count()
	}
	return s
}

// Bytes returns the size of what is being sent.
func (s *Stream) Bytes() int { return s.bytes }

// Ending reports whether the next piece is one of the last.
func (s *Stream) Ending() bool { return s.Left <= air.Handover }

// Touched says that some listeners may have got pieces from another sender.
func (s *Stream) Touched() { s.own = 0 }

func (s *Stream) advance() pieceHeader {
	h := pieceHeader{shape: s.shape, index: s.next, Label: air.Label{Ending: s.Ending()}}
	h.relayed = s.relayed != nil
	if s.Left--; s.data == nil && h.relayed {
		h.index = s.relayed.take()
	} else if s.data == nil {
		h.index = s.heard[s.Left].index
	} else if s.own > 0 {
		h.index = s.count() - s.own
		s.own--
	} else {
		s.next = max((s.next+1)%erasure.MaxPieces, s.count())
	}
	return h
}

// Send adds a stream's next piece to the outbox, summed with one of each rider. It describes the piece.
func (t *Transfers) Send(s *Stream, grade, next air.Grade, to item.DeviceID, riders []*Stream) Airing {
	h := s.advance()
	h.Grade, h.Next, h.to, t.message = grade, next, addressOf(to), t.message[:0]
	if len(riders) > 0 {
		t.writeSum(&t.message, h, s.blob, riders)
		t.Out.Add(wire.Sum, t.message)
		t.Count("sent_riding_pieces", len(riders))
	} else {
		h.write(&t.message)
		t.message = s.appendPiece(t.message, h.index)
		t.Out.Add(wire.Piece, t.message)
	}
	if s.encoding == deltaChain {
		t.Count("sent_delta_bytes", len(t.message))
	} else {
		t.Count("sent_whole_bytes", len(t.message))
	}
	if s.Left > 0 || len(t.message) > PieceBytes/2 {
		t.Out.Flush() // a short piece's spares would be lost with it in one frame
	}
	return h.airing()
}
