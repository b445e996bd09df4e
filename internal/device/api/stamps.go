package api

import (
	"net/http"
	"strconv"
	"time"

	"example.com/cairn/internal/core"
	"example.com/cairn/internal/device/api/schema"
)

// A stamp is the device's time in milliseconds, below some bits of its disk's ID: each new disk counts from 0 again.
const (
	stampTimeBits = 42
	stampBits     = 53 // which JavaScript's numbers hold
	latestStamped = 1<<stampTimeBits - 1
)

// stamp is for a client to send back with a write.
func (s *Server) stamp() int64 {
	return (int64(s.device.DiskID())<<stampTimeBits | max(s.device.Time().Milliseconds(), 1)) & (1<<stampBits - 1)
}

// parseStamp takes the time of a write's look at the tip, or else that of its sending.
func (s *Server) parseStamp(header http.Header, write *core.WriteRequest) error {
	for _, name := range []string{schema.HeaderTimeMs, schema.HeaderTipMs} {
		text := header.Get(name)
		if text == "" {
			continue
		}
		stamp, err := strconv.ParseUint(text, 10, stampBits)
		if err != nil {
			return badRequest("%s must be a whole number, such as the tip_ms of a listing.", name)
		}
		if stamp != 0 && int64(stamp)>>stampTimeBits != s.stamp()>>stampTimeBits {
			stamp = latestStamped // which this disk has not reached
		}
		write.LookedAt, write.Reckoned = time.Duration(stamp&latestStamped)*time.Millisecond, stamp != 0 && name == schema.HeaderTimeMs
	}
	return nil
}
