package delta

import (
	"fmt"

	"github.com/klauspost/compress"
	"github.com/klauspost/compress/zstd"

	"example.com/cairn/internal/wire"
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

// Compressor keeps its encoder, since making one takes longer than packing a note. The zero value is ready.
type Compressor struct{ encoder *zstd.Encoder }

// Compress returns b compressed, or nil if that gains nothing. It gives up
// within microseconds on photos, archives and the like.
func (c *Compressor) Compress(b []byte) []byte {
	if looksRandom(b) {
		return nil
	}
	return c.pack(b, nil)
}

// Expand undoes Compress. It refuses a result of more than limit bytes before making it.
func Expand(b []byte, limit int) ([]byte, error) { return unpack(b, nil, limit) }

// looksRandom samples b in a few places. A random sample scores about 7.8 bits a byte.
func looksRandom(b []byte) bool {
	const samples, sampleBytes, randomBits = 4, 1024, 7.6
	if len(b) < sampleBytes {
		return false
	}
	for n := range samples {
		at := (len(b) - sampleBytes) * n / (samples - 1)
		if float64(compress.ShannonEntropyBits(b[at:at+sampleBytes])) < randomBits*sampleBytes {
			return false
		}
	}
	return true
}

func newEncoder(dictionary []byte) *zstd.Encoder {
	var more []zstd.EOption
	if len(dictionary) >= minDictionaryBytes {
		more = append(more, zstd.WithEncoderDictRaw(dictionaryID, dictionary))
	}
	// The fastest level misses most matches in a dictionary, and higher ones gain nothing.
	encoder, _ := zstd.NewWriter(nil, append(more,
		zstd.WithEncoderLevel(zstd.SpeedDefault), zstd.WithEncoderConcurrency(1), zstd.WithLowerEncoderMem(true),
		zstd.WithWindowSize(windowBytes), zstd.WithEncoderCRC(false),
	)...) // nil if it refuses the dictionary
	return encoder
}

// pack returns b's length and a zstd frame, or nil if they are no smaller than b. A Compressor serves one dictionary.
func (c *Compressor) pack(b, dictionary []byte) []byte {
	if len(b) < minPackBytes {
		return nil
	}
	if c.encoder == nil {
		if c.encoder = newEncoder(dictionary); c.encoder == nil {
			return nil
		}
	}
	var length wire.Writer
	length.Uint(uint64(len(b)))
	if packed := c.encoder.EncodeAll(b, length); len(packed) < len(b) {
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
