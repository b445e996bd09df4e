package pack

import (
	"bytes"
	"runtime"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"example.com/cairn/internal/testing/noise"
)

var text = bytes.Repeat([]byte("gas leak at the corner; "), 10_000)

func TestTextShrinksAndNoiseStaysAsItIs(t *testing.T) {
	for _, body := range [][]byte{text, text[:200], slices.Concat(noise.Bytes(50_000), text[:50_000])} {
		if stored := Pack(body); len(stored) > len(body)*6/10 {
			t.Errorf("%d bytes take %d", len(body), len(stored))
		}
	}
	for _, size := range []int{0, 10, 500, 100_000} {
		if body := noise.Bytes(size); !bytes.Equal(Pack(body), body) {
			t.Errorf("%d random bytes were changed", size)
		}
	}
}

func TestEveryBodyComesBackAndAlwaysPacksAlike(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		body := bytes.Repeat(rapid.SliceOf(rapid.Byte()).Draw(t, "part"), rapid.IntRange(0, 3000).Draw(t, "times"))
		if rapid.Bool().Draw(t, "is itself a zstd frame") {
			body = Pack(body)
		}
		stored := Pack(body)
		if got, err := Unpack(stored, len(body)); err != nil || !bytes.Equal(got, body) {
			t.Fatalf("%d bytes came back as %d: %v", len(body), len(got), err)
		}
		if Pack(text); !bytes.Equal(Pack(body), stored) {
			t.Fatal("an encoder that has been used gave other bytes")
		}
	})
}

func TestUnpackingIsBoundedByTheSize(t *testing.T) {
	small, huge := Pack(text), Pack(make([]byte, 100<<20))
	for name, stored := range map[string][]byte{
		"a larger body": huge, "a second frame": slices.Concat(small, huge), "cut short": small[:len(small)-1], "plain and cut short": text[:100], "too long": append(text, 0),
	} {
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		body, err := Unpack(stored, len(text))
		if runtime.ReadMemStats(&after); err == nil || body != nil || after.TotalAlloc-before.TotalAlloc > 4<<20 {
			t.Errorf("%s: %d bytes, %d allocated, error %v", name, len(body), after.TotalAlloc-before.TotalAlloc, err)
		}
	}
}

func FuzzUnpack(f *testing.F) {
	f.Add(Pack(text[:2000]), uint16(2000))
	f.Add(Pack(survey(5)), uint16(len(survey(5))))
	f.Fuzz(func(t *testing.T, stored []byte, size uint16) {
		if body, err := Unpack(stored, int(size)); err == nil && len(body) != int(size) || err != nil && body != nil {
			t.Fatalf("%d bytes of %d, error %v", len(body), size, err)
		}
	})
}
