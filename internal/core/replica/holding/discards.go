package holding

import (
	"maps"
	"slices"
	"time"

	"example.com/cairn/internal/model/item"
	"example.com/cairn/internal/model/wire"
	"example.com/cairn/internal/storage/store"
)

// A notice is unsigned, so one of a discard only stops readers being told. A holder erases the
// body at the word of a person on that device, or once the owner has signed that it was discarded there.

// The holder of a hidden body asks its owner, at doubling intervals.
const soonestDiscardAsk, latestDiscardAsk = time.Second, 15 * time.Second

// isGuarded reports whether a body is displaced, and nobody has discarded it.
func (s *Shelf) isGuarded(b store.Body) bool {
	return s.isDisplaced(b) && s.Notices.States[s.idOf(b)] < hidden
}

// keepsHidden reports whether a body is here that somebody elsewhere has discarded.
func (n *notices) keepsHidden(id VersionID) bool {
	i, known := n.Store.Find(id.Key)
	if !known || n.States[id] != hidden || n.Owns(i) {
		return false
	}
	b, _ := n.Store.Body(i, id.Version)
	return b.Role.SetAside()
}

func (n *notices) askSoon() { n.askEvery, n.askAt = soonestDiscardAsk, n.Now }

func (n *notices) askOwners() {
	byOwner := map[item.DeviceID][]VersionID{}
	for _, s := range n.shares {
		for _, id := range s.ids {
			if i, _ := n.Store.Find(id.Key); n.keepsHidden(id) {
				byOwner[n.Store.Entry(i).OwnerID] = append(byOwner[n.Store.Entry(i).OwnerID], id)
			}
		}
	}
	if n.askAt = wire.Never; len(byOwner) > 0 {
		n.askAt, n.askEvery = n.After(n.askEvery), min(2*n.askEvery, latestDiscardAsk)
	}
	for _, owner := range slices.Sorted(maps.Keys(byOwner)) {
		if last, _, _, heard := n.Host.Word(owner); !heard || n.Now-last > nearlyInReach {
			continue
		}
		for ids := range slices.Chunk(byOwner[owner], claimsPerMessage) {
			w := Message(opAskDiscards, owner, 0)
			for _, id := range ids {
				id.Write(&w)
			}
			n.Send(owner, w, n.Peer(owner).Quality < GoodLink)
		}
	}
}

// signDiscards sends, in as many messages as it takes, which of some versions this device has discarded as their owner.
func (n *notices) signDiscards(ids []VersionID, to item.DeviceID, send func([]byte)) {
	ids = slices.DeleteFunc(ids, func(id VersionID) bool {
		i, known := n.Store.Find(id.Key)
		return !known || !n.Owns(i) || n.States[id] != Discarded
	})
	for chunk := range slices.Chunk(ids, claimsPerMessage) {
		var list wire.Writer
		for _, id := range chunk {
			id.Write(&list)
		}
		w := Message(opDiscards, to, 0)
		w.Bytes(list)
		n.Identity.Attest(&w, append([]byte{byte(opDiscards)}, list...))
		send(w)
	}
}

func (n *notices) hearAskDiscards(m *Heard) {
	var ids []VersionID
	for m.More() && len(ids) < claimsPerMessage {
		ids = append(ids, readVersionID(&m.Reader))
	}
	if m.OK() {
		n.signDiscards(ids, m.From, m.reply)
	}
}

func (n *notices) hearDiscards(m *Heard) {
	ids := m.Bytes(wire.MaxMessageBytes)
	signer, ok := n.Identity.ReadAttested(&m.Reader, append([]byte{byte(opDiscards)}, ids...))
	for r := wire.NewReader(ids); ok && r.More(); {
		id := readVersionID(&r)
		if i, known := n.Store.Find(id.Key); r.OK() && known && n.Store.Owner(i) == signer {
			n.Set(id, Discarded)
		}
	}
}
