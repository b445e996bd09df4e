package core

import (
	"math/rand/v2"
	"testing"
	"time"
)

func TestOnlyADenseJamMakesADeviceBackOffAndNotForLong(t *testing.T) {
	const now, slow, quick = time.Minute, time.Second, 20 * time.Millisecond
	var b backoff
	pauseAfter := func(waited time.Duration, neighbours int) time.Duration {
		for range 2 * waitMemory {
			b.left(now, waited, neighbours, rand.New(rand.NewPCG(1, 1)))
		}
		return max(b.freeAt(0)-now, 0)
	}
	if pause := pauseAfter(slow, denseNeighbours); pause > 0 {
		t.Errorf("slow frames among few neighbours bring a pause of %v", pause)
	}
	if pause := pauseAfter(slow, 2*denseNeighbours); pause < maxBackoff/2 || pause > maxBackoff {
		t.Errorf("a dense jam brings a pause of %v", pause)
	}
	if b.freeAt(1) <= b.freeAt(0) {
		t.Error("it does not wait for its last frame to leave")
	}
	if pause := pauseAfter(quick, 2*denseNeighbours); pause > 0 {
		t.Errorf("once the air is free, a pause of %v remains", pause)
	}
}
