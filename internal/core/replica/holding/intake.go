package holding

import (
	"cmp"
	"slices"
	"time"

	"example.com/cairn/internal/core/replica/chunks"
	"example.com/cairn/internal/core/replica/holding/life"
	"example.com/cairn/internal/model/history"
	"example.com/cairn/internal/model/item"
	"example.com/cairn/internal/model/wire"
	"example.com/cairn/internal/storage/store"
)

const (
	// maxOpenPerSender is more than one device places at once. No sender's burst takes another's turn.
	maxOpenPerSender = 768
	// A reservation lapses when its placement has been silent this long.
	askLapse   = 2 * time.Second
	offerLapse = 10 * time.Second
	// diskRest is how long a device takes no backups after its disk refused one.
	diskRest      = 10 * time.Second
	TurnedAwayFor = 5 * time.Minute
)

// intake is the receiving end of placements.
type intake struct {
	*Device
	shelf        *Shelf
	onKept       func(store.Index)
	calledSafe   func() bool // to switch off
	reservations []*reservation
	gatherings   []*gathering
	convoy       convoy
	turnedAway   map[item.DeviceID]time.Duration // senders whose backups were refused, and when first
	fullUntil    time.Duration                   // after it has refused one
	RestUntil    time.Duration                   // after a disk error
}

type stage byte

const (
	reserved  stage = iota
	listening       // an offer to another device has named this one
	collecting
	awaitingChunks
	inConvoy
	storing
	stored // it lingers to answer repeats of the offer
)

type reservation struct {
	from          item.DeviceID
	token, ticket uint64
	key           item.Key
	size          int
	fresh         int // see Placement
	motive        motive
	insists       bool // its sender knows that this device may be switched off, and has found no other
	unasked       bool // no offer has come, so nobody awaits an answer
	terms         byte
	stage         stage
	lapses        time.Duration

	// From the offer.
	session uint32 // of its sender, as far as this device had word
	version item.Version
	timing  history.Timing
	pulled  item.Key      // the item's key, or its parcel's
	commit  *item.Commit  // of what is in the parcel
	fellows []fellow      // of a third
	heard   *chunks.Claim // what has been overheard of a large version
}

func newIntake(s *Shelf) *intake {
	return &intake{Device: s.Device, shelf: s, turnedAway: map[item.DeviceID]time.Duration{}, fullUntil: s.Now, RestUntil: s.Now}
}

func (in *intake) reservationOf(m *Heard) *reservation {
	return First(in.reservations, func(v *reservation) bool { return v.from == m.From && v.token == m.Token })
}

// readAsk leaves the terms, and what follows them.
func readAsk(r *wire.Reader) (id VersionID, size int, why motive) {
	return readVersionID(r), int(r.Uint(2 * item.MaxLargeBytes)), motive(r.Uint(uint64(forDisplaced)))
}

func (in *intake) hearAsk(m *Heard) {
	id, size, motive := readAsk(&m.Reader)
	terms, v, fresh := m.Byte(), in.reservationOf(m), 0
	if m.More() {
		fresh = int(m.Uint(2 * item.MaxLargeBytes))
	}
	if !m.OK() || v == nil && (in.openFor(m.From) >= maxOpenPerSender || m.To == Anyone && !in.drawn()) {
		return
	}
	if v == nil {
		v = &reservation{from: m.From, token: m.Token, ticket: in.NewToken(), key: id.Key, size: size, fresh: fresh, motive: motive}
		v.insists, v.terms = terms&termInsists != 0, terms
		if motive == forThird && in.Now < in.strainedUntil && terms&termAtRisk == 0 || terms&termIfHeard != 0 && !in.hasMostOf(v, id) {
			in.refuse(v, refuseNotNow)
			return
		}
		if why := in.refusalOf(v, id.Version); why != 0 {
			if m.To != Anyone && why != awaitThirds {
				in.refuse(v, why)
			}
			return
		}
		in.reservations = append(in.reservations, v)
	}
	if v.lapses = max(v.lapses, in.Now+askLapse); motive != ForWrite && in.isFar(v.from) { // see repeatAt
		v.lapses = max(v.lapses, in.Now+offerLapse)
	}
	if motive != forThird {
		in.shelf.receipts.meet(v.from)
	}
	w := Message(opAccept, v.from, v.token)
	w.Fixed(v.ticket, 8)
	WriteVersion(&w, in.Highest(v.key))
	w.Uint(uint64(min(max(in.Wall.Unix(), 0), item.LatestClockSecond)))
	in.say(w, motive == ForWrite && m.To != Anyone)
}

