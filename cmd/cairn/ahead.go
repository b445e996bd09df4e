package main

import (
	"slices"

	"example.com/cairn/client"
	"example.com/cairn/internal/device/api/schema"
	"example.com/cairn/internal/model/item"
)

// writesAhead are the device's earlier writes that may yet be saved. What a read gives of their items may not last.
type writesAhead struct {
	queued []client.QueuedWrite
	names  map[string]bool // by their look
}

// writesAhead is for before the items are read. It asks in the order in which a write moves on, so none slips between.
func (s *session) writesAhead() (writesAhead, error) {
	queued, err := s.Outbox(s.ctx)
	if err != nil {
		return writesAhead{}, err
	}
	status, err := s.Status(s.ctx)
	ahead := writesAhead{queued, map[string]bool{}}
	for _, q := range queued {
		if q.State == schema.StateWaiting {
			ahead.names[item.Look(q.Name)] = true
		}
	}
	for _, name := range status.Unsettled {
		ahead.names[item.Look(name)] = true
	}
	return ahead, err
}

// lastQueued returns the item's last waiting write, if nothing can keep that from being saved, or a new one would fall with it.
func (w writesAhead) lastQueued(name, after string) *client.QueuedWrite {
	for _, q := range slices.Backward(w.queued) {
		if q.Name == name && q.State == schema.StateWaiting {
			if q.Conditional && q.IdempotencyKey != after {
				return nil
			}
			return &q
		}
	}
	return nil
}

func (w writesAhead) hasKey(key string) bool {
	return slices.ContainsFunc(w.queued, func(q client.QueuedWrite) bool { return q.IdempotencyKey == key && q.State == schema.StateWaiting })
}

func (w writesAhead) has(name string) bool { return w.names[item.Look(name)] }

// hasUnqueued reports whether the item's last write is under way outside the outbox, where nothing of it can be read.
func (w writesAhead) hasUnqueued(name string) bool {
	return w.has(name) && !slices.ContainsFunc(w.queued, func(q client.QueuedWrite) bool {
		return item.Look(q.Name) == item.Look(name) && q.State == schema.StateWaiting
	})
}
