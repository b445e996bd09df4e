package blackbox

import (
	"bufio"
	"context"
	"encoding/json"
	"io"
	"net/http"
	"net/url"
	"strings"
	"time"
)

const (
	pollEvery     = 3 * second
	watchTime     = 15 * second
	watchGrace    = 5 * second // for events to arrive after the second listing
	watchersEvery = 4          // devices
)

func inquiry(kind string, device int) *Exchange {
	return &Exchange{Kind: kind, Method: http.MethodGet, Device: device, Item: noItem}
}

// pollCopies follows what a device holds, until it has been asked once from the given time on.
func (c *client) pollCopies(device int, until Millis) {
	var held map[int]Entry
	for last := false; !last; {
		last = c.now() >= until
		var reply struct {
			UsedBytes int64 `json:"used_bytes"`
			Copies    []line
		}
		x := inquiry(kindCopies, device)
		if c.ask(x, "/v1/copies", &reply) {
			x.UsedBytes = reply.UsedBytes
			held = x.setDifference(held, c.entries(x, reply.Copies))
		}
		c.sleepUntil(min(x.Sent+pollEvery, until))
	}
}

// list reads every page of a catalog. x is the exchange of the last page.
func (c *client) list(device int, prefix string) (x *Exchange, entries []Entry, cursor string) {
	for page := ""; ; {
		var reply struct {
			Items        []line
			Next, Cursor string
		}
		x = inquiry(kindList, device)
		if !c.ask(x, "/v1/items?prefix="+url.QueryEscape(prefix)+page, &reply) {
			return x, nil, ""
		}
		entries = append(entries, c.entries(x, reply.Items)...)
		if reply.Next == "" {
			return x, entries, reply.Cursor
		}
		page = "&page=" + url.QueryEscape(reply.Next)
	}
}

// watchNotes lists and watches the notes, again and again.
func (c *client) watchNotes(device int, until Millis) {
	for c.now()+watchTime+watchGrace < until {
		w := Watch{Device: device, From: c.now()}
		x, before, cursor := c.list(device, notesPrefix)
		if x.Status != http.StatusOK {
			time.Sleep(time.Second)
			continue
		}
		stream, stop := context.WithCancel(context.Background())
		done := make(chan struct{})
		go func() {
			defer close(done)
			c.watch(stream, device, cursor, func(event string, data []byte) {
				var l line
				if event != "reset" && x.expect(json.Unmarshal(data, &l) == nil, "an event is not JSON") {
					for _, e := range c.entries(x, []line{l}) {
						e.At, e.Deleted = c.now(), event == "deleted"
						w.Events = append(w.Events, e)
					}
				}
			})
		}()
		c.sleepUntil(w.From + watchTime)
		again, after, _ := c.list(device, notesPrefix)
		c.sleepUntil(again.End + watchGrace)
		stop()
		<-done
		if again.Status == http.StatusOK {
			w.Before, w.After, w.To = before, after, c.now()
			c.mu.Lock()
			c.record.Watches = append(c.record.Watches, w)
			c.mu.Unlock()
		}
	}
}

// watch passes on the notes' events until the stream ends. A stream that fails shows as missing events.
func (c *client) watch(stream context.Context, device int, cursor string, hear func(event string, data []byte)) {
	address := c.urls[device] + "/v1/watch?prefix=" + notesPrefix + "&since=" + url.QueryEscape(cursor)
	request, err := http.NewRequestWithContext(stream, http.MethodGet, address, nil)
	if err != nil {
		return
	}
	answer, err := c.http.Do(request)
	if err != nil {
		return
	}
	defer answer.Body.Close()
	readEvents(answer.Body, hear)
}

// readEvents leaves out a last line that a hang-up or a kill has cut short. One with which the node itself ends the stream counts.
func readEvents(stream io.Reader, hear func(event string, data []byte)) {
	event := ""
	for lines := bufio.NewReader(stream); ; {
		line, err := lines.ReadString('\n')
		if err != nil && (err != io.EOF || line == "") {
			return
		}
		switch field, value, _ := strings.Cut(strings.TrimRight(line, "\r\n"), ": "); field {
		case "event":
			event = value
		case "data":
			hear(event, []byte(value))
		}
	}
}

// keep asks a device to keep the notes (PUT), or how far it is (GET).
func (c *client) keep(device int, method string) *Exchange {
	type kept struct {
		Items     int
		HeldItems int `json:"held_items"`
	}
	var reply struct{ Keeps []kept }
	x := inquiry(kindKeep, device)
	x.Method = method
	if c.ask(x, "/v1/keep?prefix="+notesPrefix, &reply) && method == http.MethodGet {
		x.Unheld = noKeep
		for _, k := range reply.Keeps {
			x.Unheld = k.Items - k.HeldItems
		}
	}
	return x
}
