package delta

import (
	"fmt"
	"sync"

	"github.com/klauspost/compress/zstd"

	"example.com/cairn/internal/model/wire"
)

const (
	// windowBytes reaches from anywhere in a body back to the same place in its old version.
	windowBytes = 512 << 10
	// minPackBytes is the size below which zstd's own header eats any gain.
	minPackBytes = 48
	// minDictionaryBytes is the least that zstd accepts.
	minDictionaryBytes = 8
	dictionaryID       = 1
)

// An encoder takes megabytes. Made anew for each edit, they had the garbage collector run all the time (bug 1621).
// One that gains or loses a dictionary makes its tables again, so the two kinds are kept apart.
var plainEncoders, dictionaryEncoders = sync.Pool{New: newEncoder}, sync.Pool{New: newEncoder}

func newEncoder() any {
	// The fastest level misses most matches in a dictionary, and higher ones gain nothing.
	encoder, _ := zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedDefault), zstd.WithEncoderConcurrency(1), zstd.WithLowerEncoderMem(true),
		zstd.WithWindowSize(windowBytes), zstd.WithEncoderCRC(false)) // the options are valid
	return encoder
}

// pack returns b's length and a zstd frame, or nil if they are no smaller than b.
func pack(b, dictionary []byte) []byte {
	if len(b) < minPackBytes {
		return nil
	}
	encoders, hasDictionary := &plainEncoders, len(dictionary) >= minDictionaryBytes
	if hasDictionary {
		encoders = &dictionaryEncoders
	}
	encoder := encoders.Get().(*zstd.Encoder)
	defer encoders.Put(encoder)
	if hasDictionary && encoder.ResetWithOptions(nil, zstd.WithEncoderDictRaw(dictionaryID, dictionary)) != nil {
		return nil
	}
	var length wire.Writer
	length.Uint(uint64(len(b)))
	if packed := encoder.EncodeAll(b, length); len(packed) < len(b) {
		return packed
	}
	return nil
}

func unpack(packed, dictionary []byte, limit int) ([]byte, error) {
	r := wire.NewReader(packed)
	size := int(r.Uint(uint64(max(limit, 0))))
	if !r.OK() {
		return nil, ErrMalformed
	}
	options := []zstd.DOption{zstd.WithDecoderConcurrency(1), zstd.WithDecodeAllCapLimit(true), zstd.WithDecoderMaxWindow(windowBytes)}
	if len(dictionary) >= minDictionaryBytes {
		options = append(options, zstd.WithDecoderDictRaw(dictionaryID, dictionary))
	}
	decoder, err := zstd.NewReader(nil, options...)
	if err != nil {
		return nil, err
	}
	defer decoder.Close()
	b, err := decoder.DecodeAll(r.Rest(), make([]byte, 0, size))
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrMalformed, err)
	}
	if len(b) != size {
		return nil, ErrMalformed
	}
	return b, nil
}
