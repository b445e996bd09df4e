package client

import (
	"context"
	"encoding/json"
	"io"
	"net/http"
	"net/url"
)

// Export writes the signed versions and deletions that the device holds, as a file for Import.
func (c *Client) Export(ctx context.Context, file io.Writer, filter Filter) error {
	stream, err := c.open(ctx, request{method: http.MethodGet, path: "/v1/export", query: filter.query()})
	if err != nil {
		return err
	}
	defer stream.Close()
	_, err = io.Copy(file, stream)
	return err
}

// Import gives the device a file from Export. It checks every signature, and importing twice is harmless.
func (c *Client) Import(ctx context.Context, file io.Reader) (imported Imported, err error) {
	stream, err := c.open(ctx, request{method: http.MethodPost, path: "/v1/import", body: io.NopCloser(file)})
	if err != nil {
		return imported, err
	}
	defer stream.Close()
	err = json.NewDecoder(stream).Decode(&imported)
	return imported, err
}

// Handover has the device copy what only its group holds to other groups, or to the devices named.
// Call it every second until the answer is Safe; the copying stops soon after the last call.
func (c *Client) Handover(ctx context.Context, to ...string) (progress Handover, err error) {
	err = c.call(ctx, http.MethodPost, "/v1/handover", url.Values{"to": to}, &progress)
	return progress, err
}
