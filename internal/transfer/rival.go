package transfer

import (
	"slices"
	"time"

	"example.com/cairn/internal/item"
	"example.com/cairn/internal/wire"
)

// ReportRival names the worthiest sender that this device hears now. Senders
// share the air over a wider range than they can hear each other, and this is
// how they learn whom they are slowing down.
func (t *Transfers) ReportRival(now time.Duration) {
	var best sender
	for _, s := range t.air.senders {
		if now <= s.at+reportFor && s.carries > best.carries {
			best = s
		}
	}
	if best.carries > 0 && !t.Plain {
		t.Out.Add(wire.Rival, []byte{byte(best.id >> 8), byte(best.id), byte(best.carries)})
	}
}

// HearRival takes a neighbour's ReportRival.
func (t *Transfers) HearRival(now time.Duration, r *wire.Reader) {
	short, grade := uint16(r.Fixed(2)), Grade(r.Byte())
	heard := func(s sender) bool { return uint16(s.id) == short && now < s.at+reportFor }
	if r.OK() && short != uint16(t.self) && !slices.ContainsFunc(t.air.senders, heard) {
		t.air.distant = update(t.air.distant, sender{item.DeviceID(short), now, grade, grade})
		t.air.note(now, grade-Grade(min(distantDiscount, int(grade))))
	}
}
