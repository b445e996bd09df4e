// Package client talks to a Cairn device.
//
// It does the two things that Cairn's promises ask of a client. It keeps a floor
// for each item, so that no read goes backwards, even on another device. And it
// settles an unconfirmed write by repeating it with the same idempotency key.
package client

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptrace"
	"net/url"
	"strings"
	"sync/atomic"
	"time"

	"example.com/cairn/internal/device/api/schema"
)

// DefaultURL is where a device listens unless it is told otherwise.
const DefaultURL = "http://" + schema.DefaultAddress

// Me stands for the device that is asked, wherever an owner is expected.
const Me = "me"

// NoWait, given as a Wait, has the device answer without using the radio.
const NoWait time.Duration = -1

const (
	// answerGrace is how much longer than its wait a device may take to answer.
	answerGrace = 10 * time.Second
	// maxAnswerBytes is several times the largest page of the catalog.
	maxAnswerBytes = 32 << 20
	retryPause     = 500 * time.Millisecond
)

// The API's answers. A device describes their fields at /v1/openapi.yaml.
type (
	Place            = schema.Place
	Extent           = schema.Extent
	Item             = schema.Item
	Listing          = schema.Listing
	Plan             = schema.Plan
	Kept             = schema.Plan
	Readiness        = schema.Readiness
	Device           = schema.Device
	QueuedWrite      = schema.QueuedWrite
	UnconfirmedWrite = schema.UnconfirmedWrite
	Imported         = schema.Imported
	Handover         = schema.Handover
	Status           = schema.Status
	Neighbour        = schema.Neighbour
	Revoked          = schema.Revoked
	Link             = schema.Link
	LAN              = schema.LAN
)

// Config describes a client. Its zero value asks the device on this machine.
type Config struct {
	URL    string       // or HOST:PORT; DefaultURL if empty
	Token  string       // if the device has one
	Floors Floors       // share them between the clients of one person; in memory if nil
	HTTP   *http.Client // http.DefaultClient if nil
}

// Client talks to one device. It is safe for concurrent use.
type Client struct {
	config Config
	known  atomic.Pointer[deviceInfo]
}

// deviceInfo says who last answered at the client's URL.
type deviceInfo struct{ incident, name string }

// New returns a client. It sends nothing yet.
func New(config Config) (*Client, error) {
	address := cmp.Or(config.URL, DefaultURL)
	if !strings.Contains(address, "://") {
		address = "http://" + address
	}
	u, err := url.Parse(address)
	if err != nil || u.Scheme != "http" && u.Scheme != "https" || u.Hostname() == "" || u.RawQuery != "" {
		return nil, fmt.Errorf("%q is not a device's URL, such as %s", config.URL, DefaultURL)
	}
	u.Fragment = "" // as in a URL copied from the device's page
	config.URL, config.HTTP = strings.TrimSuffix(u.String(), "/"), cmp.Or(config.HTTP, http.DefaultClient)
	if config.Floors == nil {
		config.Floors = new(MemoryFloors)
	}
	return &Client{config: config}, nil
}

// Status describes the device.
func (c *Client) Status(ctx context.Context) (status Status, err error) {
	a, err := c.exchange(ctx, request{method: http.MethodGet, path: "/v1/status"}, 0)
	if err != nil {
		return status, err
	}
	if err = a.decode(&status); err == nil {
		c.known.Store(&deviceInfo{status.IncidentID, status.Device})
	}
	return status, err
}

func (c *Client) device(ctx context.Context) (*deviceInfo, error) {
	if known := c.known.Load(); known != nil {
		return known, nil
	}
	status, err := c.Status(ctx)
	return &deviceInfo{status.IncidentID, status.Device}, err
}

type request struct {
	method, path string
	query        url.Values
	header       http.Header
	body         io.Reader
	// connected is called, if set, when it is about to be written to a connection. It may change the header.
	connected func(net.Conn, http.Header)
	moved     func() // is called, if set, as its body goes
	unpaged   bool   // its answer grows with the catalog
}

