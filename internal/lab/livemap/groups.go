package livemap

import (
	"context"
	"encoding/json"
	"io"
	"net/http"
	"time"

	"golang.org/x/sync/errgroup"
)

const (
	// watchedFor is how long after a page's last request somebody counts as looking.
	watchedFor     = 5 * time.Second
	askEvery       = 4 * time.Second
	askers         = 4
	maxStatusBytes = 1 << 20
)

// A connection kept open to each device would take files from the load.
var statusClient = http.Client{Timeout: time.Second, Transport: &http.Transport{DisableKeepAlives: true}}

func (m *Map) watched() bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	return time.Since(m.watchedAt) < watchedFor
}

// askGroups asks the devices for their groups, but only while somebody looks.
func (m *Map) askGroups(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-time.After(askEvery):
		}
		if m.watched() {
			m.askAll(ctx)
		}
	}
}

func (m *Map) askAll(ctx context.Context) {
	m.mu.Lock()
	devices := m.cluster.Devices
	m.mu.Unlock()
	numbers := map[string]int{}
	for i, d := range devices {
		numbers[d.Name] = i
	}
	var asking errgroup.Group
	asking.SetLimit(askers)
	for i, d := range devices {
		// The others' URLs are on other machines.
		if d.Part == 0 {
			asking.Go(func() error {
				m.setGroup(i, groupAt(ctx, d.URL), numbers)
				return nil
			})
		}
	}
	_ = asking.Wait()
}

func (m *Map) setGroup(device int, members []string, numbers map[string]int) {
	lowest := device
	for _, name := range members {
		if number, ok := numbers[name]; ok {
			lowest = min(lowest, number)
		}
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	m.devices[device].group, m.devices[device].members = lowest, len(members)
}

// groupAt returns nil if the device does not answer.
func groupAt(ctx context.Context, url string) []string {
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
