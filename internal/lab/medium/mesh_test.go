package medium

import (
	"testing"
	"time"

	"example.com/cairn/internal/lab/mobility"
	"example.com/cairn/internal/lab/scenario"
)

// A full packet takes this long on one hop at 20 Mbit/s.
const fullPacket = 20*time.Microsecond + 1464*8*time.Second/20_000_000

func meshInLine(r scenario.Radio, metres ...float64) *Mesh {
	r.UnicastBitsPerS = 20_000_000
	m := NewMesh(inLine(r, metres...))
	for device := range metres {
		m.Power(device, true)
	}
	return m
}

// play calls send before each tick, and counts the packets that each device gets.
func (m *Mesh) play(length time.Duration, send func()) (heard []int) {
	heard = make([]int, len(m.routers))
	for end := m.air.now + length; m.air.now < end; {
		send()
		m.air.Step()
		m.Step()
		for device := range heard {
			heard[device] += len(m.Heard(device, nil))
		}
	}
	return heard
}

func (m *Mesh) sendMany(count, from, to int) {
	for range count {
		m.Send(m.air.now, from, to, frame, "data")
	}
}

func TestEachHopOfAMeshTakesItsAirtime(t *testing.T) {
	m := meshInLine(steadyRadio(), 0, 100, 200, 300)
	heard := m.play(time.Second, func() { m.sendMany(1, 0, 3) })
	if air := m.air.Airtime()["data"]; heard[1]+heard[2] > 0 || heard[3] != 50 || air != 50*3*fullPacket {
		t.Errorf("%v were heard, in %v of air", heard, air)
	}
}

func TestSendersOnAMeshShareTheAirThatTheySense(t *testing.T) {
	m := meshInLine(steadyRadio(), 0, 10, 20, 30, 1000, 1010)
	heard := m.play(time.Second, func() { m.sendMany(50, 0, 1); m.sendMany(50, 2, 3); m.sendMany(50, 4, 5) })
	if whole := int(time.Second / fullPacket); abs(heard[5]-whole) > 2 || abs(heard[1]-whole/2) > 2 || abs(heard[3]-whole/2) > 2 {
		t.Errorf("%v were heard, where one channel carries %d", heard, whole)
	}
	if idle := m.air.Idle(); idle > 10*time.Millisecond {
		t.Errorf("the air was idle for %v", idle)
	}
}

func abs(n int) int { return max(n, -n) }

func TestAMeshTriesALostPacketAgain(t *testing.T) {
	r := steadyRadio()
	r.Loss = 0.3
	m := meshInLine(r, 0, 10)
	heard := m.play(10*time.Second, func() { m.sendMany(2, 0, 1) })
	if tries := float64(m.air.Airtime()["data"] / fullPacket); heard[1] < 995 || tries < 1350 || tries > 1500 {
		t.Errorf("%d of 1,000 were heard, in %.0f tries", heard[1], tries)
	}
}

func TestAMeshFloodsItsIslandThreeTimesOver(t *testing.T) {
	m := meshInLine(steadyRadio(), 0, 100, 200, 1000)
	m.sendMany(1, 0, Everyone)
	heard := m.play(time.Second, func() {})
	if air := m.air.Airtime()["data"]; [4]int(heard) != [4]int{0, 1, 1, 0} || air != 3*3*fullFrame {
		t.Errorf("%v were heard, in %v of air", heard, air)
	}
}

func TestAMeshKeepsAStaleRouteForTwoSeconds(t *testing.T) {
	m := meshInLine(steadyRadio(), 0, 100, 200, 1000)
	send := func() { m.sendMany(1, 0, 2) }
	m.play(Tick, send)
	m.air.Move([]mobility.Point{{X: 0}, {X: 1000}, {X: 200}, {X: 100}}) // another takes the relay's place
	if stale, fresh := m.play(routesLast-Tick, send), m.play(time.Second, send); stale[2] != 0 || fresh[2] < 50 {
		t.Errorf("%d were heard on the stale route, and then %d", stale[2], fresh[2])
	}
}
