package main

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"path"
	"regexp"
	"slices"
	"strings"

	"example.com/cairn/client"
	"example.com/cairn/internal/apps/board"
	"example.com/cairn/internal/device/api/schema"
	"example.com/cairn/internal/model/history"
	"example.com/cairn/internal/model/identity"
	"example.com/cairn/internal/model/item"
	"example.com/cairn/internal/storage/archive"
)

// An item of another device or incident is taken over, and its name may mean something else here: each device has a victim 1.
// So follow-ups, and another incident's records, get names that say where they are from. Any export then finds them again.
// Within an incident a record keeps its name, by which other devices' follow-ups find it. So does an item that is neither.

// origin is the incident that an entry is from.
type origin struct {
	incident string // "" if an earlier release has unpacked another's export
	foreign  bool
}

func (r *restorer) originOf(e archive.Entry) (origin, error) {
	c, _, unsigned := item.ParseHead(e.Commit)
	switch {
	case e.Incident != "":
		return origin{e.Incident, e.Incident != r.device.IncidentID}, nil
	case unsigned == nil && r.incidentKey == nil:
		return origin{}, errors.New("the device runs an earlier release, which cannot tell whose export this is: restart it with this one")
	case unsigned == nil && identity.IsSignerEnrolled(r.incidentKey, c), unsigned != nil && e.Owner == r.device.Device:
		return origin{incident: r.device.IncidentID}, nil
	}
	return origin{foreign: true}, nil
}

// recordName is that of another incident's record, as in "records/victim/7 (ada 3f9a1c20)".
func (o origin) recordName(owner, name string) string {
	return fmt.Sprintf("%s (%s %.8s)", name, owner, o.incident)
}

// number stands for the writer of a follow-up and the owner of what it follows. A label can end only in digits and still give a status.
func (o origin) number(writer, followed string) string {
	sum := sha256.Sum256([]byte(strings.Join([]string{o.incident, writer, item.Look(followed)}, "\n")))
	return fmt.Sprint(10_000_000 + binary.BigEndian.Uint64(sum[:])%90_000_000)
}

// label puts that number before any that a label had, so "found (2)" becomes "found (482139072)".
func (o origin) label(writer, followed, label string) string {
	word := schema.WithoutNumber(label)
	return fmt.Sprintf("%s (%s%s)", word, o.number(writer, followed), strings.Trim(label[len(word):], " ()"))
}

// settleName gives an entry that is taken over its name here, or else an outcome.
func (r *restorer) settleName(it *restored, e archive.Entry) error {
	o, err := r.originOf(e)
	if it.takenOver = o.foreign || e.Owner != r.device.Device; err != nil || !it.takenOver {
		return err
	}
	if err := r.listAll(); err != nil {
		return err
	}
	about, _ := item.About(e.Type)
	name, placed := r.nameFor(o, e.Owner, e.Name, uint64(about))
	switch it.origin = o; {
	case !placed:
		it.Outcome = noSubject
	case name == e.Name:
		if _, _, isRecord := board.KindOf(name); isRecord && !e.Deleted && r.meansAnother(name, e) {
			it.Outcome = nameTaken
		}
	case o.incident == "" || item.CheckName(name) != nil:
		it.Outcome = noName
	case r.wasRestoredUnderOldName(name, e):
		it.Outcome = nameTaken
	default:
		it.Name, it.Was = name, e.Name
		if !e.Deleted && !r.overwrite && r.isOutdated(it, e) {
			it.Outcome = outdated
		} else if hidden, err := r.wouldBeTakenBack(o, name, e); hidden || err != nil {
			it.Outcome = nameTaken
			return err
		}
	}
	return nil
}

// nameFor returns the name that an item gets when it is taken over. Another incident's follow-up has none until what it follows is here.
func (r *restorer) nameFor(o origin, owner, name string, about uint64) (_ string, placed bool) {
	followedOwner, followed, isFollowUp := item.Followed(name)
	if !isFollowUp {
		if _, _, isRecord := board.KindOf(name); isRecord && o.foreign {
			return o.recordName(owner, name), true
		}
		return name, true
	}
	label := o.label(owner, followedOwner, path.Base(name))
	subject, _ := r.nameFor(o, followedOwner, followed, 0)
	for _, own := range r.ownFollowUps[item.Look(subject)] { // whoever has taken over that item since
		if path.Base(own.Name) == label {
			return own.Name, true
		}
	}
	if home, found := r.homeOf(o, followedOwner, followed, subject, about); found {
		return home.Name + "/@" + home.Owner + "/" + label, true
	}
	return followed + "/@" + followedOwner + "/" + label, !o.foreign
}

// homeOf finds the item that has been restored from another, under its name here: on this device or, if the original is not in the incident, on any.
// One that has kept its name is known by the version that it repeats.
func (r *restorer) homeOf(o origin, owner, name, here string, about uint64) (home client.Item, found bool) {
	versions := []uint64{about, r.folder.firsts[item.KeyOf(item.Look(owner), item.Look(name))].first}
	for _, listed := range r.all[item.Look(here)] {
		if here == name && (listed.Deleted || listed.SameAs == nil || !slices.Contains(versions, listed.SameAs.Version)) {
			continue
		} else if listed.Owner == r.device.Device {
			return listed, true
		} else if o.foreign && (!found || listed.Owner == owner) {
			home, found = listed, true
		}
	}
	return home, found
}

