package udp

import (
	"math"
	"slices"
	"time"

	"example.com/cairn/internal/device/radio"
	"example.com/cairn/internal/model/wire"
)

const (
	// meanBackoff is the usual wait for the channel before a frame, as in 802.11b.
	meanBackoff = 360 * time.Microsecond
	// Shorter frames than measuredBytes are mostly preamble and backoff.
	measuredBytes = radio.MaxFrameBytes / 2
	// The rate is that of the fastest of so many frames, but for a few that a late wake-up may have flattered.
	samplesPerVerdict, flatteredSamples = 32, 2
	// Rates within this factor count as one. Backoff alone spreads them by a tenth.
	sameRate = 1.2
	// A low rate is forgotten once no frame has borne it out for this long. A device that only reads sends none that could raise it.
	rateLasts = time.Minute
)

// airtime is how long a frame usually takes on an idle channel.
func airtime(frameBytes, bitsPerSecond int) time.Duration {
	return meanBackoff + wire.Airtime(frameBytes, bitsPerSecond)
}

// departure is what the kernel did with one frame.
type departure struct {
	at        time.Time
	bytes     int
	took      time.Duration // from being handed over to being released
	followed  bool          // it was waiting when the frame before it left
	overtaken bool          // another device's frame was heard meanwhile
}

// gauge measures the channel's rate. A slow channel delays every frame, and all alike. A busy one delays
// them by different numbers of other frames, and now and then lets one straight through.
type gauge struct {
	ceiling, rate int
	samples       []float64 // bits a second
	// Until a driver's own buffers are full it releases frames at once, which says nothing of the air.
	full       bool
	measuredAt time.Time // of the latest frame that could tell
	keptPace   int       // frames in a row that were as fast as the ceiling
}

func newGauge(ceiling int) *gauge { return &gauge{ceiling: ceiling, rate: ceiling} }

// note takes each frame that was sent, and returns the rate.
func (g *gauge) note(d departure) int {
	telling := g.full && d.followed && !d.overtaken
	g.full = d.took > airtime(d.bytes, g.ceiling)/2
	if d.at.Sub(g.measuredAt) > rateLasts && g.rate < g.ceiling {
		g.rate, g.samples = g.ceiling, g.samples[:0]
	}
	if d.bytes < measuredBytes || !d.followed {
		return g.rate
	}
	g.measuredAt = d.at
	overhead := airtime(d.bytes, math.MaxInt)
	rate := float64(airtime(d.bytes, 1)-overhead) / float64(max(d.took-overhead, 1))
	if g.keptPace++; rate*sameRate < float64(g.ceiling) {
		g.keptPace = 0
	}
	if g.keptPace >= samplesPerVerdict {
		g.rate, g.samples = g.ceiling, g.samples[:0]
	} else if telling {
		if g.samples = append(g.samples, rate); len(g.samples) == samplesPerVerdict {
			g.judge()
		}
	}
	return g.rate
}

// judge raises the rate on the word of a few fast frames, and lowers it only if most frames agree.
func (g *gauge) judge() {
	slices.Sort(g.samples)
	fastest, usual := g.samples[samplesPerVerdict-1-flatteredSamples], g.samples[samplesPerVerdict/3]
	g.samples = g.samples[:0]
	switch {
	case fastest*sameRate >= float64(g.ceiling):
		g.rate = g.ceiling
	case usual*sameRate >= fastest:
		g.rate = int(usual)
	default:
		g.rate = max(g.rate, int(fastest))
	}
}
