package client

import (
	"context"
	"fmt"
	"net/http"
	"net/url"
	"time"

	"example.com/cairn/internal/device/api/schema"
)

// Victims, hazards and worksites are items named records/KIND/ID, whose bodies are RecordFields as JSON.
type (
	Board        = schema.Board
	Record       = schema.Record
	RecordFields = schema.RecordFields
	Claim        = schema.Claim
	Heard        = schema.Heard
)

// Board gives the records of a selection with their present status. It waits up to wait, or 5 s if that is 0, for those that are not on the device.
// Nothing in it rests on a version below the client's floors: a record is Outdated if the device lacks a follow-up to it that has been seen.
func (c *Client) Board(ctx context.Context, s Selection, wait time.Duration) (Board, error) {
	return c.board(ctx, s.query(), wait)
}

// Record is Board for one record. It fails with ErrNotFound if the device knows of no such record.
func (c *Client) Record(ctx context.Context, owner, name string, wait time.Duration) (Record, error) {
	b, err := c.board(ctx, url.Values{"owner": {owner}, "name": {name}}, wait)
	if err != nil {
		return Record{}, err
	}
	if len(b.Records) == 0 {
		return Record{}, &Error{Kind: ErrNotFound, Detail: "This device knows of no such record."}
	}
	return b.Records[0], nil
}

// mostFloorBytes leaves room in a request for all else.
const mostFloorBytes = 8 << 10

// board sends only the floors that an answer has gone below, since it cannot know beforehand which records that has.
// The device then waits for later versions. Records whose floors do not fit are withheld here.
func (c *Client) board(ctx context.Context, query url.Values, wait time.Duration) (Board, error) {
	wait = effectiveWait(wait)
	query.Set("wait", wait.String())
	query.Set("min", "0")
	sent, room := map[string]bool{}, mostFloorBytes
	for {
		var b Board
		a, err := c.exchange(ctx, request{method: http.MethodGet, path: "/v1/board", query: query, unpaged: true}, wait)
		if err == nil {
			err = a.decode(&b)
		}
		if err != nil {
			return Board{}, err
		}
		incident, before := a.header.Get(schema.HeaderIncident), len(sent)
		changed := false
		for i, r := range b.Records {
			if r.Item == nil {
				continue
			}
			var seen uint64
			if r.Fields != nil || r.Item.Deleted {
				seen = r.Item.Version
			}
			floor, err := c.raiseFloor(ItemID{incident, r.Owner, r.Name}, seen)
			if err != nil {
				return Board{}, err
			}
			text := fmt.Sprintf("%d,%s/%s", floor, r.Owner, r.Name)
			switch size := len("&min=" + url.QueryEscape(text)); {
			case floor <= r.Item.Version || sent[text]:
			case size > room:
				b.Records[i].Withhold()
				changed = true
			default:
				sent[text], room = true, room-size
				query.Add("min", text)
			}
		}
		if len(sent) == before {
			if err := c.noteEarlierStatuses(ctx, incident, b); err != nil {
				return Board{}, err
			}
			return c.withoutOlderStatuses(incident, b, changed)
		}
	}
}

func (c *Client) withoutOlderStatuses(incident string, b Board, outdated bool) (Board, error) {
	for _, r := range b.Ended {
		if lacks, err := c.lacksSeenStatus(incident, r); err != nil {
			return Board{}, err
		} else if lacks {
			b.Records = append(b.Records, r)
		}
	}
	b.Ended = nil
	for i, r := range b.Records {
		lacks, err := c.lacksSeenStatus(incident, r)
		if err != nil {
			return Board{}, err
		} else if lacks {
			b.Records[i].Outdate()
			outdated = true
		}
	}
	if !outdated {
		return b, nil
	}
	sums := schema.BoardOf(b.Records)
	sums.Unplaced, sums.Behind = b.Unplaced, true
	return sums, nil
}
