package tak

import (
	"context"
	"errors"
	"fmt"
	"net/url"
	"strings"
	"time"

	"example.com/cairn/client"
	"example.com/cairn/internal/apps/cot"
	"example.com/cairn/internal/device/api/schema"
	"example.com/cairn/internal/device/nap"
)

// loaded is how far the picture has followed an item of the catalog.
type loaded struct{ known, read uint64 }

func (s *Server) keepFollowing(ctx context.Context, follow func(context.Context) error) {
	for {
		s.report(ctx, follow(ctx))
		if !nap.For(ctx, retryAfter) {
			return
		}
	}
}

// follow returns when it has to list the items again.
func (s *Server) follow(ctx context.Context) error {
	defer s.markLoaded() // a device that cannot list its items must still take an emergency
	// The keep fetches what is missing, and holds it for a client that connects when the device is alone.
	// A device that cannot take it still shows what it has.
	_, err := s.device.Keep(ctx, cot.Prefix)
	s.report(ctx, err)
	// The outbox comes first: a write that has left it by now is in the catalog.
	failed := s.followOutbox(ctx)
	cursor, err := s.list(ctx, cot.Prefix, s.hear)
	if s.markLoaded(); failed != nil || err != nil {
		return errors.Join(failed, err)
	}
	return s.watch(ctx, cot.Prefix, cursor, s.hear)
}

// learnSubject brings a subject's words into the picture ahead of their turn, so that no event waits for all the items to be gone through.
func (s *Server) learnSubject(ctx context.Context, uid string) {
	if !s.isLoaded() {
		s.learnKey(ctx, keyOf(uid))
	}
}

func (s *Server) learnKey(ctx context.Context, key string) {
	failed := s.followOutbox(ctx)
	_, err := s.list(ctx, key, func(ctx context.Context, listed client.Item) error {
		if schema.EventForAll(listed.Name) != key {
			return nil
		}
		return s.hear(ctx, listed)
	})
	s.report(ctx, errors.Join(failed, err))
}

// learnAlarms follows the emergencies while the other items are gone through, which may take minutes on a slow device.
func (s *Server) learnAlarms(ctx context.Context) {
	for nap.For(ctx, alarmsEvery) && !s.isLoaded() {
		for page, err := range s.device.List(ctx, client.Query{Filter: client.Filter{Prefix: cot.Prefix}, UrgentOnly: true}) {
			s.report(ctx, err)
			for _, listed := range page.Items {
				if !listed.Ended {
					s.learnKey(ctx, schema.EventForAll(listed.Name))
					s.alarms.Store(schema.EventForAll(listed.Name), nil)
				}
			}
		}
	}
}

const alarmsEvery = time.Second

func (s *Server) isLoaded() bool {
	select {
	case <-s.loaded:
		return true
	default:
		return false
	}
}

// hearer takes an entry of the catalog.
type hearer func(context.Context, client.Item) error

// list goes through all items under a prefix, and returns where to watch from.
func (s *Server) list(ctx context.Context, prefix string, hear hearer) (cursor string, failed error) {
	for page, err := range s.device.List(ctx, client.Query{Filter: client.Filter{Prefix: prefix}, WithDeleted: true}) {
		if err != nil {
			return "", err
		}
		if cursor == "" {
			cursor = page.Cursor
		}
		for _, listed := range page.Items {
			failed = errors.Join(failed, hear(ctx, listed))
		}
	}
	return cursor, failed
}

// watch returns when the items have to be listed again.
func (s *Server) watch(ctx context.Context, prefix, cursor string, hear hearer) error {
	for change, err := range s.device.Watch(ctx, client.Filter{Prefix: prefix}, cursor) {
		if err != nil || change.Item == nil { // which is a reset
			return err
		}
		if err := hear(ctx, *change.Item); err != nil {
			return err
		}
	}
	return nil
}

// hear brings an entry of the catalog into the picture, unless this device has a later word on its way.
func (s *Server) hear(ctx context.Context, listed client.Item) error {
	s.sharing.Lock()
	defer s.sharing.Unlock()
	if listed.Owner == s.self {
		s.yieldTo(listed.Name, millis(listed.AgeMs), listed.Deleted, listed.Type)
		if _, waits := s.unsaved[listed.Name]; waits {
			return nil
		}
	}
	if err := s.load(ctx, listed); err != nil {
		return err
	}
	return s.contestRepeats(ctx, listed)
}

