package client

import (
	"bytes"
	"context"
	"encoding/json"
	"net/http"

	"example.com/cairn/internal/device/api/schema"
)

// One device's view of all the incident's devices.
type (
	Fleet       = schema.Fleet
	FleetDevice = schema.FleetDevice
	Vitals      = schema.Vitals
)

// The states of a device that needs nobody.
const (
	FleetWell    = schema.FleetWell
	FleetRevoked = schema.FleetRevoked
)

// Fleet lists every device that this one has heard or been told of, the worst first.
func (c *Client) Fleet(ctx context.Context) (fleet Fleet, _ error) {
	a, err := c.exchange(ctx, request{method: http.MethodGet, path: "/v1/fleet", unpaged: true}, 0)
	if err == nil {
		err = a.decode(&fleet)
	}
	return fleet, err
}

// SetEnrolled gives the device the names of all that are enrolled in its incident. Fleet then lists those that it has never heard of too.
func (c *Client) SetEnrolled(ctx context.Context, incidentID string, devices []string) error {
	body, err := json.Marshal(schema.Enrolled{IncidentID: incidentID, Devices: devices})
	if err != nil {
		return err
	}
	a, err := c.exchange(ctx, request{method: http.MethodPut, path: "/v1/fleet", body: bytes.NewReader(body)}, 0)
	if err != nil {
		return err
	}
	return a.decode(nil)
}
