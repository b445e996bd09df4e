// Package holding keeps every saved version on two devices, and mostly four. It places, audits and repairs
// backups, and gives an owner its items back after the loss of its disk.
package holding

import (
	"time"

	"example.com/cairn/internal/model/item"
	"example.com/cairn/internal/model/wire"
	"example.com/cairn/internal/storage/store"
)

const (
	// ReviewEvery is how often the keeper looks over its partners and backups.
	ReviewEvery = time.Second
	// recheckEvery is how often it finishes what a crash or a disk error has cut short.
	recheckEvery = 10 * time.Second
)

// Holder keeps one device's saved versions on two devices. Every body that is not a mere copy enters and leaves the store through it.
type Holder struct {
	*Device
	Notices  *notices  // tell every device of displaced versions
	Shelf    *Shelf    // gives each body its role
	Partners *Partners // hold the other copies
	Placer   *Placer   // gets a version onto another device
	Intake   *intake   // takes one from another device
	spread   *spread   // finds further holders
	mending  *mending  // fetches damaged backups again
	Auditor  *auditor  // compares holdings with partners

	// OnBases, if set, takes the messages of package bases. Direct ones have not been relayed.
	OnBases func(m *Heard, direct bool, reply func([]byte))

	learned   []store.Index   // items whose news awaits the next step
	relayed   map[uint64]bool // the tokens of hops that have been taken
	own       []store.Index   // the items of this device, among the first ownAmong of the catalog
	ownAmong  store.Index
	recheckAt time.Duration
	restedAt  time.Duration // see carry_on.go
	farWord   farWord
}

// New takes over what the store holds. It calls newOwner once the parts that writing builds on are ready.
func New(c Config, now time.Duration, newOwner func(*Holder) Owner) *Holder {
	d := &Device{
		Store: c.Store, Chunks: c.Chunks, Identity: c.Identity, Host: c.Host, Rand: c.Rand,
		budget: c.Budget, reserve: c.Reserve, provident: c.Provident, inMemory: c.InMemory, tableRows: c.TableRows,
		Self: item.IDOf(c.Identity.Device), session: c.Session,
		Now: now, StartedAt: now, wake: now, reviewAt: now, Counters: map[string]uint64{},
	}
	d.resume()
	h := &Holder{Device: d, Notices: newNotices(d), relayed: map[uint64]bool{}, recheckAt: now, restedAt: now}
	h.Shelf = newShelf(d, h.Notices)
	h.bookings = &bookings{d, h.Shelf.neighbours, map[uint64]booking{}}
	h.Partners = newPartners(h.Shelf)
	h.Placer = newPlacer(h.Shelf, h.Partners)
	h.Intake = newIntake(h.Shelf)
	h.owner = newOwner(h)
	h.spread = newSpread(h.Shelf, h.Partners, h.Placer)
	h.mending = &mending{Device: d, shelf: h.Shelf, partners: h.Partners, damaged: map[store.Index]store.Body{}}
	h.Auditor = &auditor{Device: d, shelf: h.Shelf, partners: h.Partners, spread: h.spread}
	h.Intake.onKept, h.Intake.calledSafe = h.kept, h.spread.handover.calledSafe
	h.Shelf.neighbours.leaving = func() bool { return h.spread.handover.leaving() || h.Host.Twin() || h.Store.Hung() }
	for i := range store.Index(h.Store.Len()) {
		if e := h.Store.Entry(i); h.holdsDeleted(i) || e.OwnerID == h.Self || h.Shelf.keepsAny(i) && (e.Deleted || h.Shelf.HasDisplaced(i)) {
			h.learned = append(h.learned, i)
		}
	}
	return h
}

// Step does what is due, and returns when to step again.
func (h *Holder) Step(now time.Duration, wall time.Time) (wake time.Duration) {
	h.Now, h.Wall = now, wall
	if h.EndFlushes(); now < h.wake {
		return h.wake
	}
	h.wake = wire.Never
	h.followNews()
	if now >= h.reviewAt {
		h.reviewAt = now + ReviewEvery
		h.reviewOrCarryOn()
	}
	h.owner.Advance()
	h.spread.handover.step()
	h.spread.step()
	h.Auditor.step()
	h.repeatHops()
	h.Notices.step()
	h.Intake.step()
	h.WakeBy(h.reviewAt)
	return h.wake
}

// Idle takes the place of Step while the device must keep off the air: it acts on
// news, and answers the writes whose time is up. It returns when it is due again.
func (h *Holder) Idle(now time.Duration, wall time.Time) (wake time.Duration) {
	h.Now, h.Wall = now, wall
	h.EndFlushes()
	h.followNews()
	return min(h.Intake.stepConvoy(), h.owner.Idle())
}

func (h *Holder) review() {
	h.Counters["reviews"]++
	h.keepRunning()
	h.heedRevocation()
	h.NoticeDamage()
	if h.Shelf.wasUndone() {
		h.Partners.doubtAll()
		h.recheckAt = h.Now
	}
	if h.Now >= h.recheckAt {
		h.recheckAt = h.Now + h.Shelf.recheckAfter()
		h.recheck()
	} else if at := h.Shelf.trimAgainAt; at != 0 && h.Now >= at {
		h.Shelf.trimThirds()
	}
	h.Shelf.review()
	h.bookings.forgetOld()
	h.reviewTies()
	h.Partners.review()
	h.Auditor.review()
	h.spread.handover.review()
	h.spread.review()
	h.mending.review()
	h.spread.pleas.review(h.spread.peers)
}

// Collected takes a verified version that a Collect has pulled.
func (h *Holder) Collected(now time.Duration, s *item.Sealed) {
	h.Now = now
	h.Intake.collected(s)
	h.EndFlushes()
}

// Displaced returns the highest version of an item that its owner wrote over unseen, and that nobody has discarded, or 0.
func (h *Holder) Displaced(key item.Key) item.Version { return h.Notices.highestKept(key) }

// Discard erases a displaced version at a person's word, and reports whether there was one. Other holders erase it only if this is its owner.
func (h *Holder) Discard(i store.Index, version item.Version) (found bool, err error) {
	id := VersionID{h.KeyOf(i), version}
	if b, _ := h.Store.Body(i, version); version >= h.Highest(id.Key) || !h.Shelf.listed(b) && !h.Notices.States[id].isTold() && h.Notices.States[id] != hidden {
		return false, nil
	}
	h.Notices.Set(id, Discarded)
	return true, h.Shelf.discard(id)
}

// EndRepairs gives up the repairs of an item, whose new version is about to be staged in their place.
func (h *Holder) EndRepairs(key item.Key) { h.spread.endAll(key) }
