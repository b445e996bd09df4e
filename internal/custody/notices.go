package custody

import (
	"cmp"
	"fmt"
	"hash/crc32"
	"slices"
	"time"

	"example.com/cairn/internal/item"
	"example.com/cairn/internal/wire"
)

const (
	noticeNotes = "displaced/"
	// Notices travel by shares, each of which fills at most one message. A full one forgets its lowest version.
	// Together they have room for twice the replaced bodies that a device may keep, even if all are of one item.
	noticeShares, noticesPerShare = 2 * maxReplaced / 64, 64
	// A device that has notices sums them up for its neighbours, less often while all agree.
	soonestSummary, latestSummary = 2 * time.Second, 16 * time.Second
	// It lets others go first for up to shareDelay, since one device's sending serves all who hear it.
	shareDelay = time.Second
)

// notice is the state of a displaced version. Of two states the higher holds.
type notice byte

const (
	kept      notice = iota + 1
	cleared          // it has turned out that nothing was written over unseen
	hidden           // a person has discarded it, says a neighbour
	discarded        // one has here, or on its owner, so its body goes. To others that is only hidden
)

// swapped turns a state into its number in a note, and back. Folders of format 2 have 3 for discarded.
func (s notice) swapped() notice {
	if s == hidden || s == discarded {
		return hidden + discarded - s
	}
	return s
}

// notices are a set on which all devices come to agree. While it is empty, it takes no air.
type notices struct {
	*device
	states map[versionID]notice
	keptOf map[item.Key][]item.Version // those in that state
	shares [noticeShares]share

	summaryAt, summaryEvery time.Duration
	agreeing                int           // neighbours' summaries since the last was due
	askAt, askEvery         time.Duration // see askOwners
	toSign                  []versionID   // just discarded here
}

type share struct {
	ids    []versionID // highest version first
	sum    uint16
	sendAt time.Duration
}

func newNotices(d *device) *notices {
	n := &notices{device: d, states: map[versionID]notice{}, keptOf: map[item.Key][]item.Version{}, summaryAt: wire.Never, askAt: wire.Never}
	for note, value := range d.store.Notes(noticeNotes) {
		if id, ok := parseNoteName(noticeNotes, note); ok && len(value) == 1 {
			n.set(id, notice(value[0]).swapped())
		}
	}
	for at := range n.shares {
		n.shares[at].sendAt = wire.Never
	}
	n.toSign = nil
	return n
}

func noteName(prefix string, id versionID) string {
	return fmt.Sprintf("%s%x/%x", prefix, id.key, id.version)
}

func parseNoteName(prefix, note string) (id versionID, ok bool) {
	_, err := fmt.Sscanf(note[len(prefix):], "%x/%x", &id.key, &id.version)
	return id, err == nil
}

func (n *notices) shareOf(id versionID) *share {
	const spread = 0x9e3779b97f4a7c15
	return &n.shares[(uint64(id.key)+uint64(id.version)*spread>>32)%noticeShares]
}

func (n *notices) highestKept(key item.Key) (highest item.Version) {
	for _, version := range n.keptOf[key] {
		if version < n.highest(key) {
			highest = max(highest, version)
		}
	}
	return highest
}

// record notes a notice's state, or forgets it if that is 0.
func (n *notices) record(id versionID, state notice) {
	if n.keptOf[id.key] = without(n.keptOf[id.key], id.version); state == kept {
		n.keptOf[id.key] = append(n.keptOf[id.key], id.version)
	} else if len(n.keptOf[id.key]) == 0 {
		delete(n.keptOf, id.key)
	}
	if state == 0 {
		delete(n.states, id)
		n.store.SetNote(noteName(noticeNotes, id), nil)
	} else {
		n.states[id] = state
		n.store.SetNote(noteName(noticeNotes, id), []byte{byte(state.swapped())})
	}
}

func (n *notices) clear(id versionID) {
	if n.states[id] == kept {
		n.set(id, cleared)
	}
}

// set raises a notice's state, and passes that on.
func (n *notices) set(id versionID, state notice) {
	s := n.shareOf(id)
	at, found := slices.BinarySearchFunc(s.ids, id, func(a, b versionID) int {
		return cmp.Or(cmp.Compare(b.version, a.version), cmp.Compare(a.key, b.key))
	})
	if state <= n.states[id] || state > discarded || at == noticesPerShare {
		return
	}
	if !found {
		s.ids = slices.Insert(s.ids, at, id)
	}
	if len(s.ids) > noticesPerShare {
		n.record(s.ids[noticesPerShare], 0)
		s.ids = s.ids[:noticesPerShare]
	}
	if n.record(id, state); state == hidden {
		n.askSoon()
	} else if state == discarded {
		n.toSign = append(n.toSign, id)
	}
	s.sum = uint16(crc32.ChecksumIEEE(n.encode(s))) | 1
	n.sendSoon(s)
	n.summarizeSoon()
}

func (n *notices) encode(s *share) (w wire.Writer) {
	for _, id := range s.ids {
		id.write(&w)
		w.Byte(byte(min(n.states[id], hidden)))
	}
	return w
}

func (n *notices) sendSoon(s *share) {
	if s.sendAt == wire.Never {
		s.sendAt = n.now + wire.Between(n.rand, 0, shareDelay)
	}
	n.wakeBy(s.sendAt)
}

func (n *notices) summarizeSoon() {
	if n.summaryEvery != soonestSummary {
		n.summaryEvery, n.summaryAt, n.agreeing = soonestSummary, n.after(soonestSummary), 0
	}
}

func (n *notices) step() {
	for at := range n.shares {
		s := &n.shares[at]
		if n.now >= s.sendAt {
			s.sendAt = wire.Never
			n.host.Send(append(append(message(opNotices, anyone, 0), byte(at)), n.encode(s)...))
		}
		n.wakeBy(s.sendAt)
	}
	n.signDiscards(n.toSign, anyone, n.host.Send)
	if n.toSign = nil; n.now >= n.askAt {
		n.askOwners()
	}
	if n.now < n.summaryAt {
		return
	}
	if n.agreeing < 2 {
		w := message(opSummary, anyone, 0)
		for _, s := range n.shares {
			w.Uint(uint64(s.sum))
		}
		n.host.Send(w)
	}
	n.summaryEvery, n.agreeing = min(2*n.summaryEvery, latestSummary), 0
	if n.summaryAt = n.after(n.summaryEvery); len(n.states) == 0 {
		n.summaryAt = wire.Never
	}
}

// hearSummary sends the shares that differ, even if they are empty here: that makes the other send its own.
func (n *notices) hearSummary(m *heard) {
	agrees := true
	for at := range n.shares {
		if s, sum := &n.shares[at], m.Uint(1<<16); m.OK() && sum != uint64(s.sum) {
			agrees = false
			n.sendSoon(s)
		}
	}
	if agrees {
		n.agreeing++
	}
}

func (n *notices) hearShare(m *heard) {
	s, theirs := &n.shares[m.Byte()%noticeShares], m.Rest()
	before := s.sum
	for r := wire.NewReader(theirs); r.More(); {
		if id, state := readVersionID(&r), notice(r.Byte()); r.OK() && n.shareOf(id) == s {
			n.set(id, min(state, hidden))
		}
	}
	if !slices.Equal(n.encode(s), theirs) {
		n.sendSoon(s)
	} else if s.sum == before {
		s.sendAt = wire.Never
	}
}