func (in *intake) openFor(from item.DeviceID) (count int) {
	for _, v := range in.reservations {
		if v.from == from && v.stage != stored {
			count++
		}
	}
	return count
}

func (in *intake) refuse(v *reservation, why refusal) {
	if in.release(v); !v.isSpare() && (why == refuseNoRoom || why == refuseLeaving) {
		in.Counters["backups_refused"]++
	}
	if why == refuseLeaving { // it looks elsewhere now, and need not do so again for lack of room
		in.turnAway(v.from)
	}
	if !v.unasked {
		in.broadcast(append(Message(opRefuse, v.from, v.token), byte(why)))
	}
}

func (in *intake) release(v *reservation) {
	in.reservations = Without(in.reservations, v)
	in.abandon(v)
}

func (in *intake) abandon(v *reservation) {
	if in.Chunks.Release(v.heard); v.stage == collecting {
		in.Emit(Abandon{v.pulled})
	}
}

func (in *intake) step() {
	in.reservations = slices.DeleteFunc(in.reservations, func(v *reservation) bool {
		if in.Now >= v.lapses {
			in.abandon(v)
		}
		return in.Now >= v.lapses
	})
	in.stepGatherings()
	in.WakeBy(in.stepConvoy())
}

func (in *intake) hearOffer(m *Heard) {
	ticket, version, timing := m.Fixed(8), ReadVersion(&m.Reader), in.readTiming(&m.Reader)
	v := cmp.Or(in.reservationOf(m), in.namedBy(m.From, ticket))
	if readNamed(&m.Reader); !m.OK() || version == 0 {
		return
	}
	if v == nil || v.ticket != ticket {
		in.refuse(&reservation{from: m.From, token: m.Token}, refuseUnknownTicket)
		return
	}
	if v.stage == listening {
		if v.stage, v.token = reserved, m.Token; !in.hasMostOf(v, VersionID{v.key, version}) || in.refusalOf(v, version) != 0 {
			in.refuse(v, refuseNotNow)
			return
		}
	}
	if v.lapses = in.Now + max(offerLapse, v.motive.patience()*3/2); v.stage == reserved {
		_, _, v.session, _ = in.Host.Word(v.from)
		if v.version, v.timing, v.pulled = version, timing, v.key; v.motive == forDisplaced {
			v.pulled, v.commit = item.Key(m.Fixed(8)), in.readCommit(&m.Reader)
		} else if v.motive == forThird {
			v.fellows = readFellows(&m.Reader, in.Now)
		}
		if v.isLastThird() && !in.shelf.isRoomy() && !in.shelf.Bound(in.shelf.Find(VersionID{v.key, version})) { // its beacon was out of date
			in.refuse(v, refuseNotNow)
			return
		}
	}
	if !in.wants(v) {
		in.refuse(v, refuseSuperseded)
		return
	}
	if b := in.shelf.Find(VersionID{v.key, v.version}); v.stage == reserved || v.stage == stored && (!in.shelf.Bound(b) || in.Chunks.Lacks(b)) {
		v.stage = reserved
		in.collect(v)
	} else if v.stage == awaitingChunks {
		in.pullAgain(v)
	} else if v.stage == collecting { // its request may have been lost
		in.Emit(Collect{VersionID{v.pulled, v.version}, v.from, v.motive == ForWrite})
	}
	if v.stage == stored {
		in.confirm(v)
	} else {
		in.broadcast(Message(opWorking, v.from, v.token))
	}
}

// wants reports whether an offered version is still of use. A displaced one is not, if a version here descends from it.
func (in *intake) wants(v *reservation) bool {
	if v.motive != forDisplaced {
		return !v.superseded(v.version, in.Highest(v.key))
	}
	if v.commit == nil || v.commit.Key() != v.key || v.commit.Version != v.version || in.shelf.Notices.States[VersionID{v.key, v.version}] == Discarded {
		return false
	}
	i, known := in.Store.Find(v.key)
	outlives := func(c *item.Commit) bool { return history.Outlives(c, v.commit, in.Host.Flags) }
	return !known || in.Owns(i) || !slices.ContainsFunc(in.shelf.commits(in.shelf.Of(i), nil), outlives)
}

