package udp

import (
	"testing"
	"time"

	"example.com/cairn/internal/device/radio"
)

func TestALowRateLastsOnlyWhileFramesBearItOut(t *testing.T) {
	const ceiling, slow = 2_000_000, 250_000
	g, now := newGauge(ceiling), time.Unix(0, 0)
	send := func(span time.Duration, bytes int, every time.Duration) (rate int) {
		for end := now.Add(span); now.Before(end); now = now.Add(every) {
			rate = g.note(departure{at: now, bytes: bytes, took: airtime(bytes, slow), followed: true})
		}
		return rate
	}
	if rate := send(5*time.Minute, radio.MaxFrameBytes, 50*time.Millisecond); rate > slow*11/10 {
		t.Fatalf("a slow channel is measured at %d", rate)
	}
	if rate := send(30*time.Second, 100, 3*time.Second); rate > slow*11/10 {
		t.Errorf("after a short pause, the rate is %d", rate)
	}
	if rate := send(40*time.Second, 100, 3*time.Second); rate != ceiling {
		t.Errorf("after only beacons for over a minute, the rate is still %d", rate)
	}
}
