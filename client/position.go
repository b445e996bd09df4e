package client

import (
	"context"
	"net/http"
	"net/url"
)

// TellPlace tells the other devices where this one is, for a device that has no receiver of its own. They list it in their Status.
func (c *Client) TellPlace(ctx context.Context, place Place) error {
	return c.call(ctx, http.MethodPut, "/v1/position", url.Values{"at": {place.String()}}, nil)
}
