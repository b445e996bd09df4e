package client

import (
	"context"
	"slices"

	"example.com/cairn/internal/api/schema"
)

// notedFromStart names the note that an incident's floors have never lacked the notes of statusNote.
func notedFromStart(incident string) ItemID { return ItemID{Incident: incident, Name: "\nnoted"} }

// noteEarlierStatuses makes those notes for an earlier release's floors, whose names are hashed.
// It tries each name that would open one of the board's records again, with each device that is known.
func (c *Client) noteEarlierStatuses(ctx context.Context, incident string, b Board) error {
	closed := append(slices.DeleteFunc(slices.Clone(b.Records), func(r Record) bool { return r.Open }), b.Ended...)
	if _, isQuick := c.config.Floors.(manyFloors); !isQuick || len(closed) == 0 {
		return nil
	}
	if noted, err := c.config.Floors.Raise(notedFromStart(incident), 0); noted != 0 || err != nil {
		return err
	}
	status, err := c.Status(ctx)
	if err != nil {
		return err
	}
	writers, floorOf := map[string]bool{status.Device: true}, c.floorsOf(incident)
	for _, device := range status.Devices {
		writers[device.Name] = true
	}
	for _, neighbour := range status.Neighbours {
		writers[neighbour.Name] = true
	}
	for _, r := range b.Records {
		writers[r.Owner], writers[r.Present.By] = true, true
	}
	for _, r := range closed {
		kind, _, _ := schema.KindUnder(r.Name)
		for _, label := range kind.Statuses[:kind.Open] {
			name := r.Name + "/@" + r.Owner + "/" + label
			for writer := range writers {
				if floorOf(writer, name) == 0 {
					continue
				}
				if err := c.noteStatus(ItemID{incident, writer, name}); err != nil {
					return err
				}
			}
		}
	}
	return nil
}
