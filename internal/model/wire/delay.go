package wire

import (
	"math/rand/v2"
	"time"
)

// Between draws a delay from low to high, so that devices that hear the same frame do not all answer at once.
func Between(random *rand.Rand, low, high time.Duration) time.Duration {
	return low + time.Duration(random.Int64N(int64(high-low)+1))
}
