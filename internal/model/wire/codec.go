// Package wire holds the byte formats that devices share: the encrypted frame,
// the messages inside it, and the field codec that each mechanism writes its
// own messages with.
package wire

import "encoding/binary"

// Writer appends fields to a byte slice.
type Writer []byte

// Byte appends one byte.
func (w *Writer) Byte(v byte) { *w = append(*w, v) }

// Fixed appends the low width bytes of v.
func (w *Writer) Fixed(v uint64, width int) {
	for shift := 8 * (width - 1); shift >= 0; shift -= 8 {
		*w = append(*w, byte(v>>shift))
	}
}

// Uint appends v in as few bytes as it needs.
func (w *Writer) Uint(v uint64) { *w = binary.AppendUvarint(*w, v) }

// Int appends v in as few bytes as it needs.
func (w *Writer) Int(v int64) { *w = binary.AppendVarint(*w, v) }

// Raw appends b without its length.
func (w *Writer) Raw(b []byte) { *w = append(*w, b...) }

// Bytes appends b after its length.
func (w *Writer) Bytes(b []byte) {
	w.Uint(uint64(len(b)))
	w.Raw(b)
}

// String appends s after its length.
func (w *Writer) String(s string) {
	w.Uint(uint64(len(s)))
	*w = append(*w, s...)
}

// Reader takes fields in the order that a Writer appended them. After the first
// bad field every later one is zero and OK is false, so one check at the end does.
type Reader struct {
	rest        []byte
	bad, tooNew bool
}

// NewReader reads from b. Slices that it returns point into b.
func NewReader(b []byte) Reader { return Reader{rest: b} }

// OK reports whether every field so far was whole and within its limit.
func (r *Reader) OK() bool { return !r.bad }

// More reports whether bytes are left.
func (r *Reader) More() bool { return len(r.rest) > 0 }

// Len returns how many bytes are left.
func (r *Reader) Len() int { return len(r.rest) }

// Fail marks the input as bad.
func (r *Reader) Fail() { r.rest, r.bad = nil, true }

// Raw takes the next n bytes.
func (r *Reader) Raw(n int) []byte {
	if n < 0 || n > len(r.rest) {
		r.Fail()
		return nil
	}
	b := r.rest[:n:n]
	r.rest = r.rest[n:]
	return b
}

// Rest takes all that is left.
func (r *Reader) Rest() []byte { return r.Raw(len(r.rest)) }

// Byte takes one byte.
func (r *Reader) Byte() byte { return byte(r.Fixed(1)) }

// Fixed takes a number of width bytes.
func (r *Reader) Fixed(width int) (v uint64) {
	for _, b := range r.Raw(width) {
		v = v<<8 | uint64(b)
	}
	return v
}

// Uint takes a number that may be at most limit.
func (r *Reader) Uint(limit uint64) uint64 {
	v, n := binary.Uvarint(r.rest)
	if n <= 0 || v > limit {
		r.Fail()
		return 0
	}
	r.rest = r.rest[n:]
	return v
}

// Int takes a signed number.
func (r *Reader) Int() int64 {
	v, n := binary.Varint(r.rest)
	if n <= 0 {
		r.Fail()
		return 0
	}
	r.rest = r.rest[n:]
	return v
}

// Bytes takes at most limit bytes that follow their length.
func (r *Reader) Bytes(limit int) []byte { return r.Raw(int(r.Uint(uint64(limit)))) }

// String is Bytes as text.
func (r *Reader) String(limit int) string { return string(r.Bytes(limit)) }
