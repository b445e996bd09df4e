package holding

import (
	"slices"
	"time"

	"example.com/cairn/internal/holding/life"
	"example.com/cairn/internal/item"
	"example.com/cairn/internal/store"
	"example.com/cairn/internal/wire"
)

// adoptAfter surveys in a row must find no pin, since the answers to one may be lost.
const adoptAfter = 3

// adoption pins the copies of a revoked owner's versions that no neighbour has pinned. Their backups may be gone too,
// and nobody else would notice. Each then gets a second holder like any backup, until a replacement releases it.
type adoption struct {
	*Device
	shelf    *Shelf
	partners *Partners
	surveys  *surveys
	lookAt   time.Duration
	asking   []store.Body
	unpinned map[VersionID]int // how many surveys have found no pin
}

func newAdoption(r *repairs) *adoption {
	// Devices look at different times, so that the first to adopt a version spares the others.
	phase := time.Duration(r.Self) * time.Millisecond % auditEvery
	return &adoption{Device: r.Device, shelf: r.shelf, partners: r.partners, surveys: &r.surveys, lookAt: r.Now + phase}
}

func (a *adoption) review() {
	if a.Now >= a.lookAt && a.Host.Level() {
		a.lookAt, a.asking, a.unpinned = a.Now+auditEvery, nil, map[VersionID]int{}
		for b := range a.Store.Bodies() {
			switch {
			case !a.shelf.isExtra(b) || !a.isOwnerless(b):
			case b.Role == store.Copy:
				a.asking = append(a.asking, b)
			case b.Role == store.Pinned: // a handed-over copy, which others take for a backup. Its repair will find any real one
				a.partners.Orphan(b)
				a.shelf.noteExtra(b, false)
			}
		}
	}
	a.asking = slices.DeleteFunc(a.asking, func(b store.Body) bool {
		f, asked := a.surveys.findings[a.idOf(b)]
		if !asked || a.Now < f.waitUntil+surveyWait {
			return false
		}
		if delete(a.surveys.findings, a.idOf(b)); !f.isPinned() {
			if a.unpinned[a.idOf(b)]++; a.unpinned[a.idOf(b)] < adoptAfter {
				return false
			}
			a.adopt(a.shelf.Find(a.idOf(b)))
		}
		return true
	})
	if len(a.asking) > 0 {
		a.surveys.ask(a.asking[:min(len(a.asking), bodiesPerSurvey)])
	}
}

func (a *adoption) isOwnerless(b store.Body) bool {
	e := a.Store.Entry(b.Index)
	return b.Version == e.Version && !e.Deleted &&
		a.Host.RevokedAt(e.OwnerID) > wire.LongAgo && !a.partners.HeardOfLately(e.OwnerID) && a.Host.Revoked(b.Index)
}

// adopt leaves new writes their room, as a handover does.
func (a *adoption) adopt(b store.Body) {
	if b.Role != store.Copy || !a.isOwnerless(b) || int64(b.Bytes) > a.shelf.roomForCopies() {
		return
	}
	if s := a.shelf.Read(b); s != nil && a.shelf.Install(store.Body{Index: b.Index, Since: a.Now}, life.Place, s) == nil {
		a.Counters["copies_adopted"]++
	}
}

// Gone reports whether a device has been revoked, or has gone unheard for so long that its disk counts as lost.
func (h *Holder) Gone(now time.Duration, id item.DeviceID) bool {
	last, _, _, heard := h.Host.Word(id)
	if !heard {
		last = h.StartedAt
	}
	return id != h.Self && (now > last+presumedLost || last <= h.Host.RevokedAt(id))
}
