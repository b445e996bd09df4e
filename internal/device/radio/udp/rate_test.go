package udp

import (
	"math/rand/v2"
	"testing"
	"time"

	"example.com/cairn/internal/device/radio"
)

// channel is 802.11's contention between a device and rivals that always have a full frame to send.
type channel struct {
	rate, rivals int
	heardShare   float64 // of the rivals' frames; the others are only sensed
}

// play sends full frames back to back, and returns the share of them after which the gauge was within a tenth of want.
func (c channel) play(g *gauge, frames, want int) (right float64) {
	const slot, slots = 20 * time.Microsecond, 32
	random := rand.New(rand.NewPCG(1, 2))
	counts := make([]int, 1+c.rivals)
	for range frames {
		d := departure{bytes: radio.MaxFrameBytes, followed: true}
		for ours := false; !ours; d.took += slot {
			busy := false
			for i := range counts {
				if counts[i]--; counts[i] < 0 {
					counts[i], busy, ours = random.IntN(slots), true, ours || i == 0
				}
			}
			if busy {
				d.took += airtime(d.bytes, c.rate) - meanBackoff
				d.overtaken = d.overtaken || !ours && random.Float64() < c.heardShare
			}
		}
		if rate := g.note(d); rate > want*9/10 && rate < want*11/10 {
			right++
		}
	}
	return right / float64(frames)
}

func TestASlowChannelIsToldFromABusyOne(t *testing.T) {
	const ceiling, frames = 2_000_000, 20_000
	for _, c := range []channel{
		{2_000_000, 0, 0}, {2_000_000, 1, 0}, {2_000_000, 2, 0}, {2_000_000, 5, 0}, {2_000_000, 20, 0}, {2_000_000, 5, 0.5}, {2_000_000, 20, 0.9},
		{11_000_000, 0, 0}, {11_000_000, 5, 0},
		{1_000_000, 0, 0}, {1_000_000, 1, 1}, {1_000_000, 5, 0.98}, {100_000, 0, 0},
	} {
		right := c.play(newGauge(ceiling), frames, min(c.rate, ceiling))
		if t.Logf("%+v: right for %.2f%% of frames", c, 100*right); right < 0.97 {
			t.Error("that is too few")
		}
	}
}

func TestAMeasuredRateOutlastsUnheardRivalsAndRecovers(t *testing.T) {
	g := newGauge(2_000_000)
	channel{rate: 1_000_000}.play(g, 2*samplesPerVerdict, 0)
	if right := (channel{rate: 1_000_000, rivals: 3}).play(g, 5000, 1_000_000); right < 0.97 {
		t.Errorf("right for %.2f of frames", right)
	}
	if (channel{rate: 1_000_000_000}).play(g, samplesPerVerdict, 0); g.rate != g.ceiling {
		t.Errorf("on a fast link: %d", g.rate)
	}
}

func TestFramesThatADriverBuffersDoNotCountAsFast(t *testing.T) {
	g := newGauge(2_000_000)
	for range 20 {
		for i, took := range []time.Duration{0, 0, 0, 0, 4 * time.Millisecond} {
			g.note(departure{bytes: radio.MaxFrameBytes, took: took, followed: i > 0})
		}
		channel{rate: 1_000_000}.play(g, 3, 0)
	}
	if g.rate < 900_000 || g.rate > 1_100_000 {
		t.Errorf("measured %d", g.rate)
	}
}
