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
	Search       string  // words that must all occur in the name or the owner, in any case
	HeldOnly     bool    // items whose bytes are on the device
	NotHeld      bool    // items whose bytes are not
	Near         string  // "LAT,LON", or Me for the device's position
	WithinM      float64 // of Near; 250 if 0
	InGroupOnly  bool    // items whose bytes are on the device or in the radio's group
	UrgentOnly   bool
	NotUrgent    bool
	NearestFirst bool // instead of by name; needs Near
	Limit        int  // of items in all; none if 0
}

func (q Query) query() url.Values {
	query := Selection{Filter: q.Filter, Near: q.Near, WithinM: q.WithinM}.query()
	query.Set("search", q.Search)
	setEither(query, "held", q.HeldOnly, q.NotHeld)
	setEither(query, "urgent", q.UrgentOnly, q.NotUrgent)
	if q.InGroupOnly {
		query.Set("reach", schema.ReachGroup)
	}
	if q.NearestFirst {
		query.Set("order", "near")
	}
	return query
}

func setEither(query url.Values, name string, only, not bool) {
	if only {
		query.Set(name, "true")
	} else if not {
		query.Set(name, "no")
	}
}

// Entry returns the catalog's entry of the item that a read of this name finds. It may be Deleted, and has no Version if there is none.
func (c *Client) Entry(ctx context.Context, owner, name string) (Item, error) {
	var page Listing
	err := c.call(ctx, http.MethodGet, "/v1/items", url.Values{"owner": {owner}, "name": {name}}, &page)
	if len(page.Items) == 0 {
		return Item{}, err
	}
	return page.Items[0], err
}

// List gives the catalog page by page, by name and then owner. There is at least one page.
// If a page is Behind, the catalog may lack news, and an empty list does not mean that there is nothing.
func (c *Client) List(ctx context.Context, q Query) iter.Seq2[Listing, error] {
	return func(yield func(Listing, error) bool) {
		query := q.query()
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
