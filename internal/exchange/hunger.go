package exchange

import "time"

// A price can stay above a want for ever, however many reads that has already cost. So once an item has been missed beside
// a holder for hungryAfter, and once for every bytesPerMiss, each further read counts twice as much as the last.
const hungryAfter, bytesPerMiss, hungerDoublings = time.Minute, 2000, 12

// hunger is a run of such misses, with no pause as long as a want stands.
type hunger struct {
	misses, doublings int
	since, until      time.Duration
	reads             float32 // what the latest counted for
}

// miss counts another read, and returns what it counts for in place of its usual worth.
func (h *hunger) miss(now time.Duration, bytes int, usual float32) float32 {
	if h.misses == 0 || now > h.until {
		*h = hunger{since: now}
	}
	if h.misses, h.until = h.misses+1, now+wantLife; now >= h.since+hungryAfter && h.misses >= bytes/bytesPerMiss {
		h.doublings = min(h.doublings+1, hungerDoublings)
	}
	h.reads = usual * float32(int(1)<<h.doublings)
	return h.reads
}

// starving reports whether the reads have begun to count double. The item is then wanted for the next read too,
// since on slow or crowded air no sender could meet the deadline of any one.
func (h *hunger) starving(now time.Duration) bool { return h.doublings > 0 && now < h.until }
