package holding

import (
	"hash/crc32"
	"math"
	"slices"
	"time"

	"example.com/cairn/internal/model/item"
	"example.com/cairn/internal/model/wire"
)

const (
	// A device that has notices sums them up for its neighbours, less often while all agree.
	soonestSummary, latestSummary = 2 * time.Second, 16 * time.Second
	// It lets others go first for up to shareDelay, since one device's sending serves all who hear it.
	shareDelay = time.Second
	// maxUnlisted is for how many more items than its catalog has a device keeps notices.
	maxUnlisted = noticeShares * noticesPerPage
)

func sumOfNotices(encoded []byte) uint32 { return crc32.ChecksumIEEE(encoded) | 1 }

// shareSums has 0 for a share that is empty.
type shareSums [noticeShares]uint32

func (sums *shareSums) sum() (all uint32) {
	for _, sum := range sums {
		if sum != 0 {
			all = uint32(item.Scramble(uint64(all)<<32|uint64(sum))) | 1
		}
	}
	return all
}

func (n *notices) sums() (sums shareSums) {
	for at := range n.shares {
		sums[at] = n.shares[at].sum
	}
	return sums
}

func (n *notices) passOn(s *share) {
	if s.sum = 0; len(s.ids) > 0 {
		s.sum = sumOfNotices(n.encode(s.ids))
	}
	sums := n.sums()
	n.sum = sums.sum()
	n.sendSoon(s)
	n.summarizeSoon()
}

func (n *notices) encode(ids []VersionID) (w wire.Writer) {
	for _, id := range ids {
		id.Write(&w)
		w.Byte(byte(min(n.States[id], hidden)))
	}
	return w
}

func (s *share) page(number int) []VersionID {
	return s.ids[min(number*noticesPerPage, len(s.ids)):min((number+1)*noticesPerPage, len(s.ids))]
}

func (n *notices) sendSoon(s *share) {
	if s.sendAt == wire.Never {
		s.sendAt = n.Now + wire.Between(n.Rand, 0, shareDelay)
	}
	n.WakeBy(s.sendAt)
}

func (n *notices) summarizeSoon() {
	if n.summaryEvery != soonestSummary {
		n.summaryEvery, n.summaryAt, n.agreeing = soonestSummary, n.After(soonestSummary), 0
	}
}

func (n *notices) step() {
	for at := range n.shares {
		s := &n.shares[at]
		if n.Now >= s.sendAt {
			s.sendAt = wire.Never
			for page := range len(s.ids)/noticesPerPage + 1 {
				w := append(Message(opNotices, Anyone, n.revokedKeys), byte(at))
				w.Uint(uint64(page))
				n.broadcast(append(w, n.encode(s.page(page))...))
			}
		}
		n.WakeBy(s.sendAt)
	}
	n.stepStart()
	n.stepSettlings()
	n.signDiscards(n.toSign, Anyone, n.broadcast)
	if n.toSign = nil; n.Now >= n.askAt {
		n.askOwners()
	}
	if n.Now < n.summaryAt {
		return
	}
	if n.agreeing < 2 {
		n.broadcast(n.summary(Anyone))
	}
	n.summaryEvery, n.agreeing = min(2*n.summaryEvery, latestSummary), 0
	if n.summaryAt = n.After(n.summaryEvery); len(n.States) == 0 {
		n.summaryAt = wire.Never
	}
}

func (n *notices) summary(to item.DeviceID) []byte {
	w := Message(opSummary, to, 0)
	for _, sum := range n.sums() {
		w.Uint(uint64(sum))
	}
	return w
}

// hearSummary sends the shares that differ, even if they are empty here: that makes the other send its own.
func (n *notices) hearSummary(m *Heard) {
	var theirs shareSums
	for at := range theirs {
		theirs[at] = uint32(m.Uint(math.MaxUint32))
	}
	if !m.OK() {
		return
	}
	for at, sum := range theirs {
		if s := &n.shares[at]; sum != s.sum {
			n.sendSoon(s)
		}
	}
	n.awaitShares(m.From, &theirs)
	if m.To == n.Self {
		n.broadcast(n.summary(Anyone))
	} else if theirs == n.sums() {
		n.agreeing++
	}
}

// hasRoomFor is true also of names that the catalog lacks, within a bound. A retired name or another site's may never come,
// or only with the body that is read. Without its notices the sums would never agree, and that first read would not be told.
func (n *notices) hasRoomFor(key item.Key) bool {
	return n.Highest(key) != 0 || n.highest[key] != 0 || len(n.highest) < n.Store.Len()+n.Rows(maxUnlisted)
}

func (n *notices) hearShare(m *Heard) {
	s, page, theirs := &n.shares[m.Byte()%noticeShares], int(m.Uint(1<<20)), m.Rest()
	before, count, tookAll := s.sum, 0, true
	for r := wire.NewReader(theirs); r.More(); count++ {
		id, state := readVersionID(&r), min(notice(r.Byte()), hidden)
		if r.OK() && n.shareOf(id) == s && n.hasRoomFor(id.Key) {
			n.take(id, state)
		} else {
			tookAll = false
		}
	}
	if tookAll {
		n.notePage(m.From, s, page, sumOfNotices(theirs), count < noticesPerPage)
	}
	if !slices.Equal(n.encode(s.page(page)), theirs) {
		n.sendSoon(s)
	} else if s.sum == before {
		s.sendAt = wire.Never
	}
}
