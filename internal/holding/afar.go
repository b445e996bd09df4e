package holding

import (
	"example.com/cairn/internal/item"
)

// Custody's messages cross links over IP too. But a far end is no Peer of a device that has a radio, so it gets no backups from it.

// Addressee returns the device that a message is for, or Anyone.
func (b Broadcast) Addressee() item.DeviceID { return ReadHead(0, b).To }

// SeeksHolder reports whether a message asks who would keep a version.
func (b Broadcast) SeeksHolder() bool { op := ReadHead(0, b).Op; return op == OpAsk || op == opSurvey }

// Origin returns the device that first sent a relayed message, or 0 for any other.
func (b Broadcast) Origin() item.DeviceID {
	if m := ReadHead(0, b); m.Op == OpRelay {
		if behind := readDevices(&m.Reader); len(behind) > 0 {
			return behind[0]
		}
	}
	return 0
}

// NoticesSummary returns the message that has far ends compare their notices of displaced versions, or nil if there are none.
// On the air a device leaves that to neighbours who agree with it, and a far end would hear none of those.
func (h *Holder) NoticesSummary() Broadcast {
	if len(h.Notices.States) == 0 {
		return nil
	}
	return Broadcast(h.Notices.summary(Anyone))
}
