package core

import (
	"time"

	"example.com/cairn/internal/transfer"
	"example.com/cairn/internal/wire"
)

const (
	// A jam begins where frames usually wait longer than jamWait for the air. Each further waitPerPressure adds 1
	// to its pressure. A full frame takes 6 ms at the default rate, and on a slower radio all waits count for less.
	jamWait, waitPerPressure = 60 * time.Millisecond, 40 * time.Millisecond
	// Transfers are told of a jam only above jamPressure, since taking turns slows repairs.
	jamPressure = 0.5
	// crowdHarm is the part of its wait beyond that which a device in a crowd reports while it lacks no news.
	crowdHarm = 0.2
	// The usual wait follows the last waitMemory frames, and fades once none has left for waitFadesAfter.
	waitMemory     = 4
	waitFadesAfter = 3 * time.Second
	longestWait    = time.Second
	waitUnit       = 10 * time.Millisecond
	// worstMemory is in ticks.
	worstMemory = 3
)

// hardship is what a device in a jam suffers.
type hardship struct {
	wait  time.Duration  // for the air, as a rule
	price transfer.Grade // of the air around it
}

func (h *hardship) raise(other hardship) {
	h.wait, h.price = max(h.wait, other.wait), max(h.price, other.price)
}

// jam finds the worst hardship within two hops. A device between senders that do not sense each other hardly
// ever finds the channel free, while they wait for nothing. Only they can make room, so they must be told.
type jam struct {
	usualWait time.Duration
	leftAt    time.Duration
	own       hardship
	// The worst heard of since the last tick: the neighbours' own, and their neighbours'.
	near, far  hardship
	nearBefore hardship
	worst      hardship
}

// pressure is 0 where nobody waits long.
func (j *jam) pressure() float64 {
	return float64(max(j.worst.wait-jamWait, 0)) / float64(waitPerPressure)
}

func (j *jam) jammed() bool { return j.pressure() > jamPressure }

// left takes how long the radio needed for its latest frames.
func (j *jam) left(now, waited time.Duration, frames int) {
	for range frames {
		j.usualWait += (min(waited/time.Duration(frames), longestWait) - j.usualWait) / waitMemory
	}
	j.leftAt = now
}

func (j *jam) tick(now time.Duration, harm float64, price transfer.Grade) {
	if now > j.leftAt+waitFadesAfter {
		j.usualWait -= j.usualWait / (2 * waitMemory)
	}
	if j.own = (hardship{}); harm > 0 && j.usualWait > jamWait {
		j.own = hardship{jamWait + time.Duration(harm*float64(j.usualWait-jamWait)), price}
	}
	latest := j.own
	latest.raise(j.near)
	latest.raise(j.far)
	j.worst = hardship{j.worst.wait + (latest.wait-j.worst.wait)/worstMemory, latest.price}
	j.nearBefore, j.near, j.far = j.near, hardship{}, hardship{}
}

// report rides in a frame that is leaving anyway.
func (j *jam) report(out *wire.Outbox) {
	near := j.near
	if near.raise(j.nearBefore); max(j.own.wait, near.wait) > 0 {
		out.Add(wire.Jam, []byte{byte(j.own.wait / waitUnit), byte(j.own.price), byte(near.wait / waitUnit), byte(near.price)})
	}
}

func (j *jam) hear(r *wire.Reader) {
	for _, h := range []*hardship{&j.near, &j.far} {
		h.raise(hardship{min(time.Duration(r.Byte())*waitUnit, longestWait), transfer.Grade(r.Byte())})
	}
}

// harm says how much a wait for the air matters to this device. Where it only delays fetching, backing off costs more reads than it saves.
func (n *Node) harm() float64 {
	switch neighbours := len(n.links.Neighbours()); {
	case n.news.Behind():
		return 1
	case neighbours > denseNeighbours:
		return min(crowdHarm+throng(neighbours), 1)
	}
	return 0
}
