package revoke

import (
	"slices"
	"time"

	"example.com/cairn/internal/model/identity"
	"example.com/cairn/internal/model/item"
	"example.com/cairn/internal/model/wire"
)

// Of a list that is too long for one frame, an offer has only the first part, and those who lack the list ask for the rest.
// Only the whole is believed, by its signature.

const (
	// partBytes leaves room for the step, the part's number, their count and the list's checksum.
	partBytes = wire.MaxMessageBytes - 7
	maxParts  = (identity.MaxListBytes + partBytes - 1) / partBytes
	// However many ask, a device sends partsAtOnce in shortestTurn. They fit its radio's queue.
	partsAtOnce = 4
	// maxPuzzles lets an earlier list, a rival and a forgery come in beside the latest.
	maxPuzzles = 4
)

// puzzle is a list of which parts have come, from any senders.
type puzzle struct {
	sum        uint32
	parts      [][]byte
	of         item.DeviceID // which sent the last
	due, until time.Duration // for asking
}

func (p *puzzle) missing() (numbers []byte) {
	for number, part := range p.parts {
		if part == nil {
			numbers = append(numbers, byte(number))
		}
	}
	return numbers
}

func (g *Guard) offer() {
	if len(g.held.Bytes) < wire.MaxMessageBytes {
		g.send(append(wire.Writer{opOffer}, g.held.Bytes...))
	} else {
		g.sendParts([]byte{0})
	}
}

func (g *Guard) sendParts(numbers []byte) {
	parts := slices.Collect(slices.Chunk(g.held.Bytes, partBytes))
	for _, number := range numbers {
		if int(number) < len(parts) {
			w := wire.Writer{opPart, number, byte(len(parts))}
			w.Fixed(uint64(g.heldSum), 4)
			g.send(append(w, parts[number]...))
		}
	}
}

// askForParts returns when it is due again.
func (g *Guard) askForParts(now time.Duration) time.Duration {
	due := wire.Never
	for _, p := range g.puzzles {
		if now >= p.due {
			if p.due = wire.Never; now < p.until {
				w := addressed(opMissing, p.of)
				w.Fixed(uint64(p.sum), 4)
				g.send(append(w, p.missing()...))
				p.due = now + requestEvery + g.turn()
			}
		}
		due = min(due, p.due)
	}
	return due
}

func (g *Guard) hearMissing(now time.Duration, r *wire.Reader) {
	to, sum, numbers := item.DeviceID(r.Fixed(4)), uint32(r.Fixed(4)), r.Rest()
	if r.OK() && sum == g.heldSum && now >= g.partsAt && g.answers(to) {
		g.partsAt = now + shortestTurn
		g.sendParts(numbers[:min(len(numbers), partsAtOnce)])
	}
}

func (g *Guard) hearPart(now time.Duration, from item.DeviceID, r *wire.Reader) {
	number, count, sum, part := int(r.Byte()), int(r.Byte()), uint32(r.Fixed(4)), r.Rest()
	if !r.OK() || number >= count || count > maxParts || len(part) == 0 {
		return
	} else if sum == g.heldSum && g.held.Bytes != nil {
		g.hearOffer(now, from, g.held.Bytes)
		return
	}
	p := &puzzle{sum: sum, parts: make([][]byte, count), due: wire.Never}
	if at := slices.IndexFunc(g.puzzles, func(p *puzzle) bool { return p.sum == sum && len(p.parts) == count }); at >= 0 {
		p = g.puzzles[at]
		g.puzzles = slices.Delete(g.puzzles, at, at+1)
	}
	if p.of, p.until = from, now+requestFor; p.parts[number] == nil || p.due == wire.Never {
		p.due = now + shortestTurn + g.turn()
	}
	if p.parts[number] == nil {
		p.parts[number] = slices.Clone(part)
	}
	if p.missing() == nil {
		whole := slices.Concat(p.parts...)
		if _, err := g.Identity.ParseList(whole); err != nil {
			return // so it begins anew
		}
		p.due, p.until = wire.Never, now
		g.hearOffer(now, from, whole)
	}
	g.puzzles = append(g.puzzles[max(len(g.puzzles)+1-maxPuzzles, 0):], p)
}
