package client

import (
	"cmp"
	"context"
	"net/http"
	"net/url"
	"strconv"
)

// DisplacedBody returns a saved body that its owner wrote over without having seen it. Status lists them.
func (c *Client) DisplacedBody(ctx context.Context, owner, name string, version uint64) (body []byte, contentType string, err error) {
	a, err := c.exchange(ctx, displacedRequest(http.MethodGet, owner, name, version), 0)
	if err = cmp.Or(err, a.failure()); err != nil {
		return nil, "", err
	}
	return a.body, a.header.Get("Content-Type"), nil
}

// DiscardDisplaced removes such a body from the device, which may be its last holder, and readers are no longer told.
// Other holders erase theirs only if the device is its owner.
func (c *Client) DiscardDisplaced(ctx context.Context, owner, name string, version uint64) error {
	r := displacedRequest(http.MethodDelete, owner, name, version)
	return c.call(ctx, r.method, r.path, r.query, nil)
}

func displacedRequest(method, owner, name string, version uint64) request {
	return request{
		method: method, path: "/v1/displaced/" + url.PathEscape(owner) + "/" + url.PathEscape(name),
		query: url.Values{"version": {strconv.FormatUint(version, 10)}},
	}
}
