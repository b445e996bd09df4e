package main

import (
	"path"

	"example.com/cairn/client"
	"example.com/cairn/internal/apps/board"
	"example.com/cairn/internal/device/api/schema"
	"example.com/cairn/internal/model/identity"
	"example.com/cairn/internal/model/item"
	"example.com/cairn/internal/storage/archive"
)

// An item of another device or incident is taken over, and its name may mean something else here: each device has a victim 1.
// So what has been restored from it is known by the version that it repeats, and never by its name.

// isForeign reports whether an entry is of another incident. One that an early release has unpacked has no signature to tell by.
func (r *restorer) isForeign(e archive.Entry) bool {
	c, _, err := item.ParseHead(e.Commit)
	if err != nil {
		return e.Owner != r.device.Device
	}
	return !identity.IsSignerEnrolled(r.incidentKey, c)
}

// settleName chooses the name for an entry that is taken over, or else gives it an outcome.
func (r *restorer) settleName(it *restored, e archive.Entry) error {
	isForeign := r.isForeign(e)
	if it.takenOver = isForeign || e.Owner != r.device.Device; !it.takenOver {
		return nil
	}
	if _, _, isRecord := board.KindOf(e.Name); isRecord {
		// Within an incident other devices' follow-ups find it by its name, so under another it would lose their statuses.
		return r.takeFreeName(it, e, isForeign, func(n int) string { return schema.NthLabel(e.Name, n) })
	}
	owner, name, isFollowUp := item.Followed(e.Name)
	if !isFollowUp {
		return nil
	}
	about, _ := item.About(e.Type)
	for _, first := range []uint64{uint64(about), r.folder.firsts[item.KeyOf(item.Look(owner), item.Look(name))].first} {
		home, isHere, err := r.restoredFrom(owner, name, first, isForeign)
		if err != nil {
			return err
		} else if !isHere {
			continue
		}
		if isForeign && owner != e.Owner {
			if hidden, err := r.wouldBeTakenBack(home, uint64(about)); hidden || err != nil {
				it.Outcome = nameTaken
				return err
			}
		}
		owner, name, isForeign = home.Owner, home.Name, false
		break
	}
	if isForeign {
		it.Outcome = noSubject
		return nil
	}
	under, label := name+"/@"+owner+"/", path.Base(e.Name)
	return r.takeFreeName(it, e, true, func(n int) string {
		if n == 1 {
			return under + label
		}
		return under + schema.NthLabel(schema.WithoutNumber(label), n)
	})
}

// wouldBeTakenBack reports whether a follow-up is about an earlier record with the ID of one that this device now owns.
// Another's word keeps that record on the board, but the owner's own goes with its deletion.
func (r *restorer) wouldBeTakenBack(home client.Item, about uint64) (bool, error) {
	if _, _, isRecord := board.KindOf(home.Name); !isRecord || home.Owner != r.device.Device || about == 0 {
		return false, nil
	}
	record, err := r.unseen.Record(r.ctx, home.Owner, home.Name, client.NoWait)
	return about <= record.After, err
}

// restoredFrom finds the item that has been restored from a version: on this device or, if the original is not in the incident, on any.
func (r *restorer) restoredFrom(owner, name string, first uint64, onAny bool) (home client.Item, found bool, _ error) {
	if r.repeats == nil {
		r.repeats = map[uint64][]client.Item{}
		for page, err := range r.List(r.ctx, client.Query{BelowFloors: true}) {
			if err != nil {
				return home, false, err
			}
			for _, listed := range page.Items {
				if listed.SameAs != nil {
					r.repeats[listed.SameAs.Version] = append(r.repeats[listed.SameAs.Version], listed)
				}
			}
		}
	}
	for _, listed := range r.repeats[first] {
		if item.Look(schema.WithoutNumber(listed.Name)) != item.Look(schema.WithoutNumber(name)) {
			continue
		} else if listed.Owner == r.device.Device {
			return listed, true, nil
		} else if onAny && (!found || listed.Owner == owner) {
			home, found = listed, true
		}
	}
	return home, found, nil
}

// takeFreeName finds the name under which an entry has been restored before, or else the first that this device has never used.
// A deleted item's is not free, since its follow-ups would pass for this one's.
func (r *restorer) takeFreeName(it *restored, e archive.Entry, mayNumber bool, nth func(n int) string) error {
	for n := 1; (n == 1 || mayNumber) && item.CheckName(nth(n)) == nil; n++ {
		name := nth(n)
		listed, err := r.Entry(r.ctx, client.Me, name)
		if err != nil {
			return err
		}
		isFree := listed.Version == 0 && !r.ahead.has(name)
		if (isFree || listed.SameAs != nil && listed.SameAs.Version == firstOf(e).Version) && !r.chosen[item.Look(name)] {
			it.Name, r.chosen[item.Look(name)] = name, true
			if n > 1 {
				it.Was = e.Name
			}
			return nil
		}
	}
	it.Outcome = nameTaken
	return nil
}

// depthOf is 0 for an item that follows none, 1 for a follow-up to that, and so on.
func depthOf(name string) int {
	if _, followed, follows := item.Followed(name); follows {
		return depthOf(followed) + 1
	}
	return 0
}

func (u *unpacked) deepest() (depth int) {
	for name := range u.byName {
		depth = max(depth, depthOf(name))
	}
	return depth
}
