package client

import (
	"context"
	"fmt"
	"net/http"
	"net/url"
	"time"

	"example.com/cairn/internal/api/schema"
)

// Victims, hazards and worksites are items named records/KIND/ID, whose bodies are RecordFields as JSON.
type (
	Board        = schema.Board
	Record       = schema.Record
	RecordFields = schema.RecordFields
)

// Board gives the records of a selection with their present status. It waits up to wait, or 5 s if that is 0, for those that are not on the device.
// Nothing in it rests on a version below the client's floors.
func (c *Client) Board(ctx context.Context, s Selection, wait time.Duration) (Board, error) {
	return c.board(ctx, s.query(), wait)
}

// Record is Board for one record. It fails with ErrNotFound if the device knows of no such record.
func (c *Client) Record(ctx context.Context, owner, name string, wait time.Duration) (Record, error) {
	board, err := c.board(ctx, url.Values{"owner": {owner}, "name": {name}}, wait)
	if err != nil {
		return Record{}, err
	}
	if len(board.Records) == 0 {
		return Record{}, &Error{Kind: ErrNotFound, Detail: "This device knows of no such record."}
	}
	return board.Records[0], nil
}

// board sends only the floors that an answer has gone below, since it cannot know beforehand which items that has.
func (c *Client) board(ctx context.Context, query url.Values, wait time.Duration) (Board, error) {
	wait = effectiveWait(wait)
	query.Set("wait", wait.String())
	query.Set("min", "0")
	sent := map[string]bool{}
	for {
		var board Board
		a, err := c.exchange(ctx, request{method: http.MethodGet, path: "/v1/board", query: query}, wait)
		if err == nil {
			err = a.decode(&board)
		}
		if err != nil {
			return Board{}, err
		}
		before := len(sent)
		for _, r := range board.Records {
			for it, read := range itemsOf(r) {
				var seen uint64
				if read {
					seen = it.Version
				}
				floor, err := c.raiseFloor(ItemID{a.header.Get(schema.HeaderIncident), it.Owner, it.Name}, seen)
				if err != nil {
					return Board{}, err
				}
				if text := fmt.Sprintf("%d,%s/%s", floor, it.Owner, it.Name); floor > it.Version && !sent[text] {
					sent[text] = true
					query.Add("min", text)
				}
			}
		}
		if len(sent) == before {
			return board, nil
		}
	}
}

// itemsOf gives the saved items that a record's status rests on, and whether each counts as read. A follow-up's news is in its name.
func itemsOf(r Record) map[*Item]bool {
	items := map[*Item]bool{}
	if r.Item != nil {
		items[r.Item] = r.Fields != nil
	}
	for _, f := range r.FollowUps() {
		if f.Item != nil {
			items[f.Item] = true
		}
	}
	return items
}
