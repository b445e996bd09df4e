package link

import "math"

const (
	// The curve's points are spaced evenly within each doubling of distance, from
	// 16 m to 16 km, so that it fits any radio.
	nearestPoint      = 16.0
	pointsPerDoubling = 8
	curvePoints       = 10 * pointsPerDoubling

	curveMemory   = 300.0 // seconds
	curveFitEvery = 3.0   // seconds

	// Until frames say otherwise, the radio is taken to reach as far as outdoor Wi-Fi commonly does.
	assumedRange  = 100.0
	assumedTrials = 0.5 // at each point
)

// curve learns how delivery falls with distance, from all of a device's links.
type curve struct {
	heard, trials [curvePoints]float32
	fitted        [curvePoints + 1]float32 // never rises with distance; the last is 0
	reach         float64                  // metres at which delivery has halved
	sinceFit      float64
}

func newCurve() (c curve) {
	c.fit()
	return c
}

// pointAt returns the point at or below a distance, and how far on the next one lies.
func pointAt(metres float64) (point int, onward float32) {
	// The bits of a float grow with its logarithm, and linearly within each doubling.
	const mantissa = 1 << 23
	x := float32(math.Float32bits(float32(max(metres, nearestPoint)))-math.Float32bits(nearestPoint)) / mantissa * pointsPerDoubling
	x = min(x, curvePoints-1)
	return int(x), x - float32(int(x))
}

func metresAt(point float64) float64 {
	doublings, within := math.Modf(point / pointsPerDoubling)
	return math.Ldexp(nearestPoint*(1+within), int(doublings))
}

func (c *curve) at(metres float64) float64 {
	i, onward := pointAt(metres)
	return float64(c.fitted[i] + onward*(c.fitted[i+1]-c.fitted[i]))
}

func (c *curve) learn(metres, heard, trials float64) {
	i, onward := pointAt(metres)
	for j, share := range [2]float32{1 - onward, onward} {
		point := min(i+j, curvePoints-1)
		c.heard[point] += share * float32(heard)
		c.trials[point] += share * float32(trials)
	}
}

func (c *curve) tick(seconds float64) {
	if c.sinceFit += seconds; c.sinceFit < curveFitEvery {
		return
	}
	// Only points with evidence to spare forget, so that a spell spent among
	// close neighbours does not erase what is known of the edge.
	keep := float32(max(1-c.sinceFit/curveMemory, 0))
	for i, trials := range c.trials {
		if trials > 20 {
			c.heard[i] *= keep
			c.trials[i] *= keep
		}
	}
	c.sinceFit = 0
	c.fit()
}

// fit is an isotonic regression by pooling adjacent violators.
func (c *curve) fit() {
	type pool struct {
		heard, trials float32
		end           int
	}
	var stack [curvePoints]pool
	pools := stack[:0]
	assumedEdge, _ := pointAt(assumedRange)
	for i := range curvePoints {
		p := pool{c.heard[i], c.trials[i] + assumedTrials, i + 1}
		if i <= assumedEdge {
			p.heard += 0.9 * assumedTrials
		}
		for len(pools) > 0 {
			last := pools[len(pools)-1]
			if last.heard*p.trials >= p.heard*last.trials {
				break
			}
			p.heard, p.trials, pools = p.heard+last.heard, p.trials+last.trials, pools[:len(pools)-1]
		}
		pools = append(pools, p)
	}
	i := 0
	for _, p := range pools {
		for ; i < p.end; i++ {
			c.fitted[i] = p.heard / p.trials
		}
	}
	half := c.fitted[0] / 2
	for i = 1; c.fitted[i] > half; i++ {
	}
	c.reach = metresAt(float64(i) - float64((half-c.fitted[i])/(c.fitted[i-1]-c.fitted[i])))
}
