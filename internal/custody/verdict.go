package custody

import (
	"time"

	"example.com/cairn/internal/item"
	"example.com/cairn/internal/store"
	"example.com/cairn/internal/wire"
)

const (
	// A surplus backup goes only on recent word of the partner, which may since have lost its disk. Older word does if the room is needed.
	confirmedFor, confirmedInNeedFor = 10 * time.Second, 2 * time.Minute
	// That word must also have come settledAfter it took the body, in case storing was the last thing that it did.
	settledAfter = 4 * time.Second
)

type verdict byte

const (
	holding   verdict = iota + 1
	lacking           // the claimant has no second holder here
	released          // the owner's word: a later version follows it, or another device has it
	displaced         // the owner's word: a higher version was signed without knowledge of it
	unproven          // the owner's word: that version may be a mere repeat, so show the commit
)

func (k *Keeper) hearClaim(now time.Duration, from item.DeviceID, token uint64, relayed bool, r *wire.Reader) (verdicts []byte, ok bool) {
	if readFlag(r) {
		if k.auditSoon(now, from); relayed {
			k.partner(now, from).audited = false
		}
	}
	w := k.verdicts(from, token)
	for n := 0; r.More() && n < claimsPerMessage; n++ {
		key, claimed := item.Key(r.Fixed(8)), item.Commit{Version: readVersion(r), Boot: uint32(r.Fixed(4))}
		for writes := wire.NewReader(r.Bytes(4 * item.MaxWrites)); writes.More(); {
			claimed.Writes = append(claimed.Writes, uint32(writes.Fixed(4)))
		}
		if earlier := readVersion(r); earlier != 0 && r.OK() {
			k.hearWitness(now, key, testimony{earlier, claimed.Version})
		}
		if r.OK() {
			w.Byte(byte(k.judge(now, from, key, &claimed)))
		}
	}
	return w, r.OK()
}

func (k *Keeper) verdicts(to item.DeviceID, token uint64) wire.Writer {
	w := message(opVerdict, to, token)
	k.incarnation().write(&w)
	return w
}

// judge answers one claim, whose Writes are all marks. A claim may be a replay, so all that it leaves behind
// is notes of writes that are over.
func (k *Keeper) judge(now time.Duration, from item.DeviceID, key item.Key, claimed *item.Commit) verdict {
	if w := k.writing(key); w != nil && w.sealed != nil && w.sealed.Version == claimed.Version {
		return holding
	}
	i, known := k.store.Find(key)
	held := k.heldOf(key)
	var mine *item.Sealed
	if held.Role == store.Pinned {
		mine = k.read(held)
	}
	switch owner := known && k.owns(i) && !k.host.Twin(); {
	case mine == nil || mine.Version < claimed.Version:
		k.noteUnseen(now, key, claimed)
		return lacking
	case mine.Version == claimed.Version:
		if owner && k.surplus(now, held, from) {
			return released
		}
		return holding
	case !owner:
		return lacking
	case mine.Follows(claimed) || k.longReplaced(key, claimed):
		return released
	}
	if k.noteUnseen(now, key, claimed); repeatedIn(&mine.Commit, claimed.Writes) {
		return unproven
	}
	return displaced
}

// surplus reports whether the owner can do without a claimant's backup of its held body.
func (k *Keeper) surplus(now time.Duration, held store.Body, claimant item.DeviceID) bool {
	key := k.store.Entry(held.Index).Key
	peers := k.host.Peers()
	outsider, inReach := findPeer(peers, claimant)
	// A distant backup serves another place, so it stays unless its holder needs the room.
	if !inReach && now >= k.crampedAfar[claimant] || held.Partner == 0 || held.Partner == claimant || k.backingUp(key) != nil {
		return false
	}
	p := k.partner(now, held.Partner)
	last, disk, session, ok := k.host.Word(p.id)
	recent := now-last <= confirmedFor || now-last <= confirmedInNeedFor && now < max(k.crowded[claimant], k.crampedAfar[claimant])
	if !ok || !p.audited || p.known != (incarnation{session, disk}) || !recent || last < held.Since+settledAfter {
		if now < held.Since+2*auditGap {
			k.prod(now, claimant) // the new partner will soon have been heard again
		}
		return false
	}
	// A backup outside the group is worth more than one within, so the member's goes instead.
	if partner, _ := findPeer(peers, held.Partner); partner.Member && !outsider.Member && now >= k.crowded[claimant] {
		k.swap(now, held, claimant)
		return false
	}
	return true
}
