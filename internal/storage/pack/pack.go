package pack

import (
	"bytes"
	"errors"
	"fmt"
	"sync"

	"github.com/klauspost/compress"
	"github.com/klauspost/compress/zstd"
)

const (
	windowBytes = 256 << 10
	// minBytes is the size below which zstd's own header eats any gain.
	minBytes = 48
)

// ErrMalformed means that bytes are not the stored form of any body of the size given.
var ErrMalformed = errors.New("malformed packed body")

var encoders = sync.Pool{New: func() any {
	// The next level gains 1 to 6%, for twice the time and memory.
	e, _ := zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedDefault), zstd.WithEncoderConcurrency(1), zstd.WithLowerEncoderMem(true),
		zstd.WithWindowSize(windowBytes), zstd.WithEncoderCRC(false), zstd.WithSingleSegment(true)) // the options are valid
	return e
}}

var decoders = sync.Pool{New: func() any {
	d, _ := zstd.NewReader(nil, zstd.WithDecoderConcurrency(1), zstd.WithDecodeAllCapLimit(true)) // likewise
	return d
}}

// Pack returns a body's stored form, which is the body itself unless it is shorter. The same body gives the same bytes,
// so the pieces that different holders send add up. It gives up within microseconds on photos, archives and the like.
func Pack(body []byte) []byte {
	stored := Zstd(body)
	if len(body) < minBytes || !isText(body) {
		return stored
	}
	// The text form takes three times as long to unpack, so it must save a sixteenth.
	// It is unpacked here once, since a mistake in it would lose a version.
	if text := packText(body); len(text) < len(stored)-len(stored)/16 {
		if back, err := Unpack(text, len(body)); err == nil && bytes.Equal(back, body) {
			return text
		}
	}
	return stored
}

// IsText reports whether a stored form is the text form, which releases before wire.TextRelease cannot unpack.
func IsText(stored []byte, size int) bool {
	_, _, _, ok := cutText(stored, size)
	return ok && len(stored) < size
}

// Zstd is Pack without the text form.
func Zstd(body []byte) []byte {
	if len(body) < minBytes || looksRandom(body) {
		return body
	}
	e := encoders.Get().(*zstd.Encoder)
	defer encoders.Put(e)
	if packed := e.EncodeAll(body, nil); len(packed) < len(body) {
		return bytes.Clone(packed) // without the room for a whole body that the encoder took
	}
	return body
}

// Fits reports whether stored may be the stored form of a body of this size. It looks only at the start.
func Fits(stored []byte, size int) bool {
	if len(stored) >= size {
		return len(stored) == size
	}
	var h zstd.Header
	return IsText(stored, size) || h.Decode(stored) == nil && h.HasFCS && h.FrameContentSize == uint64(size)
}

// Unpack undoes Pack. Whatever stored holds, it makes no more than size bytes.
func Unpack(stored []byte, size int) ([]byte, error) {
	if !Fits(stored, size) {
		return nil, ErrMalformed
	}
	if len(stored) == size {
		return stored, nil
	}
	if IsText(stored, size) {
		return unpackText(stored, size)
	}
	d := decoders.Get().(*zstd.Decoder)
	defer decoders.Put(d)
	body, err := d.DecodeAll(stored, make([]byte, 0, size))
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrMalformed, err)
	}
	if len(body) != size {
		return nil, ErrMalformed
	}
	return body, nil
}

// likePairs counts the ordered pairs of places in b that have the same byte.
func likePairs(b []byte) (pairs int) {
	var counts [256]uint16
	for _, c := range b {
		counts[c]++
	}
	for _, n := range counts {
		pairs += int(n) * int(n)
	}
	return pairs
}

// looksRandom samples b in a few places. A random sample scores about 7.8 bits a byte.
func looksRandom(b []byte) bool {
	const samples, sampleBytes, randomBits = 4, 1024, 7.6
	// The entropy is at least that of the chance that two bytes are alike, which takes no logarithms. So few pairs make it over randomBits.
	const fewPairs = 5390
	if len(b) < sampleBytes {
		return false
	}
	for n := range samples {
		at := (len(b) - sampleBytes) * n / (samples - 1)
		if sample := b[at : at+sampleBytes]; likePairs(sample) > fewPairs && float64(compress.ShannonEntropyBits(sample)) < randomBits*sampleBytes {
			return false
		}
	}
	return true
}
