package livemap

import (
	"context"
	"time"

	"golang.org/x/sync/errgroup"

	"example.com/cairn/internal/lab/emu"
)

const (
	// watchedFor is how long after a page's last request somebody counts as looking.
	watchedFor = 5 * time.Second
	askEvery   = 4 * time.Second
	askers     = 4
)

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
				m.setGroup(i, emu.GroupAt(ctx, d.URL), numbers)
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
