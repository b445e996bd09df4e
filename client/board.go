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
			floor, err := c.floorOfRow(incident, r)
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
			return c.withoutOlderStatuses(ctx, incident, b, changed)
		}
	}
}

// floorOfRow raises a record's floor if its row has its body. One without still shows a place and a status, so no later board
// may go below that. It has a note of its own, since a floor stands for a version that has been read.
func (c *Client) floorOfRow(incident string, r Record) (uint64, error) {
	read, listed := r.Item.Version, uint64(0)
	if r.Fields == nil && !r.Item.Deleted {
		read, listed = listed, read
	}
	read, err := c.raiseFloor(ItemID{incident, r.Owner, r.Name}, read)
	if err != nil {
		return 0, err
	}
	listed, err = c.config.Floors.Raise(ItemID{incident, r.Owner, r.Name + "\nlisted"}, listed)
	return max(read, listed), err
}

func (c *Client) withoutOlderStatuses(ctx context.Context, incident string, b Board, outdated bool) (Board, error) {
	unnamed, err := c.noteEarlyFloors(ctx, incident)
	if err != nil {
		return Board{}, err
	}
	for _, r := range b.Ended {
		if lacks, err := c.lacksSeenStatus(incident, r); err != nil {
			return Board{}, err
		} else if lacks || unnamed != "" {
			b.Records = append(b.Records, r)
		}
	}
	b.Ended = nil
	for i, r := range b.Records {
		lacks, err := c.lacksSeenStatus(incident, r)
		if err != nil {
			return Board{}, err
		}
		if !lacks && !r.Open && unnamed != "" {
			lacks, b.Records[i].Problem = true, &schema.Problem{Reason: schema.ReasonOnlyOlder, Detail: fmt.Sprintf(
				"Here %s said %s, but this device lacks something that you saw with an early release. If no device has it, delete %s.", r.Present.By, r.Present.Status, unnamed)}
		}
		if lacks {
			b.Records[i].Outdate()
			outdated = true
		}
	}
	if !outdated && unnamed == "" {
		return b, nil
	}
	sums := schema.BoardOf(b.Records)
	sums.Unplaced, sums.Behind, sums.OtherSites = b.Unplaced, true, b.OtherSites
	return sums, nil
}
