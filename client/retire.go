package client

import (
	"bytes"
	"context"
	"encoding/json"
	"net/http"
	"net/url"
	"strconv"
	"time"

	"example.com/cairn/internal/device/api/schema"
)

// The results of the office's orders.
type (
	Draft      = schema.Draft
	Retirement = schema.Retirement
)

// Retiring selects what an order retires. A version must meet all of it.
type Retiring struct {
	Owners    []string // none stands for all
	Prefix    string
	OlderThan time.Duration
	StandDown bool // the owners' crews have gone home
	Final     bool // the draft is to have its Text
}

// DraftOrder asks a base what an order would retire. It waits until both bases have confirmed that, which may take minutes.
func (c *Client) DraftOrder(ctx context.Context, r Retiring) (draft Draft, err error) {
	query := url.Values{"owners": r.Owners, "older_than_ms": {strconv.FormatInt(r.OlderThan.Milliseconds(), 10)}}
	if r.Prefix != "" {
		query.Set("prefix", r.Prefix)
	}
	query.Set("stand_down", strconv.FormatBool(r.StandDown))
	query.Set("final", strconv.FormatBool(r.Final))
	stream, err := c.open(ctx, request{method: http.MethodPost, path: "/v1/retire", query: query})
	if err != nil {
		return draft, err
	}
	defer stream.Close()
	err = json.NewDecoder(stream).Decode(&draft)
	return draft, err
}

// Retire gives any device an order that the office has signed. It tells the others.
func (c *Client) Retire(ctx context.Context, signed []byte) (result Retirement, err error) {
	err = c.postFile(ctx, "/v1/order", bytes.NewReader(signed), &result)
	return result, err
}
