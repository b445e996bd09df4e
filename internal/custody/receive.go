package custody

import (
	"time"

	"example.com/cairn/internal/item"
	"example.com/cairn/internal/store"
	"example.com/cairn/internal/wire"
)

const (
	// maxOpenPerSender is more than one device places at once, so no sender's burst takes another's turn.
	maxOpenPerSender = 64
	// About this many answer a call to anyone. A whole crowd's answers would drown each other.
	volunteers = 8
	// A reservation lapses when its placement has been silent this long.
	askLapse   = 2 * time.Second
	offerLapse = 10 * time.Second
	// diskRest is how long a device takes no backups after its disk refused one.
	diskRest = 10 * time.Second
)

// reservation is the receiving end of a placement.
type reservation struct {
	from          item.DeviceID
	token, ticket uint64
	key           item.Key
	size          int
	lapses        time.Duration

	version item.Version // set while it is being collected
	saved   bool         // elsewhere already: this is a backup, not a write
	savedAt time.Duration
}

func (k *Keeper) reservationOf(from item.DeviceID, token uint64) *reservation {
	for _, v := range k.reservations {
		if v.from == from && v.token == token {
			return v
		}
	}
	return nil
}

// openFor counts a sender's reservations that still wait for their body.
func (k *Keeper) openFor(from item.DeviceID) (count int) {
	for _, v := range k.reservations {
		if v.from == from && v.size > 0 {
			count++
		}
	}
	return count
}

func (k *Keeper) hearAsk(now time.Duration, from item.DeviceID, token uint64, ofAnyone bool, r *wire.Reader) {
	key, version, size := item.Key(r.Fixed(8)), readVersion(r), int(r.Uint(item.MaxSealedBytes))
	asked := motive(r.Byte())
	if !r.OK() {
		return
	}
	v := k.reservationOf(from, token)
	if v == nil {
		if ofAnyone && k.rand.IntN(len(k.host.Peers())+1) >= volunteers {
			return
		}
		if k.openFor(from) >= maxOpenPerSender {
			return
		}
		if why := k.refusalOf(now, key, version, size, asked); why != 0 {
			if !ofAnyone {
				k.refuse(from, token, why)
			}
			return
		}
		v = &reservation{from: from, token: token, ticket: k.newToken(), key: key, size: size}
		k.reservations = append(k.reservations, v)
	}
	v.lapses = max(v.lapses, now+askLapse)
	w := message(opAccept, from, token)
	w.Fixed(v.ticket, 8)
	writeVersion(&w, k.highest(key))
	k.host.Send(w)
}

func (k *Keeper) refuse(to item.DeviceID, token uint64, why refusal) {
	if why == refuseNoRoom {
		k.counters["backups_refused"]++
	}
	w := message(opRefuse, to, token)
	w.Byte(byte(why))
	k.host.Send(w)
}

func (k *Keeper) hearOffer(now time.Duration, from item.DeviceID, token uint64, r *wire.Reader) {
	ticket, version := r.Fixed(8), readVersion(r)
	saved, savedAt := readFlag(r), now-readAge(r)
	if !r.OK() || version == 0 {
		return
	}
	v := k.reservationOf(from, token)
	if v == nil || v.ticket != ticket {
		k.refuse(from, token, refuseUnknownTicket)
		return
	}
	v.lapses = now + offerLapse
	if v.version == 0 {
		if version < k.highest(v.key) {
			k.release(v)
			k.refuse(from, token, refuseSuperseded)
			return
		}
		v.saved, v.savedAt = saved, savedAt
		if s := k.bodyOf(v.key, version); s != nil {
			k.take(now, v, s)
			return
		}
		k.collect(v, version)
	}
	k.host.Send(message(opWorking, from, token))
}

// collecting returns the reservation for which an item is being pulled, if any.
func (k *Keeper) collecting(key item.Key) *reservation {
	for _, v := range k.reservations {
		if v.key == key && v.version != 0 {
			return v
		}
	}
	return nil
}

// collect pulls a version. An item has one transfer at a time: a higher version
// takes it over, and any other offer is repeated until it has ended.
func (k *Keeper) collect(v *reservation, version item.Version) {
	if other := k.collecting(v.key); other != nil {
		if other.version >= version {
			return
		}
		k.release(other)
	}
	v.version = version
	k.host.Collect(v.key, version, v.from, !v.saved)
}

// Collected takes a verified version that Host.Collect has pulled.
func (k *Keeper) Collected(now time.Duration, s *item.Sealed) {
	k.handedBack(now, s)
	if v := k.collecting(s.Key()); v != nil && v.version == s.Version {
		v.version = 0
		k.take(now, v, s)
	}
}

// take pins an offered version, and says so. The reservation lingers, empty, to
// answer repeats of the offer.
func (k *Keeper) take(now time.Duration, v *reservation, s *item.Sealed) {
	if why := k.pin(now, v, s); why != 0 {
		k.release(v)
		k.refuse(v.from, v.token, why)
		return
	}
	v.size = 0
	w := message(opStored, v.from, v.token)
	writeVersion(&w, s.Version)
	k.incarnation().write(&w)
	k.host.Send(w)
}

func (k *Keeper) pin(now time.Duration, v *reservation, s *item.Sealed) refusal {
	if s.Version < k.highest(v.key) || !v.saved && item.IDOf(s.Owner) != v.from {
		return refuseSuperseded
	}
	i, err := k.index(&s.Commit)
	if err != nil {
		return refuseNoRoom
	}
	held, _ := k.store.Held(i)
	here := held.Version == s.Version
	switch {
	case here && held.Role == store.Pinned && v.size == 0: // a repeat
		return 0
	case k.owns(i) && k.outranks(i, s, v.savedAt):
		k.announce(s, v.savedAt)
		return refuseSuperseded
	case k.owns(i):
		k.yield(i, s)
	case !here && !k.host.MakeRoom(len(s.Bytes)):
		return refuseNoRoom
	}
	b := store.Body{Index: i, Role: store.Pinned, Partner: v.from, Since: now, SavedAt: v.savedAt}
	if _, disk, _, ok := k.host.Word(v.from); ok {
		b.PartnerDisk = disk
	}
	if err := k.install(b, s); err != nil {
		k.diskFailed = now + diskRest
		return refuseNoRoom
	}
	if p := k.backingUp(v.key); p != nil && !p.outside {
		k.endBackup(now, p)
	}
	k.counters["backups_taken"]++
	k.announce(s, v.savedAt)
	return 0
}

func (k *Keeper) release(v *reservation) {
	k.reservations = without(k.reservations, v)
	if v.version != 0 {
		k.host.Abandon(v.key)
	}
	v.version = 0
}

func (k *Keeper) expireReservations(now time.Duration) {
	for _, v := range k.reservations {
		if now >= v.lapses {
			k.release(v)
		}
	}
}
