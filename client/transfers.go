package client

import (
	"context"
	"net/http"

	"example.com/cairn/internal/device/api/schema"
)

// Transfer is how far a large body has come.
type Transfer = schema.Transfer

// Transfers lists the large bodies that the device is saving or fetching. Call it beside Put or Get to show their progress.
func (c *Client) Transfers(ctx context.Context) ([]Transfer, error) {
	var all schema.Transfers
	err := c.call(ctx, http.MethodGet, "/v1/transfers", nil, &all)
	return all.Transfers, err
}

// isMoving reports whether an answer came too soon for a large body that is still crossing the air.
func (a answer) isMoving() bool { return a.header.Get(schema.HeaderMoving) != "" }