// send returns the device's answer, whatever its status.
func (c *Client) send(ctx context.Context, r request) (*http.Response, error) {
	out, err := http.NewRequestWithContext(ctx, r.method, c.config.URL+r.path, r.body)
	if err != nil {
		return nil, err
	}
	out.URL.RawQuery = r.query.Encode()
	if r.moved != nil && out.ContentLength > 0 {
		out.Body = movingBody{out.Body, r.moved}
	}
	if r.header != nil {
		out.Header = r.header.Clone()
	}
	if c.config.Token != "" {
		out.Header.Set("Authorization", "Bearer "+c.config.Token)
	}
	if header := out.Header; r.connected != nil {
		out = out.WithContext(httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{GotConn: func(got httptrace.GotConnInfo) { r.connected(got.Conn, header) }}))
	}
	response, err := c.config.HTTP.Do(out)
	if errors.Is(err, net.ErrClosed) && r.method == http.MethodGet { // a watchdog has just closed the connection, and the pool had not noticed
		response, err = c.config.HTTP.Do(out)
	}
	if err != nil {
		return nil, c.noAnswer(err)
	}
	if response.Header.Get(schema.HeaderIncident) == "" {
		response.Body.Close()
		return nil, c.noAnswer(fmt.Errorf("something else answered %q", response.Status))
	}
	return response, nil
}

// open returns the body of a successful answer, which may be a long stream.
func (c *Client) open(ctx context.Context, r request) (io.ReadCloser, error) {
	response, err := c.openAnswer(ctx, r)
	if err != nil {
		return nil, err
	}
	return response.Body, nil
}

// openAnswer is open with the header too.
func (c *Client) openAnswer(ctx context.Context, r request) (*http.Response, error) {
	response, err := c.send(ctx, r)
	if err != nil {
		return nil, err
	}
	if response.StatusCode < http.StatusBadRequest {
		return response, nil
	}
	whole, err := c.readAnswer(r, response)
	if err != nil {
		return nil, err
	}
	return nil, whole.failure()
}

// answer is a whole response.
type answer struct {
	status int
	header http.Header
	body   []byte
}

// exchange gives up on a device that makes no progress for much longer than it was told to wait.
func (c *Client) exchange(ctx context.Context, r request, wait time.Duration) (a answer, err error) {
	stall := untilSilent(ctx, wait+answerGrace)
	defer stall.end()
	r.moved = stall.moved
	response, err := c.send(stall.ctx, r)
	if err == nil {
		response.Body = movingBody{response.Body, r.moved}
		a, err = c.readAnswer(r, response)
	}
	if err != nil && stall.ctx.Err() != nil && ctx.Err() == nil {
		err = c.noAnswer(context.DeadlineExceeded)
	}
	return a, err
}

func (c *Client) readAnswer(r request, response *http.Response) (answer, error) {
	defer response.Body.Close()
	if !r.unpaged {
		response.Body = http.MaxBytesReader(nil, response.Body, maxAnswerBytes)
	}
	body, err := io.ReadAll(response.Body)
	if err != nil {
		return answer{}, c.noAnswer(err)
	}
	return answer{response.StatusCode, response.Header, body}, nil
}

// decode returns the answer's failure, or else parses it into result, which may be nil.
func (a answer) decode(result any) error {
	if err := a.failure(); err != nil || result == nil {
		return err
	}
	return json.Unmarshal(a.body, result)
}

func (c *Client) call(ctx context.Context, method, path string, query url.Values, result any) error {
	a, err := c.exchange(ctx, request{method: method, path: path, query: query}, 0)
	if err != nil {
		return err
	}
	return a.decode(result)
}

func effectiveWait(wait time.Duration) time.Duration { return max(cmp.Or(wait, schema.DefaultWait), 0) }
