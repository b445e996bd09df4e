package custody

import (
	"maps"
	"time"

	"example.com/cairn/internal/item"
	"example.com/cairn/internal/store"
)

const (
	maxBackupsAtOnce = 4
	// backupAirShare of the radio's rate is the most that one device's backups use.
	backupAirShare = 0.95
	// backupRest keeps an item that nobody would take from holding up the others.
	backupRest = 5 * time.Second
	// claimGrace gives the holder of a recovered item's backup time to speak up.
	claimGrace = auditDelay

	maxHints = 4096
)

// hint notes a device that may already hold an item, or should.
func (k *Keeper) hint(key item.Key, id item.DeviceID) {
	if len(k.hints) >= maxHints {
		clear(k.hints)
	}
	k.hints[key] = id
}

func (k *Keeper) backingUp(key item.Key) *placement {
	for _, p := range k.backups {
		if p.key == key {
			return p
		}
	}
	return nil
}

// startBackups finds second holders for the bodies that have none, and during a
// handover for those that only the group holds.
func (k *Keeper) startBackups(now time.Duration) {
	if !k.host.Level() {
		return
	}
	maps.DeleteFunc(k.resting, func(_ item.Key, until time.Duration) bool { return now >= until })
	var peers []Peer
	handingOver := now < k.handover.until && len(k.handover.outsiders) > 0
	for _, b := range k.bodies() {
		if len(k.backups) >= maxBackupsAtOnce || k.airFree > now+reviewEvery {
			return
		}
		if b.Partner != 0 && !handingOver || !k.current(b) {
			continue
		}
		if peers == nil {
			if peers = k.host.Peers(); len(peers) == 0 {
				return
			}
		}
		e := *k.store.Entry(b.Index)
		hint, hinted := k.hints[e.Key]
		if _, resting := k.resting[e.Key]; resting || !hinted && now < b.Since+claimGrace {
			continue
		}
		p := &placement{key: e.Key, size: b.Bytes, preferred: []item.DeviceID{e.OwnerID, hint}}
		p.outside = handingOver && k.handover.needed(b)
		_, found := k.choosePeer(now, p, peers)
		if !found && b.Partner == 0 {
			p.outside = false
			_, found = k.choosePeer(now, p, peers)
		}
		if found && (p.outside || b.Partner == 0) {
			k.startBackup(now, b, p)
		}
	}
}

func (k *Keeper) startBackup(now time.Duration, b store.Body, p *placement) {
	if k.backingUp(p.key) != nil || k.writing(p.key) != nil {
		return
	}
	if s := k.head(b.Index); s != nil {
		p.token, p.began, p.sendAt = k.newToken(), now, now
		k.stage(p, b.Index, s, k.store.Entry(b.Index).SavedAt)
		k.backups = append(k.backups, p)
	}
}

// swap makes a device that claims to hold a body its partner, once it has proved that.
func (k *Keeper) swap(now time.Duration, b store.Body, claimant item.DeviceID) {
	if !k.current(b) || len(k.backups) >= maxBackupsAtOnce+claimsPerMessage {
		return
	}
	p := &placement{key: k.store.Entry(b.Index).Key, outside: true}
	for _, peer := range k.host.Peers() {
		if peer.ID != claimant {
			p.tried = append(p.tried, peer.ID)
		}
	}
	k.startBackup(now, b, p)
}

func (k *Keeper) stepBackups(now time.Duration) {
	for _, p := range k.backups {
		if held, _ := k.store.Held(p.index); held.Version != p.sealed.Version || !k.current(held) {
			k.endBackup(now, p)
		} else if !k.advance(now, p) {
			k.resting[p.key] = now + backupRest
			k.endBackup(now, p)
		}
	}
}

// charge books a backup's transfer against the share of the air that backups may use.
func (k *Keeper) charge(now time.Duration, p *placement) {
	if p.write == nil && !p.charged {
		p.charged = true
		k.airFree = max(k.airFree, now) + time.Duration(float64(k.airtime(p.size))/backupAirShare)
	}
}

func (k *Keeper) backedUp(now time.Duration, p *placement, by item.DeviceID, disk uint32) {
	if held, _ := k.store.Held(p.index); held.Version == p.sealed.Version && held.Role == store.Pinned {
		if held.Partner != 0 && held.Partner != by && k.owns(p.index) {
			k.prod(now, held.Partner)
		}
		held.Partner, held.PartnerDisk, held.Since = by, disk, now
		k.update(held)
		k.counters["backups_made"]++
	}
	delete(k.hints, p.key)
	k.endBackup(now, p)
	k.reviewAt = now // the next may start
}

func (k *Keeper) endBackup(now time.Duration, p *placement) {
	k.backups = without(k.backups, p)
	k.endPlacement(now, p)
}
