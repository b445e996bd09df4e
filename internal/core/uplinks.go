package core

import (
	"slices"
	"time"

	"example.com/cairn/internal/core/cache"
	"example.com/cairn/internal/core/catalog/news"
	"example.com/cairn/internal/core/replica/holding"
	"example.com/cairn/internal/core/transport/exchange"
	"example.com/cairn/internal/core/transport/transfer"
	"example.com/cairn/internal/core/transport/uplink"
	"example.com/cairn/internal/model/item"
	"example.com/cairn/internal/model/wire"
	"example.com/cairn/internal/storage/store"
)

// The types and limits of links over IP.
type (
	UplinkID      = uplink.ID
	Connection    = uplink.Connection
	Packet        = uplink.Packet
	UplinkStatus  = uplink.Status
	ExpectedLinks = uplink.Expected
)

const (
	MaxPacketBytes       = uplink.MaxPacketBytes
	MaxUplinks           = uplink.MaxLinks
	MinLinkBitsPerSecond = uplink.MinBitsPerSecond
	RedialWithin         = uplink.RedialWithin
	RedialAfter          = uplink.RedialAfter

	// farPatience is the least time between custody's repeats on a device that saves over links. A link loses nothing, but may be slow.
	farPatience = 500 * time.Millisecond
	// summaryEvery is how often far ends compare their notices of displaced versions.
	summaryEvery = 10 * time.Second
)

// uplinks is the node's side of its links over IP.
type uplinks struct {
	*uplink.Uplinks
	summaryAt time.Duration
	stock     cache.Stock
}

func (n *Node) assembleUplinks() {
	n.uplinks.Uplinks = uplink.New(uplink.Config{
		Identity: n.config.Identity, Store: n.store, News: n.news, Presence: n.presence, Transfers: n.transfers, Guard: n.revocations.Guard,
		Sites: n.sites.Sites, Retirement: retireHost{n}, Host: uplinkHost{n}, Rand: n.rand, Session: n.radio.cipher.Session(), StartedAt: n.now, Expected: n.config.Links,
		BudgetBytes: n.view.BudgetBytes, Provident: n.provident, Count: n.count,
	})
	n.exchange.Afar, n.inventory.Linked, n.keeper.Placer.Far = n.comesFromAfar, n.uplinks.Working, n.isFar
	n.exchange.Guide, n.exchange.Requested = sitesHost{n}, n.uplinks.Requested
	n.exchange.Stocked, n.cache.AtCamp = n.uplinks.Stocks, n.uplinks.AtCamp
}

// Shaking takes the word that so many more connections, or fewer, have been answered and are being set up.
func (n *Node) Shaking(more int) { n.uplinks.Shaking(more) }

// Connect takes a new connection to another device. The driver sends its Output.Packets, and hands over what comes in order.
func (n *Node) Connect(clock Clock, c Connection) { n.uplinks.Open(n.at(clock), c) }

// Receive takes a packet that has just come from a connection. It neither keeps nor changes it.
func (n *Node) Receive(clock Clock, from UplinkID, packet []byte) {
	n.ReceiveLate(clock, from, packet, 0)
}

// ReceiveLate is Receive for one that reached the machine at least so long ago.
func (n *Node) ReceiveLate(clock Clock, from UplinkID, packet []byte, waited time.Duration) {
	n.uplinks.Hear(n.at(clock), from, packet, waited)
}

// Overworked takes how long the driver has just taken over the packets and a step, with its wait for the node.
func (n *Node) Overworked(clock Clock, busy time.Duration) { n.uplinks.Overworked(n.at(clock), busy) }

// Disconnect takes the word that a connection has ended.
func (n *Node) Disconnect(clock Clock, id UplinkID) { n.uplinks.Close(n.at(clock), id) }

func (n *Node) tickUplinks() {
	if n.uplinks.Tick(n.now); n.now >= n.uplinks.summaryAt && n.uplinks.Working() {
		n.uplinks.summaryAt = n.now + summaryEvery
		n.sumUpNotices(holding.Anyone)
	}
}

func (n uplinkHost) Linked(farEnd item.DeviceID) {
	n.keeper.RepeatFarWord()
	n.sumUpNotices(farEnd)
}

func (n *Node) sumUpNotices(to item.DeviceID) {
	if summary := n.keeper.NoticesSummary(); summary != nil {
		n.tellFar(to, summary)
	}
}

func (n *Node) stepUplinks() time.Duration {
	if n.uplinks.Working() {
		if word := n.keeper.FarWord(); word != nil {
			n.tellFar(holding.Anyone, word)
		}
	}
	packets, wake := n.uplinks.Step(n.now)
	n.output.Packets = append(n.output.Packets, packets...)
	return wake
}

// comesFromAfar also holds beside a link on busy air, where a want with no known source would be told too late for its read.
func (n *Node) comesFromAfar(i store.Index) bool {
	if n.uplinks.Working() {
		return n.uplinks.Promises(i)
	}
	return n.uplinks.Expects(i) && !n.air.Spare(n.now)
}

// isFar reports whether a device is reached by a link, and not by radio.
func (n *Node) isFar(id item.DeviceID) bool {
	return n.uplinks.Reaches(id) && n.links.Link(id) == nil
}

