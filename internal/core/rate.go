package core

// MinBitsPerSecond is the slowest channel on which news crosses an island within a minute.
const MinBitsPerSecond = 250_000

// SetRate gives the channel's rate as the radio has measured it.
func (n *Node) SetRate(bitsPerSecond int) {
	n.config.BitsPerSecond, n.view.BitsPerSecond = bitsPerSecond, bitsPerSecond
	n.news.BitsPerSecond = bitsPerSecond
}
