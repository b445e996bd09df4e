package client

import (
	"context"
	"maps"
	"slices"

	"example.com/cairn/internal/device/api/schema"
)

// notedFromStart names the note that an incident's floors have never lacked the notes of statusNote.
func notedFromStart(incident string) ItemID { return ItemID{Incident: incident, Name: "\nnoted"} }

// noteEarlierStatuses makes those notes for an earlier release's floors, which cannot be listed by name.
// It tries each name that would open one of the board's records again, with each device that may have written it.
func (c *Client) noteEarlierStatuses(ctx context.Context, incident string, b Board) error {
	closed := append(slices.DeleteFunc(slices.Clone(b.Records), func(r Record) bool { return r.Open }), b.Ended...)
	if len(closed) == 0 {
		return nil
	}
	if noted, err := c.config.Floors.Raise(notedFromStart(incident), 0); noted != 0 || err != nil {
		return err
	}
	known, err := c.writersToTry(ctx, b)
	if err != nil {
		return err
	}
	floorOf := c.floorsOf(incident)
	for _, r := range closed {
		writers := maps.Clone(known)
		writers[r.Owner] = true
		for _, heard := range heardOf(r) {
			writers[heard.Owner] = true
		}
		for writer := range writers {
			for _, name := range seenOpenings(r, writer, floorOf) {
				if err := c.noteStatus(ItemID{incident, writer, name}); err != nil {
					return err
				}
			}
		}
	}
	return nil
}

// writersToTry returns all devices that are known. With a program's own Floors it returns none, since each try may cost a query.
func (c *Client) writersToTry(ctx context.Context, b Board) (map[string]bool, error) {
	writers := map[string]bool{}
	if _, isQuick := c.config.Floors.(manyFloors); !isQuick {
		return writers, nil
	}
	status, err := c.Status(ctx)
	if err != nil {
		return nil, err
	}
	writers[status.Device] = true
	for _, device := range status.Devices {
		writers[device.Name] = true
	}
	for _, neighbour := range status.Neighbours {
		writers[neighbour.Name] = true
	}
	for _, r := range b.Records {
		writers[r.Owner], writers[r.Present.By] = true, true
	}
	return writers, nil
}

// seenOpenings returns the names of a writer's follow-ups that would open a record, and have a floor.
// Labels are numbered in turn, so it looks until two in a row have none.
func seenOpenings(r Record, writer string, floorOf func(owner, name string) uint64) (names []string) {
	kind, _, _ := schema.KindUnder(r.Name)
	for _, status := range kind.Statuses[:kind.Open] {
		for n, last := 1, 0; n <= last+2; n++ {
			if name := r.Name + "/@" + r.Owner + "/" + schema.NthLabel(status, n); floorOf(writer, name) != 0 {
				names, last = append(names, name), n
			}
		}
	}
	return names
}
