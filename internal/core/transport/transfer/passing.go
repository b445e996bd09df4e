package transfer

import (
	"slices"
	"time"

	"example.com/cairn/internal/model/item"
)

const (
	passingFor   = 15 * time.Second
	passingBytes = 3 * maxBlobBytes
	maxPassing   = 64
)

// passing holds the latest versions that arrived and were not stored. They may
// be on their way to another device, or wait for the news that they are saved.
type passing []passer

type passer struct {
	Ref
	sealed *item.Sealed
	at     time.Duration
}

// find returns the zero passer if the version is not here.
func (p passing) find(ref Ref) passer {
	for at := range p {
		if p[at].Ref == ref {
			return p[at]
		}
	}
	return passer{}
}

func (p *passing) add(now time.Duration, s *item.Sealed) {
	p.remove(s.Key())
	*p = append(*p, passer{Ref{s.Key(), s.Version}, s, now})
	bytes := 0
	for at, kept := range slices.Backward(*p) {
		if bytes += len(kept.sealed.Bytes); bytes > passingBytes || len(*p)-at > maxPassing {
			*p = slices.Delete(*p, 0, at+1)
			return
		}
	}
}

func (p *passing) remove(key item.Key) {
	*p = slices.DeleteFunc(*p, func(kept passer) bool { return kept.Key == key })
}

func (p *passing) expire(now time.Duration) {
	*p = slices.DeleteFunc(*p, func(kept passer) bool { return now > kept.at+passingFor })
}
