package holding

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"example.com/cairn/internal/model/item"
	"example.com/cairn/internal/model/wire"
)

const (
	NoticeNotes = "displaced/"
	// Notices travel by shares, in messages of noticesPerPage. Each item's highest is always kept, so the catalog
	// bounds those. Of the others, a share keeps the furtherPerShare with the highest versions.
	noticeShares, noticesPerPage, furtherPerShare = 128, 64, 64
)

// notice is the state of a displaced version. Of two states the higher holds.
type notice byte

const (
	tied      notice = iota + 1 // two bodies have its number. That is told only while it is the highest
	Kept                        // it may be later than the version above it, so the two are in conflict
	Settled                     // it is kept, and its owner has proof that it is the earlier
	cleared                     // it has turned out that nothing was written over unseen
	hidden                      // a person has discarded it, says a neighbour
	Discarded                   // one has here, or on its owner, so its body goes. To others that is only hidden
)

// noted gives the state that each number in a note stands for.
var noted = []notice{0, Kept, cleared, Discarded, hidden, Settled, tied}

// notedAsHeard is added to that number for hearsay.
const notedAsHeard = 128

func (s notice) isTold() bool { return s == tied || s == Kept || s == Settled }

// notices are a set on which all devices come to agree. While it is empty, it takes no air.
type notices struct {
	*Device
	States  map[VersionID]notice
	KeptOf  map[item.Key][]item.Version // those of which readers are told
	keptAt  map[VersionID]time.Duration // when this run learned of each conflict
	changed []item.Key                  // items of which readers are now told something else
	highest map[item.Key]item.Version   // that has a notice
	shares  [noticeShares]share
	sum     uint32 // of the shares' sums
	start   levelling

	hearsay     map[VersionID]bool // its state is above Kept only on another device's word
	settlings   settlings
	revokedKeys uint64 // see heedRevocation

	summaryAt, summaryEvery time.Duration
	agreeing                int           // neighbours' summaries since the last was due
	askAt, askEvery         time.Duration // see askOwners
	toSign                  []VersionID   // just discarded here
}

type share struct {
	ids    []VersionID // highest version first
	sum    uint32
	sendAt time.Duration
}

func newNotices(d *Device) *notices {
	n := &notices{Device: d, States: map[VersionID]notice{}, KeptOf: map[item.Key][]item.Version{}, highest: map[item.Key]item.Version{}, summaryAt: wire.Never, askAt: wire.Never}
	n.keptAt, n.hearsay, n.revokedKeys = map[VersionID]time.Duration{}, map[VersionID]bool{}, d.heededKeys()
	n.settlings = settlings{sendAt: wire.Never, askAt: wire.Never}
	n.start = levelling{askAt: wire.Never}
	for note, value := range d.Store.Notes(NoticeNotes) {
		if id, ok := ParseNoteName(NoticeNotes, note); ok {
			if state, heard := readNote(value); heard || state == hidden {
				n.take(id, state)
			} else {
				n.Set(id, state)
			}
		}
	}
	n.dropUnconfirmed()
	for at := range n.shares {
		n.shares[at].sendAt = wire.Never
	}
	n.toSign, n.changed, n.settlings.owed = nil, nil, nil
	return n
}

func NoteName(prefix string, id VersionID) string {
	return fmt.Sprintf("%s%x/%x", prefix, id.Key, id.Version)
}

func ParseNoteName(prefix, note string) (id VersionID, ok bool) {
	_, err := fmt.Sscanf(note[len(prefix):], "%x/%x", &id.Key, &id.Version)
	return id, err == nil
}

func (n *notices) shareOf(id VersionID) *share {
	const spread = 0x9e3779b97f4a7c15
	return &n.shares[(uint64(id.Key)+uint64(id.Version)*spread>>32)%noticeShares]
}

// highestKept prefers a version that is in conflict, since that is the one for a reader to look at.
func (n *notices) highestKept(key item.Key) item.Version {
	var highest [Settled + 1]item.Version
	for _, version := range n.KeptOf[key] {
		if state := n.States[VersionID{key, version}]; (version < n.Highest(key)) != (state == tied) {
			highest[state] = max(highest[state], version)
		}
	}
	return cmp.Or(highest[Kept], highest[tied], highest[Settled])
}

// Conflict reports whether an item has a displaced version that may be later than its highest, or two bodies under that number.
func (n *notices) Conflict(key item.Key) bool {
	return slices.ContainsFunc(n.KeptOf[key], func(v item.Version) bool {
		state := n.States[VersionID{key, v}]
		return state == Kept && v < n.Highest(key) || state == tied && v == n.Highest(key)
	})
}

// Conflicts returns those of an item that a new write ends. One that turned up after the write was sent may be a twin's, and later.
func (n *notices) Conflicts(key item.Key, sent time.Duration) (versions []item.Version) {
	for _, version := range n.KeptOf[key] {
		if id := (VersionID{key, version}); n.States[id] == Kept && n.keptAt[id] <= sent {
			versions = append(versions, version)
		}
	}
	return versions
}

