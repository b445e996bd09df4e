package client

import (
	"context"
	"net/http"
	"net/url"
	"strconv"
	"time"

	"example.com/cairn/internal/device/api/schema"
)

// Selection picks items by name, owner and place. Its zero value picks all.
type Selection struct {
	Filter
	Near    string  // "LAT,LON", or Me for the device's position now
	WithinM float64 // of Near; 250 if 0
	// EmptyOK lets KeepItems and Expect take a selection that has no item yet. Otherwise they
	// fail with ErrNotFound, except for a keep of a bare prefix.
	EmptyOK bool
}

func (s Selection) query() url.Values {
	query := s.Filter.query()
	if s.Near != "" {
		query.Set("near", s.Near)
	}
	if s.WithinM != 0 {
		query.Set("within", strconv.FormatFloat(s.WithinM, 'f', -1, 64))
	}
	return query
}

// give starts a plan.
func (c *Client) give(ctx context.Context, path string, query url.Values, emptyOK bool) (given Plan, err error) {
	if emptyOK {
		query.Set("empty", "ok")
	}
	err = c.call(ctx, http.MethodPut, path, query, &given)
	return given, err
}

// Ready says how much of the selection the device and its crew hold. See NameCrew.
func (c *Client) Ready(ctx context.Context, s Selection) (ready Readiness, err error) {
	err = c.call(ctx, http.MethodGet, "/v1/ready", s.query(), &ready)
	return ready, err
}

// KeepOptions say what to keep, and where.
type KeepOptions struct {
	Selection
	Group bool // on every member of the device's crew
}

func (o KeepOptions) query() url.Values {
	query := o.Selection.query()
	query.Set("group", strconv.FormatBool(o.Group))
	return query
}

// KeepItems has the device, or its crew, fetch and hold the selected items, now and later, across restarts.
// It returns their progress at once, and may be called again to learn more.
func (c *Client) KeepItems(ctx context.Context, options KeepOptions) (Plan, error) {
	return c.give(ctx, "/v1/keep", options.query(), options.EmptyOK)
}

// UnkeepItems undoes KeepItems. The copies stay until their room is needed.
func (c *Client) UnkeepItems(ctx context.Context, options KeepOptions) error {
	return c.call(ctx, http.MethodDelete, "/v1/keep", options.query(), nil)
}

func keepPrefix(prefix string) (o KeepOptions) {
	o.Prefix = prefix
	return o
}

// Keep is KeepItems for one prefix on this device.
func (c *Client) Keep(ctx context.Context, prefix string) (Plan, error) {
	return c.KeepItems(ctx, keepPrefix(prefix))
}

// Unkeep undoes Keep.
func (c *Client) Unkeep(ctx context.Context, prefix string) error {
	return c.UnkeepItems(ctx, keepPrefix(prefix))
}

// UnkeepID ends the keep with this Plan.ID.
func (c *Client) UnkeepID(ctx context.Context, id string) error {
	return c.call(ctx, http.MethodDelete, "/v1/keep", url.Values{"id": {id}}, nil)
}

// Keeps returns the progress of every keep.
func (c *Client) Keeps(ctx context.Context) ([]Plan, error) {
	var keeps schema.Keeps
	err := c.call(ctx, http.MethodGet, "/v1/keep", nil, &keeps)
	return keeps.Keeps, err
}

// Expect tells the device's whole crew that it will soon read the selected items, so that it holds
// them as far as its room allows. The forecast ends after lasts, or after 30 minutes if that is 0.
func (c *Client) Expect(ctx context.Context, s Selection, lasts time.Duration) (Plan, error) {
	query := s.query()
	if lasts != 0 {
		query.Set("for", lasts.String())
	}
	return c.give(ctx, "/v1/next", query, s.EmptyOK)
}

// Unexpect ends the forecast of exactly this selection.
func (c *Client) Unexpect(ctx context.Context, s Selection) error {
	return c.call(ctx, http.MethodDelete, "/v1/next", s.query(), nil)
}

// UnexpectID ends the forecast with this Plan.ID.
func (c *Client) UnexpectID(ctx context.Context, id string) error {
	return c.call(ctx, http.MethodDelete, "/v1/next", url.Values{"id": {id}}, nil)
}

// Forecasts returns the progress of every forecast.
func (c *Client) Forecasts(ctx context.Context) ([]Plan, error) {
	var forecasts schema.Forecasts
	err := c.call(ctx, http.MethodGet, "/v1/next", nil, &forecasts)
	return forecasts.Next, err
}
