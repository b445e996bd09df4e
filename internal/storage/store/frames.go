package store

import (
	"bytes"
	"encoding/binary"
	"hash/crc32"
	"iter"

	"example.com/cairn/internal/model/wire"
)

// The log is a run of frames: marker, CRC-32C of what follows, length, records.
const (
	frameMarker      = "\xffCL\xfe"
	frameHeaderBytes = len(frameMarker) + 8
	// frameBytes is where a frame is closed, and so about what one damaged byte costs.
	frameBytes    = 1024
	maxFrameBytes = frameBytes + MaxNoteKeyBytes + MaxNoteValueBytes + 64
)

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// frameWriter packs records into frames.
type frameWriter struct {
	out   wire.Writer
	start int // of the open frame; len(out) if none is
}

// record starts a record, whose fields the caller then writes.
func (f *frameWriter) record(kind byte) *wire.Writer {
	if len(f.out)-f.start >= frameBytes {
		f.finish()
	}
	if f.start == len(f.out) {
		f.out = append(f.out, frameMarker...)
		f.out.Fixed(0, 8)
	}
	f.out.Byte(kind)
	return &f.out
}

// finish closes the open frame and returns all frames.
func (f *frameWriter) finish() []byte {
	if frame := f.out[f.start:]; len(frame) > 0 {
		binary.BigEndian.PutUint32(frame[8:], uint32(len(frame)-frameHeaderBytes))
		binary.BigEndian.PutUint32(frame[4:], crc32.Checksum(frame[8:], castagnoli))
	}
	f.start = len(f.out)
	return f.out
}

// frames yields the offset and the records of each sound frame, skipping whatever
// lies between them.
func frames(log []byte) iter.Seq2[int, []byte] {
	return func(yield func(int, []byte) bool) {
		for at := 0; ; {
			skip := bytes.Index(log[at:], []byte(frameMarker))
			if skip < 0 {
				return
			}
			at += skip
			records, ok := openFrame(log[at:])
			if !ok {
				at++
				continue
			}
			if !yield(at, records) {
				return
			}
			at += frameHeaderBytes + len(records)
		}
	}
}

func openFrame(b []byte) (records []byte, ok bool) {
	if len(b) < frameHeaderBytes {
		return nil, false
	}
	length := binary.BigEndian.Uint32(b[8:])
	if length > maxFrameBytes || int(length) > len(b)-frameHeaderBytes {
		return nil, false
	}
	b = b[:frameHeaderBytes+int(length)]
	return b[frameHeaderBytes:], crc32.Checksum(b[8:], castagnoli) == binary.BigEndian.Uint32(b[4:])
}