func millis(ms int64) time.Duration { return time.Duration(ms) * time.Millisecond }

// load notes the latest version even if it cannot read it, so that an older one is not shown as current.
func (s *Server) load(ctx context.Context, listed client.Item) (err error) {
	id := itemID{listed.Owner, listed.Name}
	was, r := s.versions[id], s.shared.item(id)
	readable := listed.HeldVersion > was.read && listed.Bytes <= cot.MaxStoredBytes
	if listed.Version < was.known || listed.Version == was.known && !readable && listed.DisplacedVersion == r.displaced && listed.Revoked == r.isRevoked {
		return nil
	}
	if s.versions[id] = (loaded{listed.Version, was.read}); listed.Deleted {
		s.takeAway(id, listed)
		return nil
	}
	if listed.Version > was.known {
		r.isBroken = listed.Bytes > cot.MaxStoredBytes
		r.word = agedAs(cot.Listed(id.owner, id.name, listed.Type, listed.Bytes, listed.Version), listed)
	}
	if r.displaced, r.isRevoked = listed.DisplacedVersion, listed.Revoked; readable {
		var got client.Version
		if got, err = s.device.Get(ctx, id.owner, id.name, client.ReadOptions{OlderOK: true, Wait: s.readWait()}); err == nil {
			s.versions[id] = loaded{max(got.Version, listed.Version), got.Version}
			r = s.withBody(ctx, r, got, got.Version >= listed.Version)
		} else if errors.Is(err, client.ErrDeleted) {
			err = nil // as the next change will say
		}
	}
	s.shared.put(r)
	return err
}

// readWait lets a device that has just started get level. Later a read must not hold up an emergency.
func (s *Server) readWait() time.Duration {
	if left := schema.DefaultWait - time.Since(s.started); left > 0 {
		return left
	}
	return client.NoWait
}

func (s *Server) withBody(ctx context.Context, r record, got client.Version, isLatest bool) record {
	word := cot.Listed(got.Owner, got.Name, got.Type, len(got.Body), got.Version).Aged(firstAge(got.Age, got.SameAs), !got.AgeAtLeast && !got.AgeGuessed)
	e, err := cot.Parse(got.Body)
	if err != nil {
		s.report(ctx, fmt.Errorf("%q of %q is left out: %w", got.Name, got.Owner, err))
		word.Says = "" // whatever its type says, no older body is this one
	} else {
		word = word.With(e)
		next := entryOf(e, word, got.Age)
		if next.ageUnknown = got.AgeAtLeast; r.entry != nil && r.key() != keyOf(next.subject) { // its item is now about something else
			rest := deletionOf(r.entry)
			rest.word = r.word.Withdrawn()
			rest.word.Name += "\n" + r.key() // which is no item's
			s.shared.put(recordOf(rest))
		}
		r.entry = next
	}
	if isLatest {
		r.word, r.isBroken = word, err != nil
	}
	return r
}

// takeAway leaves a deletion in an item's place, for the clients that have it.
func (s *Server) takeAway(id itemID, deletion client.Item) {
	r := s.shared.item(id)
	if r.entry == nil { // a client may have it from before a start, or from another device
		uid, err := url.PathUnescape(strings.TrimPrefix(schema.EventForAll(id.name), cot.Prefix))
		if err != nil || uid == "" {
			s.shared.remove(id)
			return
		}
		r.entry = newEntry(cot.New(uid, "a-u-G", time.Now()), id.owner, 0)
		r.word.Owner, r.word.Name = id.owner, id.name
	}
	rest := deletionOf(r.entry)
	if rest.word = r.word.Withdrawn(); deletion.Type != "" {
		rest.word = agedAs(cot.Listed(id.owner, id.name, deletion.Type, 0, 0), deletion).Removed()
	}
	left := recordOf(rest)
	left.displaced, left.isRevoked = deletion.DisplacedVersion, deletion.Revoked
	s.shared.put(left)
}

func deletionOf(e *entry) *entry {
	if e.IsDeletion() {
		return new(*e)
	}
	deletion := cot.New(e.subject+"-gone", "t-x-d-d", time.Now())
	cot.SetAttrs(deletion.Detail("link"), "uid", e.subject, "type", e.Type(), "relation", "none")
	deletion.Detail("__forcedelete")
	if addressing := e.FindElement("detail/marti"); addressing != nil {
		deletion.FindElement("detail").AddChild(addressing.Copy())
	}
	return devicesEntry(deletion, 0)
}
