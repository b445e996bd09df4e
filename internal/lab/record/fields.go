package record

import (
	"bytes"
	"encoding/binary"
	"encoding/hex"
	"fmt"
	"math"
	"strconv"
)

// line builds CSV text. Each method appends one field and a comma. No field
// needs quoting, and encoding/csv would allocate for each of millions of rows.
type line []byte

func (l line) text(s string) line { return append(append(l, s...), ',') }
func (l line) int(n int32) line   { return append(strconv.AppendInt(l, int64(n), 10), ',') }
func (l line) ms(m Ms) line       { return l.int(int32(m)) }
func (l line) uint(n uint64) line { return append(strconv.AppendUint(l, n, 10), ',') }

func (l line) float(f float64) line { return append(strconv.AppendFloat(l, f, 'g', -1, 64), ',') }

func (l line) flag(set bool) line {
	if set {
		return l.text("1")
	}
	return l.text("0")
}

func (l line) digest(d Digest) line {
	if d == 0 {
		return l.text("")
	}
	var raw [8]byte
	binary.BigEndian.PutUint64(raw[:], uint64(d))
	return append(hex.AppendEncode(l, raw[:]), ',')
}

// fields takes a line apart. An empty number is 0. It keeps the first error.
type fields struct {
	rest   []byte
	more   bool
	column int
	err    error
}

func (f *fields) next() (field []byte) {
	f.column++
	if !f.more && f.err == nil {
		f.err = fmt.Errorf("column %d is missing", f.column)
	}
	field, f.rest, f.more = bytes.Cut(f.rest, []byte{','})
	return field
}

func (f *fields) reject(field []byte, want string) {
	if f.err == nil {
		f.err = fmt.Errorf("column %d: %.40q is not %s", f.column, field, want)
	}
}

// number parses a whole number. It is twice as fast as strconv on short fields.
func (f *fields) number(low, high int64) int64 {
	field := f.next()
	digits, negative := bytes.CutPrefix(field, []byte{'-'})
	n, ok := int64(0), len(digits) <= 18
	for _, c := range digits {
		ok = ok && c-'0' <= 9
		n = n*10 + int64(c-'0')
	}
	if negative {
		n = -n
	}
	if !ok || n < low || n > high {
		f.reject(field, fmt.Sprintf("a whole number from %d to %d", low, high))
	}
	return n
}

func (f *fields) int() int32   { return int32(f.number(math.MinInt32, math.MaxInt32)) }
func (f *fields) ms() Ms       { return Ms(f.int()) }
func (f *fields) uint() uint64 { return uint64(f.number(0, 1<<53)) }
func (f *fields) flag() bool   { return f.number(0, 1) == 1 }

func (f *fields) float() float64 {
	field := f.next()
	v, err := strconv.ParseFloat(string(field), 64)
	if err != nil || math.IsNaN(v) || math.IsInf(v, 0) {
		f.reject(field, "a number")
	}
	return v
}

func (f *fields) digest() Digest {
	field := f.next()
	var raw [8]byte
	if len(field) != 0 && len(field) != 2*len(raw) {
		f.reject(field, "16 hex digits")
	} else if _, err := hex.Decode(raw[:], field); err != nil {
		f.reject(field, "16 hex digits")
	}
	return Digest(binary.BigEndian.Uint64(raw[:]))
}

func (f *fields) oneOf(names []string) int {
	field := f.next()
	for i, name := range names {
		if name != "" && name == string(field) {
			return i
		}
	}
	f.reject(field, fmt.Sprint("one of ", names))
	return 0
}
