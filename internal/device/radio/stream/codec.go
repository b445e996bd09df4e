// Package stream joins a node process to the lab's air over a unix socket.
//
// The node connects and says its name. The lab answers with a first batch, which
// sets the node's clock, and from then on either end sends a batch when it has
// something to say. Waking a process costs far more than copying bytes, so
// all that happens to a device in one tick travels together.
package stream

import (
	"bufio"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math"
	"slices"
	"time"

	"example.com/cairn/internal/core"
	"example.com/cairn/internal/device/radio"
	"example.com/cairn/internal/model/item"
	"example.com/cairn/internal/model/wire"
)

const (
	lengthBytes     = 4
	maxBatchBytes   = 16 << 20 // room for the holdings of a large archive after its start
	maxPurposeBytes = 64
	readAheadBytes  = 16 << 10
)

var errMalformed = errors.New("malformed batch on the lab stream")

// appendBatch appends what fill writes, after its length.
func appendBatch(b []byte, fill func(*wire.Writer)) []byte {
	w := wire.Writer(append(b, make([]byte, lengthBytes)...))
	fill(&w)
	binary.BigEndian.PutUint32(w[len(b):], uint32(len(w)-len(b)-lengthBytes))
	return w
}

// batchReader splits a stream into batches.
type batchReader struct {
	from  *bufio.Reader
	batch []byte
}

func newBatchReader(r io.Reader) batchReader {
	return batchReader{from: bufio.NewReaderSize(r, readAheadBytes)}
}

// next returns a batch that is valid until the next call.
func (b *batchReader) next() (wire.Reader, error) {
	head, err := b.from.Peek(lengthBytes)
	if err != nil {
		return wire.Reader{}, err
	}
	length := int(binary.BigEndian.Uint32(head))
	if length > maxBatchBytes {
		return wire.Reader{}, fmt.Errorf("%w: %d bytes", errMalformed, length)
	}
	b.batch = slices.Grow(b.batch[:0], lengthBytes+length)[:lengthBytes+length]
	_, err = io.ReadFull(b.from, b.batch)
	return wire.NewReader(b.batch[lengthBytes:]), err
}

func writeInput(w *wire.Writer, in *radio.Input) {
	w.Int(int64(in.At))
	w.Int(int64(in.Skew))
	w.Uint(uint64(in.Left))
	w.Byte(packFlags(in.HasFix, in.Fix.Known))
	w.Int(int64(in.Fix.Lat))
	w.Int(int64(in.Fix.Lon))
	for _, frame := range in.Frames {
		w.Bytes(frame)
	}
}

func readInput(r *wire.Reader, in *radio.Input) error {
	in.At = time.Duration(r.Int())
	in.Skew = time.Duration(r.Int())
	in.Left = int(r.Uint(math.MaxInt32))
	in.HasFix, in.Fix.Known = unpackFlags(r.Byte())
	in.Fix.Lat = int32(r.Int())
	in.Fix.Lon = int32(r.Int())
	in.Frames = in.Frames[:0]
	for r.More() {
		in.Frames = append(in.Frames, r.Bytes(radio.MaxFrameBytes))
	}
	return verdict(r)
}

func writeOutput(w *wire.Writer, out *radio.Output) {
	w.Int(int64(out.At))
	w.Uint(uint64(out.Regroups))
	w.Uint(uint64(len(out.Holdings)))
	for _, h := range out.Holdings {
		w.Fixed(uint64(h.Key), 8)
		w.Uint(uint64(h.Version))
		w.Byte(byte(h.State))
		w.Byte(packFlags(h.Pinned, h.Fetched))
	}
	for _, frame := range out.Frames {
		w.String(frame.Purpose)
		w.Bytes(frame.Bytes)
	}
}

func readOutput(r *wire.Reader) (*radio.Output, error) {
	out := &radio.Output{At: time.Duration(r.Int()), Regroups: int(r.Uint(math.MaxInt32))}
	for n := r.Uint(maxBatchBytes); n > 0 && r.OK(); n-- {
		h := core.Holding{
			Key:     item.Key(r.Fixed(8)),
			Version: item.Version(r.Uint(uint64(item.MaxVersion))),
			State:   core.HoldingState(r.Byte()),
		}
		h.Pinned, h.Fetched = unpackFlags(r.Byte())
		out.Holdings = append(out.Holdings, h)
	}
	for r.More() {
		purpose := r.String(maxPurposeBytes)
		out.Frames = append(out.Frames, core.Frame{Purpose: purpose, Bytes: slices.Clone(r.Bytes(radio.MaxFrameBytes))})
	}
	return out, verdict(r)
}

func verdict(r *wire.Reader) error {
	if !r.OK() {
		return errMalformed
	}
	return nil
}

func packFlags(first, second bool) (flags byte) {
	if first {
		flags |= 1
	}
	if second {
		flags |= 2
	}
	return flags
}

func unpackFlags(flags byte) (first, second bool) { return flags&1 != 0, flags&2 != 0 }
