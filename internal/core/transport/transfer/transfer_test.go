package transfer_test

import (
	"bytes"
	"math/rand/v2"
	"testing"
	"time"

	"example.com/cairn/internal/core"
	"example.com/cairn/internal/core/transport/transfer"
	"example.com/cairn/internal/lab/medium"
	"example.com/cairn/internal/lab/record"
	"example.com/cairn/internal/lab/sim"
	"example.com/cairn/internal/lab/simtest"
	"example.com/cairn/internal/model/item"
)

const (
	owner, reader = 0, 2
	mapBytes      = 100_000
)

// meter counts the bytes of transfers that are sent from now on.
func meter(s simtest.Script) *int {
	sent := new(int)
	s.OnSend = func(_ int, frame core.Frame) {
		if frame.Purpose == "data" {
			*sent += len(frame.Bytes)
		}
	}
	return sent
}

func TestBodiesArriveWholeAtEveryBoundaryOfAPiece(t *testing.T) {
	sizes := []int{0, 1, item.MaxBodyBytes}
	for size := transfer.PieceBytes - 400; size <= transfer.PieceBytes; size++ { // a commit goes with the body
		sizes = append(sizes, size)
	}
	s := simtest.BeginOnDemand(t, simtest.Row(3, simtest.Together, sizes...))
	for n := range sizes {
		if got := s.Get(reader, n).ReadResult.Sealed.Body(); !bytes.Equal(got, s.FirstBody(n)) {
			t.Errorf("a body of %d bytes arrived changed", sizes[n])
		}
	}
	s.End()
}

func TestOneBroadcastServesEveryoneWhoWaits(t *testing.T) {
	s := simtest.BeginOnDemand(t, simtest.Row(10, simtest.Together/2, mapBytes))
	sent := meter(s)
	var reads []*sim.Call
	for device := reader; device < s.Devices(); device++ {
		reads = append(reads, s.Read(device, device, 0))
	}
	for _, read := range reads {
		s.Expect(read, record.OK)
	}
	if *sent < mapBytes || *sent > 2*mapBytes {
		t.Errorf("8 readers of %d bytes took %d on the air", mapBytes, *sent)
	}
	s.End()
}

func TestNeighboursKeepWhatTheyOverhearUnlessPlain(t *testing.T) {
	for _, plain := range []bool{false, true} {
		s := simtest.Start(t, simtest.Row(8, simtest.Together, mapBytes), sim.Options{Policy: "lru", Plain: plain})
		s.RunFor(10 * time.Second)
		version := s.Get(reader, 0).Version
		s.RunFor(3 * time.Second)
		if holders := s.Holders(0, version); (len(holders) == 3) != plain {
			t.Errorf("with plain %v, one read left copies on %v", plain, holders)
		}
		s.End()
	}
}

func TestLostPiecesAreMadeUpForWithoutStartingAgain(t *testing.T) {
	for seed := range uint64(10) {
		s, random := simtest.BeginOnDemand(t, simtest.Row(3, simtest.Together, mapBytes)), rand.New(rand.NewPCG(seed, 0))
		s.Drop = func(frame medium.Delivery, to int) bool {
			return to == reader && len(frame.Bytes) > transfer.PieceBytes && random.IntN(10) < 3
		}
		sent := meter(s)
		if s.Get(reader, 0); *sent > 5*mapBytes/2 {
			t.Errorf("seed %d: with 30%% lost, %d bytes took %d on the air", seed, mapBytes, *sent)
		}
		s.End()
	}
}

func TestSmallEditsTravelAsDeltas(t *testing.T) {
	s := simtest.Begin(t, simtest.Row(4, simtest.Hop, mapBytes))
	s.Expect(s.ReadPatiently(3, 0), record.OK)
	s.RunFor(5 * time.Second)
	sent := meter(s)
	s.Save(owner, 0)
	saved := s.Save(owner, 0)
	s.Within(time.Minute, "the far copy is brought up to date", func() bool { return s.Holds(3, 0)[0] == saved.Version })
	if *sent > mapBytes/5 {
		t.Errorf("two edits of 100 bytes took %d on the air", *sent)
	}
	s.End()
}

func TestTextTravelsCompressed(t *testing.T) {
	s := simtest.Begin(t, simtest.Row(3, simtest.Together, 100))
	sent, write := meter(s), s.Edit(owner, 0)
	text := bytes.Repeat([]byte("north quay: flooded\n"), mapBytes/20)
	write.WriteRequest.Body, write.Digest = text, record.DigestOf(text)
	s.Expect(write, record.Saved)
	s.RunFor(5 * time.Second)
	if got := s.Get(reader, 0).ReadResult.Sealed.Body(); !bytes.Equal(got, text) || *sent > mapBytes/5 {
		t.Errorf("%d bytes of text took %d on the air, and arrived as %d", len(text), *sent, len(got))
	}
	s.End()
}

func TestAWriteGoesBeforeOtherTransfers(t *testing.T) {
	const maps = 8
	sizes := []int{mapBytes}
	for range maps {
		sizes = append(sizes, item.MaxBodyBytes)
	}
	s := simtest.BeginOnDemand(t, simtest.Row(2+maps, simtest.Together, sizes...))
	for n := range maps {
		s.Read(reader+n, reader+n, 1+n).ReadRequest.Wait = time.Minute
	}
	s.RunFor(time.Second)
	if write := s.Expect(s.Write(owner, owner, 0, mapBytes), record.Saved); write.End-write.Start > 2500 {
		t.Errorf("behind 9 s of maps, a write of half a second took %d ms", write.End-write.Start)
	}
}
