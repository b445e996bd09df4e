package erasure

import (
	"bytes"
	"math/rand/v2"
	"testing"

	"github.com/klauspost/reedsolomon"
)

func randomBlob(size int) []byte {
	blob := make([]byte, size)
	rand.NewChaCha8([32]byte{byte(size)}).Read(blob)
	return blob
}

func TestAnyCountPiecesGiveTheBlob(t *testing.T) {
	rng := rand.New(rand.NewPCG(1, 0))
	for trial := range 300 {
		pieceBytes := 1 + rng.IntN(1300>>rng.IntN(8))
		blob := randomBlob(1 + rng.IntN(pieceBytes*(MaxPieces>>rng.IntN(9))))
		d := NewDecoder(len(blob), pieceBytes)
		for _, index := range rng.Perm(MaxPieces)[:Count(len(blob), pieceBytes)] {
			if d.Blob() != nil {
				t.Fatalf("trial %d: a blob with %d pieces missing", trial, d.Missing())
			}
			piece := Piece([]byte("xx"), blob, pieceBytes, index)[2:]
			if !d.Add(index, piece) || d.Add(index, piece) || !d.Has(index) {
				t.Fatalf("trial %d: piece %d did not count exactly once", trial, index)
			}
			clear(piece)
		}
		if !bytes.Equal(d.Blob(), blob) {
			t.Fatalf("trial %d: %d bytes in pieces of %d came back wrong", trial, len(blob), pieceBytes)
		}
	}
}

func TestParityMatchesTheLibrarysEncoder(t *testing.T) {
	const count, parity, pieceBytes = 20, 10, 100
	blob := randomBlob(count*pieceBytes - 7)
	encoder, err := reedsolomon.New(count, parity, reedsolomon.WithCauchyMatrix())
	if err != nil {
		t.Fatal(err)
	}
	shards, err := encoder.Split(bytes.Clone(blob))
	if err != nil || encoder.Encode(shards) != nil {
		t.Fatal("the library refused the blob")
	}
	for index := count; index < count+parity; index++ {
		if !bytes.Equal(Piece(nil, blob, pieceBytes, index), shards[index]) {
			t.Errorf("piece %d differs", index)
		}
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
	var pieces [MaxPieces][]byte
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
