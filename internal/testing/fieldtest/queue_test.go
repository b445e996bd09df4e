package fieldtest

import (
	"os"
	"slices"
	"testing"
	"time"

	"example.com/cairn/internal/core"
	"example.com/cairn/internal/device/radio"
	"example.com/cairn/internal/device/radio/udp"
)

// limit slows what leaves an interface, as a slow or busy channel does. The queue in front is long.
func limit(name, rate string) []string {
	return []string{"tc", "qdisc", "replace", "dev", name, "root", "tbf", "rate", rate, "burst", "1600", "limit", "1000000"}
}

// Two radios in one process share a clock, so the test runs itself again inside a namespace.
func TestAFrameHasLeftWhenTheKernelHasSentIt(t *testing.T) {
	const inside = "CAIRN_TEST_INSIDE"
	if os.Getenv(inside) == "" {
		t.Parallel()
		f := newField(t, "tc")
		// Unlike air, tbf saves up the time that a sender waits for a core, so on a busy machine the next frame would seem fast.
		t.Log(f.run("ip", "netns", "exec", f.namespace(), "nice", "-n", "-39", "env", inside+"=1", os.Args[0], "-test.v", "-test.run=^"+t.Name()+"$"))
		return
	}
	f := &field{TB: t}
	f.check(os.WriteFile("/proc/sys/net/ipv6/conf/default/accept_dad", []byte("0"), 0))
	f.run("ip", "link", "add", "near", "up", "type", "veth", "peer", "name", "far")
	f.run("ip", "link", "set", "far", "up")
	f.run(limit("near", "500kbit")...)
	open := func(name string) *udp.Radio {
		r, err := udp.Open(name, core.DefaultBitsPerSecond)
		f.check(err)
		t.Cleanup(func() { r.Close() })
		return r
	}
	near, far := open("near"), open("far")
	time.Sleep(2 * time.Second) // for the kernel to see the carrier

	const frames, queued = 200, 4
	arrivals := make(chan time.Duration, frames)
	go func() {
		for in, err := far.Receive(); err == nil; in, err = far.Receive() {
			for range in.Frames {
				arrivals <- in.At // of the first, by the kernel's stamp
			}
		}
	}()
	var departures []time.Duration
	rate := 0
	for sent := 0; len(departures) < frames; {
		for ; sent < min(len(departures)+queued, frames); sent++ {
			f.check(near.Send(&radio.Output{Frames: []core.Frame{{Bytes: make([]byte, radio.MaxFrameBytes)}}}))
		}
		in, err := near.Receive()
		f.check(err)
		departures = append(departures, slices.Repeat([]time.Duration{in.At}, in.Left)...)
		if in.Rate != 0 {
			rate = in.Rate
		}
	}
	var lags []time.Duration
	for _, departure := range departures {
		select {
		case arrival := <-arrivals:
			lags = append(lags, departure-arrival)
		case <-time.After(patience):
			t.Fatalf("only %d frames arrived", len(lags))
		}
	}
	slices.Sort(lags)
	t.Logf("told %v to %v after arrival, %v as a rule; %d bit/s measured, %.0f carried", lags[0], lags[frames-1], lags[frames/2],
		rate, (frames-1)*8*(radio.MaxFrameBytes+62)/(departures[frames-1]-departures[0]).Seconds())
	// A frame takes 23 ms here, so a report one frame early or late is far outside this.
	if slack := 10 * time.Millisecond; lags[frames/20] < -slack || lags[frames/2] > slack {
		t.Error("the reports do not follow the frames")
	}
	if rate < 450_000 || rate > 550_000 {
		t.Error("that is not the rate")
	}
}
