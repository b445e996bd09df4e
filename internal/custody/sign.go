package custody

import (
	"cmp"
	"fmt"
	"time"

	"example.com/cairn/internal/disk"
	"example.com/cairn/internal/item"
	"example.com/cairn/internal/store"
)

// nextVersion returns a version above highest, or 0 if there is none. Its
// random bits keep an owner that has forgotten a version from using it again.
func nextVersion(highest item.Version, wall time.Time, random uint64) item.Version {
	clock := item.Version(min(max(wall.Unix(), 0), item.LatestClockSecond))
	count := max(highest>>item.VersionRandomBits+1, clock)
	version := count<<item.VersionRandomBits | item.Version(random&(1<<item.VersionRandomBits-1))
	if version > item.MaxVersion {
		return 0
	}
	return version
}

// sign makes a write's commit and syncs it as pending. If it cannot, it ends the write.
// The version's age counts from here: it may be stored more than once, by devices
// that do not know of each other, and all must agree.
func (k *Keeper) sign(now time.Duration, wall time.Time, w *write) bool {
	i, err := k.index(&item.Commit{Owner: k.identity.Device, Name: w.Name, Type: w.Type, Place: w.Place})
	if err != nil {
		k.finish(now, w, Result{Outcome: NotSaved, Reason: NoRoom})
		return false
	}
	e := *k.store.Entry(i)
	c := item.Commit{
		Name: w.Name, Type: w.Type, Place: w.Place, Deleted: w.Delete, Boot: k.boot,
		Version: nextVersion(max(e.Version, min(w.placement.highest, item.MaxUnsignedVersion)), wall, k.rand.Uint64()),
	}
	if c.Version == 0 {
		k.finish(now, w, Result{Outcome: NotSaved, Reason: NoRoom})
		return false
	}
	if w.note != "" {
		c.Writes = []uint32{shortHash(w.note)}
	}
	if r := w.undoes; r != nil && r.Boot != c.Boot {
		c.Ancestry = []item.Ancestor{{Boot: r.Boot, Last: r.Version}}
	}
	w.base = nil
	if parent := cmp.Or(w.reissues, k.head(i)); parent != nil {
		k.descend(now, w.key, &c, &parent.Commit)
		if parent.Boot != c.Boot {
			w.base = &item.Commit{Boot: parent.Boot, Version: parent.Version}
		}
	}
	if w.reissues != nil {
		c.Writes = w.reissues.Writes
	}
	s := k.identity.Seal(c, w.Body)
	if !w.escaped {
		w.created = e.Version == 0 || e.Deleted
	}
	k.noteSigned(now, w, s.Version, e.Version)
	if w.reissues == nil {
		k.store.SetNote(yieldNote(w.key), nil) // a client has had the last word
	}
	if err := k.put(store.Body{Index: i, Version: s.Version, Role: store.Pending, Partner: k.self, SavedAt: now}, s); err != nil {
		if disk.IsFull(err) && !w.escaped {
			k.forgetKey(w.note)
		} else {
			w.escaped = true // after a failed sync, a restart may find the commit on disk
		}
		k.finish(now, w, Result{Outcome: DiskFull})
		return false
	}
	w.sealed, w.index, w.signedAt, w.escaped = s, i, now, true
	return true
}

// descend records in c that it replaces parent, and all that parent replaced. A run for which c has no room goes into a note.
func (k *Keeper) descend(now time.Duration, key item.Key, c, parent *item.Commit) {
	if parent.Boot != c.Boot {
		c.Ancestry = append(c.Ancestry, item.Ancestor{Boot: parent.Boot, Last: parent.Version})
	}
	c.Ancestry = append(c.Ancestry, parent.Ancestry...)
	for len(c.Ancestry) > item.MaxAncestors {
		oldest := c.Ancestry[len(c.Ancestry)-1]
		k.remember(ancestorNote(key, oldest.Boot), attempt{at: now, version: oldest.Last})
		c.Ancestry = c.Ancestry[:len(c.Ancestry)-1]
	}
	c.Writes = append(c.Writes, marksOf(parent)...)
	c.Writes = c.Writes[:min(len(c.Writes), item.MaxWrites)]
}

// ancestorNote is kept and forgotten with the idempotency keys.
func ancestorNote(key item.Key, boot uint32) string {
	return fmt.Sprintf("%s%x/run/%x", keyNotes, key, boot)
}

// longReplaced reports whether a version is from a run that an own item's commits no longer name, and was seen.
func (k *Keeper) longReplaced(key item.Key, c *item.Commit) bool {
	run, noted := parseAttempt(k.store.Note(ancestorNote(key, c.Boot)))
	return noted && c.Version <= run.version
}
