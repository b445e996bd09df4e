package medium

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"example.com/cairn/internal/lab/mobility"
	"example.com/cairn/internal/lab/scenario"
)

const (
	fullFrame   = 6048 * time.Microsecond // 192 µs and 1,464 bytes at 2 Mbit/s
	meanBackoff = 310 * time.Microsecond
	// A frame's time and the idle gap, rounded up to the slot grid.
	fullFrameAndGap = 6100 * time.Microsecond
)

var frame = make([]byte, MaxFrameBytes)

func steadyRadio() scenario.Radio {
	r := scenario.DefaultRadio()
	r.Loss, r.Fade = 0, 0
	return r
}

// inLine returns air with devices at these metres along a line.
func inLine(r scenario.Radio, metres ...float64) *Medium {
	m := New(r, len(metres), 1)
	var positions []mobility.Point
	for _, x := range metres {
		positions = append(positions, mobility.Point{X: x})
	}
	m.Move(positions)
	return m
}

type tally struct {
	sent  map[int]float64
	heard map[[2]int]float64 // by sender and receiver
}

func (t tally) share(from, to int) float64 { return t.heard[[2]int{from, to}] / t.sent[from] }

func topUp(m *Medium, device int) {
	for s := &m.stations[device]; len(s.waiting)+s.onAir < QueueFrames; {
		m.Send(device, frame, "test")
	}
}

// saturate keeps the senders' queues full for a while.
func saturate(m *Medium, length time.Duration, senders ...int) tally {
	t := tally{map[int]float64{}, map[[2]int]float64{}}
	for end := m.Now() + length; m.Now() < end; {
		for _, device := range senders {
			topUp(m, device)
		}
		m.Step()
		for device := range m.stations {
			t.sent[device] += float64(m.Left(device))
			for _, d := range m.Heard(device, nil) {
				t.heard[[2]int{d.From, device}]++
			}
		}
	}
	return t
}

func near(t *testing.T, what string, got, want, tolerance float64) {
	t.Helper()
	if !(math.Abs(got-want) <= tolerance) {
		t.Errorf("%s = %.4f, want %.4f ± %.4f", what, got, want, tolerance)
	}
}

var soloFramesPerMinute = float64(time.Minute) / float64(fullFrameAndGap+meanBackoff)

func TestOneSenderFillsTheChannel(t *testing.T) {
	m := inLine(steadyRadio(), 0, 80)
	got := saturate(m, time.Minute, 0)
	near(t, "frames in a minute", got.sent[0], soloFramesPerMinute, 10)
	near(t, "share heard", got.share(0, 1), 1, 0)
	near(t, "airtime in frames", float64(m.Airtime()["test"]/fullFrame), got.sent[0], 1)
}

func TestTwoSendersShareAndSometimesCollide(t *testing.T) {
	got := saturate(inLine(steadyRadio(), 0, 80, 40), 5*time.Minute, 0, 1)
	near(t, "first sender's share", got.sent[0]/(got.sent[0]+got.sent[1]), 0.5, 0.01)
	// One round in 32 is a collision, and takes two frames: 2 of 33.
	near(t, "share heard between them", got.share(0, 2), 31.0/33, 0.005)
	near(t, "share heard by the other sender", got.share(0, 1), got.share(0, 2), 0)
	// Both count during the same idle slots, so a frame waits for half its own backoff.
	rounds := float64(5*time.Minute) / float64(fullFrameAndGap+meanBackoff*33/64)
	near(t, "frames", got.sent[0]+got.sent[1], rounds*33/32, 100)
}

func TestCrowdCollidesAsItsBackoffPredicts(t *testing.T) {
	const crowd = 16
	metres, senders := []float64{0}, []int{}
	for i := range crowd {
		metres, senders = append(metres, 50+float64(i)), append(senders, i+1)
	}
	got := saturate(inLine(steadyRadio(), metres...), time.Minute, senders...)
	var mean float64
	for _, sender := range senders {
		mean += got.share(sender, 0) / crowd
	}
	// After an idle slot each sender's count ends with chance 2/32. One frame in 32 draws 0, and seldom has a rival.
	near(t, "share heard", mean, 31.0/32*math.Pow(1-2.0/32, crowd-1)+1.0/32, 0.015)
}

func TestSendersOutOfSenseRangeDoNotShare(t *testing.T) {
	got := saturate(inLine(steadyRadio(), 0, 251), time.Minute, 0, 1)
	near(t, "frames of each", got.sent[1], soloFramesPerMinute, 10)
}

