package main

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"
	"time"

	"example.com/cairn/client"
	"example.com/cairn/internal/apps/board"
	"example.com/cairn/internal/device/api/schema"
	"example.com/cairn/internal/geo/preview"
	"example.com/cairn/internal/model/item"
)

// Reads and writes leave their user's past with an item, and the notes below. Those are kept
// among the floors, under names with a line break, which no item's name has.

// firstOfVersion names the note of which version another only repeats. The catalog tells that of the latest alone.
func firstOfVersion(id client.ItemID, version uint64) client.ItemID {
	id.Name += fmt.Sprintf("\n%d", version)
	return id
}

// sentOver names the note of the floor at which the user sent a write that got no version then. 1 stands for no floor.
func sentOver(id client.ItemID, c content) client.ItemID {
	if c.deleted {
		id.Name += "\nqueued deletion"
		return id
	}
	return sentWithDigest(id, fmt.Sprintf("%x", sha256.Sum256(c.body)))
}

func sentWithDigest(id client.ItemID, digest string) client.ItemID {
	id.Name += "\nqueued " + digest
	return id
}

// content is what a write or a version says.
type content struct {
	body    []byte
	deleted bool
}

func (s *session) itemID(ctx context.Context, owner, name string) (client.ItemID, error) {
	device := s.device.Load()
	if device == nil {
		status, err := s.Status(ctx)
		if err != nil {
			return client.ItemID{}, err
		}
		device = &status
		s.device.Store(device)
	}
	if owner == client.Me {
		owner = device.Device
	}
	return client.ItemID{Incident: device.IncidentID, Owner: owner, Name: name}, nil
}

// Get notes which version another only repeats. A command that only writes shows nothing, so its reads keep to the floor without raising it.
func (s *session) Get(ctx context.Context, owner, name string, options client.ReadOptions) (client.Version, error) {
	if s.floors.optional {
		id, err := s.itemID(ctx, owner, name)
		if err != nil {
			return client.Version{}, err
		}
		options.Min, _ = s.floors.Raise(id, 0) // these never fail
		return s.unseen.Get(ctx, owner, name, options)
	}
	got, err := s.Client.Get(ctx, owner, name, options)
	if err != nil || got.SameAs == nil {
		return got, err
	}
	id, err := s.itemID(ctx, got.Owner, got.Name)
	if err == nil {
		_, err = s.floors.Raise(firstOfVersion(id, got.Version), got.SameAs.Version)
	}
	return got, err
}

// noteShown is for a version that has been delivered to the user, or has turned out to be what they were about to write.
func (s *session) noteShown(v client.Version) error {
	id, err := s.itemID(s.ctx, v.Owner, v.Name)
	if err == nil {
		_, err = s.floors.Raise(id, v.Version)
	}
	if err == nil && v.SameAs != nil && s.floors.optional { // or Get has done so
		_, err = s.floors.Raise(firstOfVersion(id, v.Version), v.SameAs.Version)
	}
	if err == nil {
		_, err = shownVersions{}.raise(id, v.Version)
	}
	if s.floors.optional {
		s.floors.note(err)
		return nil
	}
	return err
}

// Put notes the write as the user's own.
func (s *session) Put(ctx context.Context, name string, body []byte, options client.WriteOptions) (client.Written, error) {
	return s.write(ctx, name, content{body: body}, options)
}

// Delete does so too.
func (s *session) Delete(ctx context.Context, name string, options client.WriteOptions) (client.Written, error) {
	return s.write(ctx, name, content{deleted: true}, options)
}

// write gives a large photo a preview, unless it has one or is restored as it was. The write stands whatever becomes of its notes: without them, it only passes for somebody else's.
func (s *session) write(ctx context.Context, name string, c content, options client.WriteOptions) (written client.Written, _ error) {
	id, err := s.itemID(ctx, client.Me, name)
	if err != nil {
		return written, err
	}
	options.DatabaseClosed = schema.MayLackDatabaseLog(c.body, len(c.body)) // the command has checked that as it read it
	own, fresh, callers := ownKeys{id}, "", options.Sending
	options.Sending = func(key string) {
		if callers != nil {
			callers(key)
		}
		if !slices.Contains(own.list(), key) {
			fresh = key
			s.floors.note(own.add(key))
		}
		own.addTo(options.Seen) // as late as can be, since another of the user's commands may be writing too
	}
	if len(c.body) > item.MaxBodyBytes && options.Preview == nil && options.Restores == 0 {
		options.Preview = preview.Of(c.body)
	}
	if c.deleted {
		written, err = s.Client.Delete(ctx, name, options)
	} else {
		written, err = s.Client.Put(ctx, name, c.body, options)
	}
	if _, _, isFollowUp := item.Followed(name); isFollowUp && len(c.body) > 0 {
		_, _ = userFloors{}.Raise(wroteNote(id, c), 1)
	}
	switch {
	case written.Version != 0:
		_, unkept := shownVersions{}.raise(id, written.Version)
		s.floors.note(unkept)
	case written.Queued != nil || errors.Is(err, client.ErrUnconfirmed):
		floor, _ := userFloors{}.Raise(id, 0)
		_, _ = userFloors{}.Raise(sentOver(id, c), max(floor, 1))
		if _, _, isFollowUp := item.Followed(name); isFollowUp {
			noteSaying(id, options.Type)
		}
		if _, _, isRecord := board.KindOf(name); (isRecord || floor == 0) && written.Queued != nil && !c.deleted {
			noteQueuedBy(id, time.Now())
		}
	case fresh != "":
		own.remove(fresh)
	}
	return written, err
}

// savedContent returns what an own item's version says, if that can be read at once.
func (s *session) savedContent(id client.ItemID, version uint64) (_ content, known bool) {
	got, err := s.unseen.Get(s.ctx, id.Owner, id.Name, client.ReadOptions{Wait: client.NoWait})
	return content{got.Body, errors.Is(err, client.ErrDeleted)}, got.Version == version
}

// wasQueued reports whether an own item's version is what the user has sent since their floor last rose.
func (s *session) wasQueued(id client.ItemID, version, floor uint64) bool {
	saved, known := s.savedContent(id, version)
	over, _ := userFloors{}.Raise(sentOver(id, saved), 0)
	return known && over == max(floor, 1)
}
