package holding

import (
	"iter"
	"maps"
	"slices"
	"time"

	"example.com/cairn/internal/model/item"
	"example.com/cairn/internal/model/wire"
	"example.com/cairn/internal/storage/store"
)

// Every holder of a version knows the others, so that whoever sees one of them lost can act. A third is told in its offer.
// The others overhear it, and the owner repeats all in its answers to audits.

const (
	fellowNotes = "fellows/"
	// maxFellows are known of one version, and toldFellows of its holders are named in a message.
	maxFellows, toldFellows = 4, 3
	// When a fellow is lost, the partner has answersIn to be heard of. That is the longest time between two beacons.
	answersIn = 8 * time.Second
)

// fellow is a holder of a version other than this device and its partner.
type fellow struct {
	id     item.DeviceID
	disk   uint32        // or 0
	at     time.Duration // when it was last said to have the version
	lostAt time.Duration // when this device learned that it has not, or 0
	// firm says that it is one of the two partners, and so will not give way as a third may.
	firm bool
}

type fellowship struct {
	version item.Version
	list    []fellow // the earliest first
}

// fellows are kept in the notes, since a restart may come between a parting and a loss.
type fellows struct {
	*Device
	byItem  map[store.Index]fellowship
	changed func(store.Index)
}

func loadFellows(d *Device) *fellows {
	fs := &fellows{Device: d, byItem: map[store.Index]fellowship{}}
	for note, value := range d.Store.Notes(fellowNotes) {
		id, _ := ParseNoteName(fellowNotes, note)
		r := wire.NewReader(value)
		at := min(time.Duration(r.Int()), d.Now)
		if i, known := d.Store.Find(id.Key); known && fs.byItem[i].version == 0 {
			fs.byItem[i] = fellowship{id.Version, readFellows(&r, at)}
		} else {
			d.Store.SetNote(note, nil)
		}
	}
	return fs
}

func writeFellows(w *wire.Writer, list []fellow) {
	w.Uint(uint64(len(list)))
	var firm byte
	for n, f := range list {
		w.Fixed(uint64(f.id), 4)
		if w.Fixed(uint64(f.disk), 4); f.firm {
			firm |= 1 << n
		}
	}
	w.Byte(firm)
}

// readFellows finds none firm in the notes of earlier releases, which end before that byte.
func readFellows(r *wire.Reader, at time.Duration) (list []fellow) {
	for range r.Uint(maxFellows) {
		list = append(list, fellow{id: item.DeviceID(r.Fixed(4)), disk: uint32(r.Fixed(4)), at: at})
	}
	firm := r.Byte()
	for n := range list {
		list[n].firm = firm>>n&1 != 0
	}
	return list
}

// of yields a body's fellows, without those that are known to be lost.
func (fs *fellows) of(b store.Body) iter.Seq[fellow] {
	return func(yield func(fellow) bool) {
		for _, f := range fs.all(b) {
			if f.id != b.Partner && f.lostAt == 0 && !yield(f) {
				return
			}
		}
	}
}

func (fs *fellows) all(b store.Body) []fellow {
	if known := fs.byItem[b.Index]; known.version == b.Version {
		return known.list
	}
	return nil
}

func (fs *fellows) any(b store.Body, suits func(fellow) bool) bool {
	for f := range fs.of(b) {
		if suits(f) {
			return true
		}
	}
	return false
}

// holds reports whether a device is a body's partner or fellow.
func (fs *fellows) holds(b store.Body, id item.DeviceID) bool {
	return id == b.Partner || fs.any(b, func(f fellow) bool { return f.id == id })
}

