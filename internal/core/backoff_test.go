package core

import (
	"testing"
	"time"

	"example.com/cairn/internal/transfer"
	"example.com/cairn/internal/wire"
)

const (
	starvedWait                = 400 * time.Millisecond
	somePrice   transfer.Grade = 120
)

var fullFrame = wire.Airtime(wire.MaxFrameBytes, DefaultBitsPerSecond)

// chain is a row of devices that each hear the one before. Only the first one's frames wait.
type chain struct {
	devices [4]backoff
	now     time.Duration
}

func (c *chain) run(seconds int, wait time.Duration, harm float64, frame time.Duration) {
	for range seconds {
		c.now += time.Second
		c.devices[0].left(c.now, wait, 1, frame)
		for at := range c.devices {
			c.devices[at].tick(c.now, harm, somePrice)
		}
		for at := range len(c.devices) - 1 {
			out := wire.Outbox{Emit: func(messages []byte, _ wire.Kind) {
				for _, payload := range wire.Messages(messages) {
					r := wire.NewReader(payload)
					c.devices[at+1].hear(&r)
				}
			}}
			c.devices[at].report(&out)
			out.Flush()
		}
	}
}

func TestAStarvedDeviceIsFeltForTwoHopsAndOnlyWhileItStarves(t *testing.T) {
	var c chain
	c.run(20, starvedWait, 1, fullFrame)
	for hops, d := range c.devices {
		if felt := d.pressure() > 1 && d.worst.price == somePrice; felt != (hops <= 2) {
			t.Errorf("%d hops away, the pressure is %.1f and the price %d", hops, d.pressure(), d.worst.price)
		}
	}
	c.run(20, fullFrame, 1, fullFrame)
	for hops, d := range c.devices {
		if d.pressure() > 0 || d.worst.price > 0 {
			t.Errorf("%d hops away, a pressure of %.1f and a price of %d remain", hops, d.pressure(), d.worst.price)
		}
	}
}

func TestAWaitThatIsHarmlessOrUsualForTheRadioIsNoJam(t *testing.T) {
	var harmless, slow chain
	harmless.run(20, starvedWait, 0, fullFrame)
	slow.run(20, starvedWait, 1, 10*fullFrame)
	if a, b := harmless.devices[1].pressure(), slow.devices[1].pressure(); a > 0 || b > 0 {
		t.Errorf("the pressures are %.1f and %.1f", a, b)
	}
}

func TestOnlyAJamHoldsBackTalkAndBulkAndNotForLong(t *testing.T) {
	for _, wait := range []time.Duration{fullFrame, starvedWait} {
		var c chain
		c.run(20, wait, 1, fullFrame)
		b, jammed := &c.devices[2], wait == starvedWait
		for range 1000 {
			b.queueTalk(c.now, 0, fullFrame, 60)
			b.left(c.now, 0, 1, fullFrame)
			b.queueBulk(0)
			b.left(c.now, 0, 1, fullFrame)
		}
		if silence := b.talkAt(0) - c.now; (silence > 0) != jammed || silence > longestSilence {
			t.Errorf("beside waits of %v, it is silent for %v", wait, silence)
		}
		if rest := b.restUntil - c.now; (rest > 0) != jammed || rest > longestRest {
			t.Errorf("beside waits of %v, it rests for %v", wait, rest)
		}
		if b.queueTalk(c.now, 0, fullFrame, 60); (b.talkAt(1) == wire.Never) != jammed {
			t.Errorf("beside waits of %v, with talk in the radio, it talks at %v", wait, b.talkAt(1))
		}
	}
}

func TestOnlyAPlainDeviceRestsAfterItsOwnHarmlessWaits(t *testing.T) {
	for _, plain := range []bool{false, true} {
		var c chain
		c.devices[0].plain = plain
		c.run(20, starvedWait, 0, fullFrame)
		if rest := c.devices[0].restUntil - c.now; (rest > 0) != plain || rest > longestPlainRest {
			t.Errorf("plain (%v), it rests for %v", plain, rest)
		}
	}
}
