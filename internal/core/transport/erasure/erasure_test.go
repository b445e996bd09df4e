package erasure

import (
	"bytes"
	"crypto/sha256"
	"encoding/hex"
	"math/rand/v2"
	"testing"
)

func randomBlob(size int) []byte {
	blob := make([]byte, size)
	rand.NewChaCha8([32]byte{byte(size)}).Read(blob)
	return blob
}

func TestNearlyAnyCountPiecesGiveTheBlob(t *testing.T) {
	const trials = 1000
	rng, extra := rand.New(rand.NewPCG(1, 0)), 0
	for trial := range trials {
		pieceBytes := 1 + rng.IntN(1300>>rng.IntN(8))
		blob := randomBlob(1 + rng.IntN(pieceBytes*(200>>rng.IntN(8))))
		count, d := Count(len(blob), pieceBytes), NewDecoder(len(blob), pieceBytes)
		var got []byte
		added := 0
		for _, index := range rng.Perm(2*count + 8) {
			if trial%2 == 0 {
				index = MaxPieces - 1 - index - trial // none of the blob's own
			}
			piece := Piece([]byte("xx"), blob, pieceBytes, index)[2:]
			if added++; !d.Add(index, piece) || d.Add(index, piece) || !d.Has(index) {
				t.Fatalf("trial %d: piece %d did not count exactly once", trial, index)
			}
			clear(piece)
			if got = d.Blob(); got != nil {
				break
			}
		}
		if extra += added - count; added < count || !bytes.Equal(got, blob) {
			t.Fatalf("trial %d: %d bytes in pieces of %d came back wrong", trial, len(blob), pieceBytes)
		}
	}
	if extra == 0 || extra > trials/100 {
		t.Errorf("%d needless pieces in %d trials, where one in 255 is expected", extra, trials)
	}
}

// Devices of every processor and release must compute alike. packaging runs this on 32-bit ARM too.
func TestPiecesAreTheSameEverywhere(t *testing.T) { // bug 1690
	blob, sum := randomBlob(10_000), sha256.New()
	for index := 0; index < MaxPieces; index += 97 {
		sum.Write(Piece(nil, blob, 1300, index))
	}
	if got := hex.EncodeToString(sum.Sum(nil)); got != "1b1258db94a5d3193122e2073434c3a3fe2c32fce78d58333a452a42322c5dc7" {
		t.Errorf("their digest is %s", got)
	}
}

func TestImpossiblePiecesAreRefused(t *testing.T) {
	d := NewDecoder(250, 100)
	for _, bad := range []struct{ index, size int }{{-1, 100}, {MaxPieces, 100}, {0, 99}, {2, 100}, {3, 50}} {
		if d.Add(bad.index, make([]byte, bad.size)) {
			t.Errorf("piece %d of %d bytes was taken", bad.index, bad.size)
		}
	}
}

// BenchmarkDecode rebuilds 100 KB of which every fifth piece was lost.
func BenchmarkDecode(b *testing.B) {
	const pieceBytes = 1340 // as on the air, no whole number of vectors
	blob := randomBlob(100_000)
	var pieces [256][]byte
	for index := range pieces {
		pieces[index] = Piece(nil, blob, pieceBytes, index)
	}
	b.SetBytes(int64(len(blob)))
	for b.Loop() {
		d := NewDecoder(len(blob), pieceBytes)
		for index := 0; d.Missing() > 0; index++ {
			if index%5 != 0 {
				d.Add(index, pieces[index])
			}
		}
		d.Blob()
	}
}
