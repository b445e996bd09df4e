package emu

import (
	"context"
	"encoding/json"
	"io"
	"net/http"
	"sync"
	"time"
)

const (
	statusWait     = time.Second
	maxStatusBytes = 1 << 20
)

// A connection kept open to each device would take files from the load.
var statusClient = http.Client{Timeout: statusWait, Transport: &http.Transport{DisableKeepAlives: true}}

// GroupAt returns the members that the device at a URL names as its group, or nil if it does not answer.
func GroupAt(ctx context.Context, url string) []string {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, url+"/v1/status", nil)
	if err != nil {
		return nil
	}
	response, err := statusClient.Do(request)
	if err != nil {
		return nil
	}
	defer response.Body.Close()
	var status struct{ Group []string }
	if json.NewDecoder(io.LimitReader(response.Body, maxStatusBytes)).Decode(&status) != nil {
		return nil
	}
	return status.Group
}

// reportGroups asks all devices at once, since the air has stopped and groups will soon fall apart.
func (p *part) reportGroups(ctx context.Context) {
	var asking sync.WaitGroup
	for _, d := range p.devices {
		asking.Go(func() {
			members := GroupAt(ctx, d.url())
			p.outbox.add(func(n *news) { n.Groups = append(n.Groups, group{d.number, members}) })
		})
	}
	asking.Wait()
}
