package stories

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"example.com/cairn/internal/core"
	"example.com/cairn/internal/lab/record"
	"example.com/cairn/internal/lab/simtest"
	"example.com/cairn/internal/model/wire"
	"example.com/cairn/internal/storage/pack"
)

// track is a text that the text form stores in about half of what zstd takes.
func track(points int) (text []byte) {
	random, lat, lon := rand.New(rand.NewPCG(1, 1)), 42.63, 13.29
	for range points {
		lat, lon = lat+random.NormFloat64()*1e-5, lon+random.NormFloat64()*1e-5
		text = fmt.Appendf(text, "<trkpt lat=\"%.7f\" lon=\"%.7f\"/>\n", lat, lon)
	}
	return text
}

// A device that states no release stands for one that cannot unpack the text form.
func TestATextGoesInTheFormThatAllListenersUnpack(t *testing.T) {
	t.Parallel()
	const reader = 5
	body := track(5000)
	for _, earlier := range []bool{false, true} {
		s := onDemand(t, simtest.Row(reader+1, simtest.Together, 100))
		if earlier {
			s.speakAsLater(func(m wire.Message, _ bool) []wire.Message {
				if m.Kind == wire.Presence {
					m.Fields = ""
				}
				return []wire.Message{m}
			}, reader)
		}
		s.RunFor(10 * time.Second)
		sent := 0
		s.OnSend = func(_ int, frame core.Frame) {
			if frame.Purpose == "data" || frame.Purpose == "write" {
				sent += len(frame.Bytes)
			}
		}
		write := s.Edit(owner, 0)
		write.WriteRequest.Body, write.Digest = body, record.DigestOf(body)
		s.Expect(write, record.Saved)
		if asZstd := sent >= len(pack.Zstd(body)); asZstd != earlier {
			t.Errorf("with an earlier release %v, a text of %d bytes or %d by zstd took %d", earlier, len(pack.Pack(body)), len(pack.Zstd(body)), sent)
		}
		s.RunFor(time.Minute)
		if got := s.Get(reader, 0).ReadResult.Sealed; !bytes.Equal(got.Body(), body) || !bytes.Equal(got.Stored, pack.Pack(body)) {
			t.Errorf("with an earlier release %v, it is stored in %d bytes", earlier, len(got.Stored))
		}
		s.End()
	}
}
