package core

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"example.com/cairn/internal/core/transport/transfer"
	"example.com/cairn/internal/model/item"
	"example.com/cairn/internal/model/wire"
	"example.com/cairn/internal/storage/store"
)

// vouchedFor is how long after a device last had all of an owner's news its items cannot
// break the promised minute. The rest of that minute is for ticks and frames in flight.
const vouchedFor = 55 * time.Second

// doubts reports whether a newer version of an item may have been in the island for a minute, unknown to this device.
func (n *Node) doubts(i store.Index) bool { return n.lacksNews(i) || n.unanswered(i) || n.isHidden(i) }

// lacksNews is doubts for the news that is owed to this site.
func (n *Node) lacksNews(i store.Index) bool {
	if n.doubted == nil || n.store.IsChunk(i) { // which has no newer version
		return false
	}
	// The answer stands until the next tick, so that a device serves just what it has reported.
	if n.doubted.asked.set(i, true) {
		e := n.store.Entry(i)
		n.doubted.are.set(i, n.news.DoubtsVersion(e.OwnerID, e.Version) && n.now > n.latestAt(i, n.vouchedByItsRunAt(i))+vouchedFor && !n.news.Confirmed(n.now, i))
	}
	return n.doubted.are.has(i)
}

// verdicts are those of lacksNews since the last tick.
type verdicts struct{ asked, are flags }

func (v *verdicts) forget(i store.Index) {
	if v != nil {
		v.asked.set(i, false)
		v.are.set(i, false)
	}
}

// vouchedByItsRunAt is the only word that spares a version from doubt, since only the run that wrote it knows all its successors.
// Any later one may be on an image of the card, and cannot tell.
func (n *Node) vouchedByItsRunAt(i store.Index) time.Duration {
	e := n.store.Entry(i)
	if e.OwnerID == n.self && (n.isOfThisRun(i) || e.Version > n.memory.earlier) {
		return n.now
	}
	return n.presence.VouchedByItsRunAt(e.OwnerID, e.Version)
}

// latestAt returns when an item's version last had no successor, by its age and its owner's word of some time, or wire.LongAgo.
func (n *Node) latestAt(i store.Index, vouchedAt time.Duration) time.Duration {
	e := n.store.Entry(i)
	if n.store.Guess(i).AtLeast() { // it may be older than all that its owner vouches for
		return wire.LongAgo
	}
	if at, signed := n.signedAt[i]; signed && n.doubted != nil && e.OwnerID == n.self {
		vouchedAt = min(vouchedAt, at) // a neighbour may have had it since, and so saved it
	}
	if n.store.Guess(i) == store.Measured {
		vouchedAt = max(vouchedAt, e.SavedAt-n.store.Blur(i, e.Version)) // a successor is younger still
	}
	return vouchedAt
}

// withholds reports whether the device would neither serve nor send its bytes of an item. Pinned
// ones are not served in doubt either, but a last copy still goes to a new backup.
func (n *Node) withholds(i store.Index) bool {
	if !n.doubts(i) {
		return false
	}
	held, _ := n.store.Held(i)
	return held.Role != store.Pinned
}

// withholdsBackup reports whether a version may not go even to a device that is to keep it, by radio or by link. That is
// never so of a write, which is not held yet, or of a last copy. A chunk goes by the large version under the key of.
func (n *Node) withholdsBackup(ref transfer.Ref, of item.Key) bool {
	if n.doubted == nil && !n.sites.Fed() && n.store.Retired() == 0 {
		return false
	}
	if of != 0 && ref.Version == item.ChunkVersion {
		ref = n.transfers.Newest(of)
	}
	i, known := n.store.Find(ref.Key)
	if !known {
		return false
	}
	held, holds := n.store.Held(i)
	return holds && held.Version == ref.Version && n.keeper.Withholds(held)
}

// followDoubt has the items judged anew.
func (n *Node) followDoubt() {
	was, is := n.doubted != nil, n.news.InDoubt()
	if n.doubted = nil; is {
		n.doubted = &verdicts{}
	} else if !was {
		return
	}
	if !was {
		if n.count("doubts", 1); n.counters["doubts"] == 1 && !n.config.Unwatched {
			n.dropTornCopies()
		}
	}
	n.signedAt = map[store.Index]time.Duration{}
	for b := range n.store.Bodies() {
		if b.Role == store.Pending && b.Version > n.store.Entry(b.Index).Version {
			n.signedAt[b.Index] = b.SavedAt
		}
	}
	if !n.config.Unwatched { // or only what is read or asked for is judged
		n.reportDoubt()
	}
}

// reportDoubt withdraws the copies that come into doubt, and offers them again afterwards.
func (n *Node) reportDoubt() {
	h := &n.holdings
	follow := func(i store.Index) {
		if n.lacksNews(i) != h.doubted.has(i) {
			h.touch(i)
		}
	}
	for _, i := range h.deletions {
		follow(i)
	}
	for b := range n.store.Bodies() {
		follow(b.Index)
	}
}

// dropTornCopies reads the copies from before the start, so that none that a power loss has torn is later reported anew.
func (n *Node) dropTornCopies() {
	for _, b := range slices.Collect(n.store.Bodies()) {
		if b.Role == store.Copy && b.Since <= n.startedAt {
			_, _ = n.store.Get(b.Index, b.Version) // the store drops a damaged body
		}
	}
}

// OneWayRisks names the neighbours that are heard well, but do not hear this device.
func (n *Node) OneWayRisks() (risks []string) {
	var deaf []string
	for _, l := range n.links.Neighbours() {
		if l.OneWay() && n.links.HeardWell(l) {
			deaf = append(deaf, n.nameOf(l.ID))
		}
	}
	if slices.Sort(deaf); len(deaf) > 0 {
		risks = append(risks, fmt.Sprintf("The radio works one way only: this device hears %s, but is not heard in return. "+
			"Status there may name the cause, such as a firewall or a crowd. If not, check the antennas and transmit power at both ends.", strings.Join(deaf, ", ")))
	}
	return risks
}

func (n *Node) newsRisks() []string {
	risks := n.OneWayRisks()
	if n.news.InDoubt() {
		risks = append(risks, "A neighbour has news that has not arrived here. Until it has, items that it may be about are served only with older=ok.")
	}
	return risks
}
