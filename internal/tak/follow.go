package tak

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"example.com/cairn/client"
	"example.com/cairn/internal/api/schema"
	"example.com/cairn/internal/nap"
)

// follower brings the items into the picture.
type follower struct {
	*Server
	loaded map[client.ItemID]loaded
}

type loaded struct {
	version uint64
	key     string // in the picture
}

func (s *Server) followItems(ctx context.Context) {
	f := follower{s, map[client.ItemID]loaded{}}
	for {
		s.report(ctx, f.follow(ctx))
		if !nap.For(ctx, retryAfter) {
			return
		}
	}
}

// follow returns when it has to list the items again.
func (f follower) follow(ctx context.Context) error {
	defer f.markLoaded() // a device that cannot list its items must still take an emergency
	// The keep fetches what is missing, and holds it for a client that connects when the device is alone.
	// A device that cannot take it still shows what it has.
	_, err := f.device.Keep(ctx, prefix)
	f.report(ctx, err)
	// The outbox comes first: a write that has left it by now is in the catalog.
	failed := f.loadQueued(ctx)
	filter, cursor := client.Filter{Prefix: prefix}, ""
	for page, err := range f.device.List(ctx, client.Query{Filter: filter}) {
		if err != nil {
			return err
		}
		if cursor == "" {
			cursor = page.Cursor
		}
		for _, listed := range page.Items {
			failed = errors.Join(failed, f.load(ctx, listed))
		}
	}
	if f.markLoaded(); failed != nil {
		return failed
	}
	for change, err := range f.device.Watch(ctx, filter, cursor) {
		if err != nil || change.Item == nil { // which is a reset
			return err
		}
		if err := f.load(ctx, *change.Item); err != nil {
			return err
		}
	}
	return nil
}

func (f follower) loadQueued(ctx context.Context) error {
	queued, err := f.device.Outbox(ctx)
	for _, w := range queued {
		if strings.HasPrefix(w.Name, prefix) && w.State == schema.StateWaiting && !w.Delete {
			body, err := f.device.QueuedBody(ctx, w.ID)
			if err != nil {
				return err
			}
			f.show(ctx, client.Version{Owner: w.Owner, Name: w.Name, Body: body, Age: time.Duration(w.AgeMs) * time.Millisecond})
		}
	}
	return err
}

// load shows the version that the device has. If a later one is known, its arrival is a change too.
func (f follower) load(ctx context.Context, listed client.Item) error {
	id := client.ItemID{Owner: listed.Owner, Name: listed.Name}
	if listed.Deleted {
		f.shared.remove(f.loaded[id].key, id.Owner, id.Name)
		delete(f.loaded, id)
		return nil
	}
	if listed.HeldVersion <= f.loaded[id].version || listed.Bytes > maxEventBytes {
		return nil
	}
	got, err := f.device.Get(ctx, id.Owner, id.Name, client.ReadOptions{OlderOK: true})
	if errors.Is(err, client.ErrDeleted) {
		return nil // as the next change will say
	} else if err != nil {
		return err
	}
	f.show(ctx, got)
	return nil
}

func (f follower) show(ctx context.Context, got client.Version) {
	id := client.ItemID{Owner: got.Owner, Name: got.Name}
	was := f.loaded[id]
	f.loaded[id] = loaded{got.Version, was.key}
	e, err := parse(got.Body)
	if err != nil {
		f.report(ctx, fmt.Errorf("%q of %q is left out: %w", got.Name, got.Owner, err))
		return
	}
	entry := newEntry(e, got.Owner, got.Age)
	entry.name = got.Name // another program may have chosen it
	if f.loaded[id] = (loaded{got.Version, entry.key()}); was.key != entry.key() {
		f.shared.remove(was.key, id.Owner, id.Name)
	}
	f.shared.put(entry)
}
