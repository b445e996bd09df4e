package presence

import (
	"slices"
	"time"

	"example.com/cairn/internal/item"
	"example.com/cairn/internal/wire"
)

const (
	// rechallengeAfter is how long a proof may take before it is asked for again.
	rechallengeAfter = 200 * time.Millisecond
	// maxHeld bounds the messages that wait for proofs. The comparison of catalogs makes up for any others.
	maxHeld = 32
)

// proof tells a sender from a recording of it. Frames played back at their
// own pace keep step with each other, but they cannot answer a challenge.
type proof struct {
	proven                 bool
	token                  uint64
	challengedAt, repeatAt time.Duration
}

// Held is a message that has waited for its sender's proof.
type Held struct {
	At      time.Duration
	Payload []byte
	from    item.DeviceID
	token   uint64
}

// Proven reports whether a device's live frames are known not to be a recording.
func (t *Table) Proven(id item.DeviceID) bool { return t.device(id).live.proven }

// Hold keeps a copy of a message whose ages would be wrong if it were a recording, and challenges its sender.
func (t *Table) Hold(now time.Duration, from item.DeviceID, payload []byte, out *wire.Outbox) {
	p := &t.device(from).live.proof
	if p.token == 0 || now > p.challengedAt+maxLag {
		p.token, p.challengedAt, p.repeatAt = max(t.rand.Uint64(), 1), now, now
	}
	if len(t.held) < maxHeld {
		t.held = append(t.held, Held{now, slices.Clone(payload), from, p.token})
	}
	t.Rechallenge(now, out)
}

// Rechallenge sends the challenges that are due, and returns when more will be.
func (t *Table) Rechallenge(now time.Duration, out *wire.Outbox) time.Duration {
	due := wire.Never
	t.held = slices.DeleteFunc(t.held, func(h Held) bool {
		p := &t.device(h.from).live.proof
		if p.token != h.token || now > p.challengedAt+maxLag {
			return true
		}
		if now >= p.repeatAt {
			p.repeatAt = now + rechallengeAfter
			sendProof(out, challenge, h.from, p.token)
		}
		due = min(due, p.repeatAt)
		return false
	})
	return due
}

// HearProof answers a challenge, or takes a response and returns the messages that waited for it.
func (t *Table) HearProof(now time.Duration, from item.DeviceID, live bool, r *wire.Reader, out *wire.Outbox) (freed []Held) {
	step, to, token := r.Byte(), item.DeviceID(r.Fixed(4)), r.Fixed(8)
	if !r.OK() || to != t.self || token == 0 {
		return nil
	}
	if step == challenge {
		sendProof(out, response, from, token)
		return nil
	}
	p := &t.device(from).live.proof
	if !live || token != p.token || now > p.challengedAt+maxLag {
		return nil
	}
	p.proven = true
	t.held = slices.DeleteFunc(t.held, func(h Held) bool {
		if h.token == token {
			freed = append(freed, h)
		}
		return h.token == token
	})
	return freed
}

func sendProof(out *wire.Outbox, step byte, to item.DeviceID, token uint64) {
	w := wire.Writer{step}
	w.Fixed(uint64(to), 4)
	w.Fixed(token, 8)
	out.Add(wire.Proof, w)
}
