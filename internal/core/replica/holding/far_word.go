package holding

import (
	"time"

	"example.com/cairn/internal/model/wire"
)

// Far ends hear no beacons, so a device tells them in a message of its own whether it stays, and what room it has for repairs.

// farWordEvery repeats it, since a busy link may drop it. A low device, whose time is short, repeats it as often as a beacon.
const farWordEvery = time.Minute

// farWord is what this device has last told its far ends.
type farWord struct {
	low, leaving bool
	dueAt        time.Duration
}

// FarWord returns that message if it is due or has changed, and otherwise nil.
func (h *Holder) FarWord() Broadcast {
	ns := h.Shelf.neighbours
	word := farWord{ns.isLow(), ns.leaving() && !h.Host.Twin(), h.farWord.dueAt} // links have their own word of twins
	if word == h.farWord && h.Now < word.dueAt {
		return nil
	}
	if word.dueAt = h.Now + farWordEvery; word.low {
		word.dueAt = h.Now + toldFor/2
	}
	h.farWord = word
	w := Message(opFarWord, Anyone, 0)
	ns.writeEnd(&w)
	WriteFlag(&w, word.leaving)
	WriteFlag(&w, h.Shelf.keepsBackups())
	w.Uint(uint64(min(h.Shelf.roomForRepairs()/roomUnit, maxTold)))
	return Broadcast(w)
}

// RepeatFarWord makes it due.
func (h *Holder) RepeatFarWord() { h.farWord.dueAt = h.Now }

func (h *Holder) hearFarWord(m *Heard) {
	b, known := h.Shelf.neighbours.told[m.From]
	if !known { // it never stood beside this device
		b = neighbour{silentAt: wire.Never, metAt: wire.Never, heardAt: wire.LongAgo}
	}
	b.readEnd(&m.Reader, h.Now)
	if b.leaving, b.saidAt = ReadFlag(&m.Reader), h.Now; m.More() {
		b.keeps, b.free, b.shared = ReadFlag(&m.Reader), roomUnit*int64(m.Uint(maxTold)), h.Shelf.sharedBytes()[m.From]
	}
	if m.OK() {
		h.noteTold(m.From, b)
	}
}
