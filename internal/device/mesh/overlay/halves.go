package overlay

import (
	"bytes"
	"slices"
	"time"

	"example.com/cairn/internal/model/wire"
)

// A tunnel on the way may drop full frames without a word, so that the kernel never learns to fragment them.
// Each answer to a probe counts the wide frames that have come. Where that count stands still, they go in halves.
const (
	// narrowBytes fit the 1,280 that every path for IPv6 must carry.
	narrowBytes = 1280 - 40 - 8
	// A path is narrow once so many wide frames in a row are lost, and the probe behind them is not.
	narrowAfter = 4
	// One frame so often still goes whole, since routes change.
	retryWholeEvery = 10 * time.Second

	// These begin the two packets. No envelope or frame does. The second repeats the frame's head, which tells it from all others.
	firstHalf, secondHalf = 0xFE, 0xFD
	headBytes             = 1 + 4 + 8
)

// width is what a device knows of the wide frames between it and a neighbour.
type width struct {
	heard     uint32 // that came whole
	firstHalf []byte // that waits for its second

	confirmed   uint32 // the neighbour's count
	unconfirmed int    // sent whole since that moved, up to narrowAfter
	wholeAt     time.Duration
	narrow      bool
}

// packets returns what is to be sent for a frame.
func (w *width) packets(now time.Duration, frame []byte) [][]byte {
	switch middle := len(frame) / 2; {
	case len(frame) <= narrowBytes:
	case w.narrow && now < w.wholeAt+retryWholeEvery:
		return [][]byte{slices.Concat([]byte{firstHalf}, frame[:middle]), slices.Concat([]byte{secondHalf}, frame[:headBytes], frame[middle:])}
	case w.narrow || w.unconfirmed < narrowAfter:
		w.unconfirmed, w.wholeAt = min(w.unconfirmed+1, narrowAfter), now
	}
	return [][]byte{frame}
}

// answered takes the neighbour's count, as it was when a probe that was sent at some time reached it.
func (w *width) answered(sentAt time.Duration, heard uint32) {
	if heard != w.confirmed {
		w.confirmed, w.unconfirmed, w.narrow = heard, 0, false
	} else if w.unconfirmed == narrowAfter && sentAt > w.wholeAt {
		w.narrow = true
	}
}

// Frame takes a packet that is no envelope, and returns the frame that it is or completes, or nil. It counts the
// frame, so that its sender can learn what was lost. Nothing here is trusted: the core opens only what the key has sealed.
func (o *Overlay) Frame(packet []byte) (frame []byte) {
	isHalf := len(packet) > 0 && (packet[0] == firstHalf || packet[0] == secondHalf)
	if frame = packet; isHalf {
		frame = o.join(packet[0], packet[1:])
	}
	for _, n := range o.neighbours {
		if frame != nil && n.id.Device() == wire.Sender(frame) {
			if n.heard++; !isHalf && len(frame) > narrowBytes {
				n.width.heard++
			}
		}
	}
	return frame
}

func (o *Overlay) join(which byte, half []byte) []byte {
	if len(half) < headBytes {
		return nil
	}
	for _, n := range o.neighbours {
		switch w := &n.width; {
		case n.id.Device() != wire.Sender(half):
		case which == firstHalf:
			w.firstHalf = append(w.firstHalf[:0], half...)
		case bytes.HasPrefix(w.firstHalf, half[:headBytes]):
			frame := append(w.firstHalf, half[headBytes:]...)
			w.firstHalf = nil
			return frame
		}
	}
	return nil
}