// collecting returns the reservation for which an item or a parcel is being pulled, if any.
func (in *intake) collecting(key item.Key) *reservation {
	return First(in.reservations, func(v *reservation) bool { return v.stage == collecting && v.pulled == key })
}

// collect pulls a version, unless it is here. An item has one transfer at a time: a higher version takes it
// over, as does a sender that has begun again. Any other offer is repeated until it has ended.
func (in *intake) collect(v *reservation) {
	if s := in.shelf.BodyOf(VersionID{v.key, v.version}); s != nil {
		in.take(v, s)
		return
	}
	if other := in.collecting(v.pulled); other != nil {
		if other.version > v.version || other.version == v.version && other.from != v.from {
			return
		}
		in.release(other)
	}
	v.stage = collecting
	in.Emit(Collect{VersionID{v.pulled, v.version}, v.from, v.motive == ForWrite})
}

func (in *intake) collected(s *item.Sealed) {
	v := in.collecting(s.Key())
	if v == nil || v.version != s.Version {
		return
	}
	if v.stage = reserved; v.commit != nil {
		if s = WithBody(v.commit, s); s == nil {
			in.refuse(v, refuseSuperseded)
			return
		}
	}
	in.take(v, s)
}

// WithBody joins a verified commit to the body of another version, or returns nil if that has other bytes.
func WithBody(c *item.Commit, other *item.Sealed) *item.Sealed {
	if other == nil || other.Digest != c.Digest || other.Size != c.Size && !c.IsLarge() {
		return nil
	}
	s, _ := item.Parse(append(c.Append(nil), other.Stored...)) // both parts have parsed before
	if c.IsLarge() {                                           // a parcel may have packed its list
		s, _ = item.Join(c.Append(nil), other.Body())
	}
	return s
}

// take stores a version, unless it is offered as a write by another than its owner.
func (in *intake) take(v *reservation, s *item.Sealed) {
	if v.motive == ForWrite && item.IDOf(s.Owner) != v.from {
		in.refuse(v, refuseSuperseded)
		return
	}
	if s.IsLarge() {
		in.gather(v, s)
		return
	}
	in.joinConvoy(v, s)
}

// save puts a version on the disk, and says so once it is synced. A new one is pending until
// then, since nobody may learn of it, and its forerunner may not go, before two disks have it.
func (in *intake) save(v *reservation, s *item.Sealed) {
	if v.superseded(s.Version, in.Highest(v.key)) {
		in.refuse(v, refuseSuperseded)
		return
	}
	i, err := in.Enter(&s.Commit)
	b := store.Body{Index: i, Version: s.Version, Partner: v.from, Since: in.Now, AtLeast: v.timing.Trust == history.SetBack, SavedAt: v.timing.At}
	if _, here := in.Store.Body(i, s.Version); err != nil || !here && !in.Owns(i) && !in.makeRoom(v, len(s.Bytes)) {
		in.refuse(v, refuseNoRoom)
		return
	}
	if _, disk, _, ok := in.Host.Word(v.from); ok {
		b.PartnerDisk = disk
	}
	if held, _ := in.Store.Body(i, s.Version); v.motive == forThird && held.Role == store.Pinned && in.shelf.isExtra(held) {
		in.shelf.third.set(in.idOf(b), false) // a handover counts on it, though the device that left was no holder
	} else if (v.motive == forCopy || v.motive == forThird) && (in.Owns(i) || in.shelf.Bound(held)) {
		b.Partner, b.PartnerDisk = held.Partner, held.PartnerDisk // the sender does not offer to be its partner
	} else {
		in.shelf.markThird(in.idOf(b), v.motive == forThird)
	}
	if v.motive == forThird && b.Partner == v.from {
		in.shelf.fellows.set(b, slices.Clone(v.fellows))
	}
	in.shelf.noteExtra(b, v.motive == forCopy)
	isNew := v.motive == ForWrite && s.Version > in.Highest(v.key)
	if isNew {
		_, wasHere := in.Store.Body(i, s.Version)
		err = in.shelf.Move(b, life.Receive, s)
		in.shelf.Date(b, v.timing)
		in.shelf.record(b).unconfirmed = in.shelf.record(b).unconfirmed || !wasHere
	} else {
		was, _ := in.Store.Body(i, s.Version)
		if err = in.keep(b, s, v.timing); err == nil && v.terms&termUnjudged != 0 && !isKept(was) && !in.Owns(i) {
			in.shelf.awaitJudgement(in.shelf.Find(in.idOf(b)))
		}
	}
	in.AfterFlush(func(flushErr error) {
		if err = cmp.Or(err, flushErr); err == nil && isNew && in.shelf.Read(b) == nil && in.shelf.Find(in.idOf(b)).Version == 0 {
			in.save(v, s) // it has been damaged already
			return
		} else if list := in.shelf.Find(in.idOf(b)); err == nil && list.Version != 0 && !in.Chunks.SyncedBody(list) {
			in.gatherAgain(v, list)
			return
		} else if err == nil && isNew {
			err = in.keep(b, s, v.timing)
		}
		in.saved(v, s, err)
	})
}

