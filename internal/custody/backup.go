package custody

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"example.com/cairn/internal/item"
	"example.com/cairn/internal/store"
	"example.com/cairn/internal/wire"
)

const (
	// repairWithin is how soon a version that has lost a holder must have another.
	repairWithin = time.Minute
	// headStart is that of a device with next to nothing to repair.
	headStart = 15 * time.Second
	// Losses this close together count as one.
	sameLoss = 4 * time.Second

	// Enough backups are under way at once that the air never waits for the next handshake.
	maxBackupsAtOnce  = 12
	backupBytesAtOnce = 400_000
	airAhead          = 3 * time.Second
	// backupAirShare of the radio's rate is the most that one device's backups use.
	backupAirShare = 0.95
	// backupRest keeps an item that nobody would take from holding up the others.
	backupRest = 5 * time.Second
	// redirectAfter lets a transfer end that the neighbours have only just overheard.
	redirectAfter = 5 * time.Second
)

func (k *Keeper) backingUp(key item.Key) *placement {
	for _, p := range k.backups {
		if p.key == key {
			return p
		}
	}
	return nil
}

// Slack is how much longer this device's repairs could wait, and still end in time with the channel to themselves.
func (k *Keeper) Slack() time.Duration { return k.slack }

// unsafeBodies lists the bodies that have no second holder, and during a handover those that only the group holds.
// The oldest loss comes first, and then the smallest body.
func (k *Keeper) unsafeBodies(handingOver bool) (unsafe []store.Body) {
	for _, b := range k.bodies() {
		if (b.Partner == 0 || handingOver && k.handover.needed(b)) && k.current(b) {
			unsafe = append(unsafe, b)
		}
	}
	lostAt := func(b store.Body) time.Duration {
		if b.Partner != 0 {
			return wire.Never
		}
		return b.Since / sameLoss
	}
	slices.SortStableFunc(unsafe, func(a, b store.Body) int { return cmp.Compare(lostAt(a), lostAt(b)) })
	return unsafe
}

func (k *Keeper) measureSlack(now time.Duration, unsafe []store.Body) {
	k.slack = repairWithin
	doneAt := now
	for _, b := range unsafe {
		key := k.store.Entry(b.Index).Key
		if p := k.backingUp(key); b.Partner == 0 && (k.findings[key].holder == 0 || p != nil && p.working || k.writing(key) != nil) {
			doneAt += k.airtime(b.Bytes)
			k.slack = min(k.slack, b.Since+repairWithin-doneAt)
		}
	}
	// Where the air is too short for all, what delays the others little should not be late for their sake.
	k.slack -= max(headStart-3*(doneAt-now), 0)
}

// startBackups finds second holders for the unsafe bodies. Those that a neighbour has a copy of cost no air, and go first.
func (k *Keeper) startBackups(now time.Duration) {
	handingOver := now < k.handover.until && len(k.handover.outsiders) > 0
	unsafe := k.unsafeBodies(handingOver)
	k.measureSlack(now, unsafe)
	if len(unsafe) == 0 || !k.host.Level() {
		return
	}
	peers := k.host.Peers()
	if len(peers) == 0 {
		return
	}
	maps.DeleteFunc(k.resting, func(_ item.Key, until time.Duration) bool { return now >= until })
	k.surveyFor(now, unsafe)
	k.redirectBackups(now, peers)
	for _, copied := range []bool{true, false} {
		for _, b := range unsafe {
			if count, bytes := k.underWay((*placement).forSafety); count >= maxBackupsAtOnce || !copied && (bytes >= backupBytesAtOnce || k.airFree > now+airAhead) {
				break
			}
			key := k.store.Entry(b.Index).Key
			found, asked := k.findings[key]
			_, resting := k.resting[key]
			if copied != (found.holder != 0) || resting || asked && now < found.waitUntil {
				continue
			}
			k.tryBackup(now, b, found.holder, handingOver && k.handover.needed(b), peers)
		}
	}
}

// tryBackup starts a backup if some peer will do. A body with no second holder settles for one within the group.
func (k *Keeper) tryBackup(now time.Duration, b store.Body, holder item.DeviceID, outside bool, peers []Peer) {
	e := k.store.Entry(b.Index)
	p := &placement{key: e.Key, size: b.Bytes, preferred: []item.DeviceID{holder, e.OwnerID}, outside: outside}
	_, chosen := k.choosePeer(now, p, peers)
	if !chosen && outside && b.Partner == 0 {
		p.outside = false
		_, chosen = k.choosePeer(now, p, peers)
	}
	if chosen {
		k.startBackup(now, b, p)
	}
}

// redirectBackups turns a repair that drags on to a neighbour who has got a copy since it began.
func (k *Keeper) redirectBackups(now time.Duration, peers []Peer) {
	for _, p := range k.backups {
		holder := k.findings[p.key].holder
		if holder == 0 || !p.forSafety() || now < p.began+redirectAfter || slices.Contains(p.tried, holder) {
			continue
		}
		p.preferred = []item.DeviceID{holder, k.store.Entry(p.index).OwnerID}
		if id, _ := k.choosePeer(now, p, peers); id == holder {
			p.engaged, p.sendAt = false, now
		}
	}
}

func (p *placement) forSafety() bool { return p.motive() == forSafety }

// underWay counts each kind of backup apart, so that those that wait for the air never take a repair's place.
func (k *Keeper) underWay(ofKind func(*placement) bool) (count, bytes int) {
	for _, p := range k.backups {
		if ofKind(p) {
			count, bytes = count+1, bytes+p.size
		}
	}
	return count, bytes
}

func (k *Keeper) startBackup(now time.Duration, b store.Body, p *placement) {
	if k.backingUp(p.key) != nil || k.writing(p.key) != nil {
		return
	}
	if s := k.head(b.Index); s != nil {
		k.beginPlacement(now, p)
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
	if p.write == nil && p.forSafety() && !p.charged {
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
	delete(k.findings, p.key)
	k.endBackup(now, p)
	k.reviewAt = now // the next may start
}

func (k *Keeper) endBackup(now time.Duration, p *placement) {
	k.backups = without(k.backups, p)
	k.endPlacement(now, p)
}
