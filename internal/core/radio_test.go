package core

import (
	"testing"
	"time"

	"example.com/cairn/internal/policy"
)

// A device between hidden senders hears only collisions, so nothing moves its clock while its frame waits.
func TestAWaitForTheAirCountsThoughNothingWasHeardMeanwhile(t *testing.T) {
	n := &Node{config: Config{BitsPerSecond: DefaultBitsPerSecond}, view: &policy.View{}}
	for range 20 {
		n.radio.queued, n.radio.movedAt = 1, n.now
		n.Left(1)
		n.at(Clock{Running: n.now + starvedWait}) // as the driver's next call does
		n.at(Clock{Running: n.now + time.Second})
	}
	if wait := n.radio.backoff.usualWait; wait < jamWait {
		t.Errorf("every frame waited %v, but the usual wait is %v", starvedWait, wait)
	}
}
