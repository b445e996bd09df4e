package holding

import (
	"math"
	"slices"
	"time"

	"example.com/cairn/internal/model/item"
	"example.com/cairn/internal/model/wire"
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

// TooNew reports whether a message, or the one that it relays, has something that must be understood and is not.
func (b Broadcast) TooNew() bool {
	m := ReadHead(0, b)
	if m.Op == OpRelay {
		readDevices(&m.Reader)
		readDevices(&m.Reader)
		m = ReadHead(0, m.Bytes(maxRoutedBytes))
	}
	return m.TooNew()
}

// Subject is the same for a message and for a later one that makes it needless. A bulletin is about the notices of displaced versions.
func (b Broadcast) Subject() (subject string, bulletin bool) {
	m := ReadHead(0, b)
	switch m.Op {
	case opNotices:
		m.Byte() // the share, and its page
		m.Uint(math.MaxUint32)
		return string(b[:len(b)-m.Len()]), true
	case opSummary, opAskSettlings, opFarWord:
		return string(b[:len(b)-m.Len()]), m.Op != opFarWord
	}
	return string(b), m.Op == opSettling
}

// HeldUp returns a message as it would have been written so much later, give or take the blur: the age of a write in it counts from its hearing.
// Its other ages only bound a time from above, and stay true.
func (b Broadcast) HeldUp(by, blur time.Duration) Broadcast {
	m := ReadHead(0, b)
	read := func() wire.Writer { return slices.Clone(wire.Writer(b[:len(b)-m.Len()])) }
	var w wire.Writer
	switch m.Op {
	case OpRelay:
		readDevices(&m.Reader)
		readDevices(&m.Reader)
		w = read()
		w.Bytes(Broadcast(m.Bytes(maxRoutedBytes)).HeldUp(by, blur))
	case OpOffer:
		m.Fixed(8)
		ReadVersion(&m.Reader)
		fallthrough
	case OpShow:
		w = read()
		w.Age(m.Age(time.Millisecond)+by, time.Millisecond)
		w.Age(m.Age(time.Millisecond)+blur, time.Millisecond)
	default:
		return b
	}
	if !m.OK() {
		return b
	}
	return Broadcast(append(w, m.Rest()...))
}

// NoticesSummary returns the message that has far ends compare their notices of displaced versions, or nil if there are none.
// On the air a device leaves that to neighbours who agree with it, and a far end would hear none of those.
func (h *Holder) NoticesSummary() Broadcast {
	if len(h.Notices.States) == 0 {
		return nil
	}
	return Broadcast(h.Notices.summary(Anyone))
}
