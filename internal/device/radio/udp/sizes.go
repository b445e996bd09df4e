package udp

import "net/netip"

// Something between two sound interfaces may pass small frames and lose large ones, and only the sender knows what it
// sent. So every packet's hop limit, which means nothing on one link, counts its sender's large frames.
const (
	// largeAbove is the most that every IPv6 link must carry.
	largeAbove = 1280 - headerBytes
	hopLimits  = 255 // as 0 is never sent
	maxSenders = 4096
)

// largeCount is a sender's count of large frames.
type largeCount int

// hopLimit counts a frame, and returns what it carries.
func (c *largeCount) hopLimit(frameBytes int) int {
	if frameBytes > largeAbove {
		*c = (*c + 1) % hopLimits
	}
	return 1 + int(*c)
}

// hopLimitsHeard has the latest of each sender.
type hopLimitsHeard map[netip.Addr]int

// missed returns how many large frames a sender has sent unheard since its last frame.
func (h hopLimitsHeard) missed(a arrival) int {
	last, known := h[a.from]
	if len(h) >= maxSenders {
		clear(h)
	}
	if h[a.from] = a.hopLimit; !known {
		return 0
	}
	sent := (a.hopLimit - last + hopLimits) % hopLimits
	if len(a.frame) > largeAbove {
		sent--
	}
	return max(sent, 0)
}
