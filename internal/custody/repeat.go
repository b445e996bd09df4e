package custody

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"fmt"
	"slices"
	"time"

	"example.com/cairn/internal/item"
	"example.com/cairn/internal/wire"
)

// maxKeys is how many idempotency keys a device remembers. The oldest goes first.
const maxKeys = 16_384

const keyNotes = "write/"

// requestLag is how long a request may have been on its way, which its client cannot count.
const requestLag = 2 * time.Second

// attempt is the durable note of the commit that an idempotency key led to.
type attempt struct {
	at             time.Duration
	fingerprint    uint64
	version, over  item.Version // the one signed, and the highest known at the time
	created, saved bool
}

func (k *Keeper) setAttempt(note string, a attempt) {
	var w wire.Writer
	w.Int(int64(a.at))
	w.Fixed(a.fingerprint, 8)
	writeVersion(&w, a.version)
	writeVersion(&w, a.over)
	writeFlag(&w, a.created)
	writeFlag(&w, a.saved)
	k.store.SetNote(note, w)
}

func parseAttempt(note []byte) (attempt, bool) {
	r := wire.NewReader(note)
	a := attempt{time.Duration(r.Int()), r.Fixed(8), readVersion(&r), readVersion(&r), readFlag(&r), readFlag(&r)}
	return a, r.OK()
}

// loadKeys orders the notes, and gives resumed writes their keys back.
func (k *Keeper) loadKeys() {
	at := map[string]time.Duration{}
	for note, value := range k.store.Notes(keyNotes) {
		a, _ := parseAttempt(value)
		k.keys, at[note] = append(k.keys, note), a.at
		for _, w := range k.writes {
			if w.sealed.Version == a.version && slices.Contains(w.sealed.Writes, shortHash(note)) {
				w.note, w.fingerprint, w.created, w.mark = note, a.fingerprint, a.created, marksOf(&w.sealed.Commit)[0]
			}
		}
	}
	slices.SortFunc(k.keys, func(a, b string) int { return cmp.Or(cmp.Compare(at[a], at[b]), cmp.Compare(a, b)) })
}

// repeats deals with a write whose key has been used before, and reports
// whether nothing is left to do for it.
func (k *Keeper) repeats(w *write) bool {
	sum := sha256.Sum256([]byte(w.IdempotencyKey))
	w.note, w.fingerprint = keyNotes+hex.EncodeToString(sum[:8]), fingerprint(w)
	w.mark = markOf(shortHash(w.note), w.Delete, sha256.Sum256(w.Body))
	if n := slices.IndexFunc(k.writes, func(other *write) bool { return other.note == w.note }); n >= 0 {
		k.join(k.writes[n], w)
		return true
	}
	a, known := parseAttempt(k.store.Note(w.note))
	switch {
	case !known:
		return false
	case a.fingerprint != w.fingerprint:
		k.answer(w, Result{Outcome: KeyReused})
	case a.saved || k.headRecalls(w):
		k.answer(w, Result{Outcome: Saved, Version: a.version, Created: a.created})
	case k.highest(w.key) == a.version: // another device has it, and this one has yet to get it back
		k.answer(w, Result{Outcome: Unconfirmed, Reason: InProgress})
	case k.highest(w.key) > a.over || k.writing(w.key) != nil:
		k.answer(w, Result{Outcome: Unconfirmed, Reason: Superseded})
	default: // its pending body is gone, and nothing has been written since
		w.escaped, w.created, w.over = true, a.created, &a.over
		return false
	}
	return true
}

func (k *Keeper) join(first, repeat *write) {
	switch {
	case first.fingerprint != repeat.fingerprint:
		k.answer(repeat, Result{Outcome: KeyReused})
	case len(first.waiters) >= maxWaiters:
		k.answer(repeat, Result{Outcome: Busy})
	default:
		first.waiters = append(first.waiters, repeat.waiters...)
	}
}

// headRecalls reports whether the item's own commit names w among the writes that led to it.
func (k *Keeper) headRecalls(w *write) bool {
	head := k.headOf(w.key)
	return head != nil && w.note != "" && (slices.Contains(head.Writes, shortHash(w.note)) || slices.Contains(head.Writes, w.mark))
}

