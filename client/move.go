package client

import (
	"context"
	"encoding/json"
	"io"
	"net/http"
	"net/url"

	"example.com/cairn/internal/device/api/schema"
)

// Export writes the signed versions and deletions that the device holds, as a file for Import.
// It fails with ErrNotFound if the filter is set and matches nothing.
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
	err = c.postFile(ctx, "/v1/import", file, &imported)
	return imported, err
}

// Restored is Imported, with a count of the device's own versions that have yet to get a second holder.
type Restored = schema.Restored

// Restore is Import for a file that a person trusts. The device also takes back its own
// versions from before it was replaced, if its catalog has them and it lacks their bytes.
func (c *Client) Restore(ctx context.Context, file io.Reader) (restored Restored, err error) {
	err = c.postFile(ctx, "/v1/restore", file, &restored)
	return restored, err
}

func (c *Client) postFile(ctx context.Context, path string, file io.Reader, result any) error {
	stream, err := c.open(ctx, request{method: http.MethodPost, path: path, body: io.NopCloser(file)})
	if err != nil {
		return err
	}
	defer stream.Close()
	return json.NewDecoder(stream).Decode(result)
}

// Handover has devices of other groups, or those named, keep all that is on the device.
// Call it every second until the answer is Safe; the copying stops soon after the last call.
func (c *Client) Handover(ctx context.Context, to ...string) (progress Handover, err error) {
	err = c.call(ctx, http.MethodPost, "/v1/handover", url.Values{"to": to}, &progress)
	return progress, err
}
