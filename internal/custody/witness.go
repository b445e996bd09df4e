package custody

import (
	"bytes"
	"fmt"
	"time"

	"example.com/cairn/internal/item"
	"example.com/cairn/internal/store"
	"example.com/cairn/internal/wire"
)

// An owner that has been switched off dates its saves by its wall clock, and may so take the later of two
// for the earlier. The backup of that save is its witness: it says in its claims that the save is the later.

// testimony is a witness's word on the order in which two versions were saved.
type testimony struct{ earlier, later item.Version }

func yieldNote(key item.Key) string { return fmt.Sprintf("yielded/%x", key) }

func versionBytes(v item.Version) (w wire.Writer) {
	writeVersion(&w, v)
	return w
}

// savedAfter returns an item's highest version if this device can vouch that b was saved after it, or else 0.
func (k *Keeper) savedAfter(b store.Body) item.Version {
	if e := k.store.Entry(b.Index); b.Version < e.Version && b.SavedAt > max(e.SavedAt, k.store.SetBackAt()) {
		return e.Version
	}
	return 0
}

// testify has an audit carry each new testimony to its owner, however far off.
func (k *Keeper) testify(now time.Duration) {
	for _, b := range k.bodies() {
		word := testimony{k.savedAfter(b), b.Version}
		if word.earlier != 0 && !k.owns(b.Index) && word.earlier != k.witnessed[b.Index].earlier {
			k.witnessed[b.Index] = word
			k.prod(now, k.store.Entry(b.Index).OwnerID)
		}
	}
}

// yield takes note that a version of an own item has come back, and whether the held body gives way to it unseen.
func (k *Keeper) yield(i store.Index, higher *item.Sealed) {
	k.regained[i] = higher.Version
	if mine := k.head(i); mine != nil && mine.Version < higher.Version && !higher.Follows(&mine.Commit) {
		k.store.SetNote(yieldNote(higher.Key()), versionBytes(mine.Version))
	}
}

// hearWitness keeps a witness's word for when the higher version arrives, or acts on it if the owner has already yielded.
// It counts for nothing once a client has written again, or if the higher version descends from the other.
func (k *Keeper) hearWitness(now time.Duration, key item.Key, word testimony) {
	i, known := k.store.Find(key)
	if !known || !k.owns(i) {
		return
	}
	k.witnessed[i] = word
	if !bytes.Equal(k.store.Note(yieldNote(key)), versionBytes(word.later)) {
		return
	}
	if later, top := k.bodyOf(key, word.later), k.head(i); top != nil && top.Version == word.earlier {
		if w := k.reissue(now, later); w != nil {
			w.over = &word.earlier
			k.noteUnseen(now, key, &top.Commit)
		}
	}
}
