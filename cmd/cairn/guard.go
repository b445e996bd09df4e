package main

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"example.com/cairn/client"
	"example.com/cairn/internal/device/api/schema"
)

// maxGuardedTries bounds how often a write is sent anew because what it was refused for has turned out to be no news to its user.
const maxGuardedTries = 8

// writeOverSeen writes on the condition that nobody else has changed the item since this user last read or wrote it.
// It may also go over a write that it only repeats. A put by a user who has had nothing to do with the item keeps what that has, as a conflict.
func (w *writeFlags) writeOverSeen(s *session, name string, next content, options client.WriteOptions, repeats func(change) bool) (client.Written, error) {
	id, err := s.itemID(s.ctx, client.Me, name)
	if err != nil {
		return client.Written{}, err
	}
	if options.Seen = w.condition(id, next.deleted); options.Seen == nil && !w.saysWhatItReplaces() && !next.deleted && !w.isRepeat() {
		options.Seen, options.OverNothing = &client.Seen{Versions: []uint64{0}, OnlyNow: true}, true
	}
	for tries := 1; ; tries++ {
		written, refusal := s.write(s.ctx, name, next, options)
		if bad, ok := errors.AsType[*client.Error](refusal); ok && strings.Contains(bad.Detail, `no parameter "seen"`) {
			return written, fmt.Errorf("%w\nThe device runs an earlier release, which cannot guard others' edits. Start it with this one, or give --overwrite", refusal)
		}
		doubt, _ := errors.AsType[*client.Error](refusal)
		inDoubt := errors.Is(refusal, client.ErrUnconfirmed) && doubt.Reason == schema.ConditionFailed
		if options.Seen == nil || !errors.Is(refusal, client.ErrConditionFailed) && !(inDoubt && w.isRepeat()) {
			return written, refusal
		}
		last, err := s.lastChange(id)
		if err != nil || options.After != "" && last.isIn(*options.Seen) { // then that condition has failed
			return written, refusal
		}
		if last.isIn(*options.Seen) {
			last = s.unconfirmedChange(id)
		}
		isFirst := options.Seen.OnlyNow
		switch {
		case tries < maxGuardedTries && widen(options.Seen, id, last, repeats(last) || w.startsAfresh && len(last.body) == 0 || isFirst && last.deleted):
			options.OverNothing = false
		case isFirst && !hasChangedSinceLook(id, last):
			options.Seen, options.OverNothing = nil, true
		case inDoubt:
			return written, refusal
		default:
			return written, &client.Error{
				Kind: client.ErrConditionFailed, Reason: "changed-unseen",
				Detail: "Not written. Since you last read or wrote it, " + last.told + ". --overwrite writes over that.",
			}
		}
	}
}

// hasChangedSinceLook reports whether an item has a later write than the one that its user's commands have met, if they have met any.
func hasChangedSinceLook(id client.ItemID, last change) bool {
	floor, _ := userFloors{}.Raise(id, 0)
	return floor != 0 && !last.isIn(client.Seen{Versions: []uint64{floor}})
}

func (w *writeFlags) saysWhatItReplaces() bool { return w.overwrite || w.IfVersion != 0 || w.IfAbsent }

// fallsWith reports whether a new write would be refused for an unseen edit whenever a queued one is.
func (w *writeFlags) fallsWith(s *session, q *client.QueuedWrite) bool {
	id, err := s.itemID(s.ctx, client.Me, q.Name)
	return !q.OverSeen || err == nil && !w.overwrite && slices.Contains(ownKeys{id}.list(), q.IdempotencyKey)
}

// condition returns nil for a write that has its own, or whose user has had nothing to do with the item.
func (w *writeFlags) condition(id client.ItemID, deletes bool) *client.Seen {
	version, keys := shownVersions{}.of(id), ownKeys{id}.list()
	if version == 0 && len(keys) == 0 && deletes { // which would otherwise go over anything, so a mere look can only hold it back
		version, _ = userFloors{}.Raise(id, 0)
	}
	if w.saysWhatItReplaces() || version == 0 && len(keys) == 0 && !w.startsAfresh {
		return nil
	}
	seen := &client.Seen{Versions: []uint64{version}, Keys: keys}
	if first, _ := (userFloors{}).Raise(firstOfVersion(id, version), 0); first != 0 {
		seen.Versions = append(seen.Versions, first)
	}
	return seen
}

// widen adds to a condition what the user cannot have missed, and reports whether there was any:
// a write that theirs repeats, or one that another of their commands has sent meanwhile.
func widen(seen *client.Seen, id client.ItemID, last change, repeated bool) (widened bool) {
	note := sentOver(id, last.content)
	if last.digest != "" && !last.deleted {
		note = sentWithDigest(id, last.digest)
	}
	sentAt, _ := userFloors{}.Raise(note, 0)
	ownBeforeKeys := len(ownKeys{id}.list()) == 0 && sentAt != 0 && (sentAt == seen.Versions[0] || last.key != "") // earlier releases noted a queued write only by its text
	if widened = last.known && repeated || (last.known || last.digest != "") && ownBeforeKeys; widened && last.key != "" {
		seen.Keys = append(seen.Keys, last.key)
	} else if widened {
		seen.Versions = append(seen.Versions, last.version)
	}
	return ownKeys{id}.addTo(seen) || widened
}

// change is an item's last write.
type change struct {
	content
	known   bool   // content could be read
	key     string // if it waits in the outbox
	version uint64 // if it does not
	digest  string // of its body, if it is unconfirmed and so cannot be read
	told    string
}

func (c change) isIn(seen client.Seen) bool {
	if c.key != "" {
		return slices.Contains(seen.Keys, c.key)
	}
	return c.version <= slices.Max(seen.Versions)
}

func (s *session) unconfirmedChange(id client.ItemID) change {
	last := change{told: "another write of it has been sent, and is unconfirmed"}
	if u, err := s.Unconfirmed(s.ctx, id.Name); err == nil && u != nil {
		last.version, last.digest, last.deleted = u.Version, u.SHA256, u.Delete
	} else if status, err := s.Status(s.ctx); err == nil && status.Retirement != nil {
		last.told = `it has a write that is unconfirmed, or one that the office has retired, which "cairn get" brings back`
	}
	return last
}

func (s *session) lastChange(id client.ItemID) (change, error) {
	queued, err := s.Outbox(s.ctx)
	if err != nil {
		return change{}, err
	}
	for _, q := range slices.Backward(queued) {
		if q.Name != id.Name || q.State != schema.StateWaiting {
			continue
		}
		if body, err := s.QueuedBody(s.ctx, q.ID); err == nil { // or it has been saved since
			told := fmt.Sprintf(`another write of it has been queued, which "cairn outbox %d" prints`, q.ID)
			return change{content: content{body, q.Delete}, known: true, key: q.IdempotencyKey, told: told}, nil
		}
		break
	}
	listed, err := s.Entry(s.ctx, id.Owner, id.Name)
	last := change{version: listed.Version, told: fmt.Sprintf(`version %d has been saved, which "cairn get" prints`, listed.Version)}
	if last.content, last.known = s.savedContent(id, listed.Version); listed.Deleted {
		last.told = "it has been deleted"
	}
	return last, err
}
