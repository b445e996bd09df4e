package pack

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"io"
	"slices"
	"sync"

	"github.com/andybalholm/brotli"
)

// The text form is its first byte, the true size, the lengths of the next two parts, and three parts:
// the coded tokens, those of their bits that no model foretells, and the text around them, packed by brotli.
const (
	textForm = 0xc1 // which begins neither a zstd frame nor any UTF-8
	// mark stands for a token. A body that has one itself is no text.
	mark = 0
)

// Quality 9 gains 1% for eight times the memory, and 10 gains 4% for nine times the time.
var brotliOptions = brotli.WriterOptions{Quality: 6, LGWin: 18}

// brotliWindow is how a stream's first four bits name that window. A larger one would make a reader take up to 16 MB.
const brotliWindow = 0b0011

var brotliWriters = sync.Pool{New: func() any { return brotli.NewWriterOptions(nil, brotliOptions) }}

var brotliReaders = sync.Pool{New: func() any { return brotli.NewReader(nil) }}

var buffers = sync.Pool{New: func() any { return new(bytes.Buffer) }}

func isText(body []byte) bool { return bytes.IndexByte(body, mark) < 0 }

func packText(body []byte) []byte {
	m := &model{coder: newWriter(), rest: &bitStream{}, places: map[token]int{}}
	text := make([]byte, 0, len(body))
	for at := 0; at < len(body); {
		if t, length := tokenAt(body, at); length > 0 {
			m.token(text, t)
			text, at = append(text, mark), at+length
		} else {
			text, at = append(text, body[at]), at+1
		}
	}
	coded, rest := m.finish(), m.rest.finish()
	head := []byte{textForm}
	for _, length := range []int{len(body), len(coded), len(rest)} {
		head = binary.AppendUvarint(head, uint64(length))
	}
	stored := bytes.NewBuffer(slices.Concat(head, coded, rest))
	w := brotliWriters.Get().(*brotli.Writer)
	defer brotliWriters.Put(w)
	w.Reset(stored)
	w.Write(text) // a buffer takes everything
	w.Close()
	return bytes.Clone(stored.Bytes())
}

// cutText returns the parts of a stored text, if it is of the size given.
func cutText(stored []byte, size int) (coded, rest, text []byte, ok bool) {
	r := bytes.NewBuffer(stored)
	if form, _ := r.ReadByte(); form != textForm {
		return nil, nil, nil, false
	}
	var lengths [3]uint64
	for i := range lengths {
		var err error
		if lengths[i], err = binary.ReadUvarint(r); err != nil || lengths[i] > uint64(size) {
			return nil, nil, nil, false
		}
	}
	coded, rest = r.Next(int(lengths[1])), r.Next(int(lengths[2]))
	text = r.Bytes()
	return coded, rest, text, lengths[0] == uint64(size) && len(text) > 0 && text[0]&0xf == brotliWindow
}

func unpackText(stored []byte, size int) ([]byte, error) {
	coded, rest, packed, _ := cutText(stored, size)
	r := brotliReaders.Get().(*brotli.Reader)
	defer brotliReaders.Put(r)
	r.Reset(bytes.NewReader(packed))
	buffer := buffers.Get().(*bytes.Buffer)
	defer buffers.Put(buffer)
	buffer.Reset()
	if _, err := buffer.ReadFrom(io.LimitReader(r, int64(size)+1)); err != nil {
		return nil, fmt.Errorf("%w: %w", ErrMalformed, err)
	}
	text := buffer.Bytes()
	tokens := bytes.Count(text, []byte{mark})
	if len(text)+tokens*(leastDigits-1) > size {
		return nil, ErrMalformed
	}
	m := &model{coder: newReader(coded), rest: &bitStream{reading: true, bytes: rest}, history: make([]token, 0, tokens)}
	body := make([]byte, 0, size+uuidBytes)
	for at := 0; ; at++ {
		plain := bytes.IndexByte(text[at:], mark)
		if plain < 0 {
			plain = len(text) - at
		}
		if len(body)+plain > size {
			return nil, ErrMalformed
		}
		if body, at = append(body, text[at:at+plain]...), at+plain; at == len(text) {
			break
		}
		body = m.token(text[:at], token{}).append(body)
	}
	if len(body) != size {
		return nil, ErrMalformed
	}
	return body, nil
}