func TestHiddenSenderRuinsOnlyLongLinks(t *testing.T) {
	r := steadyRadio()
	// Devices 0 and 1 cannot sense each other. The others listen at 30, 100 and 105 m from device 0.
	got := saturate(inLine(r, 0, 252, 30, 100, 105), time.Minute, 0, 1)
	near(t, "far from the hidden sender", got.share(0, 2), 1, 0)
	near(t, "just beyond its range", got.share(0, 3), 1, 0)
	near(t, "within its range", got.share(0, 4), 0, 0)
}

func TestNearSenderCapturesTheReceiver(t *testing.T) {
	r := steadyRadio()
	r.SenseRangeM = 1
	got := saturate(inLine(r, 0, 90, 29, 31), 10*time.Second, 0, 1)
	near(t, "interferer over twice as far", got.share(0, 2), 1, 0)
	near(t, "interferer under twice as far", got.share(0, 3), 0, 0)
	near(t, "receiver that is sending", got.share(0, 1), 0, 0)
}

func TestLossRisesWithDistance(t *testing.T) {
	r := steadyRadio()
	r.Loss = 0.1
	got := saturate(inLine(r, 0, 10, 105, 127.5, 141, 150), 2*time.Minute, 0)
	for i, want := range []float64{0.9, 0.9, 0.45, 0.18, 0} {
		near(t, fmt.Sprint("share heard by device ", i+1), got.share(0, i+1), want, 0.012)
	}
}

func TestChainCarriesAThirdOfTheChannel(t *testing.T) {
	// With carrier sense over two hops, the three senders of a three-hop chain take turns.
	r := steadyRadio()
	r.RangeM, r.SenseRangeM = 115, 230
	m := inLine(r, 0, 80, 160, 240)
	var arrived float64
	for m.Now() < time.Minute {
		// Twelve frames under way keep the air busy and overflow no queue.
		for len(m.stations[0].waiting)+len(m.stations[1].waiting)+len(m.stations[2].waiting) < 12 {
			m.Send(0, frame, "test")
		}
		m.Step()
		for device := 1; device <= 3; device++ {
			for _, d := range m.Heard(device, nil) {
				switch {
				case d.From != device-1:
				case device == 3:
					arrived++
				default:
					m.Send(device, d.Bytes, "test")
				}
			}
		}
	}
	near(t, "share of one hop's throughput", arrived/soloFramesPerMinute, 1.0/3, 0.03)
}

func TestFadesAreSymmetricClippedAndLastTwoToSixSeconds(t *testing.T) {
	m := New(scenario.DefaultRadio(), 2, 1)
	var last, sum, squares, draws float64
	var changed time.Duration
	for now := time.Duration(0); now < 3*time.Hour; now += Tick {
		g := m.fade(0, 1, now)
		if g == last {
			continue
		}
		if g != m.fade(1, 0, now) || math.Abs(g) > 2 {
			t.Fatalf("fades at %v are %v and %v", now, g, m.fade(1, 0, now))
		}
		// Two clipped draws in a row can be equal, and look like one.
		if lasted := now - changed; draws > 1 && math.Abs(last) < 2 && (lasted < 2*time.Second || lasted > 6*time.Second) {
			t.Fatalf("a fade lasted %v", lasted)
		}
		last, changed, sum, squares, draws = g, now, sum+g, squares+g*g, draws+1
	}
	near(t, "mean", sum/draws, 0, 0.06)
	near(t, "deviation", math.Sqrt(squares/draws), 0.959, 0.04)
}

func TestFadingCarriesSomeFramesBeyondTheRange(t *testing.T) {
	got := saturate(inLine(scenario.DefaultRadio(), 0, 84, 155, 180), 2*time.Minute, 0)
	near(t, "short link", got.share(0, 1), 0.98, 0.005)
	near(t, "edge link", got.share(0, 2), 0.08, 0.06)
	near(t, "beyond every fade", got.share(0, 3), 0, 0)
}

func TestQueueKeepsOrderAndRefusesMore(t *testing.T) {
	m := inLine(steadyRadio(), 0, 50)
	if m.Send(0, make([]byte, MaxFrameBytes+1), "test") {
		t.Error("an oversized frame was accepted")
	}
	var want, got []byte
	for i := range byte(20) {
		if m.Send(0, []byte{i}, "test") {
			want = append(want, i)
		}
	}
	m.Step()
	for _, d := range m.Heard(1, nil) {
		got = append(got, d.Bytes...)
	}
	if len(want) != QueueFrames || !slices.Equal(got, want) || m.Left(0) != 21 {
		t.Errorf("accepted %v, heard %v, %d left", want, got, m.Left(0))
	}
}

