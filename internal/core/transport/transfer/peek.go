package transfer

import "example.com/cairn/internal/model/wire"

// ShortKeyOf returns the first 32 bits of the key of the item that a message carries a piece of. Riders are left out.
func ShortKeyOf(kind wire.Kind, payload []byte) (key uint32, ok bool) {
	const beforeTerms = 4 + 2 + 6
	r := wire.NewReader(payload)
	switch kind {
	case wire.Piece:
		return shortKey(readPieceHeader(&r).Key), r.OK()
	case wire.Sum:
		r.Raw(beforeTerms)
		return uint32(r.Fixed(4)), r.OK()
	}
	return 0, false
}
