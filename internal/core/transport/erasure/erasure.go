// Package erasure cuts a blob into numbered pieces, so that nearly any Count of them give it back. The first
// Count are the blob's own slices. The rest are random sums of those, which every holder computes alike and on
// demand. There are so many that senders need not agree on who sends which.
package erasure

import (
	"iter"
	"slices"

	"github.com/klauspost/reedsolomon"

	"example.com/cairn/internal/model/prefetch"
)

// MaxPieces bounds a blob's own pieces and its parity together.
const MaxPieces = 1 << 16

var field reedsolomon.LowLevel

// Count returns how many pieces it takes to rebuild a blob.
func Count(blobBytes, pieceBytes int) int { return (blobBytes + pieceBytes - 1) / pieceBytes }

// Size returns the length of a piece. Only the last of the blob's own is short,
// unless it is the only one.
func Size(blobBytes, pieceBytes, index int) int {
	if index < Count(blobBytes, pieceBytes) {
		return min(pieceBytes, blobBytes-index*pieceBytes)
	}
	return min(pieceBytes, blobBytes)
}

// Piece appends the piece with this index, which is below MaxPieces, to dst.
func Piece(dst, blob []byte, pieceBytes, index int) []byte {
	count := Count(len(blob), pieceBytes)
	if index < count {
		return append(dst, slice(blob, pieceBytes, index)...)
	}
	start, size := len(dst), Size(len(blob), pieceBytes, index)
	dst = append(dst, make([]byte, padded(size))...)
	for own := range count {
		addShare(dst[start:], blob, pieceBytes, index, own)
	}
	return dst[:start+size]
}

// padded rounds a length up to whole vectors, which keeps the arithmetic off its slow path.
func padded(bytes int) int {
	const vectorBytes = 64
	return Count(bytes, vectorBytes) * vectorBytes
}

// addShare adds one of the blob's own pieces to a parity piece, or takes it out. The padding gets what follows in the blob.
func addShare(sum, blob []byte, pieceBytes, parity, own int) {
	rest := blob[own*pieceBytes:]
	field.GalMulSliceXor(weight(parity, own), rest[:min(len(rest), padded(pieceBytes))], sum)
}

func slice(blob []byte, pieceBytes, index int) []byte {
	return blob[index*pieceBytes : min(len(blob), (index+1)*pieceBytes)]
}

// weight is the share of one of the blob's own pieces in a parity piece.
func weight(parity, own int) byte {
	h := (uint64(parity)<<16 | uint64(own)) * 0x9e3779b97f4a7c15
	return 1 + byte(((h^h>>32)*0xd6e8feb86659fd93>>32)*255>>32)
}

// Decoder collects the pieces of one blob. Its memory grows with what it has
// been given, since most overheard transfers are never finished.
type Decoder struct {
	blobBytes, pieceBytes int
	pieces                []piece
}

type piece struct {
	index int
	data  []byte
}

// NewDecoder starts on a blob. pieceBytes must be positive.
func NewDecoder(blobBytes, pieceBytes int) *Decoder {
	return &Decoder{blobBytes: blobBytes, pieceBytes: pieceBytes}
}

// Add copies a piece. It reports false, and does nothing, if the piece is a
// repeat, has an impossible index or length, or is no longer needed.
func (d *Decoder) Add(index int, data []byte) (fresh bool) {
	if index < 0 || index >= MaxPieces || d.Has(index) || d.Missing() == 0 || len(data) != Size(d.blobBytes, d.pieceBytes, index) {
		return false
	}
	d.pieces = append(d.pieces, piece{index, append([]byte(nil), data...)})
	return true
}

// Missing returns how many more pieces are needed.
func (d *Decoder) Missing() int { return Count(d.blobBytes, d.pieceBytes) - len(d.pieces) }

// Has reports whether the piece with this index was added.
func (d *Decoder) Has(index int) bool {
	return slices.ContainsFunc(d.pieces, func(p piece) bool { return p.index == index })
}

// Pieces yields what has been added. The caller must not change it.
func (d *Decoder) Pieces() iter.Seq2[int, []byte] {
	return func(yield func(int, []byte) bool) {
		for _, p := range d.pieces {
			if !yield(p.index, p.data) {
				return
			}
		}
	}
}

// Nth returns the nth of those pieces, counted from 0, or nil data if there are not so many.
func (d *Decoder) Nth(n int) (index int, data []byte) {
	if n >= len(d.pieces) {
		return 0, nil
	}
	return d.pieces[n].index, d.pieces[n].data
}

// Blob returns the blob in a new slice, or nil while pieces are missing. One time in 255 it finds that a piece
// adds nothing to the others, and then one more is missing. Wrong pieces give a wrong blob, so the caller must check it.
func (d *Decoder) Blob() []byte {
	if d.Missing() > 0 {
		return nil
	}
	for _, p := range d.pieces {
		prefetch.Slice(p.data)
	}
	blob := make([]byte, d.blobBytes)
	var erased []int
	for own := range len(d.pieces) {
		if !d.Has(own) {
			erased = append(erased, own)
		}
	}
	for _, p := range d.pieces {
		if p.index < len(d.pieces) {
			copy(slice(blob, d.pieceBytes, p.index), p.data)
		}
	}
	equations, sources := make([][]byte, 0, len(erased)), make([]int, 0, len(erased))
	for at, p := range d.pieces {
		if p.index >= len(d.pieces) {
			equations, sources = append(equations, d.equation(p, blob, erased)), append(sources, at)
		}
	}
	solved, needless := solve(equations)
	if needless >= 0 {
		d.pieces = slices.Delete(d.pieces, sources[needless], sources[needless]+1)
		return nil
	}
	for n, unknown := range solved {
		copy(slice(blob, d.pieceBytes, erased[unknown]), equations[n][len(erased):])
	}
	return blob
}

// equation returns the weights of the erased pieces in a parity piece, followed
// by what is left of it once the pieces at hand, which are in blob, are taken out.
func (d *Decoder) equation(parity piece, blob []byte, erased []int) []byte {
	row := make([]byte, padded(len(erased)+padded(len(parity.data))))
	for n, own := range erased {
		row[n] = weight(parity.index, own)
	}
	rest := row[len(erased):]
	copy(rest, parity.data)
	for _, p := range d.pieces {
		if p.index < len(d.pieces) {
			addShare(rest, blob, d.pieceBytes, parity.index, p.index)
		}
	}
	return row
}

// solve is Gauss-Jordan elimination. It returns the unknown that each equation now gives, and -1,
// or else an equation that follows from the others.
func solve(equations [][]byte) (unknowns []int, needless int) {
	for n, pivot := range equations {
		unknown := slices.IndexFunc(pivot[:len(equations)], func(weight byte) bool { return weight != 0 })
		if unknown < 0 {
			return nil, n
		}
		field.GalMulSlice(reedsolomon.Inv(pivot[unknown]), pivot, pivot)
		for m, other := range equations {
			if m != n {
				field.GalMulSliceXor(other[unknown], pivot, other)
			}
		}
		unknowns = append(unknowns, unknown)
	}
	return unknowns, -1
}
