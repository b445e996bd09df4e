package holding

import (
	"cmp"
	"slices"
	"strconv"
	"strings"
	"time"

	"example.com/cairn/internal/model/item"
	"example.com/cairn/internal/model/wire"
	"example.com/cairn/internal/storage/store"
)

const (
	// presumedLost is how long a partner may go unheard before its backups are made anew.
	presumedLost = 30 * time.Minute
	// wordNotedEvery bounds how much word of a partner a restart can forget.
	wordNotedEvery = 2 * time.Minute
	// A device out of direct reach is sought through others, while word of it is no older than this.
	nearlyInReach = 2 * time.Minute
	// answerWithin is how long a partner that has restarted may leave its audit unanswered. The rest of the minute is for the repair.
	answerWithin = RepairWithin / 2
	// auditDelay lets an exchange end, and others join it, before an audit that it calls for.
	auditDelay = 3 * time.Second

	MaxPartners  = 4096
	partnerNotes = "partner/"
)

// Partners watches the devices that hold the other copy of something here, or own it.
type Partners struct {
	*Device
	shelf   *Shelf
	list    []*partner                      // by ID
	hung    bool                            // this device's disk was, at the last review
	leaving map[item.DeviceID]time.Duration // devices that have said that they may be switched off, and until when that counts
}

type partner struct {
	id           item.DeviceID
	known        Incarnation   // the one whose holdings are believed
	heard, noted time.Duration // the last word of that one, and the last on disk
	runs         []run         // its latest few, oldest first
	restart      restart
	owesProof    bool // see demandProof
	short        bool // its last claim said that it would be no third holder
	noteIsOld    bool // it is known only from this device's disk, which may be old

	audit         *audit
	audited       bool // it has answered for all that they share, in its present run
	auditAt       time.Duration
	restUntil     time.Duration // after its last audit
	askedAt       time.Duration // when this device last came to need its claims, or wire.LongAgo
	calledAt      time.Duration // when an audit was last called for, so that one which began earlier does not count
	toldAt        time.Duration // when an audit last brought the fellows of its items
	answered      int           // claims, since an audit last came to its end
	releasedUntil time.Duration // it has released a backup as its owner, and may have been a twin
}

// restart is a later run of a partner than the one whose holdings are believed.
type restart struct {
	session    uint32
	seenAt     time.Duration
	answeredAt time.Duration // when it last answered a claim, or the wait for that began
	wordOf     time.Duration // the same, less the age of the word that began the wait
	awaited    bool
}

// answerBy shortens the wait by up to half, if the word has come from so far that it has used up the promised minute.
func (r *restart) answerBy() time.Duration {
	return min(r.answeredAt+answerWithin, max(r.answeredAt+answerWithin/2, r.wordOf+RepairWithin))
}

func partnerNote(id item.DeviceID) string { return partnerNotes + strconv.FormatUint(uint64(id), 10) }

func newPartners(s *Shelf) *Partners {
	ps := &Partners{Device: s.Device, shelf: s, leaving: map[item.DeviceID]time.Duration{}}
	for note, value := range ps.Store.Notes(partnerNotes) {
		id, err := strconv.ParseUint(strings.TrimPrefix(note, partnerNotes), 10, 32)
		r := wire.NewReader(value)
		if known, heard := readIncarnation(&r), min(time.Duration(r.Int()), ps.Now); err == nil && r.OK() {
			p := &partner{id: item.DeviceID(id), known: known, noteIsOld: true, heard: heard, noted: heard, runs: readRuns(&r), askedAt: wire.LongAgo}
			if ps.list = append(ps.list, p); ps.Store.Note(unprovenNotes+note) != nil {
				ps.demandProof(p)
			}
		}
	}
	slices.SortFunc(ps.list, func(a, b *partner) int { return cmp.Compare(a.id, b.id) })
	return ps
}

func (ps *Partners) note(p *partner) {
	var w wire.Writer
	p.known.Write(&w)
	w.Int(int64(p.heard))
	writeRuns(&w, p.runs)
	ps.Store.SetNote(partnerNote(p.id), w)
	p.noted = p.heard
}

// get finds a device's record, or starts one. Beyond the limit, the record is not kept.
func (ps *Partners) get(id item.DeviceID) *partner {
	return ps.getOrKeep(id, len(ps.list) < MaxPartners)
}

func (ps *Partners) getOrKeep(id item.DeviceID, keep bool) *partner {
	n, found := slices.BinarySearchFunc(ps.list, id, func(p *partner, id item.DeviceID) int { return cmp.Compare(p.id, id) })
	if found {
		return ps.list[n]
	}
	p := &partner{id: id, heard: ps.Now, askedAt: wire.LongAgo}
	if keep && id != ps.Self {
		ps.list = slices.Insert(slices.Clone(ps.list), n, p)
		ps.note(p)
	}
	return p
}

func (ps *Partners) HeardOfLately(id item.DeviceID) bool {
	last, _, _, heard := ps.Host.Word(id)
	return heard && id != ps.Self && ps.Now-last <= nearlyInReach
}

// met takes note of a device that has just stored a version.
func (ps *Partners) met(id item.DeviceID, in Incarnation, leaves bool) {
	p := ps.get(id)
	if p.known != in {
		p.audited, p.auditAt = false, ps.Now
	}
	if delete(ps.leaving, id); leaves {
		ps.noteLeaving(id)
	}
}

func (ps *Partners) noteLeaving(id item.DeviceID) { SetBounded(ps.leaving, id, ps.Now+leavesWithin) }

func (ps *Partners) isLeaving(id item.DeviceID) bool {
	until, said := ps.leaving[id]
	return said && ps.Now < until
}

