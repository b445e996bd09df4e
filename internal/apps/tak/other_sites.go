package tak

import (
	"context"
	"crypto/rand"
	"fmt"
	"time"

	"example.com/cairn/client"
	"example.com/cairn/internal/apps/cot"
	"example.com/cairn/internal/device/api/schema"
	"example.com/cairn/internal/device/nap"
)

// otherSitesEvery is about how often the keeps ask the base anyway.
const otherSitesEvery = 20 * time.Second

// followOtherSites tells the clients while the other sites have more than a base sends to one site at once. The watches do not say so.
func (s *Server) followOtherSites(ctx context.Context) {
	told := map[string]bool{}
	for nap.For(ctx, otherSitesEvery) {
		s.report(ctx, s.tellIfTooMany(ctx, told))
	}
}

func (s *Server) tellIfTooMany(ctx context.Context, told map[string]bool) error {
	for prefix, what := range map[string]string{cot.Prefix: "markers, shapes and some chat messages", chatPrefix: "chat messages"} {
		for page, err := range s.device.List(ctx, client.Query{Filter: client.Filter{Prefix: prefix}, Limit: 1}) {
			mark := "too-many-" + prefix
			switch {
			case err != nil:
				return err
			case page.OtherSites == "":
				told[prefix] = false
				s.keepTelling(mark, nil)
			case page.OtherSites == schema.OtherSitesTooMany && !told[prefix]: // a base that is out of reach changes nothing
				told[prefix] = true
				s.keepTelling(mark, []event{notice(mark+rand.Text(), fmt.Sprintf("Other sites have so many %s that the device %q may lack some. The newest come first, and emergencies do not wait.", what, s.self))})
			}
			break
		}
	}
	return nil
}
