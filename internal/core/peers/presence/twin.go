package presence

import (
	"time"

	"example.com/cairn/internal/model/wire"
)

const (
	challengeEvery = time.Second
	// twinFor outlasts several lost beacons.
	twinFor = 30 * time.Second
)

// The two messages that show a twin to be live.
const (
	challenge = iota
	response
)

// twin tells another live device with this one's name from a replay of its own earlier frames.
type twin struct {
	token                              uint64
	challengedAt, answeredAt, provedAt time.Duration
	frames                             stream
}

// HasTwin reports whether another live device with this one's name has been heard lately.
func (t *Table) HasTwin(now time.Duration) bool { return now < t.twin.provedAt+twinFor }

// HeardOfTwin takes a link's word that one was live at some time.
func (t *Table) HeardOfTwin(at time.Duration) { t.twin.provedAt = max(t.twin.provedAt, at) }

// HearStale looks for a proof in a frame that Judge has taken for a recording, because a proven stream of the
// same name goes on beside it. With a proof it is a twin's, who needs news like any other neighbour.
func (t *Table) HearStale(now time.Duration, h wire.Header, messages []byte) {
	d := t.sender(h.From)
	if now >= d.contestedAt+quietFor || d.proposed.proven || h.Counter>>32 == d.live.counter>>32 {
		return
	}
	for kind, payload := range wire.Messages(messages) {
		if r := wire.NewReader(payload); kind == wire.Proof && t.proofs.fresh(now, uint32(r.Fixed(4))) {
			d.proposed = newStream(now, h)
			d.proposed.proven = true
		}
	}
}

// HearOwnName takes the messages of a frame that has this device's name and another session.
// It reports whether the frame is a live twin's, and on time.
func (t *Table) HearOwnName(now time.Duration, h wire.Header, messages []byte, out *wire.Outbox) (live bool) {
	tw := &t.twin
	live = t.HasTwin(now) && tw.frames.continues(now, h)
	send := func(kind byte, token uint64) {
		w := wire.Writer{kind}
		w.Fixed(token, 8)
		out.Add(wire.Twin, w)
	}
	for kind, payload := range wire.Messages(messages) {
		r := wire.NewReader(payload)
		step, token := r.Byte(), r.Fixed(8)
		switch {
		case kind != wire.Twin || !r.OK():
		case step == challenge && now > tw.answeredAt+challengeEvery/2:
			tw.answeredAt = now
			send(response, token)
		case step == response && token == tw.token && now < tw.challengedAt+challengeEvery:
			tw.provedAt, tw.frames = now, newStream(now, h)
		}
	}
	if now > tw.challengedAt+challengeEvery && now > tw.provedAt+twinFor/3 {
		tw.token, tw.challengedAt = t.rand.Uint64(), now
		send(challenge, tw.token)
	}
	return live
}
