package emu

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"strconv"
	"sync"
	"time"

	"example.com/cairn/internal/device/nap"
	"example.com/cairn/internal/lab/district"
	"example.com/cairn/internal/lab/record"
	"example.com/cairn/internal/model/item"
)

const (
	maxErrorBytes   = 4 << 10
	copyBufferBytes = 64 << 10
	startLimit      = 2 * time.Minute
	startPoll       = 20 * time.Millisecond
)

var copyBuffers = sync.Pool{New: func() any { return new([copyBufferBytes]byte) }}

// client sends the lab's requests to a part's devices.
type client struct {
	part      *part
	transport *http.Transport
	surprised sync.Once
}

// newClient speaks HTTP/2, which takes one connection for each device. With
// empty caches more reads wait at once than a process may have open files.
func newClient(p *part) *client {
	protocols := new(http.Protocols)
	protocols.SetUnencryptedHTTP2(true)
	return &client{part: p, transport: &http.Transport{Protocols: protocols, DisableCompression: true}}
}

// send returns row with the device's answer. It stays Down if there was no whole answer.
func (c *client) send(ctx context.Context, d *device, number int, row record.Op, body []byte) record.Op {
	wait := district.WriteWait
	switch row.Kind {
	case record.Read:
		wait = c.part.district.ReadDeadline()
	case record.Probe:
		wait = 0
	}
	if row.Kind.Writes() {
		row.Min = max(c.tip(ctx, d, row), c.part.load.floor(row), record.OverNothing)
	}
	ctx, cancel := context.WithTimeout(ctx, wait+district.Patience)
	defer cancel()
	request, err := c.request(ctx, d, number, row, body, wait)
	if err != nil {
		c.part.stop(err)
		return row
	}
	response, err := c.transport.RoundTrip(request)
	if err != nil {
		return row
	}
	defer response.Body.Close()
	answered := row
	err = readAnswer(&answered, response)
	if odd, ok := errors.AsType[oddAnswer](err); ok {
		c.surprised.Do(func() {
			c.part.outbox.note("%s answered a %s with %v; such answers count as down", d.name, row.Kind, odd)
		})
	}
	if err != nil {
		return row
	}
	return answered
}

// tip looks up what a write would go over, or returns 0. The wait counts towards the write's time. A device that is
// silent for all of it is still sent the write, which then has only the client's floor for a base.
func (c *client) tip(ctx context.Context, d *device, row record.Op) uint64 {
	ctx, cancel := context.WithTimeout(ctx, district.WriteWait)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, d.url()+"/v1/items?owner=me&name="+url.QueryEscape(c.part.district.Items[row.Item].Name), nil)
	if err != nil {
		return 0
	}
	var listing struct{ Tip uint64 }
	if response, err := c.transport.RoundTrip(request); err == nil {
		defer response.Body.Close()
		_ = json.NewDecoder(response.Body).Decode(&listing) // an error gives no tip
	}
	return listing.Tip
}

func (c *client) request(ctx context.Context, d *device, number int, row record.Op, body []byte, wait time.Duration) (*http.Request, error) {
	it := c.part.district.Items[row.Item]
	address := fmt.Sprintf("%s/v1/items/%s/%s?wait=%dms", d.url(), c.part.district.Owner(int(row.Item)), url.PathEscape(it.Name), wait.Milliseconds())
	if !row.Kind.Writes() {
		return http.NewRequestWithContext(ctx, http.MethodGet, address+"&min="+strconv.FormatUint(row.Min, 10), nil)
	}
	request, err := http.NewRequestWithContext(ctx, http.MethodDelete, address, bytes.NewReader(body))
	if err != nil {
		return nil, err
	}
	request.Header.Set("Idempotency-Key", fmt.Sprint("lab-", number))
	request.Header.Set("Cairn-Repeat-After-Ms", "0")
	request.Header.Set("Cairn-Sent-Over", strconv.FormatUint(row.Min, 10))
	if row.Kind == record.Write {
		request.Method = http.MethodPut
		request.Header.Set("Content-Type", district.ContentType)
		if it.Urgent {
			request.Header.Set("Cairn-Urgent", "true")
		}
		if it.Placed {
			request.Header.Set("Cairn-Place", inDegrees(it.Place()))
		}
	}
	return request, nil
}