// sendCustody chooses between the radio and the links.
func (n *Node) sendCustody(message holding.Broadcast) {
	if n.uplinks.Working() {
		to := message.Addressee()
		if to == holding.Anyone && (n.savesOverLinks() || !message.SeeksHolder()) {
			n.tellFar(to, message)
		} else if n.isFar(to) {
			n.presence.Seek(n.now, message.Origin())
			n.tellFar(to, message)
			return
		}
	}
	n.radio.out.Add(wire.Custody, message)
}

func (n *Node) tellFar(to item.DeviceID, message holding.Broadcast) {
	subject, bulletin := message.Subject()
	n.uplinks.Tell(n.now, to, uplink.Letter{Bytes: message, Subject: subject, Bulletin: bulletin})
}

func (n *Node) collect(ref transfer.Ref, from item.DeviceID, eager bool) {
	if n.isFar(from) {
		n.uplinks.Collect(n.now, ref, from, eager)
	} else {
		n.exchange.Collect(n.now, ref, from, eager)
	}
}

// savesOverLinks reports whether far ends stand in for neighbours: the device has no radio, or has listened and has no neighbour.
// Its links may have yet to come up, for as long after its start as those of a device with no radio may.
func (n *Node) savesOverLinks() bool {
	if n.config.NoRadio {
		return true
	}
	dialling := (n.config.Links.Dials > 0 || n.config.Links.Listens) && n.now <= n.startedAt+RedialWithin
	return len(n.links.Neighbours()) == 0 && n.now > n.startedAt+news.ListenFor && (n.uplinks.Working() || dialling)
}

// farPeers stand in for the neighbours of a device that savesOverLinks.
func (n *Node) farPeers() (peers []holding.Peer) {
	for _, id := range n.uplinks.FarEnds() {
		pace, waiting := n.uplinks.Pace(id)
		peers = append(peers, holding.Peer{ID: id, Quality: 1, RoundTrip: n.uplinks.RoundTrip(id), BytesPerSecond: pace, WaitingBytes: waiting})
	}
	return peers
}

// towardFar returns the far end that is the next hop to a device, if one is.
func (n *Node) towardFar(id item.DeviceID, passed []item.DeviceID) (item.DeviceID, bool) {
	if n.isFar(id) {
		return id, true
	}
	if !n.uplinks.Working() || n.presence.Near(id) {
		return 0, false
	}
	tellers := n.presence.Tellers(id)
	if at := slices.IndexFunc(tellers, func(next item.DeviceID) bool { return n.isFar(next) && !slices.Contains(passed, next) }); at >= 0 {
		return tellers[at], true
	}
	return 0, false
}

// uplinkHost lends the rest of the node to its links.
type uplinkHost struct{ *Node }

func (n uplinkHost) Wants(pressing bool, yield func(uplink.Want) bool) {
	n.noteNewItems()
	n.exchange.Lacks(n.now, pressing, n.uplinks.Expects, func(lack exchange.Lack) bool { return yield(n.wantOf(lack)) })
}

func (n uplinkHost) Want(i store.Index) (w uplink.Want, lacks bool) {
	if lack, lacks := n.exchange.Lack(n.now, i, n.uplinks.Expects); lacks {
		return n.wantOf(lack), true
	}
	return w, false
}

func (n uplinkHost) wantOf(lack exchange.Lack) uplink.Want {
	w := uplink.Want{Index: lack.Index, Class: uplink.Wanted, Reads: lack.Reads, Deadline: lack.Deadline}
	if n.cache.Duty(lack.Index) == cache.Urgent {
		w.Class = uplink.Urgent
	} else if n.now < lack.Deadline {
		w.Class = uplink.Awaited
	} else if n.fetching.filling[lack.Index] && lack.Reads <= n.fetching.worth[lack.Index] { // or another device wants it too
		w.Class = uplink.Filling
	}
	return w
}

func (n uplinkHost) Fetch(i store.Index, deadline time.Duration) {
	if n.noteNewItems(); n.now < deadline && n.store.IsChunk(i) {
		n.exchange.AwaitChunk(n.now, i, 1.0/aheadAtOnce, deadline)
		n.exchange.Pursue(n.now, i)
	} else {
		n.exchange.Seek(n.now, i, deadline)
	}
}

func (n uplinkHost) BesideLink() bool { return n.exchange.BesideLink() }

func (n uplinkHost) Withholds(i store.Index) bool { return n.doubts(i) }

func (n uplinkHost) WithholdsBackup(ref transfer.Ref, of item.Key) bool {
	return n.withholdsBackup(ref, of)
}

func (n uplinkHost) HearCustody(from item.DeviceID, message []byte, heldUp, blur time.Duration) (tooNew bool) {
	if holding.Broadcast(message).TooNew() {
		return true
	}
	n.presence.Seek(n.now, holding.Broadcast(message).Origin())
	n.retirements.bases.ByLink = true
	n.radio.awaited = n.keeper.Hear(n.now, from, holding.Broadcast(message).HeldUp(heldUp, blur)) || n.radio.awaited
	n.retirements.bases.ByLink = false
	n.carryOut()
	return false
}
