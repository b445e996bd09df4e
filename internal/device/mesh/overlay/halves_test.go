package overlay

import (
	"bytes"
	"net/netip"
	"testing"
	"time"

	"example.com/cairn/internal/device/discovery"
	"example.com/cairn/internal/model/wire"
)

func TestFullFramesCrossANarrowPathAndGoWholeOnceItIsWide(t *testing.T) {
	n := newNetwork(1, 2)
	n.mustJoin(t, "the start")
	from, to := n.devices[0], n.devices[1]
	cipher := wire.NewCipher(incidentKey, from.name, 1)
	var frame []byte
	var widest, packets, arrived int
	n.tap = func(_ *device, _ netip.Addr, packet []byte) {
		if !discovery.IsEnvelope(packet) {
			if packets++; len(packet) <= widest && bytes.Equal(to.Frame(packet), frame) {
				arrived++
			}
		}
	}
	send := func(frames int) {
		packets, arrived = 0, 0
		for range frames {
			frame = cipher.Seal(n.now, make([]byte, wire.MaxFrameBytes-40))
			from.Broadcast(n.now, frame)
			n.run(100 * time.Millisecond)
		}
	}
	for _, path := range []struct{ widest, mostPackets, leastArrived int }{{1472, 200, 200}, {narrowBytes, 400, 198}, {1472, 200, 200}} {
		widest = path.widest
		send(110)
		if send(200); packets > path.mostPackets || arrived < path.leastArrived {
			t.Errorf("over a path for %d bytes, %d of 200 frames came in %d packets", widest, arrived, packets)
		}
	}
}

// FuzzFrame has a stranger's packets come between two halves. They may cost that frame, and no later one.
func FuzzFrame(f *testing.F) {
	n := newNetwork(1, 2)
	n.run(6 * time.Second)
	to, frame := n.devices[1], wire.NewCipher(incidentKey, n.devices[0].name, 1).Seal(0, make([]byte, wire.MaxFrameBytes-40))
	halves := (&width{narrow: true}).packets(0, frame)
	for _, sample := range [][]byte{nil, {firstHalf}, halves[0], halves[1], halves[1][:headBytes], frame} {
		f.Add(sample)
	}
	f.Fuzz(func(t *testing.T, packet []byte) {
		to.Frame(halves[0])
		to.Frame(packet)
		to.Frame(halves[1])
		if to.Frame(halves[0]) != nil || !bytes.Equal(to.Frame(halves[1]), frame) || to.Frame(halves[1]) != nil {
			t.Error("the next frame did not come once")
		}
	})
}
