package pack

import (
	"sync"

	"github.com/klauspost/compress/zstd"
)

const (
	// EditWindowBytes reaches from anywhere in a body back to the same place in its old version.
	EditWindowBytes = 512 << 10
	// DictionaryID names that old version in a frame.
	DictionaryID = 1
)

// Made anew for each edit, encoders had the garbage collector run all the time (bug 1621).
// One that gains or loses a dictionary makes its tables again, so the two kinds are kept apart.
var editEncoders, dictionaryEncoders = sync.Pool{New: newEditEncoder}, sync.Pool{New: newEditEncoder}

func newEditEncoder() any {
	// The fastest level misses most matches in a dictionary, and higher ones gain nothing.
	e, _ := zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedDefault), zstd.WithEncoderConcurrency(1), zstd.WithLowerEncoderMem(true),
		zstd.WithWindowSize(EditWindowBytes), zstd.WithEncoderCRC(false)) // the options are valid
	return e
}

// AppendEdit appends a zstd frame of b, which may draw on a dictionary unless that is nil.
func AppendEdit(to, b, dictionary []byte) ([]byte, error) {
	pool := &editEncoders
	if dictionary != nil {
		pool = &dictionaryEncoders
	}
	e := pool.Get().(*zstd.Encoder)
	defer pool.Put(e)
	if dictionary != nil {
		if err := e.ResetWithOptions(nil, zstd.WithEncoderDictRaw(DictionaryID, dictionary)); err != nil {
			return nil, err
		}
	}
	return e.EncodeAll(b, to), nil
}
