package api

import (
	"context"
	"time"

	"example.com/cairn/internal/core"
	"example.com/cairn/internal/device/api/schema"
	"example.com/cairn/internal/device/nap"
)

// sitesWait is the longest that a request with no wait of its own waits for the base, and sitesPoll how often it looks.
const sitesWait, sitesPoll = 4 * time.Second, 100 * time.Millisecond

// awaitSites has what only the other sites have of a query brought into the catalog. Whether that has worked, the answer's core.Coverage says.
func (s *Server) awaitSites(ctx context.Context, q core.Query, wait time.Duration) {
	for deadline := time.Now().Add(wait); s.device.AskSites(q) == core.ReachAsking && time.Until(deadline) >= sitesPoll && nap.For(ctx, sitesPoll); {
	}
}

func queryOf(s core.Selection) core.Query {
	return core.Query{Prefix: s.Prefix, Owner: s.Owner, Near: s.Near, WithinM: s.WithinM}
}

// coverageJSON returns whether an answer is behind, and why it may lack items of other sites.
func coverageJSON(c core.Coverage) (behind bool, otherSites string) {
	switch c.Sites {
	case core.ReachWhole:
		return c.Behind(), ""
	case core.ReachTooMany:
		return true, schema.OtherSitesTooMany
	}
	return true, schema.OtherSitesUnreached
}

// listingOf returns all that a listing says of a page but its items.
func listingOf(page core.Page) schema.Listing {
	listing := schema.Listing{Unplaced: page.Unplaced, Cursor: formatCursor(page.Cursor)}
	listing.Behind, listing.OtherSites = coverageJSON(page.Coverage)
	return listing
}
