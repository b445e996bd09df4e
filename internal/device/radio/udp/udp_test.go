package udp

import (
	"errors"
	"slices"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"example.com/cairn/internal/core"
	"example.com/cairn/internal/device/radio"
)

// start runs a radio whose broadcasts go to a function.
func start(t *testing.T, broadcast func([]byte, time.Duration) error) *Radio {
	r := newRadio("test0", 2_000_000)
	r.workers.Go(func() { r.transmit(broadcast) })
	t.Cleanup(func() { r.Close() })
	synctest.Wait()
	return r
}

// send offers full frames, and waits until all have left the queue.
func send(t *testing.T, r *Radio, frames int) {
	var out radio.Output
	for i := range frames {
		out.Frames = append(out.Frames, core.Frame{Bytes: append(make([]byte, radio.MaxFrameBytes-1), byte(i))})
	}
	if err := r.Send(&out); err != nil {
		t.Fatal(err)
	}
	for frames > 0 {
		in, err := r.Receive()
		if err != nil {
			t.Fatal(err)
		}
		frames -= in.Left
	}
}

func TestTheQueueHoldsSixteenFramesAndKeepsToTheBitRate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		began, sent := time.Now(), 0
		r := start(t, func(frame []byte, _ time.Duration) error {
			// 1,464 bytes at 2 Mbit/s, and 552 µs of preamble and backoff.
			if want := time.Duration(sent) * 6408 * time.Microsecond; time.Since(began) != want || int(frame[len(frame)-1]) != sent {
				t.Errorf("frame %d left as number %d at %v", frame[len(frame)-1], sent, time.Since(began))
			}
			sent++
			return nil
		})
		send(t, r, 20)
		if sent != radio.QueueFrames {
			t.Errorf("%d frames were sent", sent)
		}
	})
}

func TestAFailingInterfaceStillEmptiesTheQueue(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := start(t, func([]byte, time.Duration) error { return syscall.ENETUNREACH })
		if send(t, r, 3); r.traffic.refused != 3 || r.traffic.accepted != 0 {
			t.Errorf("%+v", r.traffic)
		}
	})
}

func TestHeldFramesAreFollowedEverMoreSlowlyUntilOneIsReleased(t *testing.T) { // bug 1612
	synctest.Test(t, func(t *testing.T) {
		var waits []float64
		held := true
		r := start(t, func(_ []byte, patience time.Duration) error {
			if waits = append(waits, patience.Seconds()); held {
				time.Sleep(patience)
				return errHeld
			}
			return nil
		})
		began := time.Now()
		if send(t, r, 5); !r.traffic.heldSince.Equal(began) || r.traffic.refused > 0 {
			t.Errorf("status would not name the stall: %+v", r.traffic)
		}
		held = false
		if send(t, r, 2); !r.traffic.heldSince.IsZero() || !slices.Equal(waits, []float64{0.5, 1, 2, 3, 3, 3, 0.5}) {
			t.Errorf("it waited %v s, and ended with %+v", waits, r.traffic)
		}
	})
}

func TestAMissingInterfaceIsRefused(t *testing.T) {
	if _, err := Open("no-such-radio", 2_000_000); !errors.Is(err, radio.ErrUnfit) {
		t.Error(err)
	}
}
