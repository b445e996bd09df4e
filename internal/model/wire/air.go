package wire

import "time"

const (
	// MaxFrameBytes is the most that the radio carries at once.
	MaxFrameBytes = 1400
	// QueueFrames is how many frames the radio takes. More are dropped, and every mechanism retries.
	QueueFrames = 16

	// What a frame costs beyond its own bits, as in 802.11b.
	preamble        = 192 * time.Microsecond
	linkHeaderBytes = 64
)

// Airtime is how long a frame is on the air.
func Airtime(frameBytes, bitsPerSecond int) time.Duration {
	return preamble + time.Duration(frameBytes+linkHeaderBytes)*8*time.Second/time.Duration(bitsPerSecond)
}
