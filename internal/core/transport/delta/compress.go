package delta

import (
	"fmt"

	"github.com/klauspost/compress/zstd"

	"example.com/cairn/internal/model/wire"
	"example.com/cairn/internal/storage/pack"
)

const (
	// minPackBytes is the size below which zstd's own header eats any gain.
	minPackBytes = 48
	// minDictionaryBytes is the least that zstd accepts.
	minDictionaryBytes = 8
)

// compress returns b's length and a zstd frame, or nil if they are no smaller than b.
func compress(b, dictionary []byte) []byte {
	if len(b) < minPackBytes {
		return nil
	} else if len(dictionary) < minDictionaryBytes {
		dictionary = nil
	}
	var length wire.Writer
	length.Uint(uint64(len(b)))
	if packed, err := pack.AppendEdit(length, b, dictionary); err == nil && len(packed) < len(b) {
		return packed
	}
	return nil
}

func decompress(packed, dictionary []byte, limit int) ([]byte, error) {
	r := wire.NewReader(packed)
	size := int(r.Uint(uint64(max(limit, 0))))
	if !r.OK() {
		return nil, ErrMalformed
	}
	options := []zstd.DOption{zstd.WithDecoderConcurrency(1), zstd.WithDecodeAllCapLimit(true), zstd.WithDecoderMaxWindow(pack.EditWindowBytes)}
	if len(dictionary) >= minDictionaryBytes {
		options = append(options, zstd.WithDecoderDictRaw(pack.DictionaryID, dictionary))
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