// set replaces what is known of an item. It spares the disk if only the times are new.
func (fs *fellows) set(b store.Body, list []fellow) {
	was, key := fs.byItem[b.Index], fs.KeyOf(b.Index)
	list = slices.DeleteFunc(list, func(f fellow) bool { return f.id == fs.Self || f.id == b.Partner })
	fs.byItem[b.Index] = fellowship{b.Version, list}
	if was.version == b.Version && slices.EqualFunc(was.list, list, func(f, g fellow) bool { return f.id == g.id && f.disk == g.disk && f.firm == g.firm }) && len(list) > 0 {
		return
	}
	fs.changed(b.Index)
	if fs.Store.SetNote(NoteName(fellowNotes, VersionID{key, was.version}), nil); len(list) == 0 {
		delete(fs.byItem, b.Index)
		return
	}
	var w wire.Writer
	w.Int(int64(fs.Now))
	writeFellows(&w, list)
	fs.Store.SetNote(NoteName(fellowNotes, VersionID{key, b.Version}), w)
}

func (fs *fellows) forget(b store.Body, gone func(fellow) bool) {
	if list := fs.all(b); slices.ContainsFunc(list, gone) {
		fs.set(b, slices.DeleteFunc(slices.Clone(list), gone))
	}
}

// isLost reports whether there is word that a holder has lost its disk.
func (fs *fellows) isLost(f fellow) bool {
	_, lostAt := fs.Host.Starts(f.id)
	last, disk, _, heard := fs.Host.Word(f.id) // a restart here forgets the losses, but not the disk
	return f.lostAt != 0 || max(lostAt, fs.Host.RevokedAt(f.id)) >= f.at || heard && last >= f.at && f.disk != 0 && disk != f.disk
}

// fellowNow describes a device that has just said that it has a body.
func (s *Shelf) fellowNow(id item.DeviceID) fellow {
	_, disk, _, _ := s.Host.Word(id)
	return fellow{id: id, disk: disk, at: s.Now}
}

// noteFellow takes a device's own word that it has a body pinned. If there are too many, one that does not count is forgotten, or else the latest.
func (s *Shelf) noteFellow(b store.Body, id item.DeviceID) {
	if id == b.Partner || id == s.Self {
		return
	}
	list, noted := slices.Clone(s.fellows.all(b)), s.fellowNow(id)
	if n := slices.IndexFunc(list, func(f fellow) bool { return f.id == id }); n >= 0 {
		noted.firm = list[n].firm && !s.fellows.isLost(list[n])
		list[n] = noted
	} else if len(list) < maxFellows {
		list = append(list, noted)
	} else if n = slices.IndexFunc(list, func(f fellow) bool { return !s.lasts(f) || s.awaitsConfirmation(b, f.id) }); n >= 0 {
		list = append(slices.Delete(list, n, n+1), noted)
	} else {
		list[maxFellows-1] = noted
	}
	s.releaseHeldBack(b)
	s.fellows.set(b, list)
}

// others lists the holders of a body beside this device, its partner first. A displaced one has fellows only while it needs them.
func (s *Shelf) others(b store.Body) []fellow {
	return s.appendOthers(make([]fellow, 0, 1+maxFellows), b) // which stays on the caller's stack
}

func (s *Shelf) appendOthers(others []fellow, b store.Body) []fellow {
	if b.Partner != 0 && b.Partner != s.Self {
		others = append(others, partnerOf(b))
	}
	if s.isDisplaced(b) {
		return append(others, s.record(b).confirmed...)
	}
	for f := range s.fellows.of(b) {
		others = append(others, f)
	}
	return others
}

// tellFellows names a body's other holders to one of them: its partner, and then those that last.
func (s *Shelf) tellFellows(w *wire.Writer, b store.Body, to item.DeviceID) {
	var lasting, rest []fellow
	for _, f := range s.others(b) {
		if f.firm = f.id == b.Partner; f.id != to && (f.firm || s.lasts(f)) {
			lasting = append(lasting, f)
		} else if f.id != to {
			rest = append(rest, f)
		}
	}
	named := append(lasting, rest...)
	writeFellows(w, named[:min(len(named), toldFellows)])
}