// compareSoon has this device claim what it shares with another, when that is next in direct reach.
func (ps *Partners) compareSoon(id item.DeviceID) *partner {
	p := ps.get(id)
	p.auditAt = min(p.auditAt, ps.Now+auditDelay)
	return p
}

// AskToCompare has both claim, from any distance.
func (ps *Partners) AskToCompare(id item.DeviceID) { ps.compareSoon(id).askedAt = ps.Now }

// asked reports whether that has yet to happen. A partner that is not heard of for long gives this device up by itself.
func (ps *Partners) asked(p *partner) bool {
	return p.askedAt != wire.LongAgo && ps.ranSince(max(p.askedAt, p.heard)) < presumedLost
}

// needed returns the partners that the bodies in view call for. Those bound their number, so the limit does not apply.
func (ps *Partners) needed() map[*partner]bool {
	needed := map[*partner]bool{}
	for _, b := range ps.shelf.inView() {
		if owner := ps.Store.Entry(b.Index).OwnerID; owner != ps.Self {
			needed[ps.getOrKeep(owner, true)] = true
		}
		if ps.shelf.Bound(b) && b.Partner != 0 {
			needed[ps.getOrKeep(b.Partner, true)] = true
		}
	}
	return needed
}

// review gives up the partners that are known or presumed to have lost a
// body. Being out of reach is not enough, or every split would start a storm.
func (ps *Partners) review() {
	for _, id := range ps.shelf.toCompare {
		ps.AskToCompare(id)
	}
	ps.tellOfHang()
	ps.shelf.toCompare = nil
	needed, whole := ps.needed(), ps.shelf.watch.whole
	for _, p := range ps.list {
		if whole && !needed[p] && !ps.asked(p) && ps.Now >= p.releasedUntil {
			ps.list = Without(ps.list, p)
			ps.Store.SetNote(partnerNote(p.id), nil)
			ps.endProof(p)
			continue
		}
		if revokedAt := ps.Host.RevokedAt(p.id); revokedAt > wire.LongAgo {
			ps.giveUp(p, func(b store.Body) bool { return b.Since <= revokedAt })
		}
		ps.takeWord(p)
		ps.watchForRollback(p)
		ps.awaitAnswer(p)
		if p.audited {
			ps.endProof(p)
		}
	}
}

// tellOfHang has every partner compare once the disk hangs, and so learn that it cannot count on this device.
func (ps *Partners) tellOfHang() {
	was := ps.hung
	if ps.hung = ps.Store.Hung(); ps.hung && !was {
		for _, p := range ps.list {
			ps.AskToCompare(p.id)
		}
	}
}

func (ps *Partners) takeWord(p *partner) {
	last, disk, session, ok := ps.Host.Word(p.id)
	wentWithOldDisk := func(b store.Body) bool { return b.PartnerDisk != disk && b.Since <= last }
	if ok && p.known == (Incarnation{}) {
		ps.giveUp(p, func(b store.Body) bool { return b.PartnerDisk != 0 && wentWithOldDisk(b) })
		p.known = Incarnation{session, disk}
		ps.note(p)
	}
	switch {
	case ok && disk != p.known.Disk && last >= p.heard:
		if ps.Now < p.releasedUntil {
			ps.AskToCompare(p.id) // this disk may still count on the backup
		}
		ps.giveUp(p, wentWithOldDisk)
		p.audited, p.known = false, Incarnation{session, disk}
		ps.note(p)
	case ok && session == p.known.Session && last > p.heard && !p.noteIsOld:
		if p.heard = last; last-p.noted >= wordNotedEvery {
			ps.note(p)
		}
	case ps.ranSince(p.heard) > presumedLost:
		// Word of a later session does not count: that may be running on an old disk.
		ps.giveUp(p, func(b store.Body) bool {
			return ps.ranSince(b.Since).Abs() > presumedLost && ps.shelf.isNeededHere(b)
		})
	}
}

// awaitAnswer gives up what a partner had before a restart, if no audit gets through to it. Nothing else shows whether it runs on an old disk.
func (ps *Partners) awaitAnswer(p *partner) {
	r := &p.restart
	last, _, session, ok := ps.Host.Word(p.id)
	if !ok || session == p.known.Session || last < p.heard {
		*r = restart{}
		return
	}
	if session != r.session {
		if r.session, r.seenAt = session, ps.Now; !r.awaited {
			r.awaited, r.answeredAt, r.wordOf = true, ps.Now, last
		}
	}
	if r.awaited && ps.Now > r.answerBy() {
		ps.giveUp(p, func(b store.Body) bool {
			return (b.Since < r.seenAt || b.Since > ps.Now) && ps.shelf.isNeededHere(b)
		})
		r.awaited = false
	}
}

// doubtAll has every partner compare again, since the disk may have failed to follow a verdict.
func (ps *Partners) doubtAll() {
	for _, p := range ps.list {
		p.doubt(ps.Now)
	}
}

// doubt calls for an audit that begins after now. One that is under way goes on, or a long one might never end.
func (p *partner) doubt(now time.Duration) { p.audited, p.calledAt = false, now }

func (ps *Partners) giveUp(p *partner, lost func(store.Body) bool) {
	kept := ps.shelf.Bodies()
	for _, b := range kept {
		if b.Role != store.Pending && b.Partner == p.id && lost(b) {
			ps.losePartner(b)
		}
	}
}

// Orphan records that a body has no second holder.
func (ps *Partners) Orphan(b store.Body) {
	b.Partner, b.PartnerDisk, b.Since = 0, 0, ps.Now
	ps.shelf.setPartner(b)
}
