package uplink

import (
	"testing"
	"time"

	"example.com/cairn/internal/model/wire"
)

// carried plays a sender that always has more, over a path of 64,000 bytes a second, to an end that runs only when it is told to.
// It returns the bytes a second of the last minute, and the longest that a packet then queued on the path.
func carried(runs func(now time.Duration) bool) (perSecond int, queued time.Duration) {
	const oneWay, rate, from, to = 325 * time.Millisecond, 64_000, 30 * time.Second, 90 * time.Second
	type parcel struct {
		at    time.Duration
		bytes []byte
	}
	van, base := newPipe(0, 0, false), newPipe(0, 0, false)
	var out, back []parcel
	var freeAt time.Duration
	for now, bytes := time.Duration(0), 0; now < to; now += 10 * time.Millisecond {
		for ; len(back) > 0 && back[0].at <= now; back = back[1:] {
			van.open(now, 0, new(wire.NewReader(back[0].bytes)))
		}
		for !van.holdsBack(now) {
			packet := van.seal(now, make([]byte, van.packetBytes()), cargo{})
			if freeAt = max(freeAt, now); now >= from {
				bytes, queued = bytes+len(packet), max(queued, freeAt-now)
			}
			freeAt += time.Duration(costOf(len(packet))) * time.Second / rate
			out = append(out, parcel{freeAt + oneWay, packet})
		}
		for ; runs(now) && len(out) > 0 && out[0].at <= now; out = out[1:] {
			base.open(now, now-out[0].at, new(wire.NewReader(out[0].bytes)))
		}
		if runs(now) && now >= base.ackAt {
			back = append(back, parcel{now + oneWay, base.seal(now, nil, cargo{})})
		}
		perSecond = bytes / int((to - from).Seconds())
	}
	return perSecond, queued
}

func TestAFarEndThatStallsShrinksNoLink(t *testing.T) { // bug 3104
	for _, stall := range []time.Duration{0, 700 * time.Millisecond, 1400 * time.Millisecond, 3 * time.Second} {
		perSecond, queued := carried(func(now time.Duration) bool { return now%(stall+150*time.Millisecond) >= stall })
		if t.Log(stall, perSecond, queued); perSecond < 45_000 || queued > 4*queueTarget {
			t.Errorf("with stalls of %v the path carries %d bytes a second, and packets queue for %v", stall, perSecond, queued)
		}
	}
}
