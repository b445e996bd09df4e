package transfer_test

import (
	"bytes"
	"testing"
	"time"

	"example.com/cairn/internal/lab/medium"
	"example.com/cairn/internal/lab/record"
	"example.com/cairn/internal/lab/scenario"
	"example.com/cairn/internal/lab/sim"
	"example.com/cairn/internal/lab/simtest"
	"example.com/cairn/internal/wire"
)

// eachLacksOne starts readers that fetch only on demand. Reader n holds every item but item n.
func eachLacksOne(t *testing.T, options sim.Options, sizes ...int) simtest.Script {
	options.Policy = "lru"
	s := simtest.Start(t, simtest.Row(reader+len(sizes), simtest.Together, sizes...), options)
	// The readers cannot hear each other, so the sender is one that holds everything.
	apart := func(frame medium.Delivery, to int) bool { return frame.From >= reader && to >= reader }
	s.Drop = apart
	s.RunFor(10 * time.Second)
	for n := range sizes {
		s.Drop = func(frame medium.Delivery, to int) bool {
			return apart(frame, to) || to == reader+n && frame.Purpose == "data"
		}
		for other := range sizes {
			if other != n {
				s.Get(reader+other, n)
			}
		}
		s.RunFor(2 * time.Second)
	}
	s.Drop = apart
	s.RunFor(15 * time.Second)
	for n := range sizes {
		if len(s.Holds(reader+n, n)) > 0 {
			t.Fatalf("reader %d has its item too early", n)
		}
	}
	return s
}

func TestOneTransferBringsEachListenerWhatItLacks(t *testing.T) {
	for _, sizes := range [][]int{{mapBytes, mapBytes / 2}, {mapBytes, 100}, {mapBytes, 2 * mapBytes / 3, 2 * mapBytes / 3}} {
		for _, plain := range []bool{false, true} {
			s := eachLacksOne(t, sim.Options{Plain: plain}, sizes...)
			sent := meter(s)
			s.Get(reader, 0)
			s.RunFor(3 * time.Second)
			if *sent > 5*mapBytes/4 {
				t.Errorf("sizes %v took %d bytes on the air", sizes, *sent)
			}
			for n := 1; n < len(sizes); n++ {
				if got := len(s.Holds(reader+n, n)) > 0; got == plain {
					t.Fatalf("with sizes %v and plain %v, reader %d has its item: %v", sizes, plain, n, got)
				} else if got && !bytes.Equal(s.Get(reader+n, n).ReadResult.Sealed.Body, s.FirstBody(n)) {
					t.Errorf("with sizes %v, item %d arrived changed", sizes, n)
				}
			}
			s.End()
		}
	}
}

func TestAnAskerThatHasLostTheRiderIsStillServed(t *testing.T) {
	s := eachLacksOne(t, sim.Options{}, mapBytes/4, mapBytes/4)
	s.Inject(scenario.Fault{Kind: scenario.Damage, Device: reader})
	sums, apart := 0, s.Drop
	s.Drop = func(frame medium.Delivery, to int) bool {
		var plain [wire.MaxFrameBytes]byte
		_, messages, _ := wire.NewCipher(s.Identities[owner].RadioKey, 0, 0).Open(&plain, frame.Bytes)
		if to == reader && wire.Kind(messages[0]) == wire.Sum {
			sums++
		}
		return apart(frame, to)
	}
	if s.Expect(s.Read(reader, reader, 0), record.OK); sums == 0 {
		t.Error("nothing rode on the transfer")
	}
	s.End()
}
