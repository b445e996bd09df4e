package client_test

import (
	"io"
	"net"
	"net/http"
	"strings"
	"testing"

	"example.com/cairn/client"
	"example.com/cairn/internal/device/api/schema"
)

// closedFirst first picks a connection that has been closed on this side.
type closedFirst struct{ isUsed bool }

func (c *closedFirst) RoundTrip(*http.Request) (*http.Response, error) {
	if !c.isUsed {
		c.isUsed = true
		return nil, &net.OpError{Op: "read", Err: net.ErrClosed}
	}
	return &http.Response{StatusCode: http.StatusOK, Header: http.Header{schema.HeaderIncident: {"flood"}}, Body: io.NopCloser(strings.NewReader("{}"))}, nil
}

// Bug 1407.
func TestAReadThatMeetsAConnectionJustClosedIsSentAgain(t *testing.T) {
	c := must(client.New(client.Config{URL: "https://127.0.0.1", HTTP: &http.Client{Transport: &closedFirst{}}}))
	if _, err := c.Status(t.Context()); err != nil {
		t.Error(err)
	}
}
