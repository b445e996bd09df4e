package emu

import (
	"io"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"example.com/cairn/internal/lab/district"
	"example.com/cairn/internal/lab/scenario"
)

// BenchmarkTick times the hub's own goroutine, without the parts' senders, for a region of 5,009 devices on 51 parts, with made-up frames at measured rates.
func BenchmarkTick(b *testing.B) {
	crews, seconds, items := 313, 900, 20_000
	s, err := scenario.Overrides{Crews: &crews, Seconds: &seconds, Items: &items}.Load("region")
	if err != nil {
		b.Fatal(err)
	}
	d, err := district.New(s)
	if err != nil {
		b.Fatal(err)
	}
	for _, load := range []struct {
		name          string
		short, pieces float64 // a second, from each device and from each crew
	}{{"steady", 3.2, 25}, {"start", 15, 0}, {"overload", 30, 50}} {
		b.Run(load.name, func(b *testing.B) {
			h, err := newHub(&Config{Scenario: s, Out: b.TempDir(), Parts: 52, BareHub: true, Idle: true, Progress: io.Discard}, d, terms{}, nil)
			if err != nil {
				b.Fatal(err)
			}
			h.born, h.schedule.Zero = h.born-time.Hour, 1
			for device := range h.air.pids {
				h.air.pids[device] = 1
			}
			random := rand.New(rand.NewPCG(1, 1))
			var took []time.Duration
			for b.Loop() {
				var frames []event
				for device := range d.Devices() {
					if device%scenario.CrewSize == 0 && random.Float64() < load.pieces/50 {
						frames = append(frames, event{Device: device, Frame: make([]byte, 1400), Purpose: "piece"})
					}
					if random.Float64() < load.short/50 {
						frames = append(frames, event{Device: device, Frame: make([]byte, 150), Purpose: "beacon"})
					}
				}
				began := time.Now()
				for _, e := range frames {
					h.air.send(e)
				}
				h.tick()
				took = append(took, time.Since(began))
			}
			slices.Sort(took)
			b.ReportMetric(took[len(took)/2].Seconds()*1000, "median-ms")
			b.ReportMetric(took[len(took)*99/100].Seconds()*1000, "p99-ms")
		})
	}
}
