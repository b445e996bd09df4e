package main

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"

	"example.com/cairn/client"
	"example.com/cairn/internal/api/schema"
	"example.com/cairn/internal/item"
	"example.com/cairn/internal/preview"
)

// What a user has seen of an item is their floor, and the notes below. Those are kept
// among the floors, under names with a line break, which no item's name has.

// firstOfVersion names the note of which version another only repeats. The catalog tells that of the latest alone.
func firstOfVersion(id client.ItemID, version uint64) client.ItemID {
	id.Name += fmt.Sprintf("\n%d", version)
	return id
}

// sentOver names the note of the floor at which the user sent a write that got no version then.
func sentOver(id client.ItemID, c content) client.ItemID {
	if c.deleted {
		id.Name += "\nqueued deletion"
	} else {
		id.Name += fmt.Sprintf("\nqueued %x", sha256.Sum256(c.body))
	}
	return id
}

// content is what a write or a version says.
type content struct {
	body    []byte
	deleted bool
}

func (c content) equal(other content) bool {
	return c.deleted == other.deleted && bytes.Equal(c.body, other.body)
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

// Get notes what the user is shown. A command that only writes shows nothing, so its reads keep to the floor without raising it.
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

// noteSeen is for a version that has turned out to be what the user was about to write.
func (s *session) noteSeen(v client.Version) error {
	id, err := s.itemID(s.ctx, v.Owner, v.Name)
	if err == nil {
		_, err = s.floors.Raise(id, v.Version)
	}
	return err
}

// Put notes a write that may get its version only later. It gives a large photo its preview.
func (s *session) Put(ctx context.Context, name string, body []byte, options client.WriteOptions) (client.Written, error) {
	if len(body) > item.MaxBodyBytes {
		options.Preview = preview.Of(body)
	}
	return s.noting(ctx, name, content{body: body}, func() (client.Written, error) { return s.Client.Put(ctx, name, body, options) })
}

// Delete does so too.
func (s *session) Delete(ctx context.Context, name string, options client.WriteOptions) (client.Written, error) {
	return s.noting(ctx, name, content{deleted: true}, func() (client.Written, error) { return s.Client.Delete(ctx, name, options) })
}

func (s *session) noting(ctx context.Context, name string, c content, write func() (client.Written, error)) (client.Written, error) {
	id, err := s.itemID(ctx, client.Me, name)
	if err != nil {
		return client.Written{}, err
	}
	written, err := write()
	if written.Queued != nil || errors.Is(err, client.ErrUnconfirmed) {
		// The write stands whatever fails here. Without the note, it only passes for somebody else's.
		floor, _ := userFloors{}.Raise(id, 0)
		_, _ = userFloors{}.Raise(sentOver(id, c), floor)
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
	return known && over == floor
}

// guardUnseen stops a write of an item that somebody else has changed since this user last read or wrote it.
func (w *writeFlags) guardUnseen(s *session, name string, next content, queued []client.QueuedWrite) error {
	if w.overwrite || w.IfVersion != 0 || w.IfAbsent || w.isRepeat() {
		return nil
	}
	id, err := s.itemID(s.ctx, client.Me, name)
	floor, _ := userFloors{}.Raise(id, 0) // where no floor can be kept, nothing has been seen
	if err != nil || floor == 0 {
		return err
	}
	last, err := s.changeSince(id, floor, queued)
	if err != nil || last == nil {
		return err
	}
	if sent, _ := (userFloors{}).Raise(sentOver(id, last.content), 0); last.known && (last.equal(next) || sent == floor || sent != 0 && !last.deleted) {
		return nil
	}
	return &client.Error{
		Kind: client.ErrConditionFailed, Reason: "changed-unseen",
		Detail: "Not written. Since you last read or wrote it, " + last.told + ". --overwrite writes over that.",
	}
}

// change is an item's last write.
type change struct {
	content
	known bool // content could be read
	told  string
}

// changeSince returns nil if an own item says what it did at a version, and no write of it waits.
func (s *session) changeSince(id client.ItemID, version uint64, queued []client.QueuedWrite) (*change, error) {
	for _, q := range slices.Backward(queued) {
		if q.Name != id.Name || q.State != schema.StateWaiting {
			continue
		}
		if body, err := s.QueuedBody(s.ctx, q.ID); err == nil { // or it has been saved since
			return &change{content{body, q.Delete}, true, fmt.Sprintf(`another write of it has been queued, which "cairn outbox %d" prints`, q.ID)}, nil
		}
		break
	}
	listed, err := s.Entry(s.ctx, id.Owner, id.Name)
	first, _ := userFloors{}.Raise(firstOfVersion(id, version), 0)
	if err != nil || listed.Version <= version || listed.SameAs != nil && listed.SameAs.Version == cmp.Or(first, version) {
		return nil, err
	}
	last := &change{told: fmt.Sprintf(`version %d has been saved, which "cairn get" prints`, listed.Version)}
	if last.content, last.known = s.savedContent(id, listed.Version); listed.Deleted {
		last.told = "it has been deleted"
	}
	return last, nil
}
