package main

import (
	"cmp"
	"fmt"
	"io"
	"slices"
	"time"

	"example.com/cairn/client"
	"example.com/cairn/internal/apps/board"
	"example.com/cairn/internal/device/api/schema"
	"example.com/cairn/internal/model/item"
)

// nameSubject has a follow-up say which version it is about, since its item's name may by now be another record's.
func (o *putOptions) nameSubject(s *session, d *draft, queued []client.QueuedWrite) error {
	owner, name, isFollowUp := item.Followed(d.name)
	if !isFollowUp || item.WithoutAbout(o.Type) != o.Type || o.isRepeat() { // a repeat goes by its first try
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
	waits, err := s.isAboutQueued(owner, name, queued)
	if err == nil && !waits {
		seen, read, err = s.lastSeen(owner, name, s.log)
	}
	if err != nil {
		return err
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

const changedSinceRead = "%s/%s has changed since you read it. This follow-up is about the version that you read, and will be shown as that.\n"

// isAboutQueued reports whether an item's last write is in the outbox, and is what the user has seen of it, if anything.
func (s *session) isAboutQueued(owner, name string, queued []client.QueuedWrite) (bool, error) {
	queued = slices.DeleteFunc(slices.Clone(queued), func(q client.QueuedWrite) bool {
		return q.Owner != owner || item.Look(q.Name) != item.Look(name) || q.State != schema.StateWaiting
	})
	if len(queued) == 0 {
		return false, nil
	}
	last := queued[len(queued)-1]
	if s.hasSeenQueued(last) {
		return true, nil
	}
	wasRead := func(q client.QueuedWrite) bool { return !q.Delete && s.hasSeenQueued(q) }
	if _, _, isRecord := board.KindOf(name); isRecord && !last.Delete && slices.ContainsFunc(queued, wasRead) { // which has no version to name
		return false, s.changedUnread(owner, name)
	}
	_, read, err := s.lastSeen(owner, name, io.Discard)
	if read {
		fmt.Fprintf(s.log, changedSinceRead, owner, name)
	}
	return !read, err
}

func (s *session) changedUnread(owner, name string) error {
	return s.failedOn(owner, name, &client.Error{
		Kind: client.ErrConditionFailed, Reason: "changed-unseen", Detail: `Not written. Since you last read or wrote this record, an edit has been queued or saved. Read "cairn board" first.`,
	})
}

// aboutOutdated returns the about= of a follow-up whose user has read only an earlier version of its item, or else "".
func (s *session) aboutOutdated(followUp string) (string, error) {
	owner, name, _ := item.Followed(followUp)
	queued, err := s.Outbox(s.ctx)
	if err != nil {
		return "", err
	}
	if waits, err := s.isAboutQueued(owner, name, queued); waits || err != nil {
		return "", err
	}
	listed, err := s.Entry(s.ctx, owner, name)
	if err != nil {
		return "", err
	}
	seen, read, err := s.lastSeen(owner, name, s.log)
	isPassed := slices.ContainsFunc(queued, func(q client.QueuedWrite) bool { return q.Owner == listed.Owner && q.Name == listed.Name })
	if !read || seen == listed.Version && !isPassed {
		return "", err
	}
	return fmt.Sprintf("; about=%d", seen), err
}

// lastSeen returns the version of an item that this user last read or wrote, or else the one that the device lists, or 0.
func (s *session) lastSeen(owner, name string, log io.Writer) (version uint64, read bool, _ error) {
	status, err := s.Status(s.ctx)
	if err != nil {
		return 0, false, err
	}
	asked := time.Now()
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
	if _, _, isRecord := board.KindOf(name); isRecord && isUndelivered(id, floor) && listed.Held {
		return 0, false, s.changedUnread(owner, name)
	} else if isRecord && floor < listed.Version && lastSawQueued(id, floor) {
		if !wasShownQueued(id, listed, asked) {
			return 0, false, s.changedUnread(owner, name)
		}
		floor = listed.Version
	} else if floor == 0 && first != 0 && lastSawQueued(id, 0) && !wasShownQueued(id, listed, asked) && !s.wasQueued(id, listed.Version, 0) {
		floor = first - 1 // the user's own write has been saved under some lower number
	}
	if row, _ := (userFloors{}).Raise(shownAsRow(id), 0); floor == 0 && row != listed.Version {
		floor = row // the name may be another record's by now
	}
	if floor == 0 || floor == listed.Version {
		return first, floor != 0, nil
	}
	seen, err := userFloors{}.Raise(firstOfVersion(id, floor), 0)
	if seen = cmp.Or(seen, floor); seen == first {
		return first, true, err
	}
	if floor < listed.Version {
		fmt.Fprintf(log, changedSinceRead, owner, name)
	}
	return seen, true, err
}