func (in *intake) saved(v *reservation, s *item.Sealed, err error) {
	switch b := in.shelf.Find(VersionID{v.key, s.Version}); {
	case err == nil && b.Role == store.Copy:
		in.refuse(v, refuseSuperseded)
	case err == nil && v.unasked:
		in.release(v)
	case err == nil:
		if _, _, session, _ := in.Host.Word(v.from); session != v.session { // the body may have come from another, since the sender lost it
			in.shelf.toCompare = append(in.shelf.toCompare, v.from)
		}
		if v.isCountedOn() && b.Version != 0 {
			in.shelf.record(b).askedAt = in.Now
		}
		if v.stage = stored; v.motive != forThird {
			in.Counters["backups_taken"]++
		}
		in.confirm(v)
	case in.shelf.FreeDisk(err, len(s.Bytes)):
		in.save(v, s)
	default:
		in.RestUntil = in.Now + diskRest
		in.refuse(v, refuseNoRoom)
	}
}

// keep pins a saved version, or sets it aside if a higher one is known.
func (in *intake) keep(b store.Body, s *item.Sealed, t history.Timing) (err error) {
	switch highest := in.Highest(s.Key()); {
	case s.Version > highest && in.shelf.StateOf(b.Index, b.Version) == life.Pending && !in.Owns(b.Index):
		err = in.shelf.Install(b, life.Acknowledge, s)
	case s.Version >= highest:
		err = in.shelf.Install(b, life.Place, s)
	default:
		err = in.shelf.placeBelow(b, s)
		in.shelf.toCompare = append(in.shelf.toCompare, item.IDOf(s.Owner))
	}
	if err == nil {
		in.shelf.Date(b, t)
		in.shelf.Announce(s, t)
		in.onKept(b.Index)
	}
	return err
}

// resume keeps another owner's write that a crash or a disk error has left pending here. The owner may have been told that it is stored.
func (in *intake) resume(b store.Body) {
	keep := func(err error) {
		if b, _ := in.Store.Body(b.Index, b.Version); err == nil && b.Role == store.Pending {
			if s := in.shelf.Read(b); s != nil {
				err = in.keep(b, s, in.shelf.Timing(b)) // the next recheck tries again
				// If one that was refused here has been saved, it has a keeper to tell of it.
				if err == nil && in.shelf.record(b).unconfirmed {
					in.shelf.awaitJudgement(in.shelf.afresh(b))
				}
			}
		}
	}
	if in.shelf.record(b).atStart {
		keep(nil)
	} else {
		in.AfterFlush(keep)
	}
}

func (in *intake) confirm(v *reservation) {
	if b := in.shelf.Find(VersionID{v.key, v.version}); b.Role != store.Copy {
		in.shelf.record(b).unconfirmed = false
	}
	w := Message(OpStored, v.from, v.token)
	WriteVersion(&w, v.version)
	in.Incarnation().Write(&w)
	WriteFlag(&w, in.calledSafe() || in.Host.Twin())
	w.Fixed(uint64(v.key), 8)
	if WriteFlag(&w, v.isCountedOn()); v.motive != forThird {
		w.Raw(in.shelf.receipts.tag(v.from, v.from, v.token, VersionID{v.key, v.version}))
	}
	in.say(w, v.motive == ForWrite)
}
