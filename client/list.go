package client

import (
	"bytes"
	"context"
	"encoding/json"
	"iter"
	"net/http"
	"net/url"
	"strconv"
	"sync"

	"example.com/cairn/internal/device/api/schema"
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
	WithDeleted  bool // deleted items too
	NearestFirst bool // instead of by name; needs Near
	Limit        int  // of items in all; none if 0
	BelowFloors  bool // the device's entries as they are, even where a later version has been seen
}

func (q Query) query() url.Values {
	query := Selection{Filter: q.Filter, Near: q.Near, WithinM: q.WithinM}.query()
	query.Set("search", q.Search)
	setEither(query, "held", q.HeldOnly, q.NotHeld)
	setEither(query, "urgent", q.UrgentOnly, q.NotUrgent)
	if q.InGroupOnly {
		query.Set("reach", schema.ReachGroup)
	}
	if q.WithDeleted {
		query.Set("deleted", "ok")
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

// Tip returns the version that a write of an own item would go over, or 0. Unlike Entry, it also knows one that is retired.
func (c *Client) Tip(ctx context.Context, name string) (uint64, error) {
	var page Listing
	err := c.call(ctx, http.MethodGet, "/v1/items", url.Values{"owner": {Me}, "name": {name}}, &page)
	return page.Tip, err
}

// Unconfirmed describes the last write of an own item if the device has signed it, and has yet to confirm it. Otherwise it is nil.
func (c *Client) Unconfirmed(ctx context.Context, name string) (*UnconfirmedWrite, error) {
	var page Listing
	err := c.call(ctx, http.MethodGet, "/v1/items", url.Values{"owner": {Me}, "name": {name}, "unconfirmed": {"ok"}}, &page)
	return page.Unconfirmed, err
}

// List gives the catalog page by page, by name and then owner. There is at least one page.
// If a page is Behind, the catalog may lack news, and an empty list does not mean that there is nothing.
// Items below the client's floors are left out, and named in Outdated.
// A long listing is fetched up to three pages ahead.
func (c *Client) List(ctx context.Context, q Query) iter.Seq2[Listing, error] {
	return func(yield func(Listing, error) bool) {
		ctx, cancel := context.WithCancel(ctx)
		pages := make(chan func() (Listing, error), pagesAhead-1)
		go c.fetchPages(ctx, q, pages)
		defer func() {
			cancel()
			for range pages { // so that no request outlasts the listing
			}
		}()
		for decoded := range pages {
			if page, err := decoded(); !yield(page, err) || err != nil {
				return
			}
		}
	}
}

// pagesAhead lets the device make one page while the next are decoded and used. Each takes about as long.
const pagesAhead = 3

// fetchPages asks for each page as soon as the one before has come. It ends with the last, or with one that has failed.
func (c *Client) fetchPages(ctx context.Context, q Query, pages chan<- func() (Listing, error)) {
	defer close(pages)
	query := q.query()
	var floorOf func(owner, name string) uint64
	for listed := 0; q.Limit <= 0 || listed < q.Limit; listed += schema.MaxPageItems { // only the last page is not full
		size := schema.MaxPageItems
		if q.Limit > 0 {
			size = min(size, q.Limit-listed)
		}
		query.Set("limit", strconv.Itoa(size))
		a, err := c.exchange(ctx, request{method: http.MethodGet, path: "/v1/items", query: query}, 0)
		if err == nil && floorOf == nil && !q.BelowFloors {
			floorOf = c.floorsOf(a.header.Get(schema.HeaderIncident))
		}
		floorOf := floorOf
		decoded := sync.OnceValues(func() (page Listing, _ error) {
			if err != nil {
				return page, err
			}
			err := a.decode(&page)
			if floorOf != nil {
				withoutOutdated(&page, floorOf)
			}
			return page, err
		})
		go decoded()
		pages <- decoded
		next := nextOf(a.body)
		if next == "" {
			return
		}
		query.Set("page", next)
	}
}

// nextOf finds a listing's Next without decoding its items. Only a key has a colon after its quote, and no other has that name.
func nextOf(listing []byte) (next string) {
	if _, rest, found := bytes.Cut(listing, []byte(`"next":`)); found {
		_ = json.NewDecoder(bytes.NewReader(rest)).Decode(&next) // the whole page will not decode either
	}
	return next
}