// overhearStored notes who has taken a version from one of its other holders.
func (s *Shelf) overhearStored(m Heard) {
	version, _, _ := ReadVersion(&m.Reader), readIncarnation(&m.Reader), ReadFlag(&m.Reader)
	key := item.Key(m.Fixed(8))
	s.swap.noteRoom(VersionID{key, version})
	if b, countedOn := s.Find(VersionID{key, version}), ReadFlag(&m.Reader); m.OK() && s.Bound(b) && s.fellows.holds(b, m.To) && !s.isExtra(b) {
		if s.confirm(b, m.From, countedOn); countedOn {
			SetBounded(s.neighbours.placedAt, m.To, s.Now)
		}
		if m.More() && s.isThird(b) { // only a partner sends a tag
			s.fellows.notePartners(b, m.From, m.To)
		}
	}
}

// notePartners takes note of the two that now count on each other.
func (fs *fellows) notePartners(b store.Body, pair ...item.DeviceID) {
	list := slices.Clone(fs.all(b))
	for n := range list {
		list[n].firm = slices.Contains(pair, list[n].id)
	}
	fs.set(b, list)
}

// watchFellows acts on lost ones. Whatever has cost a holder here may have cost another elsewhere,
// so a partner that has not been heard of since is not counted on, and the version is repaired.
func (s *spread) watchFellows() {
	items := slices.Values(s.shelf.watch.items)
	if s.shelf.watch.whole {
		items = maps.Keys(s.shelf.fellows.byItem)
	}
	for i := range items {
		if held, _ := s.Store.Held(i); held.Role != store.Pinned && !s.Store.Writing(i) {
			if known, has := s.shelf.fellows.byItem[i]; has {
				s.shelf.fellows.set(store.Body{Index: i, Version: known.version}, nil)
			}
		}
	}
	for _, b := range s.shelf.inView() {
		s.shelf.reviewConfirmed(b)
		list := s.shelf.fellows.all(b)
		for n := range list {
			if f := &list[n]; f.lostAt == 0 && s.shelf.fellows.isLost(*f) {
				f.lostAt = max(s.Now, 1)
			}
		}
		if len(list) > 0 && s.shelf.current(b) {
			s.settleLosses(b)
		}
	}
}

func (s *spread) settleLosses(b store.Body) {
	fs, last := s.shelf.fellows, wire.LongAgo
	if heardAt, _, _, heard := s.Host.Word(b.Partner); heard {
		last = heardAt
	}
	if n := slices.IndexFunc(fs.all(b), func(f fellow) bool { return f.lostAt != 0 && last < f.lostAt && s.Now > f.lostAt+answersIn }); n >= 0 && b.Partner != 0 {
		b.Partner, b.PartnerDisk, b.Since = 0, 0, fs.all(b)[n].lostAt
		s.shelf.setPartner(b)
	}
	// A third that has given way tells nobody. Its owner notices that it claims no more, if it could have.
	lapsed := func(f fellow) bool {
		return s.Owns(b.Index) && s.ranSince(max(f.at, s.StartedAt)) > presumedLost && (findPeer(s.peers, f.id).Quality >= GoodLink || s.neighbours.isUnheard(f.id))
	}
	untold := s.mayAllBeLostUntold(b)
	fs.forget(b, func(f fellow) bool {
		return f.id == b.Partner || f.lostAt != 0 && (last >= f.lostAt || b.Partner == 0) || lapsed(f) || untold && f.lostAt == 0
	})
}

// mayAllBeLostUntold reports whether a body's other holders are all known only from before this run, and may be at a linked site.
// It then counts on its partner alone, and is topped up as any such is.
func (s *spread) mayAllBeLostUntold(b store.Body) bool {
	return s.Now > s.StartedAt+claimsWithin+answersIn && b.Partner != 0 && s.mayBeBeyondLink(b.Partner) &&
		!s.shelf.fellows.any(b, func(f fellow) bool { return f.at > s.StartedAt || !s.mayBeBeyondLink(f.id) })
}
