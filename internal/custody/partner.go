package custody

import (
	"cmp"
	"slices"
	"strconv"
	"strings"
	"time"

	"example.com/cairn/internal/item"
	"example.com/cairn/internal/store"
	"example.com/cairn/internal/wire"
)

const (
	// presumedLost is how long a partner may go unheard before its backups are made anew.
	presumedLost = 30 * time.Minute
	// wordNotedEvery bounds how much word of a partner a restart can forget.
	wordNotedEvery = 2 * time.Minute
	// prodLapse is how long a prod waits for its device to come into reach.
	prodLapse = 10 * time.Minute

	maxPartners  = 4096
	partnerNotes = "partner/"
)

// partner is a device that holds the other copy of something pinned here, or owns it.
type partner struct {
	id            item.DeviceID
	known         incarnation   // the one whose holdings are believed
	heard, noted  time.Duration // the last word of that one, and the last on disk
	audited       bool          // it has answered for all of them since this device started
	unmet         bool          // it is known only from this device's disk, which may be old
	restUntil     time.Duration // after its last audit
	auditAt       time.Duration
	prodUntil     time.Duration // it is to be asked for its claims
	releasedUntil time.Duration // it has released a backup as its owner, and may have been a twin
	audit         *audit
	runs          []run // its latest few, oldest first
	needed        bool
}

func partnerNote(id item.DeviceID) string { return partnerNotes + strconv.FormatUint(uint64(id), 10) }

func (k *Keeper) loadPartners() {
	for note, value := range k.store.Notes(partnerNotes) {
		id, err := strconv.ParseUint(strings.TrimPrefix(note, partnerNotes), 10, 32)
		r := wire.NewReader(value)
		if known, heard := readIncarnation(&r), time.Duration(r.Int()); err == nil && r.OK() {
			k.partners = append(k.partners, &partner{id: item.DeviceID(id), known: known, unmet: true, heard: heard, noted: heard, runs: readRuns(&r)})
		}
	}
	slices.SortFunc(k.partners, func(a, b *partner) int { return cmp.Compare(a.id, b.id) })
}

func (k *Keeper) notePartner(p *partner) {
	var w wire.Writer
	p.known.write(&w)
	w.Int(int64(p.heard))
	writeRuns(&w, p.runs)
	k.store.SetNote(partnerNote(p.id), w)
	p.noted = p.heard
}

// partner finds a device's record, or starts one. Beyond the limit, the record is not kept.
func (k *Keeper) partner(now time.Duration, id item.DeviceID) *partner {
	n, found := slices.BinarySearchFunc(k.partners, id, func(p *partner, id item.DeviceID) int { return cmp.Compare(p.id, id) })
	if found {
		return k.partners[n]
	}
	p := &partner{id: id, heard: now}
	if len(k.partners) < maxPartners {
		k.partners = slices.Insert(slices.Clone(k.partners), n, p)
		k.notePartner(p)
	}
	return p
}

// met takes note of a device that has just stored a version.
func (k *Keeper) met(now time.Duration, id item.DeviceID, in incarnation) {
	if p := k.partner(now, id); p.known != in {
		p.audited, p.auditAt = false, now
	}
}

// prod asks a device, when it is next in reach, to claim what it shares with this one.
func (k *Keeper) prod(now time.Duration, id item.DeviceID) {
	k.partner(now, id).prodUntil = now + prodLapse
	k.auditSoon(now, id)
}

// watchPartners gives up the partners that are known or presumed to have lost a
// body. Being out of reach is not enough, or every split would start a storm.
func (k *Keeper) watchPartners(now time.Duration) {
	for _, p := range k.partners {
		p.needed = now < max(p.prodUntil, p.releasedUntil)
	}
	for _, b := range k.bodies() {
		if owner := k.store.Entry(b.Index).OwnerID; owner != k.self {
			k.partner(now, owner).needed = true
		}
		if b.Role == store.Pinned && b.Partner != 0 {
			k.partner(now, b.Partner).needed = true
		}
	}
	var peers []Peer
	if len(k.partners) > 0 {
		peers = k.host.Peers()
	}
	for _, p := range k.partners {
		if !p.needed {
			k.partners = without(k.partners, p)
			k.store.SetNote(partnerNote(p.id), nil)
			continue
		}
		if revokedAt := k.host.RevokedAt(p.id); revokedAt > wire.LongAgo {
			k.giveUp(now, p, func(b store.Body) bool { return b.Since <= revokedAt })
		}
		k.takeWord(now, p)
		k.watchForRollback(now, p)
		k.considerAudit(now, p, peers)
	}
}

func (k *Keeper) takeWord(now time.Duration, p *partner) {
	last, disk, session, ok := k.host.Word(p.id)
	wentWithOldDisk := func(b store.Body) bool { return b.PartnerDisk != disk && b.Since <= last }
	if ok && p.known == (incarnation{}) {
		if !k.giveUp(now, p, func(b store.Body) bool { return b.PartnerDisk != 0 && wentWithOldDisk(b) }) {
			return
		}
		p.known = incarnation{session, disk}
		k.notePartner(p)
	}
	switch {
	case ok && disk != p.known.disk && last >= p.heard:
		if now < p.releasedUntil {
			k.prod(now, p.id) // this disk may still count on the backup
		}
		if p.audited = false; k.giveUp(now, p, wentWithOldDisk) {
			p.known = incarnation{session, disk}
			k.notePartner(p)
		}
	case ok && session == p.known.session && last > p.heard && !p.unmet:
		if p.heard = last; last-p.noted >= wordNotedEvery {
			k.notePartner(p)
		}
	case now-p.heard > presumedLost:
		// Word of a later session does not count: that may be running on an old disk.
		k.giveUp(now, p, func(b store.Body) bool { return now-b.Since > presumedLost })
	}
}

// giveUp reports false if the disk refused, so that the loss must be noticed again.
func (k *Keeper) giveUp(now time.Duration, p *partner, lost func(store.Body) bool) (recorded bool) {
	for _, b := range k.bodies() {
		if b.Role == store.Pinned && b.Partner == p.id && lost(b) && !k.orphan(now, b) {
			return false
		}
	}
	return true
}

// orphan records that a pinned body has no second holder.
func (k *Keeper) orphan(now time.Duration, b store.Body) (recorded bool) {
	b.Partner, b.PartnerDisk, b.Since = 0, 0, now
	return k.update(b)
}
