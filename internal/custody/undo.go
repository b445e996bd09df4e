package custody

import (
	"slices"
	"time"

	"example.com/cairn/internal/item"
	"example.com/cairn/internal/store"
	"example.com/cairn/internal/wire"
)

// An owner that has forgotten a key saves its repeat as a new write, perhaps over a newer edit. It finds that out
// when a backup shows it a forgotten commit that names the same write, and then writes the newer edit again.

const (
	// A forgotten write was first sent before the start, so only a run's first edits are likely to meet its repeat.
	editsFor     = 10 * time.Minute
	maxEditBytes = 4 << 20
	// undoLapse is how long an undo is tried. The holder's next audit begins it again.
	undoLapse = 2 * time.Minute
)

// edit is a client's write that this run has saved. It stays in memory only: just this run
// can be sure that the edit is later than whatever the disk has forgotten.
type edit struct {
	key      item.Key
	mark     uint32
	signedAt time.Duration
	base     *item.Commit // what it replaced, if that is from another run
	sealed   *item.Sealed // nil once the item has been deleted
}

// undo puts the latest edit of an own item back above a repeat.
type undo struct {
	key            item.Key
	repeat         *item.Commit // the item's highest version
	holder         item.DeviceID
	forgotten      *item.Commit // that the holder has
	latest         *item.Sealed // nil until the holder has handed the body back
	envelope       *item.Commit // for that body, while it is being collected
	sendAt, lapses time.Duration
}

// noteEdit takes a saved write. A deletion erases the item's earlier edits.
func (k *Keeper) noteEdit(w *write) {
	if w.note != "" && w.sealed.Boot == k.boot && w.signedAt < k.startedAt+editsFor {
		k.edits = append(k.edits, edit{w.key, w.mark, w.signedAt, w.base, w.sealed})
	}
	bytes := 0
	for n := range slices.Backward(k.edits) {
		e := &k.edits[n]
		if w.Delete && e.key == w.key && e.sealed != nil && !e.sealed.Deleted {
			e.sealed = nil
		}
		if bytes += item.MaxHeadBytes; e.sealed != nil {
			bytes += e.sealed.Size
		}
		if bytes > maxEditBytes {
			k.edits = slices.Delete(k.edits, 0, n+1)
			return
		}
	}
}

// repeatedIn reports whether another version names the write that made c.
func repeatedIn(c *item.Commit, otherMarks []uint32) bool {
	return len(c.Writes) > 0 && slices.Contains(otherMarks, marksOf(c)[0])
}

// latestEdit looks behind a version whose write a forgotten one names too. It returns the newest edit there that was
// no repeat, or nil if all were, so that the forgotten version is the latest. It is not sure if it cannot tell, or lacks the edit.
func (k *Keeper) latestEdit(mine, forgotten *item.Commit, savedAt time.Duration) (_ *item.Sealed, sure bool) {
	key, known := mine.Key(), marksOf(forgotten)
	for n, mark := range marksOf(mine) {
		var e edit
		if at := slices.IndexFunc(k.edits, func(e edit) bool { return e.key == key && e.mark == mark }); at >= 0 {
			e = k.edits[at]
		}
		later := e.key == key && e.signedAt > savedAt // otherwise the repeats may be the other version's, made by a twin
		switch {
		case !slices.Contains(known, mark):
			return e.sealed, later && e.sealed != nil
		case n > 0 && mark == known[0] && !later: // the two have the same writes in different orders
			return nil, false
		case e.base != nil && forgotten.Follows(e.base):
			return nil, true
		}
	}
	return nil, len(mine.Writes) < item.MaxWrites
}

