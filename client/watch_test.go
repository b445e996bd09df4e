package client_test

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"example.com/cairn/client"
	"example.com/cairn/internal/device/api/schema"
)

// answers is a device in memory, which gives one answer after another.
type answers []func(*http.Request) (*http.Response, error)

func (a *answers) RoundTrip(r *http.Request) (*http.Response, error) {
	next := (*a)[0]
	*a = (*a)[1:]
	return next(r)
}

func hangs(r *http.Request) (*http.Response, error) {
	<-r.Context().Done()
	return nil, r.Context().Err()
}

func isBusy(r *http.Request) (*http.Response, error) {
	w := httptest.NewRecorder()
	w.Header().Set(schema.HeaderIncident, "flood")
	refusal(http.StatusTooManyRequests, schema.Busy, "")(w, r)
	return w.Result(), nil
}

// resetsAfter sends so many heartbeats and then one event. After that the connection stays open and silent.
func resetsAfter(heartbeats int) func(*http.Request) (*http.Response, error) {
	return func(r *http.Request) (*http.Response, error) {
		body, events := io.Pipe()
		context.AfterFunc(r.Context(), func() { events.CloseWithError(r.Context().Err()) })
		go func() {
			for range heartbeats {
				time.Sleep(schema.WatchHeartbeat)
				fmt.Fprint(events, ": waiting\n\n")
			}
			fmt.Fprint(events, "event: reset\nid: 1-1-1\ndata: {}\n\n")
		}()
		return &http.Response{StatusCode: http.StatusOK, Header: http.Header{schema.HeaderIncident: {"flood"}}, Body: body}, nil
	}
}

func TestAWatchTellsOfAHungDeviceAndOutlastsABusyOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), time.Hour)
		defer cancel()
		device := must(client.New(client.Config{HTTP: &http.Client{Transport: &answers{resetsAfter(5), hangs, isBusy, resetsAfter(0)}}}))
		var kinds []string
		var last time.Time
		for event, err := range device.Watch(ctx, client.Filter{}, "1-0-0") {
			if kinds = append(kinds, must(event, err).Kind); event.Kind == client.EventLost && time.Since(last) != 30*time.Second {
				t.Errorf("lost after %v of silence", time.Since(last))
			}
			if len(kinds) == 3 {
				break
			}
			time.Sleep(time.Minute) // a slow caller is no silent device
			last = time.Now()
		}
		if !slices.Equal(kinds, []string{client.EventReset, client.EventLost, client.EventReset}) {
			t.Error(kinds)
		}
	})
}
