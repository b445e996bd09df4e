package medium

import (
	"math"
	"time"

	"example.com/cairn/internal/lab/scenario"
)

const (
	clearShare = 0.7 // of a link's range, within which only Radio.Loss applies
	fadeClip   = 2   // standard deviations
	captureAt  = 2   // an interferer this many times as far as the sender does no harm

	// Fades change on a grid of each link's own, shifted by up to fadeJitter: every 2 to 6 s.
	fadePeriod = 4 * time.Second
	fadeJitter = 2 * time.Second
)

// Delivery is a frame that reached a device.
type Delivery struct {
	From    int // for the lab alone, like Purpose: a node never learns it
	Purpose string
	Bytes   []byte // shared by all receivers
}

// Heard appends the frames that a device received during the last step, in order.
func (m *Medium) Heard(device int, frames []Delivery) []Delivery {
	s := &m.stations[device]
	if s.muted || s.deaf {
		return frames
	}
	at, reach := s.at, m.longestLink()
	for _, t := range m.audible.near(at) {
		squared := at.squaredDistance(t.at)
		if squared >= reach*reach || t.sender == device || m.collided(device, t, squared) {
			continue
		}
		if uniform(mix(m.seed^lossDraws+t.serial, uint64(device))) >= m.lossChance(device, t.sender, t.end, math.Sqrt(squared)) {
			frames = append(frames, Delivery{t.sender, t.purpose, t.bytes})
		}
	}
	return frames
}

// CopyTo keeps the outcome of the last step in a medium that New made alike, whose memory it reuses.
// The copy answers Heard, Left, FixDue and Fix while this one plays on, and is good for nothing else.
func (m *Medium) CopyTo(to *Medium) {
	to.now = m.now
	copy(to.stations, m.stations)
	to.audible.clear()
	for n, t := range m.ended {
		if n == len(to.spare) {
			to.spare = append(to.spare, new(transmission))
		}
		kept := to.spare[n]
		overlaps := append(kept.overlaps[:0], t.overlaps...)
		*kept = *t
		kept.overlaps = overlaps
		to.audible.add(kept.at, kept)
	}
}

func (m *Medium) longestLink() float64 { return m.radio.RangeM * (1 + fadeClip*m.radio.Fade) }

func (m *Medium) collided(device int, t *transmission, squaredToSender float64) bool {
	at := m.stations[device].at
	for _, o := range t.overlaps {
		squared := at.squaredDistance(o.at)
		if o.sender == device || squared <= m.radio.RangeM*m.radio.RangeM && squared < captureAt*captureAt*squaredToSender {
			return true
		}
	}
	return false
}

func (m *Medium) lossChance(device, sender int, at time.Duration, distance float64) float64 {
	r := &m.radio
	if distance <= clearShare*r.RangeM*(1-fadeClip*r.Fade) {
		return r.Loss // whatever the fade
	}
	return lossAt(r, distance, r.RangeM*(1+r.Fade*m.fade(device, sender, at)))
}

func lossAt(r *scenario.Radio, distance, reach float64) float64 {
	if distance >= reach {
		return 1
	}
	return r.Loss + (1-r.Loss)*max(0, distance/reach-clearShare)/(1-clearShare)
}

// fade is the link's clipped normal draw at a time. It is a function of the
// seed, so that links need no memory and receivers can be judged in parallel.
func (m *Medium) fade(a, b int, now time.Duration) float64 {
	link := mix(m.seed^fadeDraws, uint64(min(a, b))<<32|uint64(max(a, b)))
	shifted := uint64(now) + link%uint64(fadePeriod)
	period := shifted / uint64(fadePeriod)
	if shifted%uint64(fadePeriod) >= mix(link, 2*period)%uint64(fadeJitter) {
		period++
	}
	return max(-fadeClip, min(fadeClip, normal(mix(link, 2*period+1))))
}
