package stories

import (
	"fmt"
	"testing"
	"time"

	"example.com/cairn/internal/lab/record"
	"example.com/cairn/internal/lab/scenario"
	"example.com/cairn/internal/lab/sim"
	"example.com/cairn/internal/noise"
)

// readWhileMoving reads as the client does if it is given no wait, and returns the last try.
func (s story) readWhileMoving(device int) *sim.Call {
	s.T.Helper()
	for end := s.Now() + 10*time.Minute; ; {
		if c := s.Expect(s.readLarge(device, 5*time.Second), record.OK, record.ChannelBusy, record.NoHolder); !c.ReadResult.Moving || s.Now() > end {
			return c
		}
	}
}

func largeBeyondLink(t *testing.T, bitsPerSecond int, body []byte) story {
	t.Parallel()
	sc := twoSites(10, 1000)
	sc.Links[0].BitsPerS = bitsPerSecond
	s := onDemand(t, sc)
	s.awaitNews(time.Minute, eastReader, s.saveLarge(body))
	return s
}

func TestALargeReadBesideASlowLinkWaitsForItsChunks(t *testing.T) {
	t.Parallel()
	for _, rate := range []int{32_000, 128_000} {
		t.Run(fmt.Sprint(rate), func(t *testing.T) {
			body := noise.Bytes(600_000)
			s := largeBeyondLink(t, rate, body)
			s.Expect(s.readWhileMoving(eastReader), record.OK)
			s.expectLarge(body, eastReader)
			s.End()
		})
	}
}

func TestALargeReadBesideALinkEndsOnceNothingCanCome(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		device int
		fault  scenario.FaultKind
	}{
		"the link fails":       {eastVan, scenario.Unlink},
		"the holders walk off": {westVan, scenario.Mute},
	} {
		t.Run(name, func(t *testing.T) {
			s := largeBeyondLink(t, 128_000, noise.Bytes(600_000))
			list := s.readLarge(eastReader, 20*time.Second)
			list.ReadRequest.Span = sim.Span{0, 1}
			s.Expect(list, record.OK)
			s.Play(c.device, c.fault)
			began := s.Now()
			if s.Expect(s.readWhileMoving(eastReader), record.NoHolder, record.ChannelBusy); s.Now() > began+70*time.Second {
				t.Errorf("it waited %v", s.Now()-began)
			}
		})
	}
}