func inDegrees(place item.Place) string {
	lat, lon := place.Degrees()
	return fmt.Sprintf("%.7f,%.7f", lat, lon)
}

// oddAnswer is a whole answer that fits no outcome.
type oddAnswer string

func (a oddAnswer) Error() string { return string(a) }

func readAnswer(row *record.Op, response *http.Response) (err error) {
	switch status := response.StatusCode; {
	case row.Kind.Writes() && (status == http.StatusOK || status == http.StatusCreated):
		row.Outcome = record.Saved
		if row.Version, err = numberHeader(response, "Cairn-Version"); err == nil {
			_, err = io.Copy(io.Discard, response.Body)
		}
		return err
	case !row.Kind.Writes() && (status == http.StatusOK || status == http.StatusGone):
		return readVersion(row, response)
	}
	return readRefusal(row, response)
}

func readVersion(row *record.Op, response *http.Response) error {
	version, versionErr := numberHeader(response, "Cairn-Version")
	age, ageErr := numberHeader(response, "Cairn-Age-Ms")
	buffer := copyBuffers.Get().(*[copyBufferBytes]byte)
	defer copyBuffers.Put(buffer)
	hash := sha256.New()
	_, err := io.CopyBuffer(hash, response.Body, buffer[:])
	row.Outcome, row.Version, row.Age = record.Deleted, version, record.MsOf(time.Duration(age)*time.Millisecond)
	if response.StatusCode == http.StatusOK {
		row.Outcome, row.Digest = record.OK, record.Shorten([sha256.Size]byte(hash.Sum(nil)))
	}
	return errors.Join(versionErr, ageErr, err)
}

func readRefusal(row *record.Op, response *http.Response) error {
	text, err := io.ReadAll(io.LimitReader(response.Body, maxErrorBytes))
	if err != nil {
		return err
	}
	var refusal struct{ Reason string }
	status, explained := response.StatusCode, json.Unmarshal(text, &refusal) == nil
	reason, known := record.OutcomeOf(refusal.Reason)
	switch {
	case row.Kind.Writes() && status == http.StatusGatewayTimeout:
		row.Outcome = record.Unconfirmed
	case row.Kind.Writes() && explained && status >= http.StatusBadRequest && status != http.StatusInternalServerError:
		row.Outcome = record.NotSaved
	case !row.Kind.Writes() && known && status == http.StatusServiceUnavailable:
		row.Outcome = reason
	default:
		return oddAnswer(fmt.Sprintf("%s %.200q", response.Status, text))
	}
	return nil
}

func numberHeader(response *http.Response, name string) (uint64, error) {
	n, err := strconv.ParseUint(response.Header.Get(name), 10, 53)
	if err != nil {
		return 0, oddAnswer(fmt.Sprintf("%s: %q", name, response.Header.Get(name)))
	}
	return n, nil
}

// awaitAnswer returns once a device that has been started answers over HTTP.
func (d *device) awaitAnswer(ctx context.Context) error {
	ctx, cancel := context.WithTimeoutCause(ctx, startLimit, fmt.Errorf("%s did not answer within %v of its start", d.name, startLimit))
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, d.url()+"/v1/status", nil)
	if err != nil {
		return err
	}
	for d.current() != nil {
		if response, err := d.part.client.transport.RoundTrip(request); err == nil {
			_, err = io.Copy(io.Discard, response.Body)
			if errors.Join(err, response.Body.Close()) == nil && response.StatusCode == http.StatusOK {
				return nil
			}
		}
		if !nap.For(ctx, startPoll) {
			return context.Cause(ctx)
		}
	}
	return fmt.Errorf("%s ended as it started; see %s", d.name, d.part.launcher.log.Name())
}
