package api

import (
	"context"
	"time"

	"example.com/cairn/internal/apps/cot"
	"example.com/cairn/internal/core"
	"example.com/cairn/internal/device/api/schema"
	"example.com/cairn/internal/device/nap"
)

// abroadWait is the longest that a listing waits for the base, and abroadPoll how often it looks.
const abroadWait, abroadPoll = 4 * time.Second, 100 * time.Millisecond

// askAbroad does not wait. Where a look at all kinds of item selects too many, markers and records must not wait behind the rest,
// so it asks for each of those by itself too.
func (s *Server) askAbroad(selection core.Selection, contains string) core.Reach {
	reach := s.device.ListAbroad(selection, contains)
	if reach == core.ReachTooMany && selection.Prefix == "" && contains == "" {
		s.device.ListAbroad(selection, schema.RecordHint)
		selection.Prefix = cot.Prefix
		s.device.ListAbroad(selection, "")
	}
	return reach
}

// listAbroad has the other sites' items of a selection brought into the catalog. It returns why they may still be lacking, or "".
func (s *Server) listAbroad(ctx context.Context, selection core.Selection, contains string, deadline time.Time) (otherSites string) {
	for {
		switch reach := s.askAbroad(selection, contains); {
		case reach == core.ReachWhole:
			return ""
		case reach == core.ReachTooMany:
			return schema.OtherSitesTooMany
		case reach != core.ReachAsking || time.Until(deadline) < abroadPoll || ctx.Err() != nil:
			return schema.OtherSitesUnreached
		}
		nap.For(ctx, abroadPoll)
	}
}

// listAbroadFor asks nothing for a listing of what is held nearby, or is urgent and so comes unasked.
func (s *Server) listAbroadFor(r request, q core.Query, inText bool) (otherSites string) {
	if q.HeldOnly || q.InGroupOnly || q.UrgentOnly {
		if s.device.ReachAbroad(q.Owner) != core.ReachWhole {
			return schema.OtherSitesUnreached
		}
		return ""
	}
	if inText { // its words need not be in a name
		q.Contains = ""
	}
	return s.listAbroad(r.Context(), core.Selection{Prefix: q.Prefix, Owner: q.Owner, Near: q.Near, WithinM: q.WithinM}, q.Contains, time.Now().Add(abroadWait))
}

// listRecordsAbroad asks as widely as listRecords lists. If that is too much, it still brings the selected records, though not all their follow-ups.
func (g *gathering) listRecordsAbroad() (otherSites string) {
	ctx := g.request.Context()
	if otherSites = g.listAbroad(ctx, g.amongFollowUps(), schema.RecordHint, g.deadline); otherSites == schema.OtherSitesTooMany {
		g.listAbroad(ctx, g.selected, schema.RecordHint, g.deadline)
	}
	return otherSites
}

// amongFollowUps returns a selection that has the request's records, and their follow-ups whoever owns those.
func (g *gathering) amongFollowUps() (wider core.Selection) {
	if g.request.query.Has("name") {
		wider.Prefix = g.selected.Prefix
	}
	return wider
}
