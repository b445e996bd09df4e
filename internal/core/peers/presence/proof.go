package presence

import (
	"slices"
	"time"

	"example.com/cairn/internal/model/item"
	"example.com/cairn/internal/model/wire"
)

// Frames played back at their own pace keep step with each other, but they cannot
// name a frame that is newer than they are. So devices name the latest frame that
// they have heard. Naming one that is known to be fresh proves a sender live, and
// makes its frames such witnesses in turn. One frame thus proves its sender to a
// whole crowd, where a challenge from each would cost the square of its size.
const (
	// holdFor is how long a message waits for its sender's proof.
	holdFor = 3 * time.Second
	// Each neighbour spreads the challenges by this much, so that one answer can serve all.
	spreadPerNeighbour = 25 * time.Millisecond
	// rechallengeAfter is how long an answer may take before it is asked for again.
	rechallengeAfter = 250 * time.Millisecond
	// maxHeld bounds the messages that wait for proofs. The comparison of catalogs makes up for any others.
	maxHeld      = 32
	maxWitnesses = 128
)

// proof is whether a stream is known not to be a recording.
type proof struct {
	proven bool
	serial uint32 // ties held messages to the stream, or is 0
}

// proofs is a device's part in proving itself and others.
type proofs struct {
	witnesses   [maxWitnesses]uint32 // a ring of the marks of fresh frames
	heardAt     [maxWitnesses]time.Duration
	count       uint
	latest      uint32 // the mark that this device names
	serials     uint32
	held        []Held
	challengeAt time.Duration
}

// Held is a message that has waited for its sender's proof.
type Held struct {
	At      time.Duration // when it came; once freed, less its Lag
	Payload []byte
	frame   wire.Header
	serial  uint32
}

// markOf stands for a frame. It is never 0.
func markOf(h wire.Header) uint32 {
	return uint32((h.Counter^uint64(h.From)<<32)*0x9e3779b97f4a7c15>>32) | 1
}

// Witness notes a frame that is known to be fresh, such as one that this device has just sealed.
func (t *Table) Witness(now time.Duration, h wire.Header) {
	p := &t.proofs
	p.witnesses[p.count%maxWitnesses], p.heardAt[p.count%maxWitnesses] = markOf(h), now
	p.count++
}

func (p *proofs) fresh(now time.Duration, mark uint32) bool {
	at := slices.Index(p.witnesses[:], mark)
	return mark != 0 && at >= 0 && now <= p.heardAt[at]+maxLag
}

// Proven reports whether a device's live frames are known not to be a recording.
func (t *Table) Proven(id item.DeviceID) bool { return t.sender(id).live.proven }

// Prove names the latest frame heard. It rides in a frame that is leaving anyway.
func (t *Table) Prove(out *wire.Outbox) { sendProof(out, t.proofs.latest, 0) }

// Hold keeps a copy of a message whose ages would be wrong if it were a recording, until its sender is proven.
func (t *Table) Hold(now time.Duration, h wire.Header, payload []byte) {
	p, stream := &t.proofs, &t.sender(h.From).live
	if stream.serial == 0 {
		p.serials++
		stream.serial = p.serials
	}
	if len(p.held) == maxHeld {
		p.held = slices.Delete(p.held, 0, 1)
	}
	p.held = append(p.held, Held{now, slices.Clone(payload), h, stream.serial})
}

// Challenge asks the sender of the latest held message for its proof, if that
// has not come by itself. It returns when to call it again.
func (t *Table) Challenge(now time.Duration, neighbours int, out *wire.Outbox) time.Duration {
	p := &t.proofs
	if p.held = slices.DeleteFunc(p.held, func(h Held) bool { return now > h.At+holdFor }); len(p.held) == 0 {
		p.challengeAt = wire.Never
		return wire.Never
	}
	turn := func() time.Duration { return now + time.Duration(t.rand.IntN(neighbours+1))*spreadPerNeighbour }
	if p.challengeAt == wire.Never {
		p.challengeAt = turn()
	}
	if now >= p.challengeAt {
		sendProof(out, p.latest, p.held[len(p.held)-1].frame.From)
		p.challengeAt = turn() + rechallengeAfter
	}
	return p.challengeAt
}

// HearProof takes a sender's proof and answers its challenge. It returns the messages that waited for that proof.
func (t *Table) HearProof(now time.Duration, h wire.Header, live bool, r *wire.Reader, out *wire.Outbox) (freed []Held) {
	p, named := &t.proofs, uint32(r.Fixed(4))
	if p.latest = markOf(h); r.More() && item.DeviceID(r.Fixed(4)) == t.self {
		sendProof(out, p.latest, 0)
	}
	if !live || !r.OK() {
		return nil
	}
	stream := &t.sender(h.From).live
	if !stream.proven {
		if !p.fresh(now, named) {
			return nil
		}
		stream.proven = true
		p.held = slices.DeleteFunc(p.held, func(held Held) bool {
			if held.serial == stream.serial {
				// Only now is the stream known to be on time. It may have begun in a backlog.
				held.At -= t.Lag(held.At, held.frame)
				freed = append(freed, held)
			}
			return held.serial == stream.serial
		})
	}
	t.Witness(now, h)
	return freed
}

func sendProof(out *wire.Outbox, named uint32, challenged item.DeviceID) {
	w := make(wire.Writer, 0, 8)
	if w.Fixed(uint64(named), 4); challenged != 0 {
		w.Fixed(uint64(challenged), 4)
	}
	out.Add(wire.Proof, w)
}
