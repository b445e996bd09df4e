package news

import (
	"time"

	"example.com/cairn/internal/model/item"
	"example.com/cairn/internal/model/wire"
)

// A message of kind Pages begins with one of these. A device skips those that it does not know.
const (
	opWantHeads = iota + 1
	opHeads
)

// pages is what a device does about catalogs that differ too much for a digest.
type pages struct {
	heads headTrade
}

func (n *News) beginPages(op byte) *wire.Writer {
	w := n.writer()
	w.Byte(op)
	return w
}

// HearPages takes a message of kind Pages from a neighbour that is known to be live. Its ages count up to heardAt.
func (n *News) HearPages(now, heardAt time.Duration, from item.DeviceID, r *wire.Reader) {
	switch r.Byte() {
	case opWantHeads:
		n.hearWantHeads(now, r)
	case opHeads:
		n.hearHeads(heardAt, from, r)
	}
}

// stepPages sends what is due, and returns when more will be.
func (n *News) stepPages(now time.Duration, frames int) time.Duration {
	n.askForHeads(now)
	n.sendHeads(frames)
	return wire.Never
}
