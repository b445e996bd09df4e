package medium

import "math"

// Each kind of draw starts from its own constant, so that they are independent.
const (
	lossDraws = iota << 56
	fadeDraws
	fixDraws
)

// mix is output n of the SplitMix64 generator that starts from a state.
func mix(state, n uint64) uint64 {
	z := state + (n+1)*0x9e3779b97f4a7c15
	z = (z ^ z>>30) * 0xbf58476d1ce4e5b9
	z = (z ^ z>>27) * 0x94d049bb133111eb
	return z ^ z>>31
}

// uniform maps random bits into the open interval from 0 to 1.
func uniform(bits uint64) float64 { return (float64(bits>>12) + 0.5) / (1 << 52) }

// normal maps random bits to a standard normal value.
func normal(bits uint64) float64 { return math.Sqrt2 * math.Erfinv(2*uniform(bits)-1) }
