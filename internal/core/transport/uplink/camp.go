package uplink

import (
	"slices"

	"example.com/cairn/internal/model/item"
	"example.com/cairn/internal/model/wire"
)

// A device and the base on its LAN tell each other what package camp needs. Such a message may be longer than a packet, so it goes in parts.

const (
	maxCampBytes  = 256 << 10
	campPartBytes = 8 << 10
)

// StockedBy returns the base that stocks this device, and its connection. Both are 0 unless AtCamp.
func (u *Uplinks) StockedBy() (item.DeviceID, ID) {
	if l := u.toBase(); l != nil {
		return l.id, l.ID
	}
	return 0, 0
}

// TellCamp sends a message to a far end on the LAN, unless that link is down or far behind.
func (u *Uplinks) TellCamp(to item.DeviceID, message []byte) {
	l := u.to(to)
	if l == nil || !l.LAN || len(l.errands) > maxErrands/16 {
		return
	}
	left := len(message)
	for part := range slices.Chunk(message, campPartBytes) {
		var w wire.Writer
		left -= len(part)
		w.Uint(uint64(left))
		w.Raw(part)
		l.post(kindCamp, w)
	}
}

func (u *Uplinks) hearCamp(l *link, r *wire.Reader) {
	left := int(r.Uint(maxCampBytes))
	if len(l.campParts)+r.Len()+left > maxCampBytes {
		r.Fail()
	}
	if l.campParts = append(l.campParts, r.Rest()...); left == 0 && r.OK() {
		if l.LAN {
			u.Host.HearCamp(l.id, l.Dialled, l.campParts)
		}
		l.campParts = nil
	}
}
