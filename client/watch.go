package client

import (
	"bufio"
	"context"
	"encoding/json"
	"errors"
	"io"
	"iter"
	"net/http"
	"net/url"
	"strings"
	"time"

	"example.com/cairn/internal/device/api/schema"
	"example.com/cairn/internal/device/nap"
)

// Kinds of Event.
const (
	EventVersion = schema.EventVersion
	EventDeleted = schema.EventDeleted
	EventArrived = schema.EventArrived // the body of a known version is now on the device
	EventReset   = schema.EventReset   // changes were missed, as when the device restarts: list again
	EventLost    = "lost"              // the device has stopped, or been silent for 30 s; Watch keeps trying
)

const longestSilence = schema.WatchHeartbeat + answerGrace

// Event is news from Watch.
type Event struct {
	Kind   string `json:"event"`
	Cursor string `json:"cursor"` // a later Watch can go on from here
	*Item         // of a version, deletion or arrival
}

// Watch gives versions, deletions and the arrivals of bodies as they come, until ctx ends or it gives an error.
// With a Listing's Cursor nothing falls between the two; with none it starts now.
// It reconnects by itself, unless the device did not answer in the first place.
// It leaves out versions below the client's floors, and below those that it has given. It raises no floor.
func (c *Client) Watch(ctx context.Context, filter Filter, cursor string) iter.Seq2[Event, error] {
	return func(yield func(Event, error) bool) {
		w := watcher{cursor: cursor, yield: yield, floors: c.config.Floors}
		if cursor == "" {
			for page, err := range c.List(ctx, Query{Filter: filter, Limit: 1, BelowFloors: true}) {
				if w.cursor = page.Cursor; err != nil {
					yield(Event{}, err)
					return
				}
			}
		}
		for first := true; first || nap.For(ctx, retryPause); first = false {
			query := filter.query()
			query.Set("since", w.cursor)
			wanted, err := w.follow(ctx, c, query)
			if ctx.Err() != nil || err == nil && (!wanted || !yield(Event{Kind: EventLost, Cursor: w.cursor}, nil)) {
				return
			}
			if err != nil && (first || !errors.Is(err, ErrNoAnswer) && !errors.Is(err, Kind(schema.Busy))) {
				yield(Event{}, err)
				return
			}
		}
	}
}

type watcher struct {
	cursor string
	yield  func(Event, error) bool

	incident string // of the open stream
	floors   Floors
	given    MemoryFloors // a device whose folder is put back tells of older versions again
}

// isOutdated reports whether a later version of an item has been read, or given. Where no floor can be kept, nothing has been read.
func (w *watcher) isOutdated(it *Item) bool {
	id := ItemID{w.incident, it.Owner, it.Name}
	read, _ := w.floors.Raise(id, 0)
	given, _ := w.given.Raise(id, it.Version)
	return it.Version < max(read, given)
}

// follow opens one stream and relays it. It gives up on a device that has hung, whose connection stays open.
func (w *watcher) follow(ctx context.Context, c *Client, query url.Values) (wanted bool, _ error) {
	silence := untilSilent(ctx, longestSilence)
	defer silence.end()
	stream, err := c.openAnswer(silence.ctx, request{method: http.MethodGet, path: "/v1/watch", query: query})
	if err != nil {
		return false, err
	}
	defer stream.Body.Close()
	w.incident = stream.Header.Get(schema.HeaderIncident)
	silence.moved()
	return w.relay(timedReader{stream.Body, silence.Timer}), nil
}

// timedReader runs a timer while it waits for the device, and not while its caller is busy.
type timedReader struct {
	io.Reader
	silence *time.Timer
}

func (r timedReader) Read(b []byte) (int, error) {
	r.silence.Reset(longestSilence)
	defer r.silence.Stop()
	return r.Reader.Read(b)
}

// relay passes on server-sent events until the stream ends, and reports whether more are wanted.
func (w *watcher) relay(stream io.Reader) bool {
	fields := map[string]string{}
	for lines := bufio.NewScanner(stream); lines.Scan(); {
		if name, value, ok := strings.Cut(lines.Text(), ": "); ok {
			fields[name] = value
		}
		if lines.Text() != "" || fields["event"] == "" {
			continue
		}
		event := Event{Kind: fields["event"], Cursor: fields["id"]}
		if event.Kind != EventReset {
			if err := json.Unmarshal([]byte(fields["data"]), &event.Item); err != nil {
				w.yield(Event{}, err)
				return false
			}
		}
		clear(fields)
		if w.cursor = event.Cursor; (event.Item == nil || !w.isOutdated(event.Item)) && !w.yield(event, nil) {
			return false
		}
	}
	return true
}