func TestMutedRadioNeitherSendsNorHears(t *testing.T) {
	m := inLine(steadyRadio(), 0, 50)
	topUp(m, 1)
	m.Mute(1, true)
	got := saturate(m, time.Second, 0)
	if len(got.heard) != 0 || got.sent[1] != QueueFrames {
		t.Errorf("while muted: %v", got)
	}
	m.Mute(1, false)
	near(t, "share heard afterwards", saturate(m, time.Second, 0).share(0, 1), 1, 0)
}

func TestResetForgetsTheQueue(t *testing.T) {
	m := inLine(steadyRadio(), 0, 50)
	saturate(m, Tick, 0)
	m.Reset(0)
	if got := saturate(m, time.Second); got.sent[0] != 0 || got.heard[[2]int{0, 1}] != 1 {
		t.Errorf("want only the frame on the air heard, and no notice; got %v", got)
	}
}

func TestFixHasTheStatedError(t *testing.T) {
	r := scenario.DefaultRadio()
	m := inLine(r, 100)
	var squares float64
	const fixes = 5000
	for range fixes {
		m.Step()
		east, north := m.Fix(0).From(scenario.Place(100, 0))
		squares += east*east + north*north
	}
	near(t, "error on each axis", math.Sqrt(squares/2/fixes), r.PositionErrorM, 0.15)
	r.PositionErrorM = -1
	if inLine(r, 100).Fix(0).Known {
		t.Error("got a fix where there is none")
	}
}

// BenchmarkTick plays one tick with a sender in every crew of 16, and collects what all hear.
func BenchmarkTick(b *testing.B) {
	for _, c := range []struct {
		devices, senderEvery int
		sideM                float64
	}{{640, 16, 1000}, {640, 1, 1000}, {640, 1, 70}, {4000, 16, 2500}} {
		b.Run(fmt.Sprint(c), func(b *testing.B) {
			random := rand.New(rand.NewPCG(1, 1))
			positions := make([]mobility.Point, c.devices)
			for i := range positions {
				positions[i] = mobility.Point{X: random.Float64() * c.sideM, Y: random.Float64() * c.sideM}
			}
			m := New(scenario.DefaultRadio(), c.devices, 1)
			m.Move(positions)
			var heard []Delivery
			for b.Loop() {
				for device := 0; device < c.devices; device += c.senderEvery {
					topUp(m, device)
				}
				m.Step()
				for device := range c.devices {
					heard = m.Heard(device, heard[:0])
				}
			}
		})
	}
}

func TestFewerSlotsCollideMore(t *testing.T) {
	r := steadyRadio()
	r.BackoffSlots = 16
	if lost := 1 - saturate(inLine(r, 0, 10), 5*time.Minute, 0, 1).share(0, 1); math.Abs(lost-2./17) > 0.01 {
		t.Errorf("%.3f of the frames collide", lost)
	}
}

func TestADeafRadioStillSends(t *testing.T) {
	m := inLine(steadyRadio(), 0, 10)
	for _, deaf := range []bool{true, false} {
		m.Deafen(1, deaf)
		if got := saturate(m, time.Second, 0, 1); got.share(1, 0) < 0.8 || deaf != (got.share(0, 1) == 0) {
			t.Errorf("deaf %v: %v", deaf, got)
		}
	}
}

func TestIdleAirIsWhatTheUsualDeviceDoesNotSense(t *testing.T) {
	m := inLine(steadyRadio(), 0, 200, 1000, 2000)
	saturate(m, 10*time.Second, 0)
	// Two devices sense nothing, and two only the gaps between frames.
	near(t, "idle share", m.Idle().Seconds()/m.Now().Seconds(), 0.525, 0.01)
}

func TestACopyAnswersAsItsStepDidWhileTheAirPlaysOn(t *testing.T) {
	const devices = 40
	radio := scenario.DefaultSettings("", 1).Radio
	m, kept := New(radio, devices, 1), New(radio, devices, 1)
	outcome := func(of *Medium) (text string) {
		for device := range devices {
			text += fmt.Sprintln(of.Heard(device, nil), of.Left(device), of.FixDue(device), of.Fix(device))
		}
		return text
	}
	var was string
	for step := range 100 {
		var positions []mobility.Point
		for device := range devices {
			positions = append(positions, mobility.Point{X: float64(device*30 + step), Y: float64(device * step % 100)})
			m.Send(device, []byte{byte(step), byte(device)}, "test")
		}
		m.Move(positions)
		m.Deafen(step%devices, step < devices)
		if m.Step(); step > 0 && outcome(kept) != was {
			t.Fatalf("the copy of step %d answers differently", step-1)
		}
		m.CopyTo(kept)
		was = outcome(m)
	}
}