// repeatInCommit recognises a repeated key whose note was lost with the disk.
func (k *Keeper) repeatInCommit(w *write) (Result, bool) {
	if w.note == "" {
		return Result{}, false
	}
	switch head := k.headOf(w.key); {
	case k.outdated(w) && k.lacksHighest(w.key):
		return Result{Outcome: Unconfirmed, Reason: InProgress}, true
	case !k.headRecalls(w):
		return Result{Outcome: Unconfirmed, Reason: Superseded}, k.outdated(w)
	case head.Writes[0] != shortHash(w.note):
		return Result{Outcome: Unconfirmed, Reason: Superseded}, true
	case head.Deleted != w.Delete || !bytes.Equal(head.Body, w.Body):
		return Result{Outcome: KeyReused}, true
	default:
		if i, _ := k.store.Find(w.key); w.Queued {
			delete(k.regained, i) // that version is from the queue too, so the next in it may follow
		}
		return Result{Outcome: Saved, Version: head.Version}, true
	}
}

// outdated reports whether w must not be signed: the highest version is its own first save, or a newer edit.
func (k *Keeper) outdated(w *write) bool { return k.toldOf(w) || k.editedSince(w) }

// editedSince reports whether w is a dated repeat, and its item has a version that was signed since it was first sent.
func (k *Keeper) editedSince(w *write) bool {
	i, known := k.store.Find(w.key)
	if !known || w.RepeatAfter == 0 {
		return false
	}
	e := k.store.Entry(i)
	return e.Version != 0 && e.SavedAt >= w.firstSent && (!w.Queued || k.lacksHighest(w.key) || k.regained[i] == e.Version)
}

// predatesRun reports whether w is a dated repeat that an earlier run may have signed, on a disk that is gone.
func (k *Keeper) predatesRun(w *write) bool {
	return w.RepeatAfter > 0 && w.firstSent < k.startedAt+requestLag
}

func (k *Keeper) noteSigned(now time.Duration, w *write, version, over item.Version) {
	if w.note != "" {
		k.remember(w.note, attempt{at: now, fingerprint: w.fingerprint, version: version, over: over, created: w.created})
	}
}

func unseenNote(key item.Key, hash uint32) string { return fmt.Sprintf("%s%x/%x", keyNotes, key, hash) }

// toldOf reports whether w repeats a write that led to a version of which this device has only been told.
func (k *Keeper) toldOf(w *write) bool {
	return w.note != "" && (k.store.Note(unseenNote(w.key, shortHash(w.note))) != nil || k.store.Note(unseenNote(w.key, w.mark)) != nil)
}

// noteUnseen remembers the writes behind a version that this device has yet to get back, or wrote
// over without having seen it, so that their repeats do not count as new.
func (k *Keeper) noteUnseen(now time.Duration, key item.Key, c *item.Commit) {
	for _, hash := range c.Writes {
		if note := unseenNote(key, hash); k.store.Note(note) == nil {
			k.remember(note, attempt{at: now})
		}
	}
}

func (k *Keeper) remember(note string, a attempt) {
	if k.store.Note(note) == nil {
		if len(k.keys) >= maxKeys {
			k.store.SetNote(k.keys[0], nil)
			k.keys = k.keys[1:]
		}
		k.keys = append(k.keys, note)
	}
	k.setAttempt(note, a)
}

func (k *Keeper) noteSaved(w *write) {
	if a, ok := parseAttempt(k.store.Note(w.note)); ok {
		a.saved = true
		k.setAttempt(w.note, a)
	}
}

func (k *Keeper) forgetKey(note string) {
	if note != "" {
		k.store.SetNote(note, nil)
		k.keys = without(k.keys, note)
	}
}

// fingerprint tells one request from another under the same key.
func fingerprint(w *write) uint64 {
	var head wire.Writer
	head.Fixed(uint64(w.key), 8)
	writeFlag(&head, w.Delete)
	h := sha256.New()
	h.Write(head)
	h.Write(w.Body)
	return binary.BigEndian.Uint64(h.Sum(nil))
}

// markOf names a write by its key and its body, so that another write under the same key is not taken for its repeat.
func markOf(keyHash uint32, deleted bool, digest [sha256.Size]byte) uint32 {
	var w wire.Writer
	w.Fixed(uint64(keyHash), 4)
	writeFlag(&w, deleted)
	w.Raw(digest[:])
	return shortHash(string(w))
}

// marksOf returns the marks of the writes that led to c, newest first. A commit names its own write by the key alone, since it has the digest.
func marksOf(c *item.Commit) []uint32 {
	marks := slices.Clone(c.Writes)
	if len(marks) > 0 {
		marks[0] = markOf(marks[0], c.Deleted, c.Digest)
	}
	return marks
}

// shortHash is how a commit names its own idempotency key.
func shortHash(note string) uint32 {
	sum := sha256.Sum256([]byte(note))
	return binary.BigEndian.Uint32(sum[:])
}
