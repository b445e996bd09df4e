package custody

import (
	"strconv"
	"time"

	"example.com/cairn/internal/item"
	"example.com/cairn/internal/store"
	"example.com/cairn/internal/wire"
)

// authorship is the durable note of the last version of an item that was saved
// from this disk. It lets the owner tell later from higher.
type authorship struct {
	version  item.Version
	savedAt  time.Duration // of the client's write, also after a reissue
	reissued bool
}

func authorshipNote(key item.Key) string { return "saved/" + strconv.FormatUint(uint64(key), 36) }

func (k *Keeper) authorship(key item.Key) authorship {
	r := wire.NewReader(k.store.Note(authorshipNote(key)))
	return authorship{readVersion(&r), time.Duration(r.Int()), readFlag(&r)}
}

func (k *Keeper) noteAuthorship(w *write, savedAt time.Duration) {
	if w.reissue != 0 {
		savedAt = k.authorship(w.key).savedAt
	}
	var note wire.Writer
	writeVersion(&note, w.sealed.Version)
	note.Int(int64(savedAt))
	writeFlag(&note, w.reissue != 0)
	k.store.SetNote(authorshipNote(w.key), note)
}

// regain acts on an item of this device's own whose highest version is not held here.
func (k *Keeper) regain(now time.Duration, i store.Index) {
	e := *k.store.Entry(i)
	if w := k.writing(e.Key); w != nil && w.sealed != nil {
		return // the news settles or supersedes that write first
	}
	// What this run has saved cannot be an ancestor of anything older, so there
	// is no need to wait for a commit that may be out of reach.
	if mine, a := k.authored(i); mine != nil && mine.Boot == k.boot && e.SavedAt < a.savedAt {
		k.reissue(now, i)
	} else if s := k.bodyOf(e.Key, e.Version); s != nil {
		_ = k.Admit(now, i, s) // noticeStrandedBodies tries again
	} else {
		k.host.Recover(i)
	}
}

// authored returns the held body of an item if it was saved from this disk, and may be reissued.
func (k *Keeper) authored(i store.Index) (*item.Sealed, authorship) {
	a := k.authorship(k.store.Entry(i).Key)
	if mine := k.head(i); mine != nil && mine.Version == a.version && !k.host.Twin() {
		return mine, a
	}
	return nil, a
}

// outranks reports whether the held body of an own item was saved later than a
// higher version. What this run saved is later than whatever an earlier run did,
// however wrong the ages are; but that argument is used only once a write, lest
// two devices with one name outbid each other for ever.
func (k *Keeper) outranks(i store.Index, higher *item.Sealed, savedAt time.Duration) bool {
	mine, a := k.authored(i)
	if mine == nil || mine.Version >= higher.Version || higher.Follows(&mine.Commit) {
		return false
	}
	return savedAt < a.savedAt || mine.Boot == k.boot && !a.reissued
}

// reissue writes the held body of an own item again, above the highest version.
// The new commit does not descend from that one, which is therefore kept and reported.
func (k *Keeper) reissue(now time.Duration, i store.Index) {
	mine, key := k.head(i), k.store.Entry(i).Key
	if mine == nil || k.writing(key) != nil || len(k.writes) >= maxWrites {
		return
	}
	k.writes = append(k.writes, &write{Request: requestFor(mine), key: key, reissue: mine.Version})
	k.counters["reissues"]++
	k.wakeBy(now)
}
