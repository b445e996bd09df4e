package client

import (
	"fmt"
	"path"
	"slices"

	"example.com/cairn/internal/api/schema"
	"example.com/cairn/internal/board"
	"example.com/cairn/internal/item"
)

// Floors cannot be listed, and a device cannot name a follow-up that it has never heard of. So each record has a row of notes
// among the floors, which hold, in place of a version, a hash of the name of each follow-up with a status that has been seen.

func statusNote(record ItemID, n int) ItemID {
	return ItemID{record.Incident, item.Look(record.Owner), fmt.Sprintf("%s\nfollow-up %d", item.Look(record.Name), n)}
}

// hashOfName could be a version, as any Floors must hold it.
func hashOfName(owner, name string) uint64 {
	return uint64(item.KeyOf(item.Look(owner), item.Look(name)))%uint64(item.MaxVersion) + 1
}

func (c *Client) statusNotes(record ItemID) (hashes []uint64, _ error) {
	for {
		hash, err := c.config.Floors.Raise(statusNote(record, len(hashes)), 0)
		if err != nil || hash == 0 {
			return hashes, err
		}
		hashes = append(hashes, hash)
	}
}

// noteStatus is for an item that is about to get a floor. It does nothing unless that is a follow-up with a status.
func (c *Client) noteStatus(id ItemID) error {
	owner, name, _ := item.Followed(id.Name)
	if kind, _, isRecord := board.KindOf(name); !isRecord || !board.GivesStatus(kind, path.Base(id.Name)) {
		return nil
	}
	if floor, err := c.config.Floors.Raise(id, 0); err != nil || floor != 0 {
		return err
	}
	record := ItemID{id.Incident, owner, name}
	hashes, err := c.statusNotes(record)
	if err == nil {
		_, err = c.config.Floors.Raise(statusNote(record, len(hashes)), hashOfName(id.Owner, id.Name))
	}
	return err
}

// lacksSeenStatus raises the floors of the follow-ups that give a record's status. It reports whether the device lacks one that was seen before.
func (c *Client) lacksSeenStatus(incident string, r Record) (lacks bool, _ error) {
	for _, h := range r.Heard {
		floor, err := c.raiseFloor(ItemID{incident, h.Owner, h.Name}, h.Version)
		if err != nil {
			return false, err
		}
		lacks = lacks || floor > h.Version
	}
	hashes, err := c.statusNotes(ItemID{incident, r.Owner, r.Name})
	return lacks || slices.ContainsFunc(hashes, func(hash uint64) bool {
		return !slices.ContainsFunc(r.Heard, func(h schema.Heard) bool { return hashOfName(h.Owner, h.Name) == hash })
	}), err
}
