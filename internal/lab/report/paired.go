package report

import (
	"fmt"
	"math"

	"gonum.org/v1/gonum/mathext"
)

// confidence is the chance that an interval holds the true gain.
const confidence = 0.95

// Gain is by how much one variant's miss is below another's. Seeds differ far more than variants do, so it is taken seed by seed.
type Gain struct {
	Mean  float64 `json:"mean"`
	Seeds int     `json:"seeds"`
	// Margin is half the width of Student's 95% interval round the mean. One seed gives none.
	Margin float64 `json:"margin,omitempty"`
}

// GainOver pairs two variants' runs by seed. It leaves out a seed that one of them lacks, or on which it scored no read.
func GainOver(baseline, variant []*Report) Gain {
	var gaps []float64
	var oneRead float64
	for _, b := range baseline {
		for _, v := range variant {
			if b.Seed == v.Seed && b.Reads > 0 && v.Reads > 0 {
				gaps, oneRead = append(gaps, b.Miss-v.Miss), max(oneRead, 1/float64(min(b.Reads, v.Reads)))
			}
		}
	}
	g, n := Gain{Seeds: len(gaps)}, float64(len(gaps))
	for _, gap := range gaps {
		g.Mean += gap / n
	}
	if g.Seeds < 2 {
		return g
	}
	var variance float64
	for _, gap := range gaps {
		variance += (gap - g.Mean) * (gap - g.Mean) / (n - 1)
	}
	// With few reads the gaps may all be equal by chance, which must not pass for certainty.
	g.Margin = student(n-1) * max(math.Sqrt(variance), oneRead) / math.Sqrt(n)
	return g
}

// student returns the two-sided quantile of Student's t.
func student(freedom float64) float64 {
	x := mathext.InvRegIncBeta(freedom/2, 0.5, 1-confidence)
	return math.Sqrt(freedom * (1 - x) / x)
}

// Sure reports whether the whole interval is a gain.
func (g Gain) Sure() bool { return g.Seeds > 1 && g.Mean > g.Margin }

// String gives the gain in points of miss.
func (g Gain) String() string {
	switch g.Seeds {
	case 0:
		return "-"
	case 1:
		return fmt.Sprintf("%.2f", 100*g.Mean)
	}
	return fmt.Sprintf("%.2f ± %.2f", 100*g.Mean, 100*g.Margin)
}
