// Package cut cuts a large body into chunks by its content, so that an edit changes only the chunks that it touches.
package cut

import (
	"errors"
	"fmt"
	"io"

	"github.com/restic/chunker"

	"example.com/cairn/internal/model/item"
)

// A repeat is known by its list, so these must never change. They make chunks of about 96 KB.
const (
	polynomial  chunker.Pol = 0x3DA3358B4DC173
	averageBits int         = 16
)

// Body hands keep one chunk after another. Their bytes are valid only during the call.
func Body(r io.Reader, keep func(item.Chunk, []byte) error) (list item.List, _ error) {
	buffer := make([]byte, item.MaxBodyBytes)
	cutter := chunker.New(strict{r}, polynomial, chunker.WithAverageBits(averageBits),
		chunker.WithBoundaries(item.MinChunkBytes, item.MaxBodyBytes), chunker.WithBuffer(make([]byte, item.MinChunkBytes)))
	for {
		part, err := cutter.Next(buffer)
		if err == io.EOF {
			return list, nil
		} else if err != nil {
			return item.List{}, err
		}
		chunk := item.ChunkOf(part.Data)
		if err := keep(chunk, part.Data); err != nil {
			return item.List{}, err
		}
		list.Chunks = append(list.Chunks, chunk)
	}
}

// strict wraps io.ErrUnexpectedEOF, which the cutter would take for the body's end.
type strict struct{ io.Reader }

func (s strict) Read(p []byte) (int, error) {
	n, err := s.Reader.Read(p)
	if errors.Is(err, io.ErrUnexpectedEOF) {
		err = fmt.Errorf("cut short: %w", err)
	}
	return n, err
}
