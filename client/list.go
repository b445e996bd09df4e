package client

import (
	"context"
	"iter"
	"net/http"
	"net/url"
	"strconv"

	"example.com/cairn/internal/api/schema"
)

// Filter selects items. Its zero value selects all.
type Filter struct {
	Prefix string // of the name, whoever owns it
	Owner  string
}

func (f Filter) query() url.Values { return url.Values{"prefix": {f.Prefix}, "owner": {f.Owner}} }

// Query selects entries of the catalog.
type Query struct {
	Filter
	Search   string  // a part of the name, in any case
	HeldOnly bool    // items whose bytes are on the device
	Near     string  // "LAT,LON", or Me for the device's position
	WithinM  float64 // of Near; 250 if 0
	Limit    int     // of items in all; none if 0
}

// List gives the catalog page by page, by name and then owner. There is at least one page.
// If a page is Behind, the catalog may lack news, and an empty list does not mean that there is nothing.
func (c *Client) List(ctx context.Context, q Query) iter.Seq2[Listing, error] {
	return func(yield func(Listing, error) bool) {
		query := q.query()
		query.Set("search", q.Search)
		query.Set("held", strconv.FormatBool(q.HeldOnly))
		if q.Near != "" {
			query.Set("near", q.Near)
		}
		if q.WithinM != 0 {
			query.Set("within", strconv.FormatFloat(q.WithinM, 'f', -1, 64))
		}
		for listed := 0; q.Limit <= 0 || listed < q.Limit; {
			size := schema.MaxPageItems
			if q.Limit > 0 {
				size = min(size, q.Limit-listed)
			}
			query.Set("limit", strconv.Itoa(size))
			var page Listing
			err := c.call(ctx, http.MethodGet, "/v1/items", query, &page)
			if !yield(page, err) || err != nil || page.Next == "" {
				return
			}
			listed += len(page.Items)
			query.Set("page", page.Next)
		}
	}
}

// Keep has the device fetch and hold the items whose names start with prefix, across restarts.
// It returns their progress at once, and may be called again to learn more.
func (c *Client) Keep(ctx context.Context, prefix string) (kept Kept, err error) {
	err = c.call(ctx, http.MethodPut, "/v1/keep", url.Values{"prefix": {prefix}}, &kept)
	return kept, err
}

// Unkeep undoes Keep. The copies stay until the device needs their room.
func (c *Client) Unkeep(ctx context.Context, prefix string) error {
	return c.call(ctx, http.MethodDelete, "/v1/keep", url.Values{"prefix": {prefix}}, nil)
}

// Keeps returns the progress of every kept prefix.
func (c *Client) Keeps(ctx context.Context) ([]Kept, error) {
	var keeps schema.Keeps
	err := c.call(ctx, http.MethodGet, "/v1/keep", nil, &keeps)
	return keeps.Keeps, err
}
