package transfer

import (
	"slices"
	"time"
)

// A relay sends each piece on as it comes, and new sums of them once it has the version whole. It cannot check what it
// passes on before that, but nobody uses a version without checking it.

// relayed is the state of a stream that began before its version was here whole.
type relayed struct {
	from   *partial
	passed int          // how many of its pieces have been sent on
	sent   []heardPiece // since the last that the addressee is known to have heard
	lost   []heardPiece // to be sent again
}

// Relay begins to send a version of which some pieces are here, or returns nil if none are.
func (t *Transfers) Relay(ref Ref) *Stream {
	for _, p := range slices.Backward(t.partials.list) {
		if p.Ref == ref && p.encoding == whole && t.sendable(ref) {
			return &Stream{blob: blob{shape: p.shape}, relayed: &relayed{from: p}}
		}
	}
	return nil
}

// Ready reports whether a stream from Relay has a piece to send now.
func (t *Transfers) Ready(now time.Duration, s *Stream) bool {
	if !t.sendable(s.Ref) {
		return false
	}
	if s.data == nil && t.Has(s.Ref) {
		if opened := t.Open(now, s.Ref, 0, false); opened != nil {
			s.blob, s.next = opened.blob, opened.next
		}
	}
	_, unsent := s.relayed.from.decoder.Nth(s.relayed.passed)
	return s.data != nil || unsent != nil || len(s.relayed.lost) > 0
}

// take returns the index of the next piece to pass on.
func (r *relayed) take() int {
	var p heardPiece
	if len(r.lost) > 0 {
		p, r.lost = r.lost[0], r.lost[1:]
	} else {
		p.index, p.data = r.from.decoder.Nth(r.passed)
		r.passed++
	}
	r.sent = append(r.sent, p)
	return p.index
}

// Received takes the addressee's word of the pieces that it has, and of the latest that it heard. A relay sends again those
// that were lost: it can make no new ones yet, and each hop would otherwise thin the stream for all that follow.
func (s *Stream) Received(has *PieceSet, latest int) {
	r := s.relayed
	if r == nil {
		return
	}
	settled := 1 + slices.IndexFunc(r.sent, func(p heardPiece) bool { return p.index == latest })
	for _, p := range r.sent[:settled] {
		if !has.Has(p.index) {
			r.lost = append(r.lost, p)
		}
	}
	r.sent = r.sent[settled:]
}
