package transfer

import (
	"hash/crc32"

	"example.com/cairn/internal/core/transport/air"
	"example.com/cairn/internal/core/transport/erasure"
	"example.com/cairn/internal/model/item"
	"example.com/cairn/internal/model/wire"
)

// The encodings of a version.
const (
	whole = iota
	deltaChain

	encodingMask = 3
	lastFlag     = 4 // the sender has finished with this version
	relayedFlag  = 8 // it passes on what another is sending it
)

const (
	// pieceHeaderBytes is that of a sum with every rider, which is the longest.
	pieceHeaderBytes = 4 + 2 + 6 + 6*(1+MaxRiders)
	// PieceBytes is how much of a version one frame carries.
	PieceBytes = wire.MaxMessageBytes - pieceHeaderBytes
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

func (s shape) count() int { return Pieces(s.bytes) }

// Pieces returns how many pieces so many bytes take.
func Pieces(bytes int) int { return erasure.Count(bytes, PieceBytes) }

// sliceBytes cuts so many bytes evenly, since every coded piece is as long as the longest slice.
func sliceBytes(bytes int) int { return erasure.Count(bytes, Pieces(bytes)) }

// blob is an encoded version, ready to be sent.
type blob struct {
	shape
	data []byte
}

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

func newBlob(ref Ref, encoding byte, data []byte) blob {
	return blob{shape{ref, crc32.Checksum(data, castagnoli) >> 8, len(data), encoding}, data}
}

// address names a device among the few that hear one piece.
type address uint16

func addressOf(id item.DeviceID) address { return address(id) }

// pieceHeader precedes each piece.
type pieceHeader struct {
	shape
	air.Label
	from    item.DeviceID // not sent: the frame says it
	to      address       // who gains most
	index   int
	relayed bool
}

func (h pieceHeader) airing() Airing {
	return Airing{Ref: h.Ref, Label: h.Label, From: h.from, Delta: h.encoding == deltaChain, Relayed: h.relayed, Index: h.index, to: h.to}
}

func (h pieceHeader) write(w *wire.Writer) {
	w.Fixed(uint64(h.Key), 8)
	w.Version(uint64(h.Version))
	w.Fixed(uint64(h.tag), 3)
	w.Fixed(uint64(h.bytes), 3)
	flags := h.encoding
	if h.Ending {
		flags |= lastFlag
	}
	if h.relayed {
		flags |= relayedFlag
	}
	w.Raw([]byte{flags, byte(h.Grade), byte(h.Next)})
	w.Fixed(uint64(h.index), 2)
	w.Fixed(uint64(h.to), 2)
}

func readPieceHeader(r *wire.Reader) (h pieceHeader) {
	h.Key, h.Version = item.Key(r.Fixed(8)), item.Version(r.Version())
	h.tag, h.bytes = uint32(r.Fixed(3)), int(r.Fixed(3))
	flags := r.Byte()
	h.encoding, h.Ending, h.relayed = flags&encodingMask, flags&lastFlag != 0, flags&relayedFlag != 0
	h.Grade, h.Next = air.Grade(r.Byte()), air.Grade(r.Byte())
	h.index, h.to = int(r.Fixed(2)), address(r.Fixed(2))
	if h.bytes == 0 || h.bytes > maxBlobBytes || h.encoding > deltaChain {
		r.Fail()
	}
	return h
}
