package core

import (
	"maps"
	"time"

	"example.com/cairn/internal/model/item"
	"example.com/cairn/internal/model/wire"
)

const (
	// strangerFor is how long a device whose frames do not open is counted after its last.
	strangerFor = time.Minute
	// maxStrangers bounds the table, since anybody can send such frames. Further ones are not counted.
	maxStrangers = 1024
)

// strangers are the senders in range whose frames the incident's key does not open. They take the same air.
type strangers struct {
	heard   map[item.DeviceID]stranger
	sweepAt time.Duration
}

type stranger struct {
	at    time.Duration
	again bool // noise names another sender each time
}

func (s *strangers) hear(now time.Duration, frame []byte) {
	if s.heard == nil {
		s.heard = map[item.DeviceID]stranger{}
	}
	if now >= s.sweepAt {
		maps.DeleteFunc(s.heard, func(_ item.DeviceID, last stranger) bool { return now >= last.at+strangerFor })
		s.sweepAt = now + strangerFor
	}
	from := wire.Sender(frame)
	if _, again := s.heard[from]; again || len(s.heard) < maxStrangers {
		s.heard[from] = stranger{now, again}
	}
}

func (s *strangers) count(now time.Duration) (count int) {
	for _, last := range s.heard {
		if last.again && now < last.at+strangerFor {
			count++
		}
	}
	return count
}
