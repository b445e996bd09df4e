package main

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"example.com/cairn/client"
	"example.com/cairn/internal/api/schema"
	"example.com/cairn/internal/item"
)

// nameSubject has a follow-up say which version it is about, since its item's name may by now be another record's.
func (o *putOptions) nameSubject(s *session, d *draft, queued []client.QueuedWrite) error {
	owner, name, isFollowUp := item.Followed(d.name)
	relabelled := d.hasSameBody() && (d.options.Urgent != d.earlier.Urgent || d.place != d.earlierPlace())
	if !isFollowUp || relabelled || item.WithoutAbout(o.Type) != o.Type {
		return nil
	}
	d.options.Type = item.WithoutAbout(d.options.Type) // an earlier one's
	if slices.ContainsFunc(queued, func(q client.QueuedWrite) bool {
		return q.Owner == owner && item.Look(q.Name) == item.Look(name) && q.State == schema.StateWaiting
	}) {
		return nil // it has no version yet, and on one device the ages tell
	}
	seen, err := s.lastSeen(owner, name)
	if err != nil || seen == 0 {
		return err
	}
	d.options.Type += fmt.Sprintf("; about=%d", seen)
	return nil
}

// lastSeen returns the version of an item that this user last read or wrote, or else the one that the device lists, or 0.
func (s *session) lastSeen(owner, name string) (uint64, error) {
	status, err := s.Status(s.ctx)
	if err != nil {
		return 0, err
	}
	listed, err := s.Entry(s.ctx, owner, name)
	if err != nil {
		return 0, err
	}
	if listed.Version != 0 {
		owner, name = listed.Owner, listed.Name
	}
	if listed.Deleted {
		listed = client.Item{}
	}
	first := listed.Version
	if listed.SameAs != nil {
		first = listed.SameAs.Version
	}
	id := client.ItemID{Incident: status.IncidentID, Owner: owner, Name: name}
	floor, _ := userFloors{}.Raise(id, 0) // where no floor can be kept, nothing has been read
	if floor == 0 || floor == listed.Version {
		return first, nil
	}
	seen, err := userFloors{}.Raise(firstOfVersion(id, floor), 0)
	if seen = cmp.Or(seen, floor); seen == first {
		return first, err
	}
	if floor < listed.Version {
		fmt.Fprintf(s.log, "%s/%s has changed since you read it. This follow-up is about the version that you read, and will not head the new one.\n", owner, name)
	}
	return seen, err
}

// Get also notes which version the one that was read only repeats. The catalog tells that of the latest alone.
func (s *session) Get(ctx context.Context, owner, name string, options client.ReadOptions) (client.Version, error) {
	got, err := s.Client.Get(ctx, owner, name, options)
	if err != nil || got.SameAs == nil {
		return got, err
	}
	status, err := s.Status(ctx)
	if err == nil {
		_, err = userFloors{}.Raise(firstOfVersion(client.ItemID{Incident: status.IncidentID, Owner: got.Owner, Name: got.Name}, got.Version), got.SameAs.Version)
	}
	return got, err
}

// firstOfVersion names that note among the floors. No item's name has a line break.
func firstOfVersion(id client.ItemID, version uint64) client.ItemID {
	id.Name += fmt.Sprintf("\n%d", version)
	return id
}
