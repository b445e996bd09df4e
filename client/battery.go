package client

import (
	"context"
	"fmt"
	"net/http"
	"net/url"

	"example.com/cairn/internal/device/api/schema"
)

// Battery is a device's charge.
type Battery = schema.Battery

// TellBattery gives a device a reading in place of its own, until it restarts or ForgetBattery is called. Low is not sent.
func (c *Client) TellBattery(ctx context.Context, b Battery) error {
	query := url.Values{"charging": {fmt.Sprint(b.Charging)}}
	if b.Percent != nil {
		query.Set("percent", fmt.Sprint(*b.Percent))
	}
	if b.LeftMs != nil {
		query.Set("left", fmt.Sprint(*b.LeftMs, "ms"))
	}
	return c.call(ctx, http.MethodPut, "/v1/battery", query, nil)
}

// ForgetBattery undoes TellBattery.
func (c *Client) ForgetBattery(ctx context.Context) error {
	return c.call(ctx, http.MethodDelete, "/v1/battery", nil, nil)
}
