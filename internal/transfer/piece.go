package transfer

import (
	"hash/crc32"
	"math/bits"

	"example.com/cairn/internal/erasure"
	"example.com/cairn/internal/item"
	"example.com/cairn/internal/wire"
)

// The encodings of a version.
const (
	whole = iota
	compressed
	deltaChain

	encodingMask = 3
	lastFlag     = 4 // the sender has finished with this version
)

const (
	pieceHeaderBytes = 8 + 7 + 3 + 3 + 4 + 4
	// PieceBytes is how much of a version one frame carries.
	PieceBytes = wire.MaxMessageBytes - pieceHeaderBytes
	maxPieces  = erasure.MaxPieces
	// maxBlobBytes allows for the largest commit.
	maxBlobBytes = item.MaxBodyBytes + 2048
)

// shape identifies the bytes that are cut into pieces. Pieces of different shapes are never mixed.
type shape struct {
	Ref
	tag      uint32 // 24 bits of checksum
	bytes    int
	encoding byte
}

func (s shape) count() int { return erasure.Count(s.bytes, PieceBytes) }

// blob is an encoded version, ready to be sent.
type blob struct {
	shape
	data []byte
}

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

func newBlob(ref Ref, encoding byte, data []byte) blob {
	return blob{shape{ref, crc32.Checksum(data, castagnoli) >> 8, len(data), encoding}, data}
}

func (t *Transfers) wholeBlob(s *item.Sealed) blob {
	ref := Ref{s.Key(), s.Version}
	if smaller := t.compressor.Compress(s.Bytes); smaller != nil {
		return newBlob(ref, compressed, smaller)
	}
	return newBlob(ref, whole, s.Bytes)
}

// pieceHeader precedes each piece.
type pieceHeader struct {
	shape
	from           item.DeviceID // not sent: the frame says it
	to             item.DeviceID // one of those who asked
	index          int
	last           bool
	grade, carries Grade
}

func (h pieceHeader) write(w *wire.Writer) {
	w.Fixed(uint64(h.Key), 8)
	w.Version(uint64(h.Version))
	w.Fixed(uint64(h.tag), 3)
	w.Fixed(uint64(h.bytes), 3)
	flags := h.encoding
	if h.last {
		flags |= lastFlag
	}
	w.Raw([]byte{flags, byte(h.index), byte(h.grade), byte(h.carries)})
	w.Fixed(uint64(h.to), 4)
}

func readPieceHeader(r *wire.Reader) (h pieceHeader) {
	h.Key, h.Version = item.Key(r.Fixed(8)), item.Version(r.Version())
	h.tag, h.bytes = uint32(r.Fixed(3)), int(r.Fixed(3))
	flags := r.Byte()
	h.encoding, h.last = flags&encodingMask, flags&lastFlag != 0
	h.index, h.grade, h.carries = int(r.Byte()), Grade(r.Byte()), Grade(r.Byte())
	h.to = item.DeviceID(r.Fixed(4))
	if h.bytes == 0 || h.bytes > maxBlobBytes || h.encoding > deltaChain {
		r.Fail()
	}
	return h
}

// Pieces says which pieces of which encoding a device already has.
type Pieces struct {
	tag  uint32
	have [maxPieces / 8]byte
}

func (p *Pieces) has(index int) bool { return p.have[index/8]>>(index%8)&1 != 0 }

func (p *Pieces) add(index int) { p.have[index/8] |= 1 << (index % 8) }

func (p *Pieces) count() (pieces int) {
	for _, b := range p.have {
		pieces += bits.OnesCount8(b)
	}
	return pieces
}

// end returns the index after the highest piece, or 0 if there is none.
func (p *Pieces) end() int {
	for at := len(p.have) - 1; at >= 0; at-- {
		if p.have[at] != 0 {
			return 8*at + bits.Len8(p.have[at])
		}
	}
	return 0
}

// Write appends p.
func (p *Pieces) Write(w *wire.Writer) {
	used := (p.end() + 7) / 8
	if w.Bytes(p.have[:used]); used > 0 {
		w.Fixed(uint64(p.tag), 3)
	}
}

// ReadPieces takes what Write appended.
func ReadPieces(r *wire.Reader) (p Pieces) {
	if copy(p.have[:], r.Bytes(len(p.have))) > 0 {
		p.tag = uint32(r.Fixed(3))
	}
	return p
}
