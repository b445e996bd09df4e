package wire

import (
	"bytes"
	"math"
	"testing"
	"time"

	"pgregory.net/rapid"
)

// field writes one value, and reports whether a Reader gives it back.
type coded struct {
	write func(*Writer)
	read  func(*Reader) bool
}

var anyField = rapid.Custom(func(t *rapid.T) coded {
	u, b := rapid.Uint64().Draw(t, "number"), rapid.SliceOfN(rapid.Byte(), 0, 300).Draw(t, "bytes")
	width := rapid.IntRange(1, 8).Draw(t, "width")
	low, version := u&(math.MaxUint64>>(64-8*width)), u%(1<<53)
	return rapid.SampledFrom([]coded{
		{func(w *Writer) { w.Byte(byte(u)) }, func(r *Reader) bool { return r.Byte() == byte(u) }},
		{func(w *Writer) { w.Fixed(u, width) }, func(r *Reader) bool { return r.Fixed(width) == low }},
		{func(w *Writer) { w.Uint(u) }, func(r *Reader) bool { return r.Uint(u) == u }},
		{func(w *Writer) { w.Int(int64(u)) }, func(r *Reader) bool { return r.Int() == int64(u) }},
		{func(w *Writer) { w.Bytes(b) }, func(r *Reader) bool { return bytes.Equal(r.Bytes(len(b)), b) }},
		{func(w *Writer) { w.String(string(b)) }, func(r *Reader) bool { return r.String(len(b)) == string(b) }},
		{func(w *Writer) { w.Version(version) }, func(r *Reader) bool { return r.Version() == version }},
	}).Draw(t, "field")
})

func TestFieldsComeBackAndACutIsNoticed(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		fields := rapid.SliceOfN(anyField, 1, 8).Draw(t, "fields")
		var w Writer
		for _, f := range fields {
			f.write(&w)
		}
		whole, cut := NewReader(w), NewReader(w[:rapid.IntRange(0, len(w)-1).Draw(t, "cut")])
		for i, f := range fields {
			if f.read(&cut); !f.read(&whole) {
				t.Fatalf("field %d changed", i)
			}
		}
		if !whole.OK() || whole.More() || cut.OK() {
			t.Fatalf("whole: OK %v, More %v; cut short: OK %v", whole.OK(), whole.More(), cut.OK())
		}
	})
}

func TestAFieldBeyondItsLimitFailsAllThatFollow(t *testing.T) {
	for name, f := range map[string]coded{
		"number":  {func(w *Writer) { w.Uint(11) }, func(r *Reader) bool { return r.Uint(10) == 0 }},
		"bytes":   {func(w *Writer) { w.String("abc") }, func(r *Reader) bool { return r.String(2) == "" }},
		"version": {func(w *Writer) { w.Version(1 << 53) }, func(r *Reader) bool { return r.Version() == 0 }},
		"age":     {func(w *Writer) { w.Uint(math.MaxInt64) }, func(r *Reader) bool { return r.Age(time.Second) == 0 }},
		"length":  {func(*Writer) {}, func(r *Reader) bool { return r.Raw(-1) == nil }},
	} {
		var w Writer
		f.write(&w)
		w.Byte(7)
		if r := NewReader(w); !f.read(&r) || r.Byte() != 0 || r.OK() || r.More() {
			t.Errorf("%s: a bad field or the one after it was taken", name)
		}
	}
}

func TestAnyAgeComesBackToTheNearestUnit(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		age := time.Duration(rapid.Int64().Draw(t, "age"))
		unit := rapid.SampledFrom([]time.Duration{time.Millisecond, 50 * time.Millisecond, 2 * time.Second}).Draw(t, "unit")
		var w Writer
		w.Age(age, unit)
		r := NewReader(w)
		if got := r.Age(unit); !r.OK() || (got-min(max(age, 0), maxAge)).Abs() > unit/2 {
			t.Fatalf("%v came back as %v", age, got)
		}
	})
}

func TestAppendingToAFieldSparesTheNext(t *testing.T) {
	r := NewReader([]byte{1, 2})
	if grown := append(r.Raw(1), 9); r.Byte() != 2 {
		t.Errorf("%v overwrote the input", grown)
	}
}