// judgeRepeat gives the verdict on a forgotten version that names the write on top, and begins to undo that write.
func (k *Keeper) judgeRepeat(now time.Duration, holder item.DeviceID, forgotten *item.Commit, savedAt time.Duration) verdict {
	key := forgotten.Key()
	mine := k.headOf(key)
	if mine == nil {
		return displaced
	}
	latest, sure := k.latestEdit(&mine.Commit, forgotten, savedAt)
	switch {
	case !sure:
		return displaced
	case latest != nil:
	case marksOf(forgotten)[0] == marksOf(&mine.Commit)[0]: // one write under two numbers
		i, _ := k.store.Find(key)
		_, _ = k.Discard(i, forgotten.Version) // if it stays, it is only reported
		return released
	case forgotten.Size == 0:
		latest = &item.Sealed{Commit: *forgotten}
	default:
		latest = k.bodyOf(key, forgotten.Version)
	}
	if len(k.undos) < maxWrites && k.undoing(key) == nil {
		k.undos = append(k.undos, &undo{key: key, repeat: &mine.Commit, holder: holder, forgotten: forgotten, latest: latest, sendAt: now, lapses: now + undoLapse})
	}
	return displaced
}

func (k *Keeper) undoing(key item.Key) *undo {
	for _, u := range k.undos {
		if u.key == key {
			return u
		}
	}
	return nil
}

func (k *Keeper) stepUndos(now time.Duration) {
	for _, u := range k.undos {
		switch {
		case k.highest(u.key) != u.repeat.Version:
			k.prod(now, u.holder) // its body may have been replaced by now, or be behind yet another repeat
			k.endUndo(u)
		case now >= u.lapses:
			k.endUndo(u)
		case now < u.sendAt:
		case u.latest == nil:
			k.askBack(now, u)
		default:
			u.sendAt = now + reviewEvery
			if w := k.reissue(now, u.latest); w != nil {
				w.over, w.undoes = &u.repeat.Version, u.repeat
				k.counters["repeats_undone"]++
			}
		}
	}
}

func (k *Keeper) endUndo(u *undo) {
	k.stopCollecting(u)
	k.undos = without(k.undos, u)
}

// tellRepeaters has an audit show each owner what its repeat has displaced. The news alone calls for none if the body comes with it.
func (k *Keeper) tellRepeaters(now time.Duration) {
	for _, owner := range k.repeaters {
		k.prod(now, owner)
	}
	k.repeaters = nil
}

// holdsOutranked reports whether this device keeps a body that an owner may have written over unseen.
func (k *Keeper) holdsOutranked(owner item.DeviceID) bool {
	return slices.ContainsFunc(k.bodies(), func(b store.Body) bool {
		e := k.store.Entry(b.Index)
		return e.OwnerID == owner && b.Version < e.Version
	})
}

// composeProof follows a claim up with the whole commit. A claim is unsigned, and must not be able to undo a write.
func (k *Keeper) composeProof(now time.Duration, p *partner) {
	a := p.audit
	w := message(opProof, p.id, a.token)
	writeAge(&w, now-a.sent[0].SavedAt)
	w.Raw(a.proof)
	a.message = w
}

func (k *Keeper) hearProof(now time.Duration, from item.DeviceID, token uint64, r *wire.Reader) (verdicts []byte, ok bool) {
	savedAt := now - readAge(r)
	c, _, err := item.ParseHead(r.Rest())
	if !r.OK() || err != nil || k.identity.VerifyCommit(c) != nil {
		return nil, false
	}
	v := k.judge(now, from, c.Key(), &item.Commit{Version: c.Version, Boot: c.Boot, Writes: marksOf(c)})
	if v == unproven {
		v = k.judgeRepeat(now, from, c, savedAt)
	}
	return append(k.verdicts(from, token), byte(v)), true
}

// nextProof takes up the next body whose commit the owner has asked for, and reports whether there was one.
func (k *Keeper) nextProof(a *audit) bool {
	for a.proof = nil; a.proof == nil && len(a.unproven) > 0; a.unproven = a.unproven[1:] {
		if s := k.read(a.unproven[0]); s != nil {
			a.proof, a.sent = s.Head(), []store.Body{a.unproven[0]}
		}
	}
	return a.proof != nil
}