// listAll reads the whole catalog, once for each depth of follow-ups.
func (r *restorer) listAll() error {
	if r.all != nil {
		return nil
	}
	r.all, r.ownFollowUps, r.ownRestored = map[string][]client.Item{}, map[string][]client.Item{}, map[string][]client.Item{}
	for page, err := range r.List(r.ctx, client.Query{WithDeleted: true, BelowFloors: true}) {
		if err != nil {
			return err
		}
		for _, listed := range page.Items {
			r.all[item.Look(listed.Name)] = append(r.all[item.Look(listed.Name)], listed)
			if listed.Owner != r.device.Device {
				continue
			}
			if _, followed, isFollowUp := item.Followed(listed.Name); isFollowUp {
				r.ownFollowUps[item.Look(followed)] = append(r.ownFollowUps[item.Look(followed)], listed)
			}
			if plain := withoutNumbers(listed.Name); listed.SameAs != nil && !listed.Deleted {
				r.ownRestored[plain] = append(r.ownRestored[plain], listed)
			}
		}
	}
	return nil
}

// own returns this device's item or deletion of a name, as listAll found it, or one with no version.
func (r *restorer) own(name string) client.Item {
	for _, listed := range r.all[item.Look(name)] {
		if listed.Owner == r.device.Device {
			return listed
		}
	}
	return client.Item{}
}

// meansAnother reports whether this device has used a name for anything but an entry. A deleted record's follow-ups would pass for this one's.
func (r *restorer) meansAnother(name string, e archive.Entry) bool {
	listed := r.own(name)
	return listed.Version != 0 && !repeats(listed, e)
}

// wasRestoredUnderOldName finds what 68afbae6 has taken over, which kept a name or numbered it. It would count twice.
func (r *restorer) wasRestoredUnderOldName(name string, e archive.Entry) bool {
	return r.own(name).Version == 0 && slices.ContainsFunc(r.ownRestored[withoutNumbers(e.Name)], func(old client.Item) bool {
		return repeats(old, e) || replaces(e, old)
	})
}

// oldNumbers are what it added to a name, and the device that it made a follow-up's subject.
var oldNumbers = regexp.MustCompile(` \(\d{1,4}\)|/@[^/]+`)

func withoutNumbers(name string) string {
	return oldNumbers.ReplaceAllString(item.Look(name), "")
}

// wouldBeTakenBack reports whether another's follow-up is about a deleted or earlier record of an ID that this device now owns.
// Another's word keeps that record on the board, but the owner's own goes with its deletion.
func (r *restorer) wouldBeTakenBack(o origin, name string, e archive.Entry) (bool, error) {
	followedOwner, _, _ := item.Followed(e.Name)
	home, subject, isFollowUp := item.Followed(name)
	if _, _, isRecord := board.KindOf(subject); !isFollowUp || !isRecord || !o.foreign || e.Deleted || followedOwner == e.Owner || home != r.device.Device {
		return false, nil
	}
	about, _ := item.About(e.Type)
	if deleted := r.own(subject).Deleted; deleted || about == 0 {
		return deleted, nil
	}
	record, err := r.unseen.Record(r.ctx, home, subject, client.NoWait)
	return uint64(about) <= record.After, err
}

// hasOthersWord reports whether this device has a follow-up to a restored record that was not that record's owner's.
func (r *restorer) hasOthersWord(it *restored, e archive.Entry) bool {
	_, _, isRecord := board.KindOf(it.Name)
	return isRecord && slices.ContainsFunc(r.ownFollowUps[item.Look(it.Name)], func(f client.Item) bool {
		return !f.Deleted && !strings.Contains(path.Base(f.Name), " ("+it.origin.number(e.Owner, e.Owner))
	})
}

// replaces reports whether an entry has, in its own past, the version that an item was restored from.
func replaces(e archive.Entry, listed client.Item) bool {
	c, _, err := item.ParseHead(e.Commit)
	return err == nil && listed.SameAs != nil && listed.SameAs.Version < firstOf(e).Version && history.DescendsFrom(c, item.Version(listed.SameAs.Version))
}

// isOutdated reports whether a later version or deletion than an entry has been restored under its new name, or is about to be.
func (r *restorer) isOutdated(it *restored, e archive.Entry) bool {
	listed, deletion := r.own(it.Name), r.folder.deletions[it.Was]
	return listed.SameAs != nil && listed.SameAs.Version > e.Version || deletion.Version > e.Version && !isRevoked(deletion)
}

func isRevoked(e archive.Entry) bool { return e.Revoked != nil && *e.Revoked }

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
	for name := range u.deletions {
		depth = max(depth, depthOf(name))
	}
	return depth
}
