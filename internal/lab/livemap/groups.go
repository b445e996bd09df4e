package livemap

import (
	"context"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"example.com/cairn/internal/lab/emu"
)

const (
	// watchedFor is how long after a page's last request somebody counts as looking.
	watchedFor   = 5 * time.Second
	askEvery     = 4 * time.Second
	noticeWithin = 200 * time.Millisecond // that somebody has begun to look
	askers       = 4
)

func (m *Map) watched() bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	return time.Since(m.watchedAt) < watchedFor
}

// askGroups asks the devices for their groups, but only while somebody looks.
func (m *Map) askGroups(ctx context.Context) {
	for wait := noticeWithin; ; {
		select {
		case <-ctx.Done():
			return
		case <-time.After(wait):
		}
		if wait = noticeWithin; m.watched() {
			m.askAll(ctx)
			wait = askEvery
		}
	}
}

func (m *Map) askAll(ctx context.Context) {
	m.mu.Lock()
	devices, district := m.cluster.Devices, m.district
	m.mu.Unlock()
	var asking errgroup.Group
	asking.SetLimit(askers)
	for i, d := range devices {
		// The others' URLs are on other machines.
		if d.Part == 0 {
			asking.Go(func() error {
				m.setGroup(i, district.DevicesOf(emu.GroupAt(ctx, d.URL)))
				return nil
			})
		}
	}
	_ = asking.Wait()
}

func (m *Map) setGroup(device int, members []int) {
	lowest := slices.Min(append(members, device))
	m.mu.Lock()
	defer m.mu.Unlock()
	m.devices[device].group, m.devices[device].members = lowest, len(members)
}