// Changed returns the items whose displaced versions or conflicts have changed since the last call.
func (n *notices) Changed() (keys []item.Key) {
	keys, n.changed = n.changed, nil
	return keys
}

// record notes a notice's state, or forgets it if that is 0.
func (n *notices) record(id VersionID, state notice) {
	if (state.isTold() || n.States[id].isTold()) && !slices.Contains(n.changed, id.Key) {
		n.changed = append(n.changed, id.Key)
	}
	if n.KeptOf[id.Key] = Without(n.KeptOf[id.Key], id.Version); state.isTold() {
		n.KeptOf[id.Key] = append(n.KeptOf[id.Key], id.Version)
	} else if len(n.KeptOf[id.Key]) == 0 {
		delete(n.KeptOf, id.Key)
	}
	if delete(n.keptAt, id); state == Kept {
		n.keptAt[id] = n.Now
	}
	if state == tied {
		n.Store.SetNote(NoteName(tieNotes, id), []byte{1})
	}
	if state == 0 {
		n.Store.SetNote(NoteName(tieNotes, id), nil)
		n.Store.SetNote(NoteName(beneathNotes, id), nil)
		n.Store.SetNote(NoteName(settlingNotes, id), nil)
		n.Store.SetNote(NoteName(discardingNotes, id), nil)
		delete(n.States, id)
		delete(n.hearsay, id)
		n.Store.SetNote(NoteName(NoticeNotes, id), nil)
	} else {
		n.States[id] = state
		n.note(id)
	}
}

func (n *notices) note(id VersionID) { n.writeNote(NoticeNotes, id, n.States[id], n.hearsay[id]) }

func (n *notices) writeNote(prefix string, id VersionID, state notice, heard bool) {
	number := byte(slices.Index(noted, state))
	if heard {
		number += notedAsHeard
	}
	n.Store.SetNote(NoteName(prefix, id), []byte{number})
}

// readNote gives 0 for a note that is missing, or of a later release.
func readNote(value []byte) (state notice, heard bool) {
	if len(value) != 1 || int(value[0]%notedAsHeard) >= len(noted) {
		return 0, false
	}
	return noted[value[0]%notedAsHeard], value[0] >= notedAsHeard
}

// Clear ends the telling of a version that a saved commit descends from. Of a tie's two bodies that is only one.
func (n *notices) Clear(id VersionID) {
	if n.States[id].isTold() && n.Store.Note(NoteName(tieNotes, id)) == nil {
		n.Set(id, cleared)
	}
}

// Set raises a notice's state on this device's own knowledge, and passes that on.
func (n *notices) Set(id VersionID, state notice) {
	if n.raise(id, state); n.hearsay[id] && n.States[id] == state {
		delete(n.hearsay, id)
		n.note(id)
	} else if n.hearsay[id] && state > Kept {
		n.writeNote(beneathNotes, id, state, false)
	}
	if (state == Settled || state == Discarded) && n.States[id] == state && n.Store.Note(n.proofNote(id)) == nil {
		n.oweSettling(id)
	}
}

// take does so on another's word.
func (n *notices) take(id VersionID, state notice) {
	was := n.States[id]
	if n.raise(id, state); n.States[id] > max(was, Kept) {
		if was == Settled || was == cleared && !n.hearsay[id] || was == Kept && state == hidden {
			n.writeNote(beneathNotes, id, was, n.hearsay[id])
		}
		n.hearsay[id] = true
		n.note(id)
	}
}

func (n *notices) raise(id VersionID, state notice) {
	s := n.shareOf(id)
	at, found := slices.BinarySearchFunc(s.ids, id, func(a, b VersionID) int {
		return cmp.Or(cmp.Compare(b.Version, a.Version), cmp.Compare(a.Key, b.Key))
	})
	if state <= n.States[id] || state > Discarded || !found && id.Version < n.highest[id.Key] && len(n.further(s.ids[:at])) >= n.Rows(furtherPerShare) {
		return
	}
	if !found {
		s.ids = slices.Insert(s.ids, at, id)
	}
	if n.record(id, state); state == hidden {
		n.askSoon()
		n.askForSettlingsSoon()
	} else if state == Settled {
		n.askForSettlingsSoon()
	} else if state == Discarded {
		n.toSign = append(n.toSign, id)
	}
	if was := n.highest[id.Key]; id.Version > was {
		if n.highest[id.Key] = id.Version; was != 0 && n.trim(n.shareOf(VersionID{id.Key, was})) {
			n.passOn(n.shareOf(VersionID{id.Key, was}))
		}
	}
	n.trim(s)
	n.passOn(s)
}

// further returns those of some notices that are not their item's highest.
func (n *notices) further(ids []VersionID) []VersionID {
	return slices.DeleteFunc(slices.Clone(ids), func(id VersionID) bool { return id.Version == n.highest[id.Key] })
}

// trim forgets a notice if a share has one too many, and reports whether it had.
func (n *notices) trim(s *share) bool {
	further := n.further(s.ids)
	for _, id := range further[min(len(further), n.Rows(furtherPerShare)):] {
		n.record(id, 0)
		s.ids = Without(s.ids, id)
	}
	return len(further) > n.Rows(furtherPerShare)
}
