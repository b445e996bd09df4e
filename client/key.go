package client

import (
	"context"
	"net/http"
	"net/url"
	"strconv"
	"time"

	"example.com/cairn/internal/device/api/schema"
)

// sending is what a call knows of its write's first try.
type sending struct {
	key     string
	base    uint64        // the version that the write was made over, or 0
	repeats bool          // an earlier call or another program made the first try
	undated bool          // it may be either, and has only its condition to go by
	age     time.Duration // of that try, by the wall clock; 0 if the device dates the key itself
}

func (c *Client) sendingOf(ctx context.Context, id ItemID, anySpelling bool, o WriteOptions) sending {
	if key := o.IdempotencyKey; key != "" && !o.FirstTry {
		if !schema.ClientKeys.Made(key) && !schema.NodeKeys.Made(key) && (o.IfVersion != 0 || o.IfAbsent || o.After != "") {
			return sending{key: key, undated: true}
		}
		s := sending{key: key, base: max(schema.ClientKeys.Over(key), schema.NodeKeys.Over(key)), repeats: true}
		if !schema.NodeKeys.Made(key) {
			s.age = max(schema.ClientKeys.Age(key, time.Now()), time.Millisecond)
		}
		return s
	}
	s := sending{key: o.IdempotencyKey, base: o.Restores}
	var prefix string
	if s.base == 0 {
		floor, _ := c.raiseFloor(id, 0) // floors that fail are reported once it is saved
		page := c.tip(ctx, id, anySpelling)
		if prefix = page.KeyPrefix; !o.OverNothing {
			s.base = max(floor, page.Tip)
		}
	}
	if s.key == "" { // it carries the time and the base to any later call
		s.key = schema.WithPrefix(schema.ClientKeys.NewOver(time.Now(), s.base), prefix)
	}
	return s
}

// tip lists the version that a write of an own item would go over. If the device does not say, it
// is 0: a base that is too low can make a conflict or get a repeat refused, but erases nothing.
func (c *Client) tip(ctx context.Context, id ItemID, anySpelling bool) (page Listing) {
	a, err := c.exchange(ctx, request{method: http.MethodGet, path: "/v1/items", query: url.Values{"owner": {id.Owner}, "name": {id.Name}}}, 0)
	if _, _, other := a.storedAs(); err != nil || a.decode(&page) != nil || other && !anySpelling || a.header.Get(schema.HeaderIncident) != id.Incident {
		return Listing{}
	}
	return page
}

// describe gives a try its base, and the time since the first.
func (s sending) describe(header http.Header, elapsed time.Duration, first bool) {
	header.Set(schema.HeaderSentOver, strconv.FormatUint(s.base, 10))
	switch {
	case s.undated, s.repeats && s.age == 0:
	case !s.repeats && first && elapsed <= firstTryWithin:
		header.Set(schema.HeaderRepeatAfter, "0")
	default:
		header.Set(schema.HeaderRepeatAfter, strconv.FormatInt(max((s.age+elapsed).Milliseconds(), 1), 10))
	}
	if s.age > 0 {
		header.Set(schema.HeaderRepeatGuessed, "true")
	}
}
