package transfer

import (
	"iter"

	"example.com/cairn/internal/core/transport/erasure"
	"example.com/cairn/internal/model/wire"
)

// The members of a group each hear different pieces of a distant transfer. They can put them together without its sender.

// PieceSet is a rough set of the pieces of one encoding. A sender numbers its pieces in a row, so few share a bit.
type PieceSet struct {
	tag   uint32
	shift byte // moves the rows against each other: two that overlap at one shift seldom do at another
	bits  [32]byte
}

func (s *PieceSet) bit(index int) byte { return byte(index) + s.shift*byte(index>>8) }

// Has reports whether a piece may be in the set.
func (s *PieceSet) Has(index int) bool { return s.bits[s.bit(index)/8]>>(s.bit(index)%8)&1 != 0 }

// Add puts a piece in the set.
func (s *PieceSet) Add(index int) { s.bits[s.bit(index)/8] |= 1 << (s.bit(index) % 8) }

// Write appends the set.
func (s *PieceSet) Write(w *wire.Writer) {
	w.Fixed(uint64(s.tag), 3)
	w.Byte(s.shift)
	w.Raw(s.bits[:])
}

// ReadPieceSet takes what Write appended.
func ReadPieceSet(r *wire.Reader) (s PieceSet) {
	s.tag, s.shift = uint32(r.Fixed(3)), r.Byte()
	copy(s.bits[:], r.Raw(len(s.bits)))
	return s
}

// Unfinished yields the whole versions of which some pieces are here.
func (t *Transfers) Unfinished() iter.Seq2[Ref, Progress] {
	return func(yield func(Ref, Progress) bool) {
		for _, p := range t.partials.list {
			if p.encoding != deltaChain && !yield(p.Ref, p.progress()) {
				return
			}
		}
	}
}

// Gathered returns the pieces that are here of a version.
func (t *Transfers) Gathered(ref Ref, shift byte) (s PieceSet) {
	for p := range t.partials.of(ref.Key) {
		if p.Ref == ref && p.encoding != deltaChain {
			s.tag, s.shift = p.tag, shift
			for index := range p.decoder.Pieces() {
				s.Add(index)
			}
			break
		}
	}
	return s
}

// Beyond returns a stream of at most so many of the pieces that are here and not in a set, or nil if there are none.
func (t *Transfers) Beyond(ref Ref, set *PieceSet, most int) *Stream {
	for p := range t.partials.of(ref.Key) {
		if p.Ref != ref || p.tag != set.tag {
			continue
		}
		s := &Stream{blob: blob{shape: p.shape}}
		for index, data := range p.decoder.Pieces() {
			if !set.Has(index) && len(s.heard) < most {
				s.heard = append(s.heard, heardPiece{index, data})
			}
		}
		if s.Left = len(s.heard); s.Left > 0 {
			return s
		}
	}
	return nil
}

type heardPiece struct {
	index int
	data  []byte
}

// appendPiece appends the piece that advance has just named.
func (s *Stream) appendPiece(to []byte, index int) []byte {
	if s.data == nil && s.relayed != nil {
		return append(to, s.relayed.sent[len(s.relayed.sent)-1].data...)
	} else if s.data == nil {
		return append(to, s.heard[s.Left].data...)
	}
	return erasure.Piece(to, s.data, sliceBytes(len(s.data)), index)
}
