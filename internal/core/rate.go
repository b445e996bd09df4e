package core

import (
	"time"

	"example.com/cairn/internal/core/transport/transfer"
)

// MinBitsPerSecond is the slowest channel on which news crosses an island within a minute.
const MinBitsPerSecond = 250_000

// SetRate gives the channel's rate as the radio has measured it.
func (n *Node) SetRate(bitsPerSecond int) {
	n.config.BitsPerSecond, n.view.BitsPerSecond = bitsPerSecond, bitsPerSecond
	n.news.BitsPerSecond = bitsPerSecond
}

// Airtime is how long the radio needs for so many bytes, with the air to itself.
func (n *Node) Airtime(bytes int) time.Duration {
	return time.Duration(transfer.Pieces(bytes)) * n.air.FrameTime()
}
