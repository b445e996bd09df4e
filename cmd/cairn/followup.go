package main

import (
	"cmp"
	"context"
	"crypto/sha256"
	"fmt"
	"slices"

	"example.com/cairn/client"
	"example.com/cairn/internal/api/schema"
	"example.com/cairn/internal/item"
)

// nameSubject has a follow-up say which version it is about, since its item's name may by now be another record's.
func (o *putOptions) nameSubject(s *session, d *draft, queued []client.QueuedWrite) error {
	owner, name, isFollowUp := item.Followed(d.name)
	if !isFollowUp || item.WithoutAbout(o.Type) != o.Type {
		return nil
	}
	d.options.Type = item.WithoutAbout(d.options.Type) // an earlier one's
	moved, otherUrgency := d.place != d.earlierPlace(), d.options.Urgent != d.earlier.Urgent
	if d.hasSameBody() && otherUrgency && !moved && d.options.Type == item.WithoutAbout(d.earlier.Type) {
		d.options.Type = d.earlier.Type // the device then takes it for the same version
		return nil
	}
	var seen uint64
	var read bool
	// A waiting write has no version yet, and on one device the ages tell.
	waits := slices.ContainsFunc(queued, func(q client.QueuedWrite) bool {
		return q.Owner == owner && item.Look(q.Name) == item.Look(name) && q.State == schema.StateWaiting
	})
	if !waits {
		var err error
		if seen, read, err = s.lastSeen(owner, name); err != nil {
			return err
		}
	}
	// The same words move on only to a version that this user has read, or that waits here.
	if said, ok := item.About(d.earlier.Type); ok && d.hasSameBody() && (moved || otherUrgency || !waits) && (!read || seen < uint64(said)) {
		if !read && seen > uint64(said) {
			fmt.Fprintf(s.log, "%s/%s has changed since this follow-up was written. Get it first, if the follow-up is about the new version.\n", owner, name)
		}
		seen = uint64(said)
	} else if seen == 0 {
		return nil
	}
	d.options.Type += fmt.Sprintf("; about=%d", seen)
	return nil
}

// lastSeen returns the version of an item that this user last read or wrote, or else the one that the device lists, or 0.
func (s *session) lastSeen(owner, name string) (version uint64, read bool, _ error) {
	status, err := s.Status(s.ctx)
	if err != nil {
		return 0, false, err
	}
	listed, err := s.Entry(s.ctx, owner, name)
	if err != nil {
		return 0, false, err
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
	if floor != 0 && floor < listed.Version && owner == status.Device && s.wasQueued(id, listed.Version, floor) {
		floor = listed.Version
	}
	if floor == 0 || floor == listed.Version {
		return first, floor != 0, nil
	}
	seen, err := userFloors{}.Raise(firstOfVersion(id, floor), 0)
	if seen = cmp.Or(seen, floor); seen == first {
		return first, true, err
	}
	if floor < listed.Version {
		fmt.Fprintf(s.log, "%s/%s has changed since you read it. This follow-up is about the version that you read, and will be shown as that.\n", owner, name)
	}
	return seen, true, err
}

// Get also notes which version the one that was read only repeats. The catalog tells that of the latest alone.
func (s *session) Get(ctx context.Context, owner, name string, options client.ReadOptions) (client.Version, error) {
	got, err := s.Client.Get(ctx, owner, name, options)
	if err != nil || got.SameAs == nil {
		return got, err
	}
	status, err := s.Status(ctx)
	if err == nil {
		_, err = s.floors.Raise(firstOfVersion(client.ItemID{Incident: status.IncidentID, Owner: got.Owner, Name: got.Name}, got.Version), got.SameAs.Version)
	}
	return got, err
}

// Put also notes what the user has queued, since that gets its version, which would raise the floor, only later.
func (s *session) Put(ctx context.Context, name string, body []byte, options client.WriteOptions) (client.Written, error) {
	written, err := s.Client.Put(ctx, name, body, options)
	if written.Queued == nil {
		return written, err
	}
	// It is queued whatever fails here. Without the note, a follow-up names the version before, and says so.
	if status, err := s.Status(ctx); err == nil {
		id := client.ItemID{Incident: status.IncidentID, Owner: written.Queued.Owner, Name: written.Queued.Name}
		if floor, _ := (userFloors{}).Raise(id, 0); floor != 0 {
			_, _ = userFloors{}.Raise(queuedOver(id, body), floor)
		}
	}
	return written, err
}

// wasQueued reports whether an own item's version has the body that the user has queued since their floor last rose.
func (s *session) wasQueued(id client.ItemID, version, floor uint64) bool {
	got, err := s.unseen.Get(s.ctx, id.Owner, id.Name, client.ReadOptions{Wait: client.NoWait})
	if err != nil || got.Version != version {
		return false
	}
	over, _ := userFloors{}.Raise(queuedOver(id, got.Body), 0)
	return over == floor
}

// queuedOver names the note of the floor at which a body was queued.
func queuedOver(id client.ItemID, body []byte) client.ItemID {
	id.Name += fmt.Sprintf("\nqueued %x", sha256.Sum256(body))
	return id
}

// firstOfVersion names Get's note among the floors. No item's name has a line break.
func firstOfVersion(id client.ItemID, version uint64) client.ItemID {
	id.Name += fmt.Sprintf("\n%d", version)
	return id
}
