package tak

import (
	"context"
	"time"

	"golang.org/x/sync/semaphore"

	"example.com/cairn/internal/device/silence"
)

// hasVanished is true of a phone that is out of Wi-Fi range. Its connection stays, since what it sends meanwhile arrives if it returns.
func (c *session) hasVanished() bool { return silence.Of(c.socket()) >= stallTimeout }

// awaitPlace reports whether a new client has got a place. While there is none, the client that has been silent longest gives way.
func (s *Server) awaitPlace(stopping context.Context, places *semaphore.Weighted) bool {
	for stopping.Err() == nil {
		moment, cancel := context.WithTimeout(stopping, promptAck/10)
		err := places.Acquire(moment, 1)
		if cancel(); err == nil {
			return true
		}
		var quietest *session
		var longest time.Duration
		for open := range s.open.Range {
			if unheard := silence.Of(open.(*session).socket()); unheard > longest {
				quietest, longest = open.(*session), unheard
			}
		}
		if quietest != nil {
			quietest.hangUp()
		}
	}
	return false
}
