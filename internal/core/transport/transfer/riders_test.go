package transfer_test

import (
	"bytes"
	"testing"
	"time"

	"example.com/cairn/internal/core"
	"example.com/cairn/internal/lab/medium"
	"example.com/cairn/internal/lab/record"
	"example.com/cairn/internal/lab/scenario"
	"example.com/cairn/internal/lab/sim"
	"example.com/cairn/internal/lab/simtest"
	"example.com/cairn/internal/model/wire"
)

// apart keeps the readers from hearing each other, so that the sender is one that holds everything.
// Nor are their answers to custody heard, so that none is made a holder of what it is to lack.
func apart(frame medium.Delivery, to int) bool {
	return frame.From >= reader && (to >= reader || frame.Purpose == "custody")
}

// eachLacksOne starts readers that fetch only on demand. Reader n holds every item but item n.
func eachLacksOne(t *testing.T, options sim.Options, prepare func(simtest.Script), sizes ...int) simtest.Script {
	options.Policy = "lru"
	s := simtest.Start(t, simtest.Row(reader+len(sizes), simtest.Together, sizes...), options)
	s.Drop = apart
	s.RunFor(10 * time.Second)
	prepare(s)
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

func asItIs(simtest.Script) {}

func TestOneTransferBringsEachListenerWhatItLacks(t *testing.T) {
	for _, sizes := range [][]int{{mapBytes, mapBytes / 2}, {mapBytes, 100}, {mapBytes, 2 * mapBytes / 3, 2 * mapBytes / 3}} {
		for _, plain := range []bool{false, true} {
			s := eachLacksOne(t, sim.Options{Plain: plain}, asItIs, sizes...)
			sent := meter(s)
			s.Get(reader, 0)
			s.RunFor(3 * time.Second)
			if *sent > 5*mapBytes/4 {
				t.Errorf("sizes %v took %d bytes on the air", sizes, *sent)
			}
			for n := 1; n < len(sizes); n++ {
				if got := len(s.Holds(reader+n, n)) > 0; got == plain {
					t.Fatalf("with sizes %v and plain %v, reader %d has its item: %v", sizes, plain, n, got)
				} else if got && !bytes.Equal(s.Get(reader+n, n).ReadResult.Sealed.Body(), s.FirstBody(n)) {
					t.Errorf("with sizes %v, item %d arrived changed", sizes, n)
				}
			}
			s.End()
		}
	}
}

func TestTextRidesCompressed(t *testing.T) {
	text := bytes.Repeat([]byte("north quay: flooded\n"), mapBytes/20)
	s := eachLacksOne(t, sim.Options{}, func(s simtest.Script) {
		s.Drop = func(_ medium.Delivery, to int) bool { return to >= reader }
		write := s.Edit(owner, 1)
		write.WriteRequest.Body, write.Digest = text, record.DigestOf(text)
		s.Expect(write, record.Saved)
		s.Drop = apart
		s.RunFor(20 * time.Second)
	}, mapBytes/10, 100)
	s.Get(reader, 0)
	s.RunFor(time.Second)
	if len(s.Holds(reader+1, 1)) == 0 || !bytes.Equal(s.Get(reader+1, 1).ReadResult.Sealed.Body(), text) {
		t.Error("the text did not ride on an item of a tenth of its size")
	}
	s.End()
}

func TestAnAskerThatHasLostTheRiderIsStillServed(t *testing.T) {
	s := eachLacksOne(t, sim.Options{}, asItIs, mapBytes/4, mapBytes/4)
	s.Inject(scenario.Fault{Kind: scenario.Damage, Device: reader})
	sums := 0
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

// A sum names items, not versions.
func TestSumsOfAnOlderVersionAreNotGatheredAsTheCurrentOne(t *testing.T) { // bug 780
	s := eachLacksOne(t, sim.Options{Workers: 1}, asItIs, 5000, 5000)
	var late [][]byte
	sender := -1
	s.Drop = func(frame medium.Delivery, to int) bool {
		if to == reader && frame.Purpose == "data" && sender < 0 {
			sender = frame.From
		}
		if to == reader && frame.From == sender {
			late = append(late, bytes.Clone(frame.Bytes))
		}
		return sender < 0 && apart(frame, to) || to == reader && (frame.From == sender || frame.Purpose == "data")
	}
	s.Read(reader, reader, 0)
	s.RunFor(2 * time.Second)
	edit := s.Save(owner, 0)
	s.Within(time.Minute, "the reader has the news", func() bool {
		return uint64(s.Node(reader).List(s.Clock(reader), core.Query{}).Items[0].Version) == edit.Version
	})
	for _, frame := range late {
		s.Overhear(reader, frame)
	}
	s.RunFor(time.Second)
	if c := s.Counters(); c["sent_riding_pieces"] == 0 || c["versions_refused"] > 0 {
		t.Errorf("%d pieces rode, and %d versions were put together only to be refused", c["sent_riding_pieces"], c["versions_refused"])
	}
	s.End()
}
