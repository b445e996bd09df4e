package district

import (
	"time"

	"example.com/cairn/internal/core"
	"example.com/cairn/internal/lab/medium"
	"example.com/cairn/internal/lab/record"
	"example.com/cairn/internal/model/wire"
)

// bursts reads the frames on the air with the incident's key, and joins each device's pieces of one item.
type bursts struct {
	cipher *wire.Cipher
	plain  [wire.MaxFrameBytes]byte
	items  map[uint32]int32 // by short key
	open   []record.Burst   // by device
}

func (d *District) newBursts() bursts {
	b := bursts{cipher: wire.NewCipher(d.Identities[0].RadioKey, 0, 0), items: map[uint32]int32{}, open: make([]record.Burst, d.Devices())}
	for key, i := range d.items {
		b.items[uint32(key>>32)] = max(b.items[uint32(key>>32)], int32(i))
	}
	return b
}

// Sent takes a frame that a device's radio has accepted. It counts for the first item that it has a piece of.
func (r *Recorder) Sent(at time.Duration, device int, frame []byte, purpose string) {
	if purpose != wire.Piece.Purpose() {
		return
	}
	b := &r.bursts
	_, messages, _ := b.cipher.Open(&b.plain, frame)
	key, isPiece := core.Carried(messages)
	item, known := b.items[key]
	if !isPiece || !known {
		return
	}
	open := &b.open[device]
	if open.Time == 0 || open.Item != item {
		r.endBurst(device)
		*open = record.Burst{At: record.MsOf(at), Device: int32(device), Item: item}
	}
	open.Time += medium.FrameTime(r.district.Radio, len(frame))
}

func (r *Recorder) endBurst(device int) {
	if open := &r.bursts.open[device]; open.Time > 0 {
		r.Burst(*open)
		open.Time = 0
	}
}
