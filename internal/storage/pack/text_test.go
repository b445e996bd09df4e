package pack

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"math/rand/v2"
	"os"
	"runtime"
	"slices"
	"strings"
	"testing"
	"time"

	"pgregory.net/rapid"
)

// survey is a layer of buildings that share corners, with every kind of token.
func survey(buildings int) []byte {
	random := rand.New(rand.NewPCG(1, 2))
	uuid := func() string {
		return fmt.Sprintf("%08x-%04x-4%03x-a%03x-%012x", random.Uint32(), random.IntN(1<<16), random.IntN(1<<12), random.IntN(1<<12), random.Int64N(1<<48))
	}
	lon, lat, when, crew := 13.29, 42.63, time.Date(2016, 8, 24, 3, 36, 0, 0, time.UTC), strings.ToUpper(uuid())
	var text []byte
	for range buildings {
		corners := []string{fmt.Sprintf("[%.7f,%.7f]", lon, lat)}
		for range 4 {
			lon, lat = lon+random.NormFloat64()*1e-4, lat+random.NormFloat64()*1e-4
			corners = append(corners, fmt.Sprintf("[%.7f,%.7f]", lon, lat))
		}
		when = when.Add(time.Duration(random.IntN(600)) * time.Second)
		text = fmt.Appendf(text, `{"type":"Feature","id":%q,"properties":{"crew":%q,"seen":%q,"sent":%q,"grade":%d},"geometry":{"type":"Polygon","coordinates":[[%s,%s]]}},`+"\n",
			uuid(), crew, when.Format(time.RFC3339), when.Add(time.Minute).Format(time.DateTime), random.IntN(5), strings.Join(corners, ","), corners[0])
	}
	return text
}

func TestAMapTakesUnderThreeQuartersOfWhatZstdMakesOfIt(t *testing.T) {
	body := survey(500)
	if stored, before := Pack(body), Zstd(body); !IsText(stored, len(body)) || IsText(before, len(body)) || len(stored) > len(before)*3/4 {
		t.Errorf("%d bytes take %d, and %d by zstd", len(body), len(stored), len(before))
	}
}

// The file is survey(600) as release 7 stored it. Never write it again.
func TestTheTextFormOfRelease7StaysReadable(t *testing.T) {
	stored, err := os.ReadFile("testdata/release7")
	if err != nil {
		t.Fatal(err)
	}
	body, err := Unpack(stored, 231600)
	if digest := fmt.Sprintf("%x", sha256.Sum256(body)); err != nil || digest != "61db2ff20ca56bc3f61bc225be9c35cc8959428d2b727e9279de1124823fea08" {
		t.Errorf("%d bytes with the digest %s: %v", len(body), digest, err)
	}
}

// Pack would hide a mistake by falling back to zstd, so this takes the text form by itself.
func expectTextComesBack(t interface{ Fatalf(string, ...any) }, body []byte) {
	body = slices.Concat(bytes.ReplaceAll(body, []byte{mark}, nil), bytes.Repeat([]byte(" "), 20)) // no part may be longer than the body
	if got, err := unpackText(packText(body), len(body)); err != nil || !bytes.Equal(got, body) {
		t.Fatalf("%q came back as %q: %v", body, got, err)
	}
}

func TestEveryTextComesBack(t *testing.T) {
	part := rapid.OneOf(
		rapid.StringMatching(`-?[0-9]{1,3}\.[0-9]{0,22}`),
		rapid.StringMatching(`1\.(0{4,19}|9{4,19})`),
		rapid.StringMatching(`(0000|1969|2024|9999)-(00|01|02|12|13)-(00|01|28|29|31)[T t](00|23|24):(00|59):(00|59|60)`),
		rapid.StringMatching(`[0-9a-f]{8}(-[0-9a-f]{4}){3}-[0-9a-f]{12}`),
		rapid.StringMatching(`[0-9A-F]{8}(-[0-9A-Fa]{4}){3}-[0-9A-F]{11,13}`),
		rapid.StringMatching(`[,. \n-]`), rapid.String(),
	)
	rapid.Check(t, func(t *rapid.T) {
		parts := rapid.SliceOfN(part, 1, 12).Draw(t, "parts")
		expectTextComesBack(t, []byte(strings.Join(rapid.SliceOfN(rapid.SampledFrom(parts), 0, 300).Draw(t, "text"), "")))
	})
}

func FuzzTextComesBack(f *testing.F) {
	f.Add(survey(3))
	f.Fuzz(func(t *testing.T, body []byte) { expectTextComesBack(t, body) })
}

func TestADamagedTextIsUnpackedWithinBounds(t *testing.T) {
	body := survey(20)
	stored := Pack(body)
	var before, after runtime.MemStats
	for at := range stored {
		changed := slices.Clone(stored)
		changed[at] ^= 1 << (at % 8)
		runtime.ReadMemStats(&before)
		for _, damaged := range [][]byte{changed, stored[:at]} {
			if got, err := Unpack(damaged, len(body)); err == nil && len(got) != len(body) || err != nil && got != nil {
				t.Fatalf("damage at %d gives %d bytes, and the error %v", at, len(got), err)
			}
		}
		if runtime.ReadMemStats(&after); after.TotalAlloc-before.TotalAlloc > 4<<20 {
			t.Fatalf("damage at %d takes %d bytes", at, after.TotalAlloc-before.TotalAlloc)
		}
	}
}

func BenchmarkUnpack200KB(b *testing.B) {
	body := survey(600)[:200_000]
	for stored := Pack(body); b.Loop(); {
		Unpack(stored, len(body))
	}
}
